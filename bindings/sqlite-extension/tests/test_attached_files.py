"""Transactions beside an attached local file, which can refuse a write with SQLITE_BUSY."""

import ctypes
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import (
    Cluster,
    RawConnection,
    connect,
    find_ticket,
    get_error_name,
    is_durable,
    wait_for_durability,
)

SCHEMA = "CREATE TABLE t (id INTEGER PRIMARY KEY)"
ATTACH = "ATTACH 'file:catalog.db?mode=ro' AS catalog; SELECT * FROM item"
ATTACH_WITH_VFS = ATTACH.replace("mode=ro", "mode=ro&vfs=unix")
COPY_ITEMS = "INSERT INTO t SELECT v FROM item"
INSERT_ROW = "INSERT INTO t VALUES (5)"


def open_databases(
    cluster: Cluster, name: str, script: str
) -> tuple[RawConnection, sqlite3.Connection, sqlite3.Connection]:
    """Returns a connection that has run `script`, another one, and one that locks the catalog."""
    other, catalog = connect(cluster.build_uri(name)), connect("catalog.db")
    other.executescript(SCHEMA)
    catalog.execute("CREATE TABLE item AS SELECT 9 AS v")
    db = RawConnection(cluster.build_uri(name))
    assert db.execute(script) == 0
    catalog.execute("BEGIN EXCLUSIVE")
    return db, other, catalog


@pytest.mark.parametrize("suspended_sql", [COPY_ITEMS, "BEGIN IMMEDIATE", "DELETE FROM t"])
def test_write_behind_a_busy_statement_has_a_ticket_exactly_if_it_is_stored(
    cluster: Cluster, name: str, suspended_sql: str
) -> None:
    """Before SQLite 3.55, that write commits or is undone only when the statement is reset."""
    db, other, catalog = open_databases(cluster, name, ATTACH)
    if suspended_sql == "DELETE FROM t":
        other.execute("BEGIN IMMEDIATE")
    suspended = db.start_statement(suspended_sql, sqlite3.SQLITE_BUSY)
    other.commit()
    catalog.commit()
    insert = db.start_statement(f"{INSERT_ROW} RETURNING pagegate_generation()", sqlite3.SQLITE_ROW)
    db.api.sqlite3_column_text.restype = ctypes.c_char_p
    token = db.api.sqlite3_column_text(insert, 0).decode()
    assert db.api.sqlite3_step(insert) == sqlite3.SQLITE_DONE
    assert (find_ticket(token) is None) == (sqlite3.sqlite_version_info < (3, 55))
    db.api.sqlite3_reset(suspended)
    expected_ids = ["5"] if is_durable(token) else []
    wait_for_durability(other)
    assert cluster.recover_rows(name, "SELECT id FROM t") == expected_ids


@pytest.mark.parametrize("attach", [ATTACH, ATTACH_WITH_VFS], ids=["default", "another VFS"])
def test_partial_rollbacks_after_a_retry_commit(cluster: Cluster, name: str, attach: str) -> None:
    script = f"CREATE VIRTUAL TABLE documents USING fts5 (v); {attach}; BEGIN; {INSERT_ROW}"
    db, other, catalog = open_databases(cluster, name, script)
    statement = db.start_statement("INSERT INTO documents SELECT v FROM item", sqlite3.SQLITE_BUSY)
    catalog.execute("COMMIT")
    db.api.sqlite3_reset(statement)
    assert db.api.sqlite3_step(statement) == sqlite3.SQLITE_DONE
    assert db.execute("INSERT INTO t VALUES (6), (5)") == sqlite3.SQLITE_CONSTRAINT
    assert db.execute("SAVEPOINT s; DELETE FROM documents; ROLLBACK TO s; COMMIT") == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, "SELECT * FROM t, documents('9')") == ["5|9"]


