#!/usr/bin/env python3
"""Measures the WAL latency of three nodes on one disk, beside several ways to sync page images.

usage: measure_syncs.py DIRECTORY VARIANT...
A variant is `none`, `shared` or METHOD:FILES_PER_JOB:FRACTION_OF_THE_INTERVAL, where METHOD is
`fsync`, `writeback` or `syncfs`.
"""

import bisect
import ctypes
import multiprocessing
import os
import sys
import tempfile
import time

NODE_COUNT, FILE_COUNT, INTERVAL_S = 3, 2000, 3.7
WAL_BYTES, BYTES_PER_S, GROUP_INTERVAL_S = 64 << 20, 66e6, 0.0005
LAYER = os.urandom(50_000)
LIBC = ctypes.CDLL(None)


def write_wal(path, start):
    """Returns the start and end time of each group commit."""
    file, data, offset, groups, last = os.open(path, os.O_WRONLY), os.urandom(4 << 20), 0, [], start
    time.sleep(start - time.monotonic())
    while (now := time.monotonic()) < start + INTERVAL_S:
        length = min(len(data), int((now - last) * BYTES_PER_S) // 4096 * 4096 + 4096)
        offset = 0 if offset + length > WAL_BYTES else offset
        offset += os.pwrite(file, memoryview(data)[:length], offset)
        os.fdatasync(file)
        groups.append((now, time.monotonic()))
        last = now
        time.sleep(max(0, now + GROUP_INTERVAL_S - time.monotonic()))
    return groups


def write_images(directory, variant, start):
    """Returns the duration of one checkpoint."""
    if variant == "none":
        return 0
    method, job_length, fraction = ("shared:4:0.7" if variant == "shared" else variant).split(":")
    for first in range(0, FILE_COUNT, int(job_length)):
        due = start + INTERVAL_S * float(fraction) * first / FILE_COUNT
        time.sleep(max(0, due - time.monotonic()))
        names = [0] * 4 if method == "shared" else range(first, first + int(job_length))
        flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        files = [os.open(f"{directory}/image-{name}", flags) for name in names]
        for file in files:
            os.write(file, LAYER)
            if method == "writeback":
                LIBC.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 2)
        for file in files[:1] if method in ("shared", "syncfs") else files:
            LIBC.syncfs(file) if method == "syncfs" else os.fdatasync(file)
        list(map(os.close, files))
    return time.monotonic() - start


def compute_latency_ms(wals, arrival):
    ends = sorted(wal[min(bisect.bisect(wal, (arrival,)), len(wal) - 1)][1] for wal in wals)
    return (ends[1] - arrival) * 1000


with tempfile.TemporaryDirectory(dir=sys.argv[1]) as root, multiprocessing.get_context("fork").Pool(6) as pool:
    directories = [f"{root}/{node}" for node in range(NODE_COUNT)]
    for directory in directories:
        os.mkdir(directory)
        with open(f"{directory}/wal", "wb") as wal:
            for _ in range(WAL_BYTES // 4096):
                os.write(wal.fileno(), LAYER[:4096])
        write_images(directory, "syncfs:500:0", 0)
    for variant in sys.argv[2:]:
        start = time.monotonic() + 0.3
        wals = [pool.apply_async(write_wal, (f"{path}/wal", start)) for path in directories]
        images = [pool.apply_async(write_images, (path, variant, start)) for path in directories]
        wals, duration = [wal.get() for wal in wals], max(image.get() for image in images)
        arrivals = (start + index / 10_000 for index in range(int(INTERVAL_S * 9_900)))
        latencies = sorted(compute_latency_ms(wals, arrival) for arrival in arrivals)
        quantiles = [f"{latencies[int(len(latencies) * share)]:.1f}" for share in (0.5, 0.99, 0.999)]
        print(f"{variant:18} p50/p99/p99.9 {'/'.join(quantiles)} ms, checkpoint {duration:.1f} s")
