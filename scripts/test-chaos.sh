#!/bin/sh
# Runs a short chaos run with every binding. Then requires the checker to report each driver once it
# answers without waiting for its tickets.
set -eu
cd "$(dirname "$0")/.."
export PAGEGATE_PROFILE="${PAGEGATE_PROFILE:-dev}"
set -- --duration 5s --databases 16 --fixed-membership

scripts/chaos.sh "$@"

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
report=$(PAGEGATE_DRIVER_FLAGS=--skip-wait scripts/chaos.sh "$@" --data-dir "$directory" 2>&1) || true
for binding in node extension; do
    if ! printf '%s\n' "$report" | grep -q "^Durability is violated in $binding,"; then
        printf '%s\nThe checker did not report --skip-wait in %s.\n' "$report" "$binding" >&2
        exit 1
    fi
    echo "The checker detects a driver for $binding that skips its waits."
done
