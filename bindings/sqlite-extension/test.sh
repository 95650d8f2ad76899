#!/bin/sh
# Builds, lints and tests the extension and examples/python. Arguments go to pytest.
# PAGEGATE_TEST_WORKERS is the number of test processes, each of which has its own cluster.
set -eu
cd "$(dirname "$0")"
: "${PAGEGATE_PROFILE:=dev}" "${PAGEGATE_TEST_WORKERS:=4}"
. ./setup.sh

# shellcheck disable=SC2086
run_linters() {
    source_directories="tests chaos ../bench ../../examples/python"
    .venv/bin/ruff check --quiet --config pyproject.toml $source_directories &&
        .venv/bin/ruff format --quiet --check --config pyproject.toml $source_directories &&
        .venv/bin/mypy $source_directories
}

run_tests() {
    .venv/bin/python -c 'import sqlite3; print("SQLite", sqlite3.sqlite_version)'
    .venv/bin/pytest --quiet --numprocesses "$PAGEGATE_TEST_WORKERS" --dist worksteal "$@"
}

run_linters &
linter_pid=$!
status=0
# The system's SQLite is the oldest that the extension supports, and the bundled one the newest.
run_tests "$@" || status=$?
directory=$PAGEGATE_SQLITE_BUILDS/default
(export LD_LIBRARY_PATH="$directory" PATH="$directory:$PATH" && run_tests "$@") || status=$?
wait "$linter_pid" || status=$?
exit "$status"
