"""Runs the calls of a `pagegate-bench chaos` host on the extension at PAGEGATE_EXTENSION.

The protocol is defined in crates/bench/src/chaos/binding. With `--skip-wait` it reports every
commit as durable at once, to prove that the checker notices.
"""

import contextlib
import json
import os
import random
import sqlite3
import sys
import threading
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import quote

JsonObject = dict[str, Any]

SKIPS_WAIT = "--skip-wait" in sys.argv
# A connection with the first timeout is refused at a full backlog; the others usually wait.
BUSY_TIMEOUTS_S = [0.001, 0.2, 5.0]
STOPPED_CODE = "SQLITE_IOERR_VNODE"
# What a later generation can answer for a ticket that is not durable.
LATER_OUTCOME_TEXTS = [" is lost: ", " has expired: "]
# The documented result code, the text that tells its causes apart, and the protocol's code.
ERROR_CODES = [
    (STOPPED_CODE, "fenced by", "STOPPED_FENCED"),
    (STOPPED_CODE, "durability_timeout", "STOPPED_DURABILITY_TIMEOUT"),
    (STOPPED_CODE, "was closed", "SUPERSEDED"),
    *(("SQLITE_ERROR", text, "SUPERSEDED") for text in LATER_OUTCOME_TEXTS),
    ("SQLITE_BUSY", "", "REFUSED"),
    ("SQLITE_FULL", "", "TOO_LARGE"),
    # A failed open has the first code, and a failed `pagegate_reopen` the second.
    *(
        (sqlite_code, text, code)
        for sqlite_code in ["SQLITE_CANTOPEN", "SQLITE_ERROR"]
        for text, code in [
            ("is unavailable", "UNAVAILABLE"),
            ("does not exist", "NOT_FOUND"),
            ("is below the database's epoch", "STALE_EPOCH"),
        ]
    ),
]

output_lock = threading.Lock()


def print_line(value: object) -> None:
    line = json.dumps(value)
    with output_lock:
        try:
            print(line, flush=True)
        except BrokenPipeError:
            os._exit(0)


def convert_error(error: Exception) -> JsonObject:
    actual_code, message = getattr(error, "sqlite_errorname", repr(type(error))), str(error)
    codes = (code for name, text, code in ERROR_CODES if name == actual_code and text in message)
    return {"code": next(codes, actual_code), "message": message}


def connect(uri: str) -> sqlite3.Connection:
    timeout_s = random.choice(BUSY_TIMEOUTS_S)
    connection = sqlite3.connect(
        uri, uri=True, timeout=timeout_s, isolation_level=None, check_same_thread=False
    )
    connection.execute("PRAGMA foreign_keys = ON")
    return connection


def query_value(connection: sqlite3.Connection, sql: str, *parameters: object) -> Any:  # noqa: ANN401
    [(value,)] = connection.execute(sql, parameters).fetchall()
    return value


def take_read_token(connection: sqlite3.Connection) -> str:
    sql = "SELECT pagegate_generation() FROM (SELECT count(*) FROM sqlite_schema)"
    return str(query_value(connection, sql))


def find_ticket(connection: sqlite3.Connection, token: str) -> str | None:
    """Returns None if the transaction of `token` was rolled back."""
    try:
        return str(query_value(connection, "SELECT pagegate_ticket(?)", token))
    except sqlite3.OperationalError as error:
        if "was rolled back" not in str(error):
            raise
        return None


def take_flush_ticket(connection: sqlite3.Connection, follows_stop: bool) -> str | None:
    """Returns None if an earlier generation has lost a commit. That is no stop of this one.

    Only a generation that stopped can have lost a commit, so that error needs `follows_stop`.
    """
    try:
        return str(query_value(connection, "SELECT pagegate_flush()"))
    except sqlite3.OperationalError as error:
        if "has lost a commit of this process" not in str(error):
            raise
        if not follows_stop:
            raise AssertionError(f"no earlier generation has stopped: {error}") from error
        return None


