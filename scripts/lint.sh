#!/usr/bin/env bash
# Checks the format of Rust files, the shell and Python scripts, and the docs. The bindings' tests run
# their own linters.
set -euo pipefail
cd "$(dirname "$0")/.."

python3 -m venv target/scripts-venv
target/scripts-venv/bin/pip install --quiet --requirement scripts/requirements.txt
python_config=bindings/sqlite-extension/pyproject.toml

status=0
cargo fmt --all --check || status=1
rustfmt --check --edition 2024 fuzz/fuzz_targets/*.rs || status=1
git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck --external-sources --source-path=SCRIPTDIR || status=1
target/scripts-venv/bin/ruff check --quiet --no-cache --config "$python_config" scripts || status=1
target/scripts-venv/bin/ruff format --quiet --no-cache --check --config "$python_config" scripts || status=1
target/scripts-venv/bin/mypy --cache-dir target/mypy --config-file "$python_config" scripts || status=1
scripts/check-docs.py || status=1
exit "$status"
