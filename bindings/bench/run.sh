#!/bin/sh
# Compares each interface with the same driver on :memory:. See --help.
set -eu
cd "$(dirname "$0")/../sqlite-extension"
export PAGEGATE_PROFILE="${PAGEGATE_PROFILE:-release}"
../node/build.sh
. ./setup.sh
PYTHONPATH=$PWD/tests exec .venv/bin/python ../bench/compare.py "$@"
