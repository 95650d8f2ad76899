#!/bin/sh
# Builds the package into dist/, and the `pagegate` command beside the addon in Cargo's target
# directory. PAGEGATE_PROFILE is the Cargo profile (default: release). Arguments go to Cargo.
set -eu
cd "$(dirname "$0")"
. ./paths.sh

[ -n "${PAGEGATE_IS_BUILT:-}" ] ||
    cargo build --profile "$PAGEGATE_PROFILE" -p pagegate-node -p pagegate-cli "$@"
[ -d node_modules ] || npm ci
library=$PAGEGATE_OUTPUT_DIRECTORY/libpagegate_node.so
[ -f "$library" ] || library=$PAGEGATE_OUTPUT_DIRECTORY/libpagegate_node.dylib
addon=dist/pagegate.$(node -p 'process.platform + "-" + process.arch').node
mkdir -p dist
# The rename leaves a running process its mapped copy.
cp "$library" "$addon.tmp"
strip -S "$addon.tmp"
mv "$addon.tmp" "$addon"
cp ../../LICENSE dist/
npx tsc -p lib
