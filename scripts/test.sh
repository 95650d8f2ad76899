#!/usr/bin/env bash
# Usage: scripts/test.sh [SUITE...]
# Runs suites in parallel, and reports all failures at the end. The default is all of
#   rust doctests manual node extension chaos
# and .ci/run adds
#   lints clippy install oldest-sqlite
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- rust doctests manual node extension chaos

# All compilation ends before the first test starts: its CPU and disk load would delay the tests that
# have short timeouts.
build_jobs=() test_jobs=() packages=()
for suite in "$@"; do
    case $suite in
    rust) build_jobs+=(build minio) test_jobs+=("$suite") ;;
    doctests | manual) build_jobs+=(build) test_jobs+=("$suite") ;;
    node | extension | chaos) build_jobs+=(build drivers) test_jobs+=("$suite") ;;
    oldest-sqlite) build_jobs+=("$suite-build") test_jobs+=("$suite") packages+=(libsqlite3-dev pkg-config) ;;
    lints) build_jobs+=("$suite") packages+=(shellcheck) ;;
    clippy | install) build_jobs+=("$suite") ;;
    *) echo "Unknown suite \"$suite\"; the head of $0 lists the suites" >&2 && exit 2 ;;
    esac
done

scripts/install-packages.sh "${packages[@]}"
cargo nextest show-config version >/dev/null 2>&1 || cargo install --locked cargo-nextest@0.9.143

# The Rust tests get three quarters of the cores, and each binding a fifth. Most tests mainly wait.
core_count=$(nproc)
parallel_job_count=$(((core_count + 3) / 4))
export NEXTEST_TEST_THREADS=${NEXTEST_TEST_THREADS:-$(((3 * core_count + 3) / 4))}
export PAGEGATE_TEST_WORKERS=${PAGEGATE_TEST_WORKERS:-$((core_count < 5 ? 1 : core_count / 5))}
export PAGEGATE_PROFILE=dev PAGEGATE_IS_BUILT=1 PAGEGATE_LOG_DIRECTORY=target/test-logs
rm -rf "$PAGEGATE_LOG_DIRECTORY"
mkdir -p "$PAGEGATE_LOG_DIRECTORY"

run_jobs() {
    printf '%s\n' "$@" | awk '!seen[$0]++' | xargs -r -n 1 -P "$parallel_job_count" scripts/run-job.sh
}

run_jobs "${build_jobs[@]}"
[ -e "$PAGEGATE_LOG_DIRECTORY/build.failed" ] || run_jobs "${test_jobs[@]}"

failed_paths=("$PAGEGATE_LOG_DIRECTORY"/*.failed)
for path in "${failed_paths[@]}"; do
    printf '\n==> The output of %s\n' "$(basename "$path" .failed)"
    cat "${path%.failed}.log"
done

# The closing lines of nextest, libtest, node --test, pytest and the test scripts.
closing_pattern='^ *Summary \[|^ *(FAIL|TIMEOUT|SIG[A-Z]+) \[|^test result: [a-zA-Z]+\. [1-9]|^ℹ (tests|pass|fail|cancelled) |^✖ '
closing_pattern+='|^(FAILED|ERROR) |^[0-9]+ (passed|failed).* in [0-9.]+s|^The (checker|installed|examples) '
printf '\n==> Results after %s s\n' "$SECONDS"
for path in "$PAGEGATE_LOG_DIRECTORY"/*.passed "${failed_paths[@]}"; do
    cat "$path"
    grep --text -E "$closing_pattern" "${path%.*}.log" | awk '!seen[$0]++ || !/FAIL/' | sed 's/^ */    /' || true
done
if [ ${#failed_paths[@]} -gt 0 ]; then
    echo "Failed: $(basename --multiple --suffix .failed "${failed_paths[@]}" | xargs)"
    exit 1
fi
echo "All suites passed."
