"""A real cluster, and connections to it."""

import contextlib
import ctypes
import os
import shutil
import sqlite3
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

PACKAGE_DIRECTORY = Path(__file__).resolve().parent.parent
REPOSITORY_DIRECTORY = PACKAGE_DIRECTORY.parent.parent
TIMEOUT_S = 300
STOPPED = "SQLITE_IOERR_VNODE"
TOKEN = "SELECT pagegate_generation()"


class Cluster:
    """`pagegate cluster up` in `directory`, which also holds copies of the built files."""

    def __init__(self, directory: Path, latency: str) -> None:
        output_directory = Path(os.environ["PAGEGATE_OUTPUT_DIRECTORY"])
        self.directory, self.latency = directory, latency
        self.binary = shutil.copy(output_directory / "pagegate", directory)
        self.library = shutil.copy(output_directory / "libpagegate_sqlite.so", directory)
        self.config_path = directory / "data" / "cluster.toml"
        self.environment = {
            **os.environ,
            "PAGEGATE_CLUSTER": str(self.config_path),
            "PAGEGATE_EXTENSION": str(self.library),
            "NODE_PATH": str(PACKAGE_DIRECTORY / "node_modules"),
        }
        self.process = subprocess.Popen(
            [self.binary, "cluster", "up", "--nodes=3", "--data-dir=data", f"--latency={latency}"],
            cwd=directory,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert self.process.stdout is not None
        assert any("ready" in line for line in self.process.stdout), "the cluster did not start"

    def close(self) -> None:
        self.process.terminate()
        self.process.wait(TIMEOUT_S)

    def run_program(
        self, arguments: Sequence[str | Path], stdin: str = "", *, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            arguments,
            input=stdin,
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result

    def run_command(self, *arguments: str, stdin: str = "") -> str:
        return self.run_program([self.binary, *arguments], stdin).stdout

    def recover_rows(self, name: str, sql: str) -> list[str]:
        """Runs `sql` in a new process, from the store alone. Its BEGIN fences the owner."""
        status, *rows = self.run_command(
            "sql", name, stdin=f"BEGIN; COMMIT; PRAGMA integrity_check; {sql};"
        ).splitlines()
        assert status == "ok"
        return rows

    @contextlib.contextmanager
    def inject_fault(self, kind: str, *options: str) -> Iterator[None]:
        self.run_command("fault", kind, f"{TIMEOUT_S}s", *options)
        try:
            yield
        finally:
            self.run_command("fault", "clear")

    def build_uri(self, name: str, **host_settings: int | str) -> str:
        """Returns the URI of `name`. With `host_settings` it uses a host of its own."""
        path = self.config_path
        if host_settings:
            table = "".join(f"{key} = {value!r}\n" for key, value in host_settings.items())
            path = path.with_name(f"{uuid.uuid4()}.toml")
            path.write_text(f"{self.config_path.read_text()}\n[host]\n{table}")
        return f"file:{quote(name)}?vfs=pagegate&cluster={quote(str(path))}"


class RawConnection:
    """A connection of the C API. Unlike Python's, it resets no statement after SQLITE_BUSY."""

    api = ctypes.CDLL("libsqlite3.so.0")

    def __init__(self, uri: str) -> None:
        self.handle, create_uri_flags = ctypes.c_void_p(), 0x46
        output = ctypes.byref(self.handle)
        assert self.api.sqlite3_open_v2(uri.encode(), output, create_uri_flags, None) == 0

    def execute(self, sql: str) -> int:
        return int(self.api.sqlite3_exec(self.handle, sql.encode(), None, None, None))

    def prepare_statement(self, sql: str) -> ctypes.c_void_p:
        statement = ctypes.c_void_p()
        output = ctypes.byref(statement)
        assert self.api.sqlite3_prepare_v2(self.handle, sql.encode(), -1, output, None) == 0
        return statement

    def start_statement(self, sql: str, expected_code: int) -> ctypes.c_void_p:
        """Returns the statement after its first step."""
        statement = self.prepare_statement(sql)
        assert self.api.sqlite3_step(statement) == expected_code
        return statement


def load_extension(library: str | Path) -> None:
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(library))


def connect(uri: str, timeout_s: float = 60) -> sqlite3.Connection:
    return sqlite3.connect(
        uri, uri=True, timeout=timeout_s, isolation_level=None, check_same_thread=False
    )


def query_value(connection: sqlite3.Connection, sql: str, *parameters: object) -> Any:  # noqa: ANN401
    [(value,)] = connection.execute(sql, parameters).fetchall()
    return value


def wait_for_durability(connection: sqlite3.Connection) -> None:
    assert query_value(connection, "SELECT pagegate_wait(pagegate_flush())") == 1


def find_ticket(token: str) -> str | None:
    """Returns the ticket of `token` on a connection of its own, or None if it yields none."""
    with contextlib.closing(connect(":memory:")) as connection:
        try:
            return str(query_value(connection, "SELECT pagegate_ticket(?)", token))
        except sqlite3.OperationalError as error:
            assert "the transaction of token" in str(error)
            return None


def is_durable(token: str) -> bool:
    """Returns whether `token` yields a ticket that resolves."""
    with contextlib.closing(connect(":memory:")) as connection:
        ticket = find_ticket(token)
        return bool(ticket) and not get_error_name(connection, "SELECT pagegate_wait(?)", ticket)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_S} s"
        time.sleep(0.01)


def get_error_name(connection: sqlite3.Connection, sql: str, *parameters: object) -> str | None:
    """Runs `sql`, and returns the name of its extended result code if it fails."""
    try:
        connection.execute(sql, parameters).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return None
