"""Prints what each of 12 local nodes uses under HOST_COUNT host processes: at a steady load, while a
zone is down, after it returns, and while an added node changes the map.

Usage: measure_growth.py BINARY_DIRECTORY HOST_COUNT arbitrary|affine
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

NODE_COUNT = 12
BASE_PORT = 14400
METRICS_PORT = 14500

Sample = dict[str, float]

binary_directory, host_count, placement = Path(sys.argv[1]), sys.argv[2], sys.argv[3]
directory = tempfile.TemporaryDirectory(dir="/var/tmp")
cluster_directory = f"{directory.name}/cluster"
os.environ["PAGEGATE_CLUSTER"] = f"{cluster_directory}/cluster.toml"
nodes: dict[int, subprocess.Popen[bytes]] = {}
# On shared cores, the kernel would give each node the share of one host.
cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
host_cores, node_cores = ",".join(cores[: len(cores) // 2]), ",".join(cores[len(cores) // 2 :])


def run_cluster_command(*arguments: str) -> None:
    subprocess.run([binary_directory / "pagegate", "cluster", *arguments], check=True, capture_output=True)


def start_node(index: int) -> None:
    config = Path(f"{cluster_directory}/node-{index}.toml")
    if "metrics_listen" not in config.read_text():
        config.write_text(f'metrics_listen = "127.0.0.1:{METRICS_PORT + index}"\n' + config.read_text())
    command = ["taskset", "-c", node_cores, binary_directory / "pagegate", "store", "--config", config]
    nodes[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)


def kill_node(index: int) -> None:
    process = nodes.pop(index)
    process.kill()
    process.wait()


def sample_nodes() -> dict[int, Sample]:
    """Returns the metrics of each running node, by process id."""
    samples = {}
    for index, process in nodes.items():
        text = urllib.request.urlopen(f"http://127.0.0.1:{METRICS_PORT + index}/metrics").read().decode()
        pairs = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
        sample = {name.removeprefix("pagegate_node_"): float(value) for name, value in pairs}
        sample["rss_mib"] = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) / 256
        samples[process.pid] = sample | {"time": time.monotonic()}
    return samples


def report_phase(phase: str, before: dict[int, Sample]) -> dict[int, Sample]:
    """Prints the median and the maximum over the nodes. Counters are increases since `before`."""
    after = sample_nodes()
    duration_s = max(it["time"] for it in after.values()) - max(it["time"] for it in before.values())
    row: dict[str, object] = {"phase": phase, "seconds": round(duration_s, 1)}
    counters = ["cpu_seconds_total", "handshakes_total", "frames_total", "network_bytes_total"]
    for key in ["rss_mib", "connections", "map_version", *counters]:
        start = before if key in counters else {}
        values = {pid: sample[key] - start.get(pid, {}).get(key, 0) for pid, sample in after.items()}
        row[key] = [round(statistics.median(values.values()), 2), round(max(values.values()), 2)]
        if key == "cpu_seconds_total":
            row["leader_cpu_seconds"] = [round(values[pid], 2) for pid in after if after[pid]["controller_leader"]]
    print(json.dumps(row), flush=True)
    return after


def run_phases(benchmark: subprocess.Popen[str]) -> None:
    assert benchmark.stderr
    while (line := benchmark.stderr.readline()) != "running\n":
        assert line, "the benchmark ended before its load"
        print(line, end="", file=sys.stderr)
    time.sleep(5)
    samples = sample_nodes()
    time.sleep(35)
    samples = report_phase("steady", samples)
    zone_indexes = range(2, NODE_COUNT, 3)
    for index in zone_indexes:
        kill_node(index)
    time.sleep(10)
    samples = report_phase("zone down", samples)
    for index in zone_indexes:
        start_node(index)
    run_cluster_command("wait-ready")
    samples = report_phase("zone returns", samples)
    run_cluster_command("add-node", "--node", f"127.0.0.1:{BASE_PORT + NODE_COUNT}@a")
    start_node(NODE_COUNT)
    time.sleep(15)
    run_cluster_command("wait-ready")
    report_phase("node added", samples)
    output, errors = benchmark.communicate()
    print(errors, end="", file=sys.stderr)
    report = json.loads(output)
    keys = ["durable_per_s", "ticket_ms", "worst_window_ticket_p99_ms", "failed_count", "verified"]
    print(json.dumps({key: report[key] for key in keys}))
    print("p99 of each 5 s:", [round(period["ticket_ms"]["p99"]) for period in report["periods"]])


addresses = [f"--node=127.0.0.1:{BASE_PORT + index}@{'abc'[index % 3]}" for index in range(NODE_COUNT)]
run_cluster_command("init", *addresses, "--latency", "25ms", "--output-dir", cluster_directory)
try:
    for node_index in range(NODE_COUNT):
        start_node(node_index)
    run_cluster_command("create")
    run_cluster_command("wait-ready")
    arguments = f"--hosts {host_count} --placement {placement} --host-threads 1 --period-s 5 --keep-databases --json"
    paths = ["--cluster", os.environ["PAGEGATE_CLUSTER"], "--data-dir", directory.name]
    workload = Path(__file__).with_name("tiny-rooms.toml")
    command = ["taskset", "-c", host_cores, binary_directory / "pagegate-bench", "run", workload]
    command += [*arguments.split(), *paths]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as benchmark:
        try:
            run_phases(benchmark)
        finally:
            benchmark.terminate()
finally:
    for node_index in list(nodes):
        kill_node(node_index)