class Transaction:
    """One command on a connection of the pool."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self.connection = connection
        self.open_cursors = contextlib.ExitStack()
        # The token of a write.
        self.token: str | None = None

    def run_statement(self, statement: JsonObject) -> list[Any]:
        sql, mode = statement["sql"], statement.get("mode", "all")
        values = [bytes.fromhex(v) if isinstance(v, str) else v for v in statement["parameters"]]
        if mode == "may_fail":
            with contextlib.suppress(sqlite3.IntegrityError):
                self.connection.execute(sql, values).fetchall()
            return []
        returns_token = "RETURNING" in sql and not self.connection.in_transaction
        cursor = self.connection.execute(sql + ", pagegate_generation()" * returns_token, values)
        self.open_cursors.callback(cursor.close)
        rows = cursor.fetchmany(1) if mode == "first" else cursor.fetchall()
        if "RETURNING" in sql:
            cursor.close()
        if returns_token:
            self.token = rows[0][-1]
        return [row[:-1] for row in rows] if returns_token else rows

    def run_script(self, script: JsonObject) -> JsonObject:
        is_empty = query_value(self.connection, "SELECT count(*) FROM sqlite_schema") == 0
        state = 0 if is_empty else query_value(self.connection, "SELECT write_id FROM head")
        if is_empty:
            if script["schema"] is None:
                return {"state": state, "results": []}
            # `executescript` would commit the transaction.
            for sql in script["schema"].split(";"):
                self.connection.execute(sql)
        results = [
            [[zlib.crc32(v) if isinstance(v, bytes) else v for v in row] for row in rows]
            for rows in map(self.run_statement, script["statements"])
        ]
        return {"state": state, "results": results}

    def run_command(self, command: JsonObject) -> JsonObject:
        is_explicit = command["operation"] == "write" and not command.get("autocommit")
        with self.open_cursors:
            if is_explicit:
                self.connection.execute(random.choice(["BEGIN", "BEGIN IMMEDIATE"]))
            result = self.run_script(command.get("script", {"schema": None, "statements": []}))
            if is_explicit:
                self.token = query_value(self.connection, "SELECT pagegate_generation()")
                self.connection.execute("ROLLBACK" if command["rolls_back"] else "COMMIT")
            elif command["operation"] == "vacuum":
                self.connection.execute("VACUUM")
        return result


class Generation:
    """A pool of connections, and a thread that waits for their tickets in order."""

    def __init__(self, uri: str, follows_stop: bool) -> None:
        """`follows_stop` is whether any earlier generation of this process and name has stopped."""
        self.uri, self.follows_stop = uri, follows_stop
        self.ticket_connection, self.waiter_connection, *self.pool = map(connect, [uri] * 4)
        self.waiter = ThreadPoolExecutor(1)
        # Its ticket covers every write of the generation.
        self.last_token = self.take_read_token(self.ticket_connection)

    def check_running(self) -> None:
        """Raises if the generation has stopped. A statement's own error lacks the reason."""
        take_flush_ticket(self.ticket_connection, self.follows_stop)

    def take_read_token(self, connection: sqlite3.Connection) -> str:
        try:
            return take_read_token(connection)
        except sqlite3.Error:
            self.check_running()
            raise

    def wait_for_barrier(self, latest: "Generation | None") -> None:
        """Takes a ticket as a pool would, on a new connection to the `latest` generation."""
        with contextlib.closing(connect(latest.uri) if latest else connect(":memory:")) as new:
            connection = new if latest else self.ticket_connection
            follows_stop = (latest or self).follows_stop
            ticket = take_flush_ticket(connection, follows_stop) if random.random() < 0.5 else None
            ticket = ticket or find_ticket(connection, self.last_token)
            try:
                if not SKIPS_WAIT:
                    query_value(connection, "SELECT pagegate_wait(?)", ticket)
            except sqlite3.Error as error:
                has_later_outcome = any(text in str(error) for text in LATER_OUTCOME_TEXTS)
                assert not (has_later_outcome and latest is self), error
                raise

    def report_ticket(self, command_id: int, ticket: str) -> None:
        try:
            if not SKIPS_WAIT:
                query_value(self.waiter_connection, "SELECT pagegate_wait(?)", ticket)
            print_line([command_id, "durable"])
        except sqlite3.Error as error:
            print_line([command_id, {"ticket_error": convert_error(error)}])

    def run_transaction(self, command_id: int, command: JsonObject) -> JsonObject:
        connection = random.choice(self.pool)
        transaction, result = Transaction(connection), None
        try:
            result = transaction.run_command(command)
        except sqlite3.IntegrityError:
            connection.rollback()
        except sqlite3.Error:
            connection.rollback()
            self.check_running()
            raise
        token, ticket_connection = transaction.token, random.choice(self.pool)
        ticket = token and find_ticket(ticket_connection, token)
        is_rolled_back = result is None or command.get("rolls_back")
        assert not (ticket and is_rolled_back), f"the rolled-back {token} has the ticket {ticket}"
        if result is None:
            return {"rejected": {"ticket": None}}
        if command["operation"] == "write" and not ticket and not is_rolled_back:
            # The driver has ignored the failed commit of a RETURNING statement.
            self.check_running()
            return {"rejected": {"ticket": None}}
        if not ticket:
            try:
                # It never writes. A rejected write would end the read token of a pooled connection.
                token = self.take_read_token(self.ticket_connection)
            except sqlite3.Error as error:
                return {"unticketed": convert_error(error)}
            ticket = find_ticket(ticket_connection, token)
        assert token and ticket, f"the read {token} has no ticket"
        self.last_token = token
        self.waiter.submit(self.report_ticket, command_id, ticket)
        return {"gated": {"ticket": ticket, **result}}


