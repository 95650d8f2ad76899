"""A program gives the same results on pagegate as on a local file, SQLite's bugs included."""

import contextlib
import ctypes
import os
import random
import sqlite3
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest

from support import (
    Cluster,
    RawConnection,
    connect,
    find_ticket,
    get_error_name,
    query_value,
    wait_for_durability,
)

SEED_COUNT = int(os.environ.get("PAGEGATE_SEED_COUNT", "6"))
SCHEMA = """
PRAGMA auto_vacuum = INCREMENTAL;
CREATE TABLE t (id INTEGER PRIMARY KEY, parent REFERENCES t DEFERRABLE INITIALLY DEFERRED, v);
INSERT INTO t (id, v) VALUES (1, 0), (2, 0);
CREATE VIRTUAL TABLE words USING fts5 (v); CREATE VIRTUAL TABLE old_words USING fts3 (v);
CREATE VIRTUAL TABLE box USING rtree (id, x0, x1);
"""
DIGEST = """
SELECT (SELECT group_concat(id || ':' || length(v)) FROM t) || ' ' || (SELECT count(*) FROM box)
    || ' ' || (SELECT count(*) FROM words('a')) || ' ' || (SELECT count(*) FROM old_words)
    || ' ' || (SELECT count(*) FROM old_words WHERE v MATCH 'a')
    || ' ' || (SELECT * FROM pragma_user_version) || ' ' || (SELECT count(*) FROM sqlite_schema)
"""
COPY_ITEMS = "INSERT INTO t (id) SELECT v FROM item"
Program = Callable[[str], object]


def create_catalog() -> sqlite3.Connection:
    """Returns a connection to a new file for ATTACH."""
    Path("catalog.db").unlink(missing_ok=True)
    catalog = connect("catalog.db", 0)
    catalog.execute("CREATE TABLE item AS SELECT 9 AS v")
    return catalog


def reset_busy_write(uri: str, setup: str, sql: str, ending: str) -> object:
    """Before SQLite 3.55, the reset of the write that got SQLITE_BUSY undoes the later `sql`."""
    db, catalog = RawConnection(uri), create_catalog()
    assert db.execute(setup) == 0
    catalog.execute("BEGIN EXCLUSIVE")
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    codes = [db.execute(sql), db.api.sqlite3_finalize(statement), db.execute(ending)]
    catalog.close()
    return codes


def write_row_after_a_busy_write(uri: str) -> object:
    setup = "ATTACH 'file:catalog.db?mode=ro' AS catalog; SELECT * FROM item; BEGIN"
    return reset_busy_write(uri, setup, "INSERT INTO t (id, v) VALUES (5, 0)", "COMMIT")


def write_words_after_a_busy_write(uri: str) -> object:
    insert = "INSERT INTO old_words VALUES ('a')"
    setup = (
        f"CREATE TEMP TABLE t (id UNIQUE); BEGIN; {insert}; SAVEPOINT s; RELEASE s;"
        "ATTACH 'file:catalog.db?mode=ro&vfs=unix' AS catalog"
    )
    return reset_busy_write(uri, setup, insert, "DETACH catalog; COMMIT")


def continue_after_a_busy_write(uri: str) -> object:
    db, catalog = RawConnection(uri), create_catalog()
    attach = "ATTACH 'file:catalog.db?mode=ro' AS catalog; SELECT * FROM item"
    assert db.execute(f"{attach}; BEGIN; INSERT INTO t (id, v) VALUES (3, 0)") == 0
    catalog.execute("BEGIN EXCLUSIVE")
    assert db.execute(COPY_ITEMS) == sqlite3.SQLITE_BUSY
    assert db.execute("DELETE FROM t WHERE id = 2; COMMIT") == 0
    catalog.close()
    return None


def write_virtual_and_temporary_tables(uri: str) -> object:
    create_catalog().close()
    with contextlib.closing(connect(uri)) as db:
        db.executescript(
            "CREATE TEMP TABLE scratch (v); ATTACH 'file:catalog.db?cache=shared&vfs=unix' AS c;"
            "BEGIN; INSERT INTO words VALUES ('a'); INSERT INTO scratch VALUES (1); COMMIT"
        )
    return None


