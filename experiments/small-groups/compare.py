"""Runs the cases of journal/small-groups.md on one build, and prints one line for each.

A case is NAME or NAME:SWITCH. A switch needs switches.patch, and turns one change off. It needs 32 cores.
"""

import argparse
import json
import os
import re
import subprocess
from pathlib import Path

WORKLOADS = Path(__file__).parents[2] / "workloads"
PEAK = f"{WORKLOADS}/peak.toml --host-cores 16 --time-table"
SHORT = "--max-size-mib 1 --no-archive --verify-percent 2"
LONG = f"{PEAK} --max-size-mib 2 --latency 25ms --verify-percent 2"
# The first point of the load starts 60 s after the seeding.
POINT = "--warmup 30s --duration 60s"
BENCHMARKS = {
    "peak": f"{PEAK} {SHORT} --latency 25ms --warmup 5s --duration 20s",
    "return": f"{PEAK} {SHORT} --latency 25ms --warmup 5s --duration 25s --fault kill-node@10s+5s",
    "local": f"{PEAK} {SHORT} --actors 200 --warmup 2s --duration 5s",
    "many": "/dev/shm/many.toml --host-cores 16 --time-table --no-archive --verify-percent 1 --latency 25ms --warmup 10s --duration 30s",
    "archive": f"{LONG} {POINT}",
    "archive-in-memory": f"{LONG} {POINT} --archive-option url=/dev/shm/archive",
    "no-archive": f"{LONG} --warmup 20s --duration 30s --no-archive",
}
# The node's cores, and the arguments of measure_node.
NODE_CASES = {
    "fleet": ("30-31", "--connections 100 --rate 34000 --frame-interval-us 10000 --duration-s 3"),
    "ten": ("30-31", "--connections 10 --rate 34000 --frame-interval-us 1500 --duration-s 3"),
    "600k": ("24-31", "--connections 2 --rate 600000 --duration-s 5"),
    "2m": ("24-31", "--connections 8 --rate 2000000 --duration-s 4"),
}


def run_node_case(binaries: Path, name: str, environment: dict[str, str]) -> str:
    cores, arguments = NODE_CASES[name]
    script = binaries / "node.sh"
    script.write_text(f'#!/bin/sh\nexec taskset -c {cores} {binaries}/pagegate "$@"\n')
    script.chmod(0o755)
    command = f"timeout 60 taskset -c 0-22 {binaries}/measure_node --executable {script} --data-dir /var/tmp {arguments}"
    result = subprocess.run(command.split(), env=environment, capture_output=True, text=True, check=False)
    figures = re.findall(r"(?<![p\d])\d[\d.]*", result.stdout)
    if len(figures) < 5:
        return result.stderr[-150:]
    return "{}/s cpu {} ack {}/{} calls {}".format(*figures)


def format_percentiles(percentiles: dict[str, float] | None) -> str:
    return "{p50:.2f}/{p99:.2f}".format(**percentiles) if percentiles else "-"


def run_benchmark(binaries: Path, name: str, environment: dict[str, str]) -> str:
    # 25,000 databases of 64 KiB.
    Path("/dev/shm/many.toml").write_text("size_factor = 0.0625\n" + (WORKLOADS / "many-databases.toml").read_text().replace("3999", "249").replace("4000", "250"))
    command = f"timeout 280 {binaries}/pagegate-bench run {BENCHMARKS[name]} --json"
    result = subprocess.run(command.split(), env=environment, capture_output=True, text=True, check=False)
    subprocess.run(["rm", "-rf", "/dev/shm/archive"], check=True)
    if not result.stdout.strip():
        return result.stderr[-200:]
    report = json.loads(result.stdout)
    phases = report.get("ticket_phases_ms") or {}
    acknowledgement = next((value for key, value in phases.items() if key.startswith("ack")), None)
    line = (
        f"{report['durable_per_s']:.0f}/s ticket {format_percentiles(report['ticket_ms'])} ack {format_percentiles(acknowledgement)}"
        f" probe {format_percentiles(report.get('probe_ms'))} cpu {report['store_cpu_us_per_commit']:.2f}"
        f" bytes {report['disk_bytes_per_commit']:.0f} calls {report['store_disk_calls_per_s']['total']:.0f}"
        f" device {(report['device_operations_per_s'] or {}).get('total')} steal {report['steal_percent']:.1f}"
        f" bad {report['failed_count'] + report['mismatch_count']}"
    )
    if name != "local":
        seconds = " ".join(f"{second['ticket_p99_ms']:.0f}" for second in report["timeline"])
        line += f" seeding {report['seeding_s']:.0f} rss {report['store_peak_rss_mib']:.0f} p99s {seconds}"
    extras = [report["node_restarts"], report["archive"], report["error"]]
    return line + "".join(f" {json.dumps(extra)[:250]}" for extra in extras if extra)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="a directory with pagegate, pagegate-bench and measure_node")
    parser.add_argument("cases", nargs="+")
    options = parser.parse_args()
    for case in options.cases:
        name, _, switch = case.partition(":")
        run = run_node_case if name in NODE_CASES else run_benchmark
        try:
            line = run(options.binaries.resolve(), name, {**os.environ, "PAGEGATE_SWITCH": switch})
        except (KeyError, TypeError, ValueError) as error:
            line = repr(error)
        print(case, line, flush=True)


if __name__ == "__main__":
    main()
