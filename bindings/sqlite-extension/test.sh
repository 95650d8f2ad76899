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
.venv/bin/pytest --quiet "$@"
