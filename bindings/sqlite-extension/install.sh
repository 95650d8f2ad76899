#!/bin/sh
# Installs the drivers into .venv and node_modules, and builds the SQLite that rusqlite bundles in
# three configurations. It needs no Cargo output, and repeats only what has changed.
set -eu
cd "$(dirname "$0")"

# Debian's Python can load extensions, which some other builds cannot.
[ -x .venv/bin/pip ] || "${PAGEGATE_PYTHON:-/usr/bin/python3}" -m venv .venv
if ! cmp -s requirements.txt .venv/installed-requirements.txt; then
    .venv/bin/pip install --quiet --requirement requirements.txt
    cp requirements.txt .venv/installed-requirements.txt
fi
./install-better-sqlite3.sh

metadata=$(cargo metadata --locked --format-version 1 --filter-platform host-tuple)
query_metadata() {
    printf '%s' "$metadata" | .venv/bin/python -c "import json, sys; data = json.load(sys.stdin); print($1)"
}
manifest_path=$(query_metadata 'next(it["manifest_path"] for it in data["packages"] if it["name"] == "libsqlite3-sys")')
builds_directory=$(query_metadata 'data["target_directory"]')/sqlite-builds

# Builds libsqlite3.so.0 with the name $1 and the further compiler flags. With its directory in
# LD_LIBRARY_PATH and PATH, Python uses it instead of the system's.
build_sqlite() {
    directory=$builds_directory/$1
    shift
    set -- -shared -fPIC "$(dirname "$manifest_path")/sqlite3/sqlite3.c" -lm "$@" \
        -DSQLITE_ENABLE_COLUMN_METADATA -DSQLITE_ENABLE_DBSTAT_VTAB -DSQLITE_ENABLE_FTS4 \
        -DSQLITE_ENABLE_FTS5 -DSQLITE_ENABLE_MATH_FUNCTIONS -DSQLITE_ENABLE_RTREE -DSQLITE_USE_URI
    mkdir -p "$directory"
    echo "$*" | cmp -s - "$directory/arguments" && return
    cc -o "$directory/libsqlite3.so.0" "$@"
    # The shell refuses any library but that of its own version.
    printf '#!/bin/sh\nexec env -u LD_LIBRARY_PATH %s "$@"\n' "$(command -v sqlite3)" >"$directory/sqlite3"
    chmod +x "$directory/sqlite3"
    echo "$*" >"$directory/arguments"
}

build_sqlite default
build_sqlite debug -DSQLITE_DEBUG
build_sqlite custom -DSQLITE_OMIT_COMPILEOPTION_DIAGS -DSQLITE_OMIT_FLAG_PRAGMAS \
    -DSQLITE_MAX_FUNCTION_ARG=8 -DSQLITE_ENABLE_API_ARMOR
