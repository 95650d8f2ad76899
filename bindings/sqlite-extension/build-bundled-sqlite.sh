#!/bin/sh
# Builds the current SQLite that rusqlite bundles as libsqlite3.so.0, in the directory $1. With that
# directory in LD_LIBRARY_PATH and PATH, Python uses it instead of the system's. Further
# arguments go to the compiler.
set -eu
cd "$(dirname "$0")"
manifest_path=$(cargo metadata --locked --format-version 1 --filter-platform host-tuple |
    .venv/bin/python -c 'import json, sys
packages = json.load(sys.stdin)["packages"]
print(next(it["manifest_path"] for it in packages if it["name"] == "libsqlite3-sys"))')
output_directory=$1
shift
mkdir -p "$output_directory"
cc -shared -fPIC -o "$output_directory/libsqlite3.so.0" "$(dirname "$manifest_path")/sqlite3/sqlite3.c" -lm "$@" \
    -DSQLITE_ENABLE_COLUMN_METADATA -DSQLITE_ENABLE_DBSTAT_VTAB -DSQLITE_ENABLE_FTS4 \
    -DSQLITE_ENABLE_FTS5 -DSQLITE_ENABLE_MATH_FUNCTIONS -DSQLITE_ENABLE_RTREE -DSQLITE_USE_URI

# The shell refuses any library but that of its own version.
printf '#!/bin/sh\nexec env -u LD_LIBRARY_PATH %s "$@"\n' "$(command -v sqlite3)" >"$output_directory/sqlite3"
chmod +x "$output_directory/sqlite3"
