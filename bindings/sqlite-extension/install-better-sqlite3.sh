#!/bin/sh
# Installs better-sqlite3 for the tests of both bindings and for the benchmark. It takes a minute to
# compile, so it is installed again only for a new lock file.
set -eu
cd "$(dirname "$0")"
if ! cmp -s package-lock.json node_modules/installed-lock.json; then
    npm_config_build_from_source=true npm ci
    cp package-lock.json node_modules/installed-lock.json
fi
