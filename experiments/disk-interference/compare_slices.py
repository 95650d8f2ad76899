#!/usr/bin/env python3
"""Runs `pagegate-bench run ... --warmup 3s --period-s 3`, and changes its threads' scheduling in each period.

Usage: compare_slices.py ROUND_COUNT COMMAND...
"""

import contextlib
import ctypes
import json
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

LIBC = ctypes.CDLL(None)
SCHED_SETATTR = 314  # x86-64
PERIOD_S = 3
NODE = {"store-commit": (0, 300), "store-wal": (0, 100)}
BATCH = {"store-maintain": (os.SCHED_BATCH, 0), "store-urgent": (os.SCHED_BATCH, 0)}
IDLE = {"store-maintain": (os.SCHED_IDLE, 0)}
# For each name of a thread, the policy and the slice in microseconds.
VARIANTS: dict[str, dict[str, tuple[int, int]]] = {
    "default": {},
    "node": NODE,
    "node, batch": NODE | BATCH,
    "node, idle": NODE | IDLE,
    "node, flusher": NODE | BATCH | {"pagegate-flush": (0, 100)},
    "node, flusher, sql": NODE | BATCH | {"pagegate-flush": (0, 100), "pagegate-sql": (0, 300)},
}


def apply_variant(pid: int, variant: dict[str, tuple[int, int]]) -> None:
    """Applies `variant` to the process `pid` and to its descendants."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            for child in (thread / "children").read_text().split():
                apply_variant(int(child), variant)
            policy, slice_us = variant.get((thread / "comm").read_text().strip(), (0, 0))
            nice = os.getpriority(os.PRIO_PROCESS, int(thread.name))
            attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, 1000 * slice_us, 0, 0)
            LIBC.syscall(SCHED_SETATTR, int(thread.name), attributes, 0)


def main() -> None:
    names = list(VARIANTS) * int(sys.argv[1])
    options = ["--json", "--warmup=3s", f"--period-s={PERIOD_S}", f"--duration={PERIOD_S * len(names)}s"]
    bench = subprocess.Popen(sys.argv[2:] + options, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert bench.stderr
    next(line for line in bench.stderr if line.startswith("running"))
    start_s = time.monotonic() + 3
    for index, name in enumerate(names):
        time.sleep(max(0.0, start_s + PERIOD_S * index - time.monotonic()))
        apply_variant(bench.pid, VARIANTS[name])
    periods = json.loads(bench.communicate()[0])["periods"]
    for index, name in enumerate(VARIANTS):
        tickets = [period["ticket_ms"] for period in periods[index :: len(VARIANTS)]]
        print(f"{name:20}", *(f"{it['p50']:.1f}/{it['p99']:.1f}" for it in tickets))


if __name__ == "__main__":
    main()
