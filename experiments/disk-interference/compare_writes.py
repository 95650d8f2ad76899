#!/usr/bin/env python3
"""Times three WALs on one disk beside each way of writing and removing segments.

Usage: compare_writes.py DIRECTORY [SECONDS]. It prints, for each variant, the milliseconds from an arrival
until two of the three WALs have synced a group that began after it: p50, p99, p99.9.
"""

import bisect
import ctypes
import mmap
import multiprocessing
import os
import random
import shutil
import sys
import tempfile
import time
from dataclasses import dataclass

KIB = 1 << 10
WAL_BYTES = 256 << 20
SEGMENT_BYTES = 1280 * KIB
SEGMENT_BYTES_PER_S = 25 << 20
LIBC = ctypes.CDLL(None)


@dataclass
class Variant:
    name: str
    group_kib: int = 56
    groups_per_s: int = 1300
    wal_grows: bool = False
    segments: str = ""
    step_kib: int = 256
    removal: str = ""


VARIANTS = [
    Variant("4 KiB groups", group_kib=4),
    Variant("WAL alone"),
    Variant("40 KiB groups", group_kib=40),
    Variant("500 groups/s", group_kib=144, groups_per_s=500),
    Variant("growing WAL", wal_grows=True),
    Variant("buffered", segments="buffered"),
    Variant("direct", segments="direct"),
    Variant("direct, allocated", segments="allocated"),
    Variant("direct, reused", segments="reused"),
    Variant("direct, 64 KiB", segments="direct", step_kib=64),
    Variant("buffered, truncate", segments="buffered", removal="truncate"),
    Variant("buffered, unlink", segments="buffered", removal="unlink"),
]


def create_buffer(length: int) -> mmap.mmap:
    buffer = mmap.mmap(-1, length)
    buffer.write(os.urandom(length))
    return buffer


def fill_file(path: str, length: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    buffer = create_buffer(256 * KIB)
    for offset in range(0, length, len(buffer)):
        os.pwrite(descriptor, buffer, offset)
    os.fsync(descriptor)
    os.close(descriptor)


def write_wal(path: str, variant: Variant, end_time: float) -> list[tuple[float, float]]:
    descriptor = os.open(path + (".new" if variant.wal_grows else ""), os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    buffer = memoryview(create_buffer(16 << 20))
    groups, offset, previous_start = [], 0, time.monotonic()
    while (start := time.monotonic()) < end_time:
        # A late group holds all that has arrived since the previous one.
        share = max(1.0, (start - previous_start) * variant.groups_per_s)
        length = min(len(buffer), int(variant.group_kib * share / 4) * 4 * KIB)
        offset = offset if variant.wal_grows or offset + length <= WAL_BYTES else 0
        os.pwrite(descriptor, buffer[:length], offset)
        os.fdatasync(descriptor)
        groups.append((start, time.monotonic()))
        offset, previous_start = offset + length, start
        time.sleep(max(0.0, start + 1 / variant.groups_per_s - time.monotonic()))
    return groups


def write_segments(prefix: str, variant: Variant, end_time: float, bytes_per_s: float) -> int:
    buffer, index = create_buffer(variant.step_kib * KIB), 0
    while variant.segments and time.monotonic() < end_time:
        path = f"{prefix}-old-{index % 100}" if variant.segments == "reused" else f"{prefix}-new-{index}"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (variant.segments != "buffered") * os.O_DIRECT)
        if variant.segments == "allocated":
            os.posix_fallocate(descriptor, 0, SEGMENT_BYTES)
        for offset in range(0, SEGMENT_BYTES, len(buffer)):
            start = time.monotonic()
            os.pwrite(descriptor, buffer, offset)
            if variant.segments == "buffered":
                LIBC.sync_file_range(descriptor, ctypes.c_int64(offset), ctypes.c_int64(len(buffer)), 7)
            time.sleep(max(0.0, start + len(buffer) / bytes_per_s - time.monotonic()))
        os.fdatasync(descriptor)
        os.close(descriptor)
        index += 1
    return index * SEGMENT_BYTES


def remove_segments(prefix: str, variant: Variant, end_time: float) -> None:
    index = 0
    while variant.removal and time.monotonic() < end_time and index < 100:
        path = f"{prefix}-{variant.removal}-{index}"
        for length in reversed(range(0, SEGMENT_BYTES, 256 * KIB)):
            if variant.removal == "truncate":
                os.truncate(path, length)
            time.sleep(256 * KIB / SEGMENT_BYTES_PER_S)
        os.unlink(path)
        index += 1


def compute_percentiles(wals: list[list[tuple[float, float]]]) -> list[float]:
    starts = [[start for start, _ in groups] for groups in wals]
    first, last = max(times[0] for times in starts) + 0.1, min(times[-1] for times in starts)
    arrivals = [first + (last - first) * index / 20000 for index in range(20000)]
    waits = sorted(
        sorted(groups[bisect.bisect_left(times, arrival)][1] for groups, times in zip(wals, starts))[1] - arrival
        for arrival in arrivals
    )
    return [1000 * waits[int(len(waits) * share)] for share in (0.5, 0.99, 0.999)]


def main() -> None:
    directory = tempfile.mkdtemp(dir=sys.argv[1])
    seconds = float(sys.argv[2]) if len(sys.argv) > 2 else 3.0
    prefixes = [f"{directory}/{node}" for node in range(3)]
    with multiprocessing.Pool(9) as pool:
        pool.starmap(fill_file, [(f"{prefix}-wal", WAL_BYTES) for prefix in prefixes])
        kinds = ["old", "truncate", "unlink"]
        names = [f"{prefix}-{kind}-{index}" for prefix in prefixes for kind in kinds for index in range(100)]
        pool.starmap(fill_file, [(name, SEGMENT_BYTES) for name in names])
        os.sync()
        results = {}
        for number, variant in enumerate(random.sample(VARIANTS, len(VARIANTS))):
            end_time = time.monotonic() + seconds
            own = [prefix if variant.segments == "reused" else f"{prefix}-{number}" for prefix in prefixes]
            wals = [pool.apply_async(write_wal, (f"{prefix}-wal", variant, end_time)) for prefix in prefixes]
            others = [pool.apply_async(write_segments, (it, variant, end_time, SEGMENT_BYTES_PER_S)) for it in own]
            others += [pool.apply_async(remove_segments, (prefix, variant, end_time)) for prefix in prefixes]
            results[variant.name] = compute_percentiles([wal.get() for wal in wals])
            for other in others:
                other.get()
        for variant in VARIANTS:
            print(f"{variant.name:20}", *(f"{value:6.2f}" for value in results[variant.name]))
        for kind in ["buffered", "direct", "reused"]:
            variant, end_time = Variant(kind, segments=kind), time.monotonic() + 1
            own = [prefix if kind == "reused" else f"{prefix}-{kind}" for prefix in prefixes]
            written_bytes = sum(pool.starmap(write_segments, [(it, variant, end_time, 1e12) for it in own]))
            print(f"{kind}, not paced: {written_bytes >> 20} MiB/s")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