def fail_after_overlapping_cursors(uri: str) -> object:
    db = connect(uri)
    db.execute("BEGIN")
    first = db.execute("INSERT INTO t (id, v) VALUES (3, 0), (4, 0) RETURNING id")
    second = db.execute("INSERT INTO t (id, v) VALUES (5, 0), (6, 0) RETURNING id")
    first.close()
    db.execute("INSERT INTO t (id, v) VALUES (7, 0), (8, 0)")
    second.close()
    return [get_error_name(db, sql) for sql in ["INSERT INTO t (id) VALUES (9), (1)", "COMMIT"]]


def close_connection_before_its_cursor(uri: str) -> object:
    db = connect(uri)
    db.execute("CREATE TRIGGER i AFTER INSERT ON t BEGIN INSERT INTO old_words VALUES ('a'); END")
    cursor = db.execute("INSERT INTO t (id, v) VALUES (3, 0), (4, 0) RETURNING id")
    db.close()
    del cursor
    return None


def vacuum_beside_a_reader(uri: str) -> object:
    db, reader = connect(uri, 0), connect(uri)
    db.executescript("CREATE TABLE u AS SELECT zeroblob(50000); DROP TABLE u")
    reader.executescript("BEGIN; SELECT * FROM t")
    results = [get_error_name(db, "PRAGMA incremental_vacuum")]
    reader.execute("COMMIT")
    db.executescript("PRAGMA incremental_vacuum")
    return [*results, query_value(reader, "PRAGMA freelist_count")]


def fill_rtree(uri: str) -> object:
    db = connect(uri)
    db.execute(f"PRAGMA max_page_count = {query_value(db, 'PRAGMA page_count')}")
    return Counter(get_error_name(db, "INSERT INTO box VALUES (?1, ?1, ?1)", n) for n in range(99))


def read_header_before_the_schema(uri: str) -> object:
    connect(uri).executescript("PRAGMA page_size = 1024; VACUUM")
    db = connect(uri)
    db.execute("PRAGMA page_size = 8192")
    results = [query_value(db, "PRAGMA page_size")]
    results.append(query_value(db, "PRAGMA data_version") == query_value(db, "PRAGMA data_version"))
    return results + [query_value(db, f"PRAGMA {it}") for it in ["auto_vacuum", "page_count"]]


def define_like_after_its_use(uri: str) -> object:
    db = connect(uri)
    results = [query_value(db, "SELECT 'a' LIKE 'A'")]
    db.create_function("like", 2, lambda *_: 7)
    return [*results, query_value(db, "SELECT 'a' LIKE 'A'")]


def attach_files(uri: str) -> object:
    db, source = connect(uri), create_catalog()
    db.executescript("ATTACH ':memory:' AS copy; ATTACH 'catalog.db' AS catalog")
    db.deserialize(source.serialize(), name="copy")
    results = [query_value(db, "PRAGMA catalog.journal_mode = WAL")]
    db.execute("INSERT INTO catalog.item SELECT id FROM t")
    db.executescript("BEGIN; INSERT INTO t (v) SELECT v FROM catalog.item; COMMIT")
    results.append(db.serialize(name="copy") == source.serialize())
    db.close()
    return results


def compare_program(cluster: Cluster, name: str, program: Program) -> None:
    local_uri, remote_uri = f"file:{name.replace('/', '-')}", cluster.build_uri(name)
    for uri in [local_uri, remote_uri]:
        connect(uri).executescript(f"PRAGMA synchronous = OFF; {SCHEMA}")
    assert program(remote_uri) == program(local_uri)
    wait_for_durability(connect(remote_uri))
    # SQLite's own bugs can damage an index, so this read has no integrity check.
    stored = cluster.run_command("sql", name, stdin=f"BEGIN; COMMIT; {DIGEST};")
    assert stored == f"{query_value(connect(local_uri), DIGEST)}\n"


