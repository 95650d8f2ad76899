"""Measures one node's acknowledgements on two contended cores, with several ways of scheduling its threads.

Two `contend` processes stand for a machine's network threads, and three for the node's background work.
"""

import argparse
import contextlib
import ctypes
import os
import struct
import subprocess
import time
from pathlib import Path

LIBC = ctypes.CDLL(None)
SCHED_SETATTR = 314  # x86-64
NETWORK = ["-10 0 0 200 180 0", "0 0 0 100 300 0"]
# The nice value, policy and yield interval of the background work, and the slice of the commit path in microseconds.
VARIANTS: dict[str, tuple[tuple[int, int, int] | None, int]] = {
    "no background": (None, 0),
    "no background, slices": (None, 100),
    "nice 10": ((10, 0, 0), 0),
    "nice 10, slices": ((10, 0, 0), 100),
    "nice 10, batch, slices": ((10, os.SCHED_BATCH, 0), 100),
    "nice 10, yields": ((10, 0, 200), 0),
    "nice 10, yields, slices": ((10, 0, 200), 100),
    "nice 19": ((19, 0, 0), 0),
    "nice 19, slices": ((19, 0, 0), 100),
    "idle": ((10, os.SCHED_IDLE, 0), 0),
    "idle, slices": ((10, os.SCHED_IDLE, 0), 100),
}


def set_slices(pid: int, slice_us: int) -> None:
    """Sets the slice of the commit path's threads in the descendants of `pid`."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            for child in (thread / "children").read_text().split():
                set_slices(int(child), slice_us)
            if (thread / "comm").read_text().strip() in ("store-commit", "store-wal"):
                attributes = struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 1000 * slice_us, 0, 0)
                LIBC.syscall(SCHED_SETATTR, int(thread.name), attributes, 0)


def run_variant(options: argparse.Namespace, name: str) -> str:
    background, slice_us = VARIANTS[name]
    node = subprocess.Popen(options.command, stdout=subprocess.PIPE, text=True)
    time.sleep(2)
    set_slices(node.pid, slice_us)
    arguments = NETWORK + ["{} {} 0 10000 10000 {}".format(*background) for _ in range(3) if background]
    loads = [subprocess.Popen(["taskset", "-c", options.cores, options.contend, *it.split()]) for it in arguments]
    start_s, output = time.monotonic(), node.communicate()[0]
    cpu_s = sum(int(Path(f"/proc/{it.pid}/schedstat").read_text().split()[0]) for it in loads[len(NETWORK) :]) / 1e9
    for load in loads:
        load.kill()
        load.wait()
    return f"{name:26} background {cpu_s / (time.monotonic() - start_s):.2f} cores; {', '.join(output.split(', ')[1:5])}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--contend", required=True, help="the binary of contend.c")
    parser.add_argument("--cores", required=True, help="the node's cores")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("command", nargs="+", help="measure_node, with an executable that runs on those cores")
    options = parser.parse_args()
    for name in list(VARIANTS) * options.rounds:
        print(run_variant(options, name), flush=True)


if __name__ == "__main__":
    main()
