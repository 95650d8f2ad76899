#!/bin/sh
# Runs the job $1 of scripts/test.sh. Writes its output to $1.log in PAGEGATE_LOG_DIRECTORY, and its
# result to $1.passed or $1.failed.
set -eu
cd "$(dirname "$0")/.."

install_drivers() {
    bindings/sqlite-extension/install-better-sqlite3.sh &&
        find bindings -maxdepth 2 -name install.sh -print0 | xargs -0 -r -n 1 -P 0 env
}

run_job() {
    case $1 in
    # One build serves every suite. Each of their own would select other features, and compile the
    # dependencies again.
    build) cargo build --locked --workspace --lib --bins --tests --examples ;;
    minio) scripts/install-minio.sh ;;
    drivers) install_drivers ;;
    oldest-sqlite-build) scripts/test-oldest-sqlite.sh --no-run ;;
    lints) scripts/lint.sh ;;
    # Cargo locks a target directory for the whole build.
    clippy) cargo clippy --locked --workspace --all-targets --target-dir target/clippy -- -D warnings ;;
    install) scripts/test-install.sh ;;
    rust) cargo nextest run --locked --workspace ;;
    doctests) cargo test --locked --workspace --doc --no-fail-fast -- --test-threads "$PAGEGATE_TEST_WORKERS" ;;
    manual) PATH=$(realpath "${CARGO_TARGET_DIR:-target}/debug"):$PATH scripts/test-manual.py ;;
    # Both compile the TypeScript files of bindings/node in place.
    node) flock --close bindings/node bindings/node/test.sh ;;
    chaos) flock --close bindings/node scripts/test-chaos.sh ;;
    extension) bindings/sqlite-extension/test.sh ;;
    oldest-sqlite) scripts/test-oldest-sqlite.sh ;;
    *) echo "Unknown job: $1" && false ;;
    esac
}

path_prefix=$PAGEGATE_LOG_DIRECTORY/$1
echo "$1: started, with its output in $path_prefix.log"
start_time_s=$(date +%s)
if run_job "$1" >"$path_prefix.log" 2>&1; then result=passed; else result=failed; fi
echo "$1: $result after $(($(date +%s) - start_time_s)) s" | tee "$path_prefix.$result"
