#!/bin/sh
# Runs every test: the Rust tests and doctests, the test.sh of each binding, and a chaos run with all.
set -eu
cd "$(dirname "$0")/.."

scripts/install-packages.sh

# An integration test runs three or more storage processes, so allow one test per two cores.
thread_count=$(($(nproc) / 2))
[ "$thread_count" -ge 1 ] || thread_count=1
[ "$thread_count" -le 8 ] || thread_count=8
export RUST_TEST_THREADS="${RUST_TEST_THREADS:-$thread_count}"

failures=
run_suite() {
    echo "==> $*"
    "$@" || failures="$failures
  $*"
}

# One build serves every suite. Each of their own would select other features, and compile the
# dependencies again.
cargo build --locked --workspace --lib --bins --tests
export PAGEGATE_PROFILE=dev PAGEGATE_IS_BUILT=1

run_suite cargo test --locked --workspace --no-fail-fast
for script in bindings/*/test.sh; do
    if [ -e "$script" ]; then run_suite "$script"; fi
done
run_suite scripts/test-chaos.sh

if [ -n "$failures" ]; then
    echo "Failed test suites:$failures" >&2
    exit 1
fi
echo "All test suites passed."
