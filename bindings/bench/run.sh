#!/bin/sh
# Compares each interface with the same driver on :memory:. See --help.
set -eu
cd "$(dirname "$0")/../sqlite-extension"
export PAGEGATE_PROFILE="${PAGEGATE_PROFILE:-release}"
# Both scripts select the same packages, so that Cargo builds them once.
extra_packages="-p pagegate-node"
../node/build.sh -p pagegate-sqlite
# shellcheck source=../sqlite-extension/setup.sh
. ./setup.sh
PYTHONPATH=$PWD/tests exec .venv/bin/python ../bench/compare.py "$@"
