#!/usr/bin/env python3
"""Runs experiments of docs/performance.md, and prints one table row for each run.

The groups `load`, `faults` and `ten-minutes` also replace their part of
target/plots/measurements.json, from which plot-performance.py draws. A run that lost over 2% of the
machine's time to steal is printed, repeated, and not plotted. Arguments after `--` are passed to
`pagegate-bench run`, and replace the experiment's own.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parent.parent
MEASUREMENTS_PATH = ROOT / "target/plots/measurements.json"
PEAK_RATE = 600_000
RATES = (60_000, 150_000, 300_000, 450_000, PEAK_RATE)
FAULT_START_S = 2
MAX_STEAL_PERCENT = 2
MAX_ATTEMPT_COUNT = 3
DEFAULT_FLAGS = "--latency 25ms --max-size-mib 5 --host-cores 16 --duration 20s"
SERIES_FLAGS = {
    "pagegate, three replicas on one disk": "",
    "SlateDB, in memory": "--engine slatedb --warmup 4s --duration 10s --drain-timeout 3s",
}
# Each has a kind, a length in seconds and further flags.
FAULTS = {
    "A node is killed for 5 s": ("kill-node", 5, ""),
    "A node is killed for 30 s": ("kill-node", 30, "--duration 60s"),
    "A node is paused for 5 s": ("pause-node", 5, ""),
    "All nodes stall for 5 s": ("stall", 5, ""),
    "All nodes stall for 25 s": (
        "stall",
        25,
        "--duration 40s --actors 2100 --quiet-actors 100 --host-option backlog_policy=refuse",
    ),
}


class Experiment(NamedTuple):
    label: str
    flags: str
    workload: str = "peak"


GROUPS = {
    "peak": [
        Experiment("600,000/s", ""),
        Experiment("600,000/s, 15-40 ms", "--latency 15ms..40ms"),
        Experiment("1,000,000/s", "--actors 3334"),
    ],
    "load": [
        Experiment(label, f"{flags} --rate-scale {rate / PEAK_RATE}")
        for label, flags in SERIES_FLAGS.items()
        for rate in RATES
    ],
    "faults": [
        Experiment(label, f"--fault {kind}@{FAULT_START_S}s+{length_s}s {flags}")
        for label, (kind, length_s, flags) in FAULTS.items()
    ],
    "calls": [
        Experiment(call, f"--call {call}")
        for call in ("queued", "awaited", "repeatable", "handler")
    ],
    "peers": [
        Experiment(engine, f"--engine {engine} --rate-scale {rate / PEAK_RATE} --drain-timeout 3s")
        for rate in (150_000, PEAK_RATE)
        for engine in ("pagegate", "sqlite-memory", "sqlite-wal", "slatedb")
    ],
    "applications": [
        Experiment(f"{workload}, {engine}", f"--engine {engine} --drain-timeout 3s", workload)
        for workload in ("fleet", "orm", "text-search", "synchronized-ticks")
        for engine in ("pagegate", "sqlite-memory")
    ],
    "many-databases": [
        Experiment("25,000 databases", "--max-size-mib 1 --duration 120s", "many-databases"),
    ],
    "ten-minutes": [Experiment("Ten minutes", "--duration 600s --period-s 60")],
}
HEADER = (
    "| Experiment | Durable/s | Ticket p50 / p99 / p99.9 / max ms | Worst second's p99 ms "
    "| Commit p50 / p99 us | Host / replica CPU us | Wire / disk bytes | Host / node RSS MiB "
    "| Device operations/s | Refused / failed | Steal s |\n" + "|---" * 11 + "|"
)

# The output of `pagegate-bench run --json`.
Report = dict[str, Any]


def merge_flags(*layers: list[str]) -> list[str]:
    """A flag, with the values that follow it, replaces its uses in the earlier layers."""
    groups: list[list[str]] = []
    for layer in layers:
        groups = [group for group in groups if group[0] not in layer]
        for argument in layer:
            if argument.startswith("--"):
                groups.append([])
            groups[-1].append(argument)
    return [argument for group in groups for argument in group]


def run_experiment(executable: Path, workload: str, flags: list[str]) -> Report:
    """Exits if the run or its verification fails."""
    command = [str(executable), "run", str(ROOT / f"workloads/{workload}.toml"), "--json", *flags]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} exited with status {result.returncode}:\n{result.stderr}")
    report: Report = json.loads(result.stdout)
    return report


def format_row(label: str, report: Report) -> str:
    def join_figures(figures: Report, keys: str, digit_count: int = 0) -> str:
        return " / ".join(f"{figures[key]:,.{digit_count}f}" for key in keys.split())

    device_operations = report["device_operations_per_s"]
    cells = [
        label,
        join_figures(report, "durable_per_s"),
        join_figures(report["ticket_ms"], "p50 p99 p999 max", 1),
        join_figures(report, "worst_window_ticket_p99_ms", 1),
        join_figures(report["commit_us"], "p50 p99"),
        join_figures(report, "host_cpu_us_per_commit store_cpu_us_per_commit", 1),
        join_figures(report, "wire_bytes_per_commit disk_bytes_per_commit"),
        join_figures(report, "host_peak_rss_mib store_peak_rss_mib"),
        join_figures(device_operations, "total") if device_operations else "",
        join_figures(report, "refused_count failed_count"),
        join_figures(report, "steal_s", 1),
    ]
    return f"| {' | '.join(cells)} |"


def build_load_series(label: str, reports: list[Report]) -> dict[str, object]:
    return {
        "label": label,
        "offered_per_s": [round(report["offered_per_s"]) for report in reports],
        "ticket_p50_ms": [round(report["ticket_ms"]["p50"], 1) for report in reports],
        "ticket_p99_ms": [round(report["ticket_ms"]["p99"], 1) for report in reports],
    }


def build_fault_timeline(label: str, reports: list[Report]) -> dict[str, object]:
    """Uses the run with the worst second."""
    timeline = max(reports, key=lambda report: report["worst_window_ticket_p99_ms"])["timeline"]
    return {
        "label": label,
        "start_s": FAULT_START_S,
        "length_s": FAULTS[label][1],
        "ticket_p99_ms": [round(entry["ticket_p99_ms"], 1) for entry in timeline],
        "durable_thousands": [round(entry["durable"] / 1000) for entry in timeline],
    }


def build_resource_timeline(label: str, reports: list[Report]) -> dict[str, object]:
    """Uses the last run."""
    timeline = reports[-1]["timeline"]
    keys = ("ticket_p99_ms", "host_rss_mib", "store_rss_mib", "store_disk_mib")
    return {"label": label} | {key: [round(entry[key]) for entry in timeline] for key in keys}


def update_measurements(path: Path, group: str, reports: dict[str, list[Report]]) -> None:
    build_entry = {
        "load": build_load_series,
        "faults": build_fault_timeline,
        "ten-minutes": build_resource_timeline,
    }.get(group)
    if build_entry is None or not reports:
        return
    measurements = json.loads(path.read_text()) if path.exists() else {}
    measurements[group] = [build_entry(label, runs) for label, runs in reports.items()]
    text = json.dumps(measurements, separators=(",", ":"))
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text.replace('{"label"', '\n{"label"') + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="+", choices=GROUPS)
    parser.add_argument("--repeats", type=int, default=1, help="runs of each experiment")
    parser.add_argument("--executable", type=Path, default=ROOT / "target/release/pagegate-bench")
    parser.add_argument("--measurements", type=Path, default=MEASUREMENTS_PATH)
    parser.add_argument("--reports", type=Path, help="append each full report to this file")
    separator_index = [*sys.argv, "--"].index("--")
    options = parser.parse_args(sys.argv[1:separator_index])
    extra_flags = sys.argv[separator_index + 1 :]
    if extra_flags and not extra_flags[0].startswith("--"):
        parser.error(f"the first argument after -- must be a flag, not {extra_flags[0]!r}")
    print(HEADER, flush=True)
    for group in options.groups:
        reports: dict[str, list[Report]] = {}
        for label, flags, workload in GROUPS[group] * options.repeats:
            merged_flags = merge_flags(DEFAULT_FLAGS.split(), flags.split(), extra_flags)
            for _ in range(MAX_ATTEMPT_COUNT):
                report = run_experiment(options.executable, workload, merged_flags)
                is_valid = report["steal_percent"] <= MAX_STEAL_PERCENT
                print(format_row(label if is_valid else f"{label} (steal)", report), flush=True)
                if options.reports:
                    with options.reports.open("a") as file:
                        print(json.dumps(report), file=file)
                if is_valid:
                    reports.setdefault(label, []).append(report)
                    break
        update_measurements(options.measurements, group, reports)


if __name__ == "__main__":
    main()