class Database:
    """The generations of one name. A process has one at a time, so its commands share a thread."""

    def __init__(self) -> None:
        self.worker = ThreadPoolExecutor(1)
        self.control = connect(":memory:")
        self.generations: dict[int, Generation] = {}
        self.latest: Generation | None = None
        self.has_closed = False
        self.has_ever_stopped = False

    def open_generation(self, name: str, create: bool, epoch: int | None) -> Generation:
        has_stopped, self.has_closed = False, True
        try:
            query_value(self.control, "SELECT pagegate_close(?)", name)
        except sqlite3.Error as error:
            if error.sqlite_errorname != STOPPED_CODE:
                raise
            has_stopped = self.has_ever_stopped = True
        if self.latest:
            # A later generation would answer the remaining tickets with their outcomes instead.
            self.latest.waiter.shutdown()
        self.latest = None
        if has_stopped:
            query_value(self.control, "SELECT pagegate_reopen(?, ?)", name, epoch)
        uri = f"file:{quote(name)}?vfs=pagegate&mode={'rwc' if create else 'rw'}"
        uri += "" if epoch is None else f"&epoch={epoch}"
        self.latest = Generation(uri, self.has_ever_stopped)
        self.has_closed = False
        return self.latest

    def run_command(self, command_id: int, name: str, command: JsonObject) -> object:
        handle, operation = command["handle"], command["operation"]
        if operation == "open":
            generation = self.open_generation(name, command["create"], command["epoch"])
            ticket = find_ticket(self.control, generation.last_token)
            self.generations[handle] = generation
            return {"opened": ticket}
        generation = self.generations[handle]
        if operation == "get_outcome":
            sql = "SELECT pagegate_status(?)"
            status = query_value(generation.pool[0], sql, command["ticket"])
            return {"outcome": "survived" if status == "durable" else status}
        if operation == "close":
            # This raises if `name` refers to a later generation by now.
            generation.check_running()
            self.has_closed = True
            query_value(self.control, "SELECT pagegate_close(?)", name)
            return "done"
        if operation == "barrier":
            # A new connection to a closed name would start a generation.
            latest = None if self.has_closed else self.latest
            with ThreadPoolExecutor(1) as other_thread:
                other_thread.submit(generation.wait_for_barrier, latest).result()
            return "done"
        if operation == "release":
            del self.generations[handle]
            return "done"
        return generation.run_transaction(command_id, command)

    def answer_command(self, command_id: int, name: str, command: JsonObject) -> None:
        try:
            print_line([command_id, {"reply": self.run_command(command_id, name, command)}])
        except Exception as error:
            print_line([command_id, {"error": convert_error(error)}])


def main() -> None:
    with contextlib.closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(os.environ["PAGEGATE_EXTENSION"])
    print_line({"name": "extension", "capabilities": ["statement_modes"]})
    databases: dict[str, Database] = defaultdict(Database)
    names: dict[int, str] = {}
    for line in sys.stdin:
        command_id, command = json.loads(line)
        if command["operation"] == "open":
            names[command["handle"]] = command["name"]
        name = names[command["handle"]]
        databases[name].worker.submit(databases[name].answer_command, command_id, name, command)
    os._exit(0)


if __name__ == "__main__":
    main()
