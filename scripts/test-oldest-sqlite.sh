#!/bin/sh
# Runs the Rust library's suites with the oldest supported rusqlite, on the system's SQLite. That of
# Debian 12 is the oldest supported one. Then runs a part of them on a current SQLite with its
# assertions. With --no-run, only compiles.
set -eu
cd "$(dirname "$0")/.."
scripts/install-packages.sh libsqlite3-dev pkg-config

manifest_path=$(cargo metadata --locked --format-version 1 --filter-platform host-tuple |
    python3 -c 'import json, sys
packages = json.load(sys.stdin)["packages"]
print(next(it["manifest_path"] for it in packages if it["name"] == "libsqlite3-sys"))')

# A copy gets the other lock file. It keeps the files' times, so that a second run builds little.
output_directory=$PWD/target/oldest-sqlite
rm -rf "$output_directory/source"
mkdir -p "$output_directory/source"
git ls-files -z | tar --create --null --files-from - | tar --extract --directory "$output_directory/source"
cd "$output_directory/source"
cargo update --quiet rusqlite --precise 0.37.0
# The suites link the shell but do not run it, and its table function needs the locked rusqlite.
echo 'pub fn load_module(_: &rusqlite::Connection) -> rusqlite::Result<()> { Ok(()) }' \
    >crates/cli/src/commands/sql/series.rs

export CARGO_PROFILE_DEV_DEBUG=0 CARGO_INCREMENTAL=0
# The variable overrides the feature `bundled`.
export CARGO_TARGET_DIR="$output_directory/target" LIBSQLITE3_SYS_USE_PKG_CONFIG=1
run_nextest() { cargo nextest run --package pagegate-cli --test host_api --test sqlite_cases "$@"; }

# The directory's name has the version of the source.
source_directory=$(dirname "$manifest_path")
library_directory=$output_directory/$(basename "$source_directory")
if [ ! -e "$library_directory/libsqlite3.so.0" ]; then
    mkdir -p "$library_directory"
    cc -shared -fPIC -o "$library_directory/library.tmp" "$source_directory/sqlite3/sqlite3.c" \
        -lm -DSQLITE_DEBUG -DSQLITE_ENABLE_COLUMN_METADATA -DSQLITE_ENABLE_FTS5 -DSQLITE_ENABLE_RTREE
    mv "$library_directory/library.tmp" "$library_directory/libsqlite3.so.0"
fi
run_nextest --no-run
[ "${1:-}" != --no-run ] || exit 0

# Under scripts/test.sh, the main pool of Rust tests runs at the same time.
export NEXTEST_TEST_THREADS="$((2 * ${PAGEGATE_TEST_WORKERS:-4}))"
status=0
echo "SQLite $(pkg-config --modversion sqlite3)"
# Sharing with statistics needs SQLite 3.46, and FTS5's secure-delete 3.42. The other tests that are
# skipped do not depend on SQLite's version.
run_nextest -- --skip changed_statistics_stay --skip secure_delete_upgrades \
    --skip cache_disk:: --skip lifecycle:: --skip prefetches:: --skip transfers:: \
    --skip thousand_clean_reopens || status=1

echo "The bundled SQLite, with SQLITE_DEBUG"
LD_LIBRARY_PATH=$library_directory run_nextest --filterset 'binary(host_api)' \
    -- backlog:: schemas:: settings:: sql:: || status=1
exit "$status"
