#!/bin/sh
# Builds, lints and tests the extension and examples/python. Arguments go to pytest.
set -eu
cd "$(dirname "$0")"
: "${PAGEGATE_PROFILE:=dev}"
. ./setup.sh

source_directories="tests chaos ../bench ../../examples/python"
# shellcheck disable=SC2086
{
    .venv/bin/ruff check --quiet --config pyproject.toml $source_directories
    .venv/bin/ruff format --quiet --check --config pyproject.toml $source_directories
    .venv/bin/mypy $source_directories
}

# The system's SQLite is the oldest that the extension supports. The suite runs on a current one at
# the same time, with a cluster of its own.
sqlite_directory=$PAGEGATE_OUTPUT_DIRECTORY/bundled-sqlite
./build-bundled-sqlite.sh "$sqlite_directory"
LD_LIBRARY_PATH=$sqlite_directory PATH=$sqlite_directory:$PATH \
    .venv/bin/pytest --quiet -p no:cacheprovider "$@" >"$sqlite_directory/pytest.log" 2>&1 &
bundled_pid=$!
status=0
.venv/bin/pytest --quiet "$@" || status=$?
wait "$bundled_pid" || status=$?
echo "With the bundled SQLite:"
cat "$sqlite_directory/pytest.log"
exit "$status"
