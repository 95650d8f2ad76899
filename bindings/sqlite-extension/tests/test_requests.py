"""Seeded requests that use a pool as applications do, against a stock SQLite database.

The oracles:
1. A request that saw no error and whose ticket resolved has its rows in the recovered database.
2. A request that rolled back, or whose write failed with an error, has no rows there.
3. The database equals a stock one that ran the writes whose tokens yield tickets, less those that a
   stop has lost.
"""

import contextlib
import itertools
import os
import random
import sqlite3
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from support import STOPPED, TOKEN, Cluster, connect, find_ticket, get_error_name, query_value

SEED_COUNT = int(os.environ.get("PAGEGATE_SEED_COUNT", "6"))
STEP_COUNT = 120
SCHEMA = """
CREATE TABLE t (
    id INTEGER PRIMARY KEY, parent REFERENCES t DEFERRABLE INITIALLY DEFERRED, size, v
);
CREATE INDEX i ON t (size, id);
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100)
INSERT INTO t SELECT i * 2000, NULL, 3000, zeroblob(3000) FROM n;
"""
INSERT = "INSERT INTO t VALUES (?1, ?2, ?3, randomblob(?3)), (?1 + 1, NULL, 0, NULL)"
SELECT_ROWS = "SELECT id, parent, size FROM t ORDER BY id"
SETTINGS = [
    *(f"journal_mode = {mode}" for mode in ["DELETE", "PERSIST", "TRUNCATE", "MEMORY", "WAL"]),
    *["cache_size = 5", "synchronous = OFF", "locking_mode = EXCLUSIVE", "secure_delete = ON"],
]
# Pages are fetched on demand, and a few large writes exceed the page cache and the backlog.
HOST_SETTINGS = {
    "page_cache_mib": 1,
    "local_file_limit_mib": 0,
    "prefetch_mib_per_s": 0,
    "database_backlog_mib": 1,
}

Parameters = tuple[int, int | None, int]


@dataclass
class Request:
    """A write whose caller has seen no error, and has not taken its ticket yet."""

    row_id: int
    token: str
    # Whether the caller has seen the commit succeed, which `pagegate_flush` requires.
    has_seen_commit: bool


