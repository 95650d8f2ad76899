#!/bin/sh
# Builds, lints and tests the Node.js package and the examples. It needs `chromium` on PATH.
# PAGEGATE_TEST_WORKERS is the number of test files that run at once (default: a quarter of the cores).
set -eu
cd "$(dirname "$0")"
: "${PAGEGATE_PROFILE:=dev}" "${PAGEGATE_TEST_WORKERS:=$((($(getconf _NPROCESSORS_ONLN) + 3) / 4))}"
. ./paths.sh
PATH=$PWD/node_modules/.bin:$PATH
game_directory=../../examples/trading-game

./install.sh
../sqlite-extension/install-better-sqlite3.sh
./build.sh -p pagegate-actor-example
for directory in . "$game_directory"; do
    (cd "$directory" && rm -rf build && npx tsc)
done

lint_directory() {
    (cd "$1" && eslint --max-warnings 0 . && prettier --check --log-level warn .)
}
{ lint_directory . && lint_directory "$game_directory"; } >build/lint.log 2>&1 &
lint_pid=$!
status=0
node --test --test-reporter=spec --test-concurrency="$PAGEGATE_TEST_WORKERS" --test-timeout=600000 \
    build/test/*.test.js "$game_directory"/build/test/*.test.js || status=1
wait "$lint_pid" || { cat build/lint.log; status=1; }
exit "$status"