@pytest.mark.parametrize(
    "program",
    [
        write_row_after_a_busy_write,
        write_words_after_a_busy_write,
        continue_after_a_busy_write,
        write_virtual_and_temporary_tables,
        fail_after_overlapping_cursors,
        close_connection_before_its_cursor,
        vacuum_beside_a_reader,
        fill_rtree,
        read_header_before_the_schema,
        define_like_after_its_use,
        attach_files,
    ],
)
def test_program_equals_a_local_file(cluster: Cluster, name: str, program: Program) -> None:
    compare_program(cluster, name, program)


LIKE_PROGRAM = """
import sqlite3, sys
other = sqlite3.connect(":memory:")
other.enable_load_extension(True)
other.load_extension(sys.argv[1])
db = sqlite3.connect(sys.argv[2], uri=True)
db.executescript("CREATE TABLE u (v TEXT UNIQUE); INSERT INTO u VALUES ('Ab'), ('ab')")
cursor = other.execute("VALUES (1), (2), (3)")
other.execute("PRAGMA case_sensitive_like = ON")
print(db.execute("SELECT count(*) FROM u WHERE v LIKE 'a%'").fetchall())
"""


def test_like_pragma_beside_a_cursor_equals_a_local_file(cluster: Cluster, name: str) -> None:
    # The pragma changes the built-in function for the rest of the process.
    local, remote = (
        cluster.run_program([sys.executable, "-c", LIKE_PROGRAM, cluster.library, uri]).stdout
        for uri in [f"file:{Path('local.db').absolute()}", cluster.build_uri(name)]
    )
    assert remote == local


# {n} is a new number, and {token} the token on pagegate.
STATEMENTS = [
    *["BEGIN", "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", "SAVEPOINT a", "SAVEPOINT b"],
    *["COMMIT"] * 5,
    *["ROLLBACK", "ROLLBACK", "RELEASE a", "ROLLBACK TO a", "ROLLBACK TO b"],
    *["INSERT INTO t (id, v) VALUES ({n}, 0), (-{n}, 0) RETURNING 0, {token}"] * 4,
    "INSERT INTO t VALUES ({n}, 0, 0), (-{n}, 1, 0) RETURNING 0, {token}",
    "INSERT INTO t (id, v) VALUES ({n}, zeroblob(50000)), (-{n}, 0)",
    "INSERT INTO t (id, v) VALUES ({n}, 0), (1, 0)",
    "INSERT OR ROLLBACK INTO t (id) VALUES (1)",
    "INSERT INTO t (id, v) SELECT {n}, v FROM item",
    "UPDATE t SET v = {n} WHERE id = 2 RETURNING v, {token}",
    "DELETE FROM t WHERE abs(id) > 2 AND id % 3 = 0",
    "INSERT INTO scratch VALUES ({n}), (-{n}) RETURNING 0",
    "INSERT INTO words VALUES ('a')",
    "INSERT INTO old_words VALUES ('a')",
    "INSERT INTO box VALUES ({n}, 0, 0)",
    "CREATE TABLE IF NOT EXISTS u (v)",
    "DROP TABLE IF EXISTS u",
    "PRAGMA user_version = {n}",
    "PRAGMA incremental_vacuum",
    "PRAGMA main.journal_mode = MEMORY",
    "PRAGMA main.journal_mode = PERSIST",
    "SELECT count(*) FROM t",
    "SELECT id FROM t",
]
COMMIT_HOOK = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
ROLLBACK_HOOK = ctypes.CFUNCTYPE(None, ctypes.c_void_p)


