"""Runs each driver on :memory: and on pagegate alternately, and prints every run.

All runs of a shape get the same Poisson arrivals and the same statements. After each run on
pagegate a new host reads every database from the store, and the contents must equal those that the
run on :memory: left. CPU is the user and system time of the whole driver process. Latency is from
the scheduled arrival to the durable ticket.
"""

import argparse
import contextlib
import json
import random
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support import Cluster

BENCH_DIRECTORY = Path(__file__).resolve().parent
PYTHON_COMMAND = [sys.executable, str(BENCH_DIRECTORY / "run.py")]
NODE_COMMAND = ["env", "SQLITE_USE_URI=1", "node", str(BENCH_DIRECTORY / "run.js")]

# The command of each interface, and the engines that are compared with "memory". "extension" takes
# no tickets; the others take one for each commit and wait for it.
INTERFACES = {
    "node": (NODE_COMMAND, ["transaction", "synchronous", "batch"]),
    "python": (PYTHON_COMMAND, ["extension", "extension-tickets"]),
    "better-sqlite3": (NODE_COMMAND, ["extension", "extension-tickets"]),
}


@dataclass(frozen=True)
class Shape:
    database_count: int
    moves_per_commit: int
    commits_per_s: int


SHAPES = {
    "small": Shape(2000, 1, 10_000),
    "large": Shape(2000, 200, 300),
    "small-one-database": Shape(1, 1, 30_000),
}

PLAYER_COUNT, EVENT_COUNT = 500, 1000
SQL = {
    "schema": f"""
        BEGIN;
        CREATE TABLE player (id INTEGER PRIMARY KEY, gold INTEGER, profile BLOB);
        CREATE TABLE event (id INTEGER PRIMARY KEY, player INTEGER, text TEXT);
        WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < {EVENT_COUNT})
        INSERT INTO event SELECT i, 0, hex(randomblob(24)) FROM n;
        INSERT INTO player SELECT id, 0, randomblob(100) FROM event WHERE id < {PLAYER_COUNT};
        COMMIT;""",
    # A move is these three statements.
    "select": "SELECT id, gold FROM player WHERE id = ?",
    "update": "UPDATE player SET gold = ? WHERE id = ?",
    "increment": "UPDATE player SET gold = gold + 1 WHERE id = ?",  # A batch's form of "update".
    "insert": "INSERT OR REPLACE INTO event VALUES (?, ?, ?)",
    "digest": """
        SELECT (SELECT group_concat(integrity_check) FROM pragma_integrity_check)
            || ' ' || (SELECT sum((id + 1) * gold) FROM player)
            || ' ' || (SELECT total(id * player * unicode(text)) FROM event)""",
}


def build_workload(shape: Shape, options: argparse.Namespace) -> dict[str, Any]:
    generator = random.Random(options.seed)

    database_count = options.databases or shape.database_count
    schema = SQL["schema"]
    if options.padding_mib:
        padding = f"CREATE TABLE padding AS SELECT zeroblob({options.padding_mib << 20});"
        schema = schema.replace("COMMIT;", f"{padding} COMMIT;")

    def build_arrivals(duration_s: float) -> list[tuple[float, int]]:
        """Returns milliseconds and database indexes. 1% of the databases get 10% of them."""
        count = max(1, round(shape.commits_per_s * options.rate_scale * duration_s))
        times_ms = sorted(generator.uniform(0, duration_s * 1000) for _ in range(count))
        return [(ms, int(generator.random() ** 2 * database_count)) for ms in times_ms]

    # Move number n of a run uses entry n of this cycle, whose length is prime.
    moves = [
        (generator.randrange(PLAYER_COUNT), generator.randbytes(24).hex()) for _ in range(4999)
    ]
    return {
        "sql": {**SQL, "schema": schema},
        "database_count": database_count,
        "moves_per_commit": shape.moves_per_commit,
        "event_count": EVENT_COUNT,
        "moves": moves,
        "warmup_arrivals": build_arrivals(options.warmup),
        "arrivals": build_arrivals(options.seconds),
        "latency": options.latency,
    }


def run_driver(cluster: Cluster, command: list[str], latency: str) -> dict[str, Any]:
    """Injects `latency` once the driver has opened its databases, because it may open one at a
    time. The driver does not do that itself: a fork would add page faults to its CPU time."""
    with subprocess.Popen(
        command,
        cwd=cluster.directory,
        env=cluster.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        assert process.stdout is not None
        assert process.stdout.readline() == "opened\n", "the driver failed to open its databases"
        cluster.run_command("fault", "latency", latency)
        report: dict[str, Any] = json.loads(process.communicate()[0])
    return report


def run_engines(
    command: list[str], engines: list[str], workload: dict[str, Any]
) -> dict[str, dict[str, Any]]:
    """Returns the report of each engine and of "memory". Each engine has a new cluster."""
    reports: dict[str, dict[str, Any]] = {}
    for engine in ["memory", *engines]:
        with (
            tempfile.TemporaryDirectory() as directory,
            contextlib.closing(Cluster(Path(directory), "0ms")) as cluster,
        ):
            Path(directory, "workload.json").write_text(json.dumps(workload))
            # Every call must run for the contents to be equal, so an overload shows as latency.
            with cluster.config_path.open("a") as config_file:
                config_file.write('\n[host]\nmax_queue_delay = "60s"\n')
            reports[engine] = run_driver(cluster, [*command, engine], workload["latency"])
            if engine != "memory":
                cluster.run_command("fault", "latency", "0ms")
                stored = json.loads(cluster.run_program([*NODE_COMMAND, "verify"]).stdout)
                assert stored["digests"] == reports["memory"]["digests"], "the contents differ"
    return reports


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", choices=INTERFACES, action="append")
    parser.add_argument("--shape", choices=SHAPES, action="append")
    parser.add_argument("--engine", action="append", help="only these engines of the interface")
    parser.add_argument("--databases", type=int, help="overrides the shape's count")
    parser.add_argument("--padding-mib", type=int, default=0, help="added to each database")
    parser.add_argument("--latency", default="25ms", help="the round trip (default: 25ms)")
    parser.add_argument("--warmup", type=float, default=6, help="in seconds (default: 6)")
    parser.add_argument("--seconds", type=float, default=10, help="measured (default: 10)")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rate-scale", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    print("| Interface | Shape | Commits/s | Engine | :memory: CPU us | CPU us ", end="")
    print("| In the driver's thread | Ratio | Ticket p50 ms | p99 ms |\n" + "|---" * 10 + "|")
    for interface in options.interface or INTERFACES:
        command, engines = INTERFACES[interface]
        engines = [engine for engine in engines if engine in (options.engine or engines)]
        for shape_name in options.shape or SHAPES:
            workload = build_workload(SHAPES[shape_name], options)
            rate = round(len(workload["arrivals"]) / options.seconds)
            for _ in range(options.repeats):
                reports = run_engines(command, engines, workload)
                memory_us = reports.pop("memory")["cpu_us"]
                for engine, report in reports.items():
                    cells = [interface, shape_name, str(rate), engine, f"{memory_us:.1f}"]
                    cells += [f"{report[key]:.1f}" for key in ["cpu_us", "thread_cpu_us"]]
                    cells.append(f"{report['cpu_us'] / memory_us:.2f}")
                    cells += [f"{report.get(key, 0) or '-':.4}" for key in ["p50_ms", "p99_ms"]]
                    print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
