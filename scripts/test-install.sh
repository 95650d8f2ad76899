#!/bin/sh
# Uses the last commit as a dependent would, from outside the checkout and with no build flags:
# installs the command from a git URL, and runs the README's example in a new crate.
set -eu
repository=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d)
cluster_pid=

remove_directory() {
    if [ -n "$cluster_pid" ]; then
        kill "$cluster_pid" || true
        wait "$cluster_pid" || true
    fi
    rm -rf "$directory"
}
trap remove_directory EXIT
trap 'exit 1' INT TERM

assert_equal() {
    [ "$1" != "$2" ] || return 0
    echo "The output is \"$1\"; expected \"$2\"" >&2
    exit 1
}

cd "$directory"
unset CARGO_TARGET_DIR RUSTFLAGS LIBSQLITE3_FLAGS
cargo install --quiet --root . --git "file://$repository" pagegate-cli
PATH=$directory/bin:$PATH

cargo new --quiet --vcs none dependent
cd dependent
cargo add --quiet pagegate --git "file://$repository"
cargo add --quiet tokio --features full
# sqlx restricts the version of SQLite's bindings even if it is not compiled. The workspace tests the
# newest rusqlite, so this build uses the oldest.
cargo add --quiet sqlx@=0.9.0 --optional --features postgres,runtime-tokio
cargo generate-lockfile --quiet
cargo update --quiet rusqlite --precise 0.37.0
awk '/^```/ { is_rust = /^```rust/; next } is_rust' "$repository/README.md" >src/main.rs
# The example's query also needs a math function.
sed -i 's/sum(points)/floor(sum(points))/' src/main.rs
grep -q 'floor(' src/main.rs
cargo build --quiet

: >cluster.log
pagegate cluster up --nodes 3 --data-dir data --latency 25ms >cluster.log &
cluster_pid=$!
remaining_seconds=120
until grep -qw ready cluster.log; do
    remaining_seconds=$((remaining_seconds - 1))
    if [ "$remaining_seconds" = 0 ] || ! kill -0 "$cluster_pid"; then
        echo "The cluster did not become ready" >&2
        exit 1
    fi
    sleep 1
done

# Each process starts without local state, so the second total comes from the store.
assert_equal "$(target/debug/dependent)" "total: 10"
assert_equal "$(target/debug/dependent)" "total: 20"
rows=$(echo 'SELECT player, pow(count(*), 2) FROM score;' | pagegate sql room/42 --cluster data/cluster.toml)
assert_equal "$rows" "ada|4.0"
echo "The installed command and a dependent crate work."