@pytest.mark.parametrize("attach", [ATTACH, ATTACH_WITH_VFS], ids=["default", "another VFS"])
@pytest.mark.parametrize("recovery", ["step", "reset and step", "prepare", "commit", "roll back"])
def test_transaction_recovers_from_a_busy_attached_file(
    cluster: Cluster, name: str, attach: str, recovery: str
) -> None:
    db, other, catalog = open_databases(cluster, name, f"{attach}; BEGIN; {INSERT_ROW}")
    cursor = db.start_statement("SELECT * FROM t", sqlite3.SQLITE_ROW)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    assert db.api.sqlite3_step(statement) == sqlite3.SQLITE_BUSY
    catalog.execute("COMMIT")
    if recovery != "step":
        db.api.sqlite3_reset(statement)
    if "step" in recovery:
        assert db.api.sqlite3_step(statement) == sqlite3.SQLITE_DONE
    elif recovery == "prepare":
        assert db.execute(COPY_ITEMS) == 0
    elif recovery == "roll back":
        assert db.execute(f"ROLLBACK; BEGIN; {INSERT_ROW}; {COPY_ITEMS}") == 0
    db.api.sqlite3_reset(cursor)
    assert db.execute("COMMIT") == 0
    wait_for_durability(other)
    expected_ids = ["5"] if recovery == "commit" else ["5", "9"]
    assert cluster.recover_rows(name, "SELECT id FROM t") == expected_ids


def test_write_waits_for_a_busy_attached_file(cluster: Cluster, name: str) -> None:
    script = f"{ATTACH}; PRAGMA busy_timeout = 300000; BEGIN"
    db, other, catalog = open_databases(cluster, name, script)
    with ThreadPoolExecutor(1) as executor:
        code = executor.submit(db.execute, f"{COPY_ITEMS}; {INSERT_ROW}; COMMIT")
        with pytest.raises(TimeoutError):
            code.result(0.3)
        catalog.execute("COMMIT")
    assert code.result() == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["5", "9"]


@pytest.mark.parametrize("cause", ["checkpoint", "commit"])
def test_released_wal_lock_does_not_refuse_a_commit(
    cluster: Cluster, name: str, cause: str
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        "CREATE TABLE t (v); INSERT INTO t VALUES (1), (2);"
        "CREATE TEMP TABLE job AS SELECT * FROM t;"
        "ATTACH 'audit.db' AS audit; PRAGMA audit.journal_mode = WAL; CREATE TABLE audit.entry (v)"
    )
    if cause == "checkpoint":
        db.executescript("BEGIN; INSERT INTO t VALUES (3); PRAGMA audit.wal_checkpoint(TRUNCATE)")
    else:
        for row in db.execute("SELECT v FROM t"):
            if row == (1,):
                db.execute("INSERT INTO entry VALUES (?)", row)
        db.execute("BEGIN")
    for row in db.execute("DELETE FROM job RETURNING v"):
        db.execute("INSERT INTO t VALUES (?)", row)
    assert get_error_name(db, "COMMIT") is None


@pytest.mark.parametrize("parameters", ["", "vfs=unix", "cache=shared", "vfs=unix&cache=shared"])
@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_attached_file_outlives_its_first_connection(
    cluster: Cluster, name: str, parameters: str, journal_mode: str
) -> None:
    connections = [connect(cluster.build_uri(name)) for _ in range(2)]
    connections[0].executescript(SCHEMA)
    connect("catalog.db").executescript(
        f"PRAGMA journal_mode = {journal_mode}; CREATE TABLE item (v)"
    )
    for db in connections:
        db.execute("ATTACH ? AS catalog", [f"file:catalog.db?{parameters}"])
    for index, db in enumerate(connections):
        db.execute("INSERT INTO item VALUES (?)", [index])
        db.execute("INSERT INTO t SELECT max(v) FROM item")
        wait_for_durability(db)
        db.close()
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["0", "1"]


def test_nested_write_that_spills_after_an_attach_commits(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        "CREATE VIRTUAL TABLE documents USING fts5 (v); PRAGMA cache_size = 10; BEGIN;"
        "CREATE TABLE t (v); ATTACH 'file:catalog.db?vfs=unix' AS catalog"
    )
    db.execute("INSERT INTO documents VALUES (?)", ["word " * 100_000])
    assert get_error_name(db, "COMMIT") is None


def test_nested_writes_that_merge_after_an_attach_commit(cluster: Cluster, name: str) -> None:
    connect("catalog.db").execute(
        "CREATE TABLE item AS WITH RECURSIVE series (v) AS "
        "(VALUES (1) UNION ALL SELECT v + 1 FROM series WHERE v < 5000) "
        "SELECT printf('%01000d', v) AS v FROM series"
    )
    db = connect(cluster.build_uri(name))
    db.executescript(
        "CREATE VIRTUAL TABLE documents USING fts5 (v); BEGIN;"
        "CREATE TABLE t (v);"
        "ATTACH 'file:catalog.db?mode=ro&vfs=unix' AS catalog;"
        "INSERT INTO documents SELECT v FROM item"
    )
    assert get_error_name(db, "COMMIT") is None
