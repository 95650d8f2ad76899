# shellcheck shell=sh
# Sourced by the other scripts, in this directory. Builds with the Cargo profile PAGEGATE_PROFILE,
# and installs the drivers into .venv and node_modules.
# shellcheck disable=SC2086
[ -n "${PAGEGATE_IS_BUILT:-}" ] ||
    cargo build --profile "$PAGEGATE_PROFILE" -p pagegate-sqlite -p pagegate-cli ${extra_packages:-}

# Debian's Python can load extensions, which some other builds cannot.
[ -x .venv/bin/pip ] || "${PAGEGATE_PYTHON:-/usr/bin/python3}" -m venv .venv
.venv/bin/pip install --quiet --requirement requirements.txt
./install-better-sqlite3.sh

target_directory=$(cargo metadata --no-deps --format-version 1 |
    .venv/bin/python -c 'import json, sys; print(json.load(sys.stdin)["target_directory"])')
export PAGEGATE_OUTPUT_DIRECTORY="$target_directory/$PAGEGATE_PROFILE"
[ "$PAGEGATE_PROFILE" != dev ] || PAGEGATE_OUTPUT_DIRECTORY=$target_directory/debug
