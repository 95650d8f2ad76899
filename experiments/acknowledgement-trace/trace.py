#!/usr/bin/env python3
"""Runs a command of a build with trace.patch, and divides the time of its acknowledgements.

Usage: trace.py WINDOW_SECONDS VARIANTS COMMAND...

The window ends one second before the last traced ticket, or else before the last frame.
"""

import itertools
import mmap
import os
import subprocess
import sys
import tempfile
import threading
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path

Event = tuple[int, int, int, int]  # start_us, end_us, value, thread
Log = dict[str, list[Event]]
Sample = tuple[int, int, int]  # start_us, end_us, sectors written to the device so far


def get_time_us() -> int:
    return time.monotonic_ns() // 1000


def run_probe(samples: list[Sample], stop: threading.Event) -> None:
    """Overwrites one block and calls fdatasync, every 10 ms."""
    block = mmap.mmap(-1, 4096)
    with tempfile.NamedTemporaryFile(dir="/var/tmp") as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        while not stop.wait(0.01):
            start_us = get_time_us()
            os.pwrite(descriptor, block, 0)
            os.fdatasync(descriptor)
            end_us = get_time_us()
            samples.append(
                (start_us, end_us, int(Path("/sys/block/vda/stat").read_text().split()[6]))
            )


def read_log(path: Path) -> Log:
    log: Log = defaultdict(list)
    for line in path.read_text().splitlines()[:-1]:
        name, start, end, value, thread = line.split()
        log[name].append((int(start), int(end), int(value), int(thread)))
    return log


def format_quantiles(values: list[int], quantiles: tuple[float, ...] = (0.5, 0.99, 0.999)) -> str:
    values = sorted(values) or [0]
    return "/".join(
        f"{values[min(len(values) - 1, int(len(values) * q))] / 1000:.2f}" for q in quantiles
    )


def divide_frames(log: Log) -> list[tuple[int, list[int]]]:
    """Returns each frame's arrival and time until read, handled, in a group, synced and sent."""
    groups, rows = sorted(log["group"]), []
    starts = [group[0] for group in groups]
    sent: dict[int, list[int]] = defaultdict(list)
    for _, end, _, thread in log["sent"]:
        sent[thread].append(end)
    for due, end, handling, thread in log["frame"]:
        index = bisect_left(starts, end)
        if index < len(groups):
            taken, synced = groups[index][:2]
            position = bisect_left(sent[thread], synced - 50)
            reply = max(0, sent[thread][position] - synced) if position < len(sent[thread]) else 0
            rows.append(
                (
                    due,
                    [
                        end - handling - due,
                        handling,
                        taken - end,
                        synced - taken,
                        min(reply, 20000),
                    ],
                )
            )
    return rows


