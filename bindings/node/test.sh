#!/bin/sh
# Builds, lints and tests the Node.js package and the examples. It needs `chromium` on PATH.
# PAGEGATE_TEST_WORKERS is the number of test files that run at once (default: a quarter of the cores).
set -eu
cd "$(dirname "$0")"
: "${PAGEGATE_PROFILE:=dev}" "${PAGEGATE_TEST_WORKERS:=$((($(getconf _NPROCESSORS_ONLN) + 3) / 4))}"
. ./paths.sh
PATH=$PWD/node_modules/.bin:$PATH
set -- ../../examples/colyseus ../../examples/trading-game ../../examples/yjs

./install.sh
../sqlite-extension/install-better-sqlite3.sh
./build.sh -p pagegate-actor-example
for directory in . "$@"; do
    (cd "$directory" && rm -rf build && npx tsc)
done

lint_directories() {
    for directory; do
        (cd "$directory" && eslint --max-warnings 0 . && prettier --check --log-level warn .) || return
    done
}
lint_directories . "$@" >build/lint.log 2>&1 &
lint_pid=$!
status=0
node --test --test-reporter=spec --test-concurrency="$PAGEGATE_TEST_WORKERS" --test-timeout=600000 \
    ../../examples/*/build/test/*.test.js build/test/*.test.js || status=1
wait "$lint_pid" || { cat build/lint.log; status=1; }
exit "$status"
