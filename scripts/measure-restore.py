#!/usr/bin/env python3
"""Times the import, restore, export and recovery of many rooms, with MinIO or a directory.

Everything runs on loopback, in a directory that needs about ten times the size of the rooms.
"""

import argparse
import contextlib
import os
import shutil
import sqlite3
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HEADER_BYTES = 100
ROW_BYTES = 1000
START_TIMEOUT_S = 60
MAX_CHANGED_COUNT = 500
CHANGE_THREAD_COUNT = 16
CHANGE_SQL = "DELETE FROM item WHERE id = 1;"
# Static credentials, so that no process asks a metadata service.
ENVIRONMENT = {
    "PATH": "/usr/bin:/bin",
    "AWS_ACCESS_KEY_ID": "test-user",
    "AWS_SECRET_ACCESS_KEY": "test-password",
    "MINIO_ROOT_USER": "test-user",
    "MINIO_ROOT_PASSWORD": "test-password",
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
}


@contextlib.contextmanager
def start_process(command: list[str], directory: Path) -> Iterator[None]:
    environment = ENVIRONMENT | {"HOME": str(directory)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def wait_for_minio(endpoint: str) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for _ in range(START_TIMEOUT_S):
        with contextlib.suppress(OSError):
            opener.open(f"{endpoint}/minio/health/cluster").close()
            return
        time.sleep(1)
    raise TimeoutError(f"MinIO has not answered at {endpoint}")


def write_rooms(directory: Path, room_count: int, size_kib: int) -> None:
    directory.mkdir()
    for index in range(room_count):
        with contextlib.closing(sqlite3.connect(directory / f"{index}.db")) as db, db:
            db.execute("CREATE TABLE item (id INTEGER PRIMARY KEY, payload)")
            rows = ([ROW_BYTES] for _ in range(size_kib))
            db.executemany("INSERT INTO item (payload) VALUES (randomblob(?))", rows)


def read_body(path: Path) -> bytes:
    """Omits the header, whose change counter an export replaces."""
    return path.read_bytes()[HEADER_BYTES:]


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory = binary, directory

    @contextlib.contextmanager
    def start(self, arguments: list[str]) -> Iterator[None]:
        command = [self.binary, "cluster", "up", "--data-dir", str(self.directory), *arguments]
        with start_process(command, self.directory):
            for _ in range(START_TIMEOUT_S):
                time.sleep(1)
                with contextlib.suppress(subprocess.CalledProcessError):
                    self.run_command("cluster", "wait-ready")
                    break
            yield
        shutil.rmtree(self.directory)

    def run_command(self, *arguments: str, stdin: str = "", label: str = "") -> str:
        """Returns the standard output. With a `label`, prints the duration and the peak memory."""
        environment = ENVIRONMENT | {
            "PAGEGATE_CLUSTER": str(self.directory / "cluster.toml"),
            "TMPDIR": str(self.directory.parent),
        }
        prefix = ["/usr/bin/time", "-f", f"{label}: %e s, %M KiB"] if label else []
        command = [*prefix, self.binary, *arguments]
        return subprocess.check_output(command, env=environment, input=stdin, text=True).strip()


def measure_commands(options: argparse.Namespace, directory: Path, endpoint: str) -> None:
    url = f"s3://bucket/game?endpoint={endpoint}"
    if options.archive == "directory":
        url = str(directory / "archive")
    jobs = ["--jobs", options.jobs] if options.jobs else []
    arguments = ["--latency", options.latency, "--base-port", str(options.base_port + 1)]
    rooms, exports = directory / "rooms", directory / "exports"
    source, target = (Cluster(options.binary, directory / name) for name in ("source", "target"))
    write_rooms(rooms, options.room_count, options.size_kib)

    def check_rooms(cluster: Cluster) -> None:
        cluster.run_command("export", "--recursive", "room", str(exports), label="export")
        if any(read_body(path) != read_body(exports / path.name) for path in rooms.iterdir()):
            raise RuntimeError("an exported room differs from its imported file")
        shutil.rmtree(exports)

    with source.start([*arguments, "--archive", url]):
        source.run_command("import", str(rooms), "room", label="import")
        point = source.run_command("history", "create-point", label="point")
        names = [f"room/{index}" for index in range(min(options.room_count, MAX_CHANGED_COUNT))]
        with ThreadPoolExecutor(CHANGE_THREAD_COUNT) as pool:
            list(pool.map(lambda name: source.run_command("sql", name, stdin=CHANGE_SQL), names))
        source.run_command("restore", "-r", "room", "--at", point, *jobs, label="restore")
        source.run_command("export", "-r", "room", str(exports), "--at", point, label="download")
        shutil.rmtree(exports)
        check_rooms(source)
    with target.start([*arguments, "--no-archive"]):
        target.run_command(
            "cluster", "recover", "--from", url, "--at", point, *jobs, label="recover"
        )
        check_rooms(target)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=os.fspath(ROOT / "target/release/pagegate"))
    parser.add_argument("--room-count", type=int, default=500)
    parser.add_argument("--size-kib", type=int, default=5120)
    parser.add_argument("--archive", choices=["minio", "directory"], default="minio")
    parser.add_argument("--jobs", help="for restore and recover")
    parser.add_argument("--latency", default="25ms")
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    minio = subprocess.check_output([ROOT / "scripts/install-minio.sh"], text=True).strip()
    address = f"127.0.0.1:{options.base_port}"
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "minio/bucket").mkdir(parents=True)
        command = [minio, "server", "--quiet", "--address", address, str(directory / "minio")]
        with start_process(command, directory):
            wait_for_minio(f"http://{address}")
            measure_commands(options, directory, f"http://{address}")


if __name__ == "__main__":
    main()
