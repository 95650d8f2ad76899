#!/usr/bin/env python3
"""Runs `pagegate-bench run`, and attributes the device's time and the nodes' CPU to threads.

Usage: trace_device.py SECONDS COMMAND...

The command's load must last at least SECONDS. It needs root and tracefs, and assumes one disk.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

INSTANCE = Path(f"/sys/kernel/tracing/instances/pagegate-{os.getpid()}")
EVENTS = ["block_bio_queue", "block_rq_issue", "block_rq_complete"]
LINE = re.compile(
    r"\s*(.+?)-\d+\s+\[.*? (\d+\.\d+): block_(\w+): \d+,\d+ (\w+) .*?(\d+) \+ (\d+)"
)
Request = tuple[str, float, float, int]  # kind, end_s, service_ms, bytes


def read_requests(path: Path) -> list[Request]:
    """The service time starts at the issue or at the previous completion, whichever is later."""
    owners: dict[str, str] = {}
    issues: dict[str, float] = {}
    requests, previous_end = [], 0.0
    for match in filter(None, map(LINE.match, path.open(errors="replace"))):
        thread, time_text, event, flags, sector, sector_count = match.groups()
        key, now = "flush" if flags == "FF" else sector, float(time_text)
        if event == "bio_queue":
            owners[key] = re.sub(r"[-/]?\d.*", "", thread)
        elif event == "rq_issue":
            issues[key] = now
        elif key in issues:
            kind = key if key == "flush" else f"{owners.pop(key, '?')}:{flags}"
            service_ms = 1000 * (now - max(issues.pop(key), previous_end))
            requests.append((kind, now, service_ms, 512 * int(sector_count)))
            previous_end = now
    return requests


def print_requests(requests: list[Request], start_s: float, end_s: float, row_count: int) -> None:
    """Prints each kind's requests/s, MiB/s, share of the time, and p50/p99/max in ms."""
    by_kind: dict[str, list[Request]] = defaultdict(list)
    for request in requests:
        if start_s <= request[1] < end_s:
            by_kind[request[0]].append(request)
    seconds = end_s - start_s
    for kind, own in sorted(by_kind.items(), key=lambda it: -sum(r[2] for r in it[1]))[:row_count]:
        times = sorted(request[2] for request in own)
        print(
            f"{kind} {len(own) / seconds:.0f}/s {sum(r[3] for r in own) / seconds / 2**20:.0f}M"
            f" {sum(times) / seconds / 10:.0f}%"
            f" {times[len(times) // 2]:.2f}/{times[len(times) * 99 // 100]:.1f}/{times[-1]:.0f}"
        )


def print_slow_requests(requests: list[Request], start_s: float, end_s: float) -> None:
    """Prints the milliseconds of requests over 2 ms, by kind and by the other writes before them."""
    totals: Counter[str] = Counter()
    seconds: Counter[int] = Counter()
    unflushed: set[str] = set()
    for kind, end, service_ms, _ in requests:
        if start_s <= end < end_s and service_ms > 2:
            totals[kind + "<" + "+".join(sorted(unflushed))] += round(service_ms)
            seconds[int(end - start_s)] += round(service_ms)
        if kind == "flush":
            unflushed.clear()
        elif not kind.startswith("store-wal") and ":R" not in kind:
            unflushed.add(kind.removeprefix("store-"))
    print("slow:", *(f"{kind}={total}" for kind, total in totals.most_common(5)))
    print("by second:", *(seconds[second] for second in range(int(end_s - start_s))))


def read_thread_usage() -> dict[str, Counter[str]]:
    """Returns the nodes' user and system ticks and page faults, by the name of the thread."""
    usage: dict[str, Counter[str]] = defaultdict(Counter)
    for path in Path("/proc").glob("[0-9]*/task/*/stat"):
        try:
            name, fields = re.split(r"\) ", path.read_text().split("(", 1)[1])
        except (OSError, ValueError):
            continue
        if name.startswith("store-"):
            values = fields.split()
            usage[name[6:]].update(u=int(values[11]), s=int(values[12]), f=int(values[7]))
    return usage


def main() -> None:
    seconds = int(sys.argv[1])
    INSTANCE.mkdir()
    (INSTANCE / "trace_clock").write_text("mono")
    for event in EVENTS:
        (INSTANCE / "events/block" / event / "enable").write_text("1")
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as trace:
        reader = subprocess.Popen(["cat", INSTANCE / "trace_pipe"], stdout=trace)
        bench = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        first_s, output = time.monotonic(), []
        assert bench.stdout
        for line in bench.stdout:
            output.append(line)
            if line.startswith("opening"):
                seeded_s = time.monotonic()
            if line.startswith("running"):
                time.sleep(5)
                start_s, before = time.monotonic(), read_thread_usage()
                time.sleep(seconds)
                end_s, after = time.monotonic(), read_thread_usage()
        bench.wait()
        reader.terminate()
        reader.wait()
        INSTANCE.rmdir()
        requests = read_requests(Path(trace.name))
    print(f"seeding {seeded_s - first_s:.0f} s")
    print_requests(requests, first_s, seeded_s, 6)
    print("load")
    print_requests(requests, start_s, end_s, 9)
    print_slow_requests(requests, start_s, end_s)
    for name, counts in after.items():
        counts.subtract(before[name])
        if counts["u"] + counts["s"] >= seconds:
            print(name, *(f"{key}{value // seconds}" for key, value in counts.items()), end="; ")
    print()
    for line in output:
        if re.search(r"\*\*(All|Bare)|fdatasync|^steal|^each rep|rror", line):
            print(re.sub(r"[ *]+", "", line)[:100].rstrip())


if __name__ == "__main__":
    main()
