#!/bin/sh
# Installs the npm packages that the tests of this package and of the examples need. It does
# nothing if their lock files have not changed.
set -eu
cd "$(dirname "$0")"
for directory in . ../../examples/trading-game ../../examples/colyseus ../../examples/yjs; do
    (
        cd "$directory"
        cmp -s package-lock.json node_modules/installed-lock.json && exit
        npm ci --no-audit --no-fund
        cp package-lock.json node_modules/installed-lock.json
    )
done
