"""Reads a report of `pagegate-bench run --json`, and prints each variant's medians over its whole seconds."""

import json
import os
import sys
from statistics import median

PERIOD_S = 3

report = json.load(sys.stdin)
variants = os.environ["PAGEGATE_VARIANTS"].split(" ")
rows: list[list[dict[str, float]]] = [[] for _ in variants]
for entry in report["timeline"]:
    start_s = report["start_unix_s"] + entry["second"]
    if 0.3 < start_s % PERIOD_S <= PERIOD_S - 1:
        rows[int(start_s // PERIOD_S) % len(variants)].append(entry)
for variant, entries in zip(variants, rows, strict=True):
    if entries:
        cpu_us = median(it["host_cpu_s"] * 1e6 / max(it["durable"], 1) for it in entries)
        p99_ms = median(it["ticket_p99_ms"] for it in entries)
        print(f"{variant}: {len(entries)} s, {cpu_us:.1f} us, p99 {p99_ms:.1f} ms")