class Session:
    """A connection whose statements overlap. SQLite's hooks tell how each transaction has ended."""

    def __init__(self, uri: str, attach_parameters: str) -> None:
        self.db, self.is_remote = RawConnection(uri), "vfs=pagegate" in uri
        self.api = self.db.api
        self.api.sqlite3_column_text.restype = ctypes.c_char_p
        setup = (
            "PRAGMA foreign_keys = ON; PRAGMA synchronous = OFF; PRAGMA cache_size = 10;"
            "CREATE TEMP TABLE scratch (v UNIQUE);"
            f"ATTACH 'file:catalog.db?mode=ro{attach_parameters}' AS catalog"
        )
        assert self.db.execute(setup) == 0
        self.statements: list[ctypes.c_void_p] = []
        # Before 3.55, a write that is resumed after a rollback changes pages without a transaction.
        # The result then depends on SQLite's cache, and even a local file can become corrupt.
        self.aborted_statements: list[ctypes.c_void_p] = []
        self.open_tokens: set[str] = set()
        self.is_committed: dict[str, bool] = {}
        self.hooks = (
            COMMIT_HOOK(lambda _: self.end_transaction(is_committed=True)),
            ROLLBACK_HOOK(lambda _: self.end_transaction(is_committed=False)),
        )
        self.api.sqlite3_commit_hook(self.db.handle, self.hooks[0], None)
        self.api.sqlite3_rollback_hook(self.db.handle, self.hooks[1], None)

    def end_transaction(self, *, is_committed: bool) -> int:
        self.is_committed |= dict.fromkeys(self.open_tokens, is_committed)
        self.open_tokens.clear()
        if not is_committed:
            self.aborted_statements = list(self.statements)
        return 0

    def step_statement(self, statement: ctypes.c_void_p, *, is_first: bool) -> tuple[int, int]:
        code = self.api.sqlite3_step(statement)
        if code != sqlite3.SQLITE_ROW:
            # A statement that gets SQLITE_BUSY can stay running until it is reset.
            if code != sqlite3.SQLITE_BUSY:
                self.finalize_statement(statement)
            return code, 0
        if is_first and self.is_remote and self.api.sqlite3_column_count(statement) == 2:
            self.open_tokens.add(self.api.sqlite3_column_text(statement, 1).decode())
        return code, self.api.sqlite3_column_int(statement, 0)

    def finalize_statement(self, statement: ctypes.c_void_p) -> int:
        self.statements.remove(statement)
        return int(self.api.sqlite3_finalize(statement))

    def run_step(self, generator: random.Random, number: int) -> object:
        choice = generator.random()
        if self.statements and choice < 0.5:
            statement = generator.choice(self.statements)
            if choice < 0.1 and statement not in self.aborted_statements:
                return self.step_statement(statement, is_first=False)
            return self.finalize_statement(statement)
        template, statement = generator.choice(STATEMENTS), ctypes.c_void_p()
        # Any function call makes SQLite use a statement journal.
        token_sql = "pagegate_generation()" if self.is_remote else "random()"
        sql = template.format(n=number, token=token_sql)
        output = ctypes.byref(statement)
        if code := self.api.sqlite3_prepare_v2(self.db.handle, sql.encode(), -1, output, None):
            return template, code
        self.statements.append(statement)
        return template, self.step_statement(statement, is_first=True)

    def close(self) -> None:
        while self.statements:
            self.finalize_statement(self.statements[0])
        self.db.execute("ROLLBACK")
        assert self.api.sqlite3_close(self.db.handle) == 0


@pytest.mark.parametrize("attach_parameters", ["", "&vfs=unix"])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_overlapping_statements_equal_a_local_file(
    cluster: Cluster, name: str, seed: int, attach_parameters: str
) -> None:
    outcomes: dict[str, bool] = {}

    def run_steps(uri: str) -> object:
        generator, catalog, results = random.Random(seed), create_catalog(), []
        sessions = [Session(uri, attach_parameters) for _ in range(2)]
        for number in range(10, 3000):
            results.append(generator.choices(sessions, [5, 1])[0].run_step(generator, number))
            if generator.random() < (0.3 if catalog.in_transaction else 0.05):
                sql = "COMMIT" if catalog.in_transaction else "BEGIN EXCLUSIVE"
                results.append(get_error_name(catalog, sql))
        for session in sessions:
            session.close()
            outcomes.update(session.is_committed)
        catalog.close()
        return results

    compare_program(cluster, name, run_steps)
    assert {token: find_ticket(token) is not None for token in outcomes} == outcomes
    assert set(outcomes.values()) == {False, True}
