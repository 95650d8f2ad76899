#!/bin/bash
# Usage, as root: run_on_loop_device.sh BINARY SIZE ARGUMENT...
# Runs the experiment on ext4 in a loop device of SIZE, whose file is in TMPDIR.
set -eu
binary=$1 size=$2
shift 2
directory=$(mktemp -d)
truncate -s "$size" "$directory/disk"
device=$(losetup --find --show "$directory/disk")
trap 'umount "$directory/mount"; losetup --detach "$device"; rm -r "$directory"' EXIT
mkfs.ext4 -q -m 0 -E lazy_itable_init=0,lazy_journal_init=0 "$device"
mkdir "$directory/mount" "$directory/scratch"
mount "$device" "$directory/mount"
"$binary" "$directory/mount/node" "$directory/scratch" \
    --device-statistics "/sys/block/$(basename "$device")/stat" "$@"
