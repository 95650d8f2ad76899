#!/bin/sh
# Prints the path of MinIO, the S3 server of the archive's tests. It installs conda-forge's build in
# target/minio first, unless PATH has one.
set -eu
cd "$(dirname "$0")/.."

command -v minio && exit
if [ ! -x target/minio/bin/minio ]; then
    command -v micromamba >/dev/null || {
        echo "The archive's S3 tests need minio in PATH, or micromamba to install it." >&2
        exit 1
    }
    micromamba create --yes --quiet --prefix "$PWD/target/minio" --channel conda-forge minio-server >&2
fi
echo "$PWD/target/minio/bin/minio"
