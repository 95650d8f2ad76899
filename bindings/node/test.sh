#!/bin/sh
# Builds, lints and tests the Node.js package and the examples. It needs `chromium` on PATH.
set -eu
cd "$(dirname "$0")"
package_directory=$PWD
: "${PAGEGATE_PROFILE:=dev}"
. ./paths.sh

npm ci
../sqlite-extension/install-better-sqlite3.sh
./build.sh -p pagegate-actor-example
for directory in . ../../examples/trading-game; do
    cd "$package_directory/$directory"
    [ "$directory" = . ] || npm ci
    rm -rf build
    npx tsc
    "$package_directory/node_modules/.bin/eslint" --max-warnings 0 .
    "$package_directory/node_modules/.bin/prettier" --check --log-level warn .
    node --test --test-reporter=spec --test-concurrency=1 --test-timeout=600000 build/test/*.test.js
done