def print_overlaps(nodes: list[Log], window_s: int) -> None:
    """Prints how much of all time, and of the slowest 1% of the groups, each operation overlaps."""
    groups = sorted(
        (event for log in nodes for event in log["group"]), key=lambda event: event[0] - event[1]
    )
    slowest = [
        ms
        for event in groups[: len(groups) // 100]
        for ms in range(event[0] // 250, event[1] // 250)
    ]
    texts = []
    for name in sorted({name for log in nodes for name in log if name.startswith("io:")}):
        events = [event for log in nodes for event in log[name]]
        busy = {ms for event in events for ms in range(event[0] // 250, event[1] // 250)}
        share = 100 * sum(ms in busy for ms in slowest) // max(1, len(slowest))
        if share >= 10:
            durations = format_quantiles([event[1] - event[0] for event in events], (0.5, 0.99, 1))
            texts.append(
                f"{name[3:]} {len(events) // window_s}/s {durations}"
                f" {len(busy) // (40 * window_s)}%>{share}%"
            )
    print("; ".join(texts))


def print_usage(nodes: list[Log]) -> None:
    """Prints commit threads' CPU, run queue and page faults, for all and the slowest frames."""
    steps = []
    for log in nodes:
        previous: dict[int, list[int]] = {}
        names = ("frame", "cpu", "queued", "faults")
        for frame, *usage in zip(
            *(sorted(log[name], key=lambda event: (event[3], event[0])) for name in names),
            strict=False,
        ):
            values = [frame[1]] + [event[2] for event in usage]
            if frame[3] in previous:
                steps.append(
                    (
                        frame[1] - frame[0],
                        [new - old for new, old in zip(values, previous[frame[3]], strict=False)],
                    )
                )
            previous[frame[3]] = values
    steps.sort()
    for label, subset in ("all", steps), ("1%", steps[-len(steps) // 100 :]):
        wall_us, cpu_us, queued_us, fault_count = (
            sum(column) for column in zip(*(step[1] for step in subset), strict=False)
        )
        shares = f"cpu {100 * cpu_us // wall_us}% queued {100 * queued_us // wall_us}%"
        print(
            f"{label}: {wall_us // len(subset)}us {shares}"
            f" faults {fault_count * 1_000_000 // wall_us}/s",
            end="; ",
        )


def main() -> None:
    window_s, variants = int(sys.argv[1]), sys.argv[2].split(",")
    samples: list[Sample] = []
    stop = threading.Event()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        threading.Thread(target=run_probe, args=(samples, stop)).start()
        environment = os.environ | {"PAGEGATE_TRACE": directory, "PAGEGATE_VARIANTS": sys.argv[2]}
        subprocess.run(sys.argv[3:], env=environment, check=False)
        stop.set()
        logs = [read_log(path) for path in Path(directory).iterdir()]
    last_events = [event for log in logs for event in log["ticket"]] or [
        event for log in logs for event in log["frame"]
    ]
    end_us = max(event[0] for event in last_events) - 1_000_000
    start_us = end_us - window_s * 1_000_000
    for log in logs:
        for name in log:
            log[name] = [event for event in log[name] if start_us <= event[0] < end_us]
    samples = [sample for sample in samples if start_us <= sample[0] < end_us]
    nodes = [log for log in logs if log["group"]]
    rows = [row for log in nodes for row in divide_frames(log)]
    for variant in dict.fromkeys(variants):

        def is_selected(time_us: int, variant: str = variant) -> bool:
            return variants[(time_us + 25_000) // 1_000_000 % len(variants)] == variant

        def list_durations(name: str) -> list[int]:
            return [
                event[1] - event[0] for log in logs for event in log[name] if is_selected(event[0])
            ]

        parts = sorted((row for due, row in rows if is_selected(due)), key=sum)
        means = [
            ",".join(
                f"{sum(column) / len(column) / 1000:.2f}" for column in zip(*subset, strict=False)
            )
            for subset in (parts, parts[-len(parts) // 100 :])
        ]
        probe = [end - start for start, end, _ in samples if is_selected(start)]
        rate = (
            len(list_durations("group"))
            * len(variants)
            // (variants.count(variant) * window_s * len(nodes))
        )
        print(
            f"V{variant} ack {format_quantiles(list_durations('ack'))}"
            f" ticket {format_quantiles(list_durations('ticket'), (0.5, 0.99))}"
            f" node {format_quantiles([sum(row) for row in parts], (0.5, 0.99))}"
            f" mean {means[0]} 1% {means[1]}"
            f" group {rate}/s {format_quantiles(list_durations('group'), (0.5, 0.99))}"
            f" probe {format_quantiles(probe, (0.5, 0.99))}"
        )
    totals: Counter[str] = Counter()
    durations: dict[str, list[int]] = defaultdict(list)
    for log in nodes:
        for name in (name for name in log if name.startswith(("hold", "lock"))):
            durations[name] += [event[1] - event[0] for event in log[name]]
            totals[name] = sum(durations[name])
    for name, total in totals.most_common(5):
        share = total / (10_000 * window_s * len(nodes))
        print(f"{name} {share:.1f}% {format_quantiles(durations[name], (0.99, 1))}", end="; ")
    steps = [(after[2] - before[2]) // 2 for before, after in itertools.pairwise(samples)]
    print(
        f"device {sum(steps) // 1024 // window_s} MiB/s,"
        f" MB between probes {format_quantiles(steps, (0.5, 0.99, 1))}"
    )
    print_usage(nodes)
    print_overlaps(nodes, window_s)


if __name__ == "__main__":
    main()
