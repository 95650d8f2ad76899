#!/usr/bin/env python3
"""Counts the consistent points of a cluster under load, beside slow nodes and continuous moves.

A slow node is stopped for most of every 100 ms. The moves come from removals that are cancelled.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NODE_COUNT = 9
SLOW_NODE_IDS = (0, 4)
DRAINED_NODE_IDS = (6, 7, 8)
SLOW_PERIOD_S = 0.1
DRAIN_DURATION_S = 6
WARMUP_S = 10
STORAGE_TABLE = "\n[storage]\ncheckpoint_wal_mib = 4\nrepair_mib_per_s = 4\n"


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.nodes: list[subprocess.Popen[bytes]] = []

    def build_command(self, program: str, *arguments: str) -> list[str]:
        config_path = str(self.directory / "cluster.toml")
        return [str(self.options.binary_directory / program), *arguments, "--cluster", config_path]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output(self.build_command("pagegate", *arguments), text=True)

    @contextlib.contextmanager
    def start(self) -> Iterator[None]:
        ports = range(self.options.base_port, self.options.base_port + NODE_COUNT)
        self.run_command(
            *("cluster", "init", f"--output-dir={self.directory}", "--latency=15ms..40ms"),
            *(f"--shards={self.options.shard_count}", f"--archive={self.directory}/archive"),
            *(f"--node=127.0.0.1:{port}@zone-{port % 3}" for port in ports),
        )
        try:
            for index in range(NODE_COUNT):
                path = self.directory / f"node-{index}.toml"
                archive_table = f'[archive]\ninterval = "{self.options.interval_s}s"\n'
                path.write_text(
                    path.read_text().replace("[archive]\n", archive_table) + STORAGE_TABLE
                )
                command = self.build_command("pagegate", "store", f"--config={path}")
                with path.with_suffix(".log").open("w") as log:
                    self.nodes.append(subprocess.Popen(command, stdout=log, stderr=log))
            self.run_command("cluster", "create")
            yield
        finally:
            for node in self.nodes:
                node.kill()
                node.wait()

    def slow_nodes(self, stop: threading.Event) -> None:
        share = self.options.stopped_share
        while not stop.is_set():
            for number, fraction in ((signal.SIGSTOP, share), (signal.SIGCONT, 1 - share)):
                for index in SLOW_NODE_IDS:
                    self.nodes[index].send_signal(number)
                time.sleep(SLOW_PERIOD_S * fraction)

    def move_shards(self, stop: threading.Event) -> None:
        while not stop.is_set():
            for index in DRAINED_NODE_IDS:
                arguments = ("cluster", "remove-node", f"--node={index}")
                command = self.build_command("pagegate", *arguments)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    subprocess.run(
                        command, capture_output=True, timeout=DRAIN_DURATION_S, check=False
                    )
                subprocess.run([*command, "--cancel"], capture_output=True, check=False)
                stop.wait(DRAIN_DURATION_S)


def measure_points(cluster: Cluster, options: argparse.Namespace) -> None:
    command = cluster.build_command(
        *("pagegate-bench", "run", str(ROOT / "workloads/peak.toml"), "--json", "--keep-databases"),
        *(
            f"--actors={options.room_count}",
            "--max-size-mib=5",
            f"--rate-scale={options.rate_scale}",
        ),
        *(f"--warmup={WARMUP_S}s", f"--duration={options.duration_s}s", "--verify-percent=0"),
    )
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load:
        while len(cluster.run_command("list").splitlines()) < options.room_count:
            time.sleep(1)
        time.sleep(WARMUP_S)
        first_id = cluster.run_command("history", "create-point").strip()
        stop = threading.Event()
        faults = (cluster.slow_nodes, cluster.move_shards)
        threads = [threading.Thread(target=fault, args=[stop]) for fault in faults]
        for thread in threads:
            thread.start()
        time.sleep(options.duration_s - WARMUP_S)
        points = json.loads(cluster.run_command("history", "--json"))["points"]
        end_time = time.time()
        stop.set()
        for thread in threads:
            thread.join()
        load.terminate()
    points = points[[point["id"] for point in points].index(first_id) :]
    times = [datetime.fromisoformat(it["time"]).timestamp() for it in points if it["consistent"]]
    longest_gap_s = max(
        end - start for start, end in zip(times, [*times[1:], end_time], strict=True)
    )
    print(f"{len(times) - 1} of {len(points) - 1} points are consistent")
    print(f"the longest time between two is {longest_gap_s:.0f} s")
    print(
        f"the map has version {json.loads(cluster.run_command('status', '--json'))['map_version']}"
    )
    for path in sorted(cluster.directory.glob("*.log")):
        for line in path.read_text().splitlines():
            if "no new consistent point" in line:
                print(line.split()[0], line.partition("problem=")[2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=ROOT / "target/release")
    parser.add_argument("--shard-count", type=int, default=512)
    parser.add_argument("--room-count", type=int, default=200)
    parser.add_argument("--rate-scale", type=float, default=0.2)
    parser.add_argument("--stopped-share", type=float, default=0.8)
    parser.add_argument("--interval-s", type=int, default=10)
    parser.add_argument("--duration-s", type=int, default=150)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(options, Path(name))
        with cluster.start():
            measure_points(cluster, options)


if __name__ == "__main__":
    main()
