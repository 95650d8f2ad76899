#!/bin/sh
# Builds the bindings, and runs `pagegate-bench chaos` with two hosts each of Rust, Node.js and the
# SQLite extension. Arguments go to that command, and PAGEGATE_DRIVER_FLAGS to the drivers.
set -eu
cd "$(dirname "$0")/.."
. bindings/node/paths.sh

bindings/node/build.sh --no-default-features -p pagegate-bench -p pagegate-sqlite
(cd bindings/node && npx tsc)

export PAGEGATE_EXTENSION="$PAGEGATE_OUTPUT_DIRECTORY/libpagegate_sqlite.so"
flags=${PAGEGATE_DRIVER_FLAGS:-}
node_driver="node bindings/node/build/chaos/driver.js $flags"
extension_driver="${PAGEGATE_PYTHON:-/usr/bin/python3} bindings/sqlite-extension/chaos/driver.py $flags"
exec "$PAGEGATE_OUTPUT_DIRECTORY/pagegate-bench" chaos --hosts 2 \
    --driver "$node_driver" --driver "$extension_driver" \
    --driver "$node_driver" --driver "$extension_driver" "$@"
