# shellcheck shell=sh
# Sourced by the other scripts, in this directory. Builds with the Cargo profile PAGEGATE_PROFILE,
# and installs the drivers.
# shellcheck disable=SC2086
[ -n "${PAGEGATE_IS_BUILT:-}" ] ||
    cargo build --profile "$PAGEGATE_PROFILE" -p pagegate-sqlite -p pagegate-cli ${extra_packages:-}
./install.sh

target_directory=$(cargo metadata --no-deps --format-version 1 |
    .venv/bin/python -c 'import json, sys; print(json.load(sys.stdin)["target_directory"])')
export PAGEGATE_SQLITE_BUILDS="$target_directory/sqlite-builds"
export PAGEGATE_OUTPUT_DIRECTORY="$target_directory/$PAGEGATE_PROFILE"
[ "$PAGEGATE_PROFILE" != dev ] || PAGEGATE_OUTPUT_DIRECTORY=$target_directory/debug