class Application:
    def __init__(self, cluster: Cluster, name: str, uri: str, seed: int) -> None:
        self.cluster, self.name, self.uri = cluster, name, uri
        self.random = random.Random(seed)
        self.unused_ids = [2000 * n + 2 * k for n in range(100) for k in range(1, 6)]
        self.random.shuffle(self.unused_ids)
        self.burst_ids = itertools.count(1_000_000, 2)
        self.stock = connect(":memory:")
        self.stock.executescript(SCHEMA)
        cluster.run_command("sql", name, "--create", stdin=SCHEMA)
        self.control = connect(":memory:")
        self.pool = [self.open_connection() for _ in range(3)]
        self.read_cursors: list[sqlite3.Cursor] = []
        self.requests: list[Request] = []
        self.tickets: list[tuple[int, str]] = []
        self.token_tickets: list[tuple[int, str]] = []
        self.absent_ids: set[int] = set()
        self.counts: Counter[str] = Counter()

    def open_connection(self) -> sqlite3.Connection:
        db = connect(self.uri, 0.002)
        db.execute("PRAGMA foreign_keys = ON")
        return db

    def draw_parameters(self) -> Parameters:
        parent_id = -1 if self.random.random() < 0.06 else None
        return self.unused_ids.pop(), parent_id, self.random.choice([*[0, 100, 5000] * 6, 400_000])

    def record_commit(self, token: str, writes: list[Parameters]) -> None:
        if find_ticket(token):
            self.stock.executemany(INSERT, writes)
        else:
            self.absent_ids |= {row_id for row_id, *_ in writes}
            self.counts["ignored rollback"] += 1

    def run_transaction(self, db: sqlite3.Connection) -> None:
        parameters, undone = self.draw_parameters(), self.draw_parameters()
        self.absent_ids |= {parameters[0], undone[0]}
        try:
            db.execute(self.random.choice(["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT outermost"]))
            db.execute(f"{INSERT} RETURNING id", parameters).close()
            with contextlib.suppress(sqlite3.IntegrityError):
                db.execute(INSERT, parameters)
            for sql in ["SAVEPOINT s", INSERT, "ROLLBACK TO s"]:
                db.execute(sql, undone if sql == INSERT else ())
            token = query_value(db, TOKEN)
            if self.random.random() < 0.8:
                db.execute("COMMIT")
                self.absent_ids.remove(parameters[0])
                self.stock.execute(INSERT, parameters)
                self.requests.append(Request(parameters[0], token, has_seen_commit=True))
        finally:
            db.rollback()

    def run_autocommit(self, db: sqlite3.Connection) -> None:
        """Takes the first row, and abandons the statement after any other steps."""
        parameters = self.draw_parameters()
        cursor = db.execute(f"{INSERT} RETURNING pagegate_generation()", parameters)
        (token,), writes = cursor.fetchone(), [parameters]
        try:
            self.requests.append(Request(parameters[0], token, has_seen_commit=False))
            if self.random.random() < 0.3:
                self.take_ticket(db)
            if self.random.random() < 0.3:
                db.execute(INSERT, parameters := self.draw_parameters())
                writes.append(parameters)
                self.requests.append(Request(parameters[0], token, has_seen_commit=False))
        finally:
            cursor.close()
            self.record_commit(token, writes)

    def open_read_cursor(self, db: sqlite3.Connection) -> None:
        self.read_cursors.append(db.execute("SELECT id FROM t"))

    def close_read_cursors(self, _db: sqlite3.Connection) -> None:
        while self.read_cursors:
            self.read_cursors.pop().close()

    def change_setting(self, db: sqlite3.Connection) -> None:
        db.execute(f"PRAGMA {self.random.choice(SETTINGS)}").fetchall()

    def inject_fault(self, _db: sqlite3.Connection) -> None:
        self.cluster.run_command("fault", self.random.choice(["stall", "drop-acks"]), "100ms")

    def fence_owner(self, db: sqlite3.Connection) -> None:
        """Commits during the fence. Those that follow it are lost."""
        with ThreadPoolExecutor(1) as executor:
            fence = executor.submit(self.cluster.run_command, "sql", self.name, "--create")
            while not fence.done():
                parameters = (next(self.burst_ids), None, 0)
                sql = f"{INSERT} RETURNING pagegate_generation()"
                [(token,), _] = db.execute(sql, parameters).fetchall()
                self.stock.execute(INSERT, parameters)
                ticket = query_value(self.control, "SELECT pagegate_ticket(?)", token)
                self.tickets.append((parameters[0], ticket))
                self.token_tickets.append((parameters[0], ticket))
            fence.result()

    def take_ticket(self, _db: sqlite3.Connection) -> None:
        """Takes the ticket of a random request on another thread, and on any connection."""
        if not self.requests:
            return
        request = self.requests.pop(self.random.randrange(len(self.requests)))
        db = self.random.choice(self.pool)
        uses_flush = self.random.choice([True, False]) and request.has_seen_commit
        arguments = [] if uses_flush else [request.token]
        sql = "SELECT pagegate_flush()" if uses_flush else "SELECT pagegate_ticket(?)"
        with ThreadPoolExecutor(1) as executor, contextlib.suppress(sqlite3.OperationalError):
            ticket = executor.submit(query_value, db, sql, *arguments).result()
            self.tickets.append((request.row_id, ticket))
            if arguments:
                self.token_tickets.append((request.row_id, ticket))
            self.counts["token ticket" if arguments else "flush ticket"] += 1

    def recover_from_stop(self) -> None:
        if query_value(self.control, "SELECT pagegate_reopen(?)", self.name) == 0:
            return
        self.close_read_cursors(self.control)
        self.pool = [self.open_connection() for _ in self.pool]
        expected_rows = self.stock.execute(SELECT_ROWS).fetchall()
        lost_rows = set(expected_rows) - set(self.pool[0].execute(SELECT_ROWS))
        self.stock.executemany("DELETE FROM t WHERE id = ?", [row[:1] for row in lost_rows])
        self.counts["lossy stop" if lost_rows else "lossless stop"] += 1

    def compare_with_stock(self, db: sqlite3.Connection) -> None:
        self.close_read_cursors(db)
        assert db.execute(SELECT_ROWS).fetchall() == self.stock.execute(SELECT_ROWS).fetchall()
        self.counts["comparison"] += 1

    def run_steps(self) -> None:
        weights = {
            self.run_transaction: 20,
            self.run_autocommit: 20,
            self.take_ticket: 30,
            self.open_read_cursor: 3,
            self.close_read_cursors: 12,
            self.change_setting: 6,
            self.compare_with_stock: 2,
            self.inject_fault: 1,
            self.fence_owner: 1,
        }
        for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            try:
                step(self.random.choice(self.pool))
            except sqlite3.Error as error:
                self.counts[error.sqlite_errorname] += 1
                if error.sqlite_errorname == STOPPED:
                    self.recover_from_stop()

    def verify_store(self) -> None:
        wait = "SELECT pagegate_wait(?)"
        durable_ids = {i for i, t in self.tickets if get_error_name(self.control, wait, t) is None}
        lost_ids = {
            row_id
            for row_id, ticket in self.token_tickets
            if query_value(self.control, "SELECT pagegate_status(?)", ticket) == "lost"
        }
        stored_ids = set(map(int, self.cluster.recover_rows(self.name, "SELECT id FROM t")))
        assert durable_ids - stored_ids == set(), "these writes were reported as durable"
        assert self.absent_ids & stored_ids == set(), "these writes were rolled back"
        assert lost_ids & stored_ids == set(), "these writes were reported as lost"
        self.counts["durable"] += len(durable_ids)


def test_durable_requests_are_in_the_recovered_database(cluster: Cluster, name: str) -> None:
    counts: Counter[str] = Counter()
    uri_template = cluster.build_uri(f"{name}/SEED", **HOST_SETTINGS)
    for seed in range(SEED_COUNT):
        print(f"seed {seed}")
        application = Application(
            cluster, f"{name}/{seed}", uri_template.replace("SEED", str(seed)), seed
        )
        application.run_steps()
        application.verify_store()
        counts += application.counts
    print(counts)
    reached = ["flush ticket", "token ticket", "lossy stop", "comparison", "durable"]
    reached += ["ignored rollback", "SQLITE_CONSTRAINT_FOREIGNKEY"]
    assert [key for key in reached if counts[key] == 0] == []
