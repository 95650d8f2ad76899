"""Measures how the turnover of segment files delays the fsyncs of WALs on the same disk."""

import argparse
import mmap
import multiprocessing
import os
import shutil
import time
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
FILE_BYTES = 4 * MIB
FRAME_BYTES = 144 * KIB
FRAME_COUNT = 4000
GROUP_INTERVAL_S = 0.002
BUFFER = mmap.mmap(-1, FILE_BYTES)
BUFFER.write(os.urandom(FILE_BYTES))
VIEW = memoryview(BUFFER)


def sleep_until(deadline: float) -> None:
    time.sleep(max(0.0, deadline - time.monotonic()))


def run_background(mode: str, directory: Path, mib_per_s: float, end: float) -> None:
    """Writes files in steps of `step_kib`, and disposes of the oldest file for each new one."""
    if mode == "none":
        return
    step_kib, disposal = mode.split(":")
    step_bytes, deadline = int(step_kib) * KIB, time.monotonic()
    numbers = sorted(int(path.name) for path in directory.glob("[0-9]*"))
    for index, number in enumerate(numbers):
        if time.monotonic() >= end:
            return
        old, new = directory / str(number), directory / str(numbers[-1] + 1 + index)
        if disposal == "reuse":
            old.rename(new)
        descriptor = os.open(new, os.O_WRONLY | os.O_CREAT)
        for offset in range(0, FILE_BYTES, step_bytes):
            os.pwrite(descriptor, VIEW[offset : offset + step_bytes], offset)
            os.fdatasync(descriptor)
            if disposal == "truncate":
                os.truncate(old, FILE_BYTES - step_bytes - offset)
            deadline += step_bytes / MIB / mib_per_s
            sleep_until(deadline)
        os.close(descriptor)
        if disposal in ("remove", "truncate"):
            old.unlink()
        if disposal == "remove-32" and index % 32 == 31:
            for number in numbers[index - 31 : index + 1]:
                (directory / str(number)).unlink()


def run_wal(path: Path, end: float) -> list[float]:
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
    latencies_ms: list[float] = []
    arrival = time.monotonic()
    while (start := time.monotonic()) < end:
        os.pwrite(descriptor, VIEW[:FRAME_BYTES], len(latencies_ms) % FRAME_COUNT * FRAME_BYTES)
        os.fdatasync(descriptor)
        now = time.monotonic()
        # One sample for each 2 ms, so that a stall counts by its duration.
        while arrival <= now:
            latencies_ms.append((now - max(arrival, start)) * 1e3)
            arrival += GROUP_INTERVAL_S
        sleep_until(arrival)
    return latencies_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("modes", nargs="+", help="none, or STEP_KIB:{keep,remove,remove-32,truncate,reuse}")
    parser.add_argument("--mib-per-s", type=float, default=70)
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--files", type=int, default=768)
    parser.add_argument("--nodes", type=int, default=3)
    options = parser.parse_args()
    directories = [options.directory / f"node-{index}" for index in range(options.nodes)]
    for directory in directories:
        directory.mkdir(parents=True)
        with (directory / "wal").open("wb") as wal:
            wal.writelines(VIEW[:FRAME_BYTES] for _ in range(FRAME_COUNT))
        for number in range(options.files):
            (directory / str(number)).write_bytes(VIEW)
    os.sync()
    with multiprocessing.get_context("fork").Pool(2 * options.nodes) as pool:
        for mode in options.modes:
            end = time.monotonic() + options.duration_s
            jobs = [pool.apply_async(run_background, (mode, path, options.mib_per_s, end)) for path in directories]
            wals = [pool.apply_async(run_wal, (path / "wal", end)) for path in directories]
            latencies = sorted(latency for wal in wals for latency in wal.get())
            for job in jobs:
                job.get()
            shares = (0.5, 0.9, 0.99, 0.999, 1)
            figures = (f"p{share * 100:g} {latencies[int(share * (len(latencies) - 1))]:.2f}" for share in shares)
            print(f"{mode:16}", *figures, flush=True)
    shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
