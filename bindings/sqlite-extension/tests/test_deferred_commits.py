"""Autocommit writes that return a result before they commit, and whose errors drivers ignore."""

import ctypes
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import (
    PACKAGE_DIRECTORY,
    STOPPED,
    Cluster,
    connect,
    get_error_name,
    query_value,
    wait_for_durability,
)

SCHEMA = """
PRAGMA foreign_keys = ON; PRAGMA auto_vacuum = INCREMENTAL;
CREATE TABLE t (id INTEGER PRIMARY KEY, parent REFERENCES t DEFERRABLE INITIALLY DEFERRED, v);
INSERT INTO t (id, v) VALUES (1, x'00'), (2, x'00');
"""
# With two rows, `fetchone` leaves the statement running.
INSERT_ROWS = "INSERT INTO t (id, parent) VALUES (3, ?1), (4, ?1) RETURNING id"
TICKET = "SELECT pagegate_ticket()"


def open_database(cluster: Cluster, name: str, **host_settings: int | str) -> sqlite3.Connection:
    db = connect(cluster.build_uri(name, **host_settings), 0)
    db.executescript(SCHEMA)
    wait_for_durability(db)
    return db


def start_insert(db: sqlite3.Connection, parent_id: int = 1) -> sqlite3.Cursor:
    cursor = db.execute(INSERT_ROWS, [parent_id])
    assert cursor.fetchone() == (3,)
    return cursor


def violate_foreign_key(db: sqlite3.Connection) -> None:
    start_insert(db, parent_id=99).close()


def violate_foreign_key_after_another_write(db: sqlite3.Connection) -> None:
    cursor = start_insert(db, parent_id=99)
    db.execute("INSERT INTO t (id) VALUES (5)")
    with pytest.raises(sqlite3.IntegrityError):
        cursor.fetchall()


def roll_back_by_a_conflict(db: sqlite3.Connection) -> None:
    cursor = start_insert(db)
    assert get_error_name(db, "INSERT OR ROLLBACK INTO t (id) VALUES (1)") is not None
    cursor.close()


def roll_back_a_later_transaction(db: sqlite3.Connection) -> None:
    cursor = start_insert(db)
    db.execute("BEGIN")
    cursor.close()
    db.execute("ROLLBACK")


def write_behind_a_temporary_table(db: sqlite3.Connection) -> None:
    db.execute("CREATE TEMP TABLE scratch (v)")
    cursor = db.execute("INSERT INTO scratch VALUES (1), (2) RETURNING v")
    db.execute("INSERT INTO t (id, parent) VALUES (3, 99)")
    cursor.close()


def write_behind_an_incremental_vacuum(db: sqlite3.Connection) -> None:
    db.executescript("CREATE TABLE u AS SELECT zeroblob(50000); DROP TABLE u")
    cursor = db.execute("PRAGMA incremental_vacuum")
    db.execute("INSERT INTO t (id, parent) VALUES (3, 99)")
    cursor.close()


def write_blob_before_a_conflict(db: sqlite3.Connection) -> None:
    with db.blobopen("t", "v", 1) as blob:
        blob.write(b"x")
        assert get_error_name(db, "INSERT OR ROLLBACK INTO t (id) VALUES (1)") is not None


@pytest.mark.parametrize(
    "discard_write",
    [
        violate_foreign_key,
        violate_foreign_key_after_another_write,
        roll_back_by_a_conflict,
        roll_back_a_later_transaction,
        write_behind_a_temporary_table,
        write_behind_an_incremental_vacuum,
        write_blob_before_a_conflict,
    ],
)
def test_discarded_result_fails_every_later_plain_ticket(
    cluster: Cluster, name: str, discard_write: Callable[[sqlite3.Connection], None]
) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name))
    discard_write(db)
    for connection in [db, other]:
        with pytest.raises(sqlite3.OperationalError, match="rolled back after it had returned"):
            connection.execute(TICKET)
    assert query_value(db, "SELECT pagegate_reopen(?)", name) == 1
    assert get_error_name(connect(cluster.build_uri(name)), TICKET) == STOPPED
    assert cluster.recover_rows(name, "SELECT id, hex(v) FROM t") == ["1|00", "2|00"]


def test_error_before_the_first_row_is_retryable(cluster: Cluster, name: str) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name))
    insert = "INSERT INTO t (id) VALUES (?) RETURNING id"
    assert query_value(db, insert, 3) == 3
    assert get_error_name(db, insert, 3) == "SQLITE_CONSTRAINT_PRIMARYKEY"
    # The cached statement is compiled again after it has taken its lock.
    cursor = db.execute("SELECT * FROM t")
    db.execute("CREATE TABLE u (v)")
    assert get_error_name(db, insert, 3) == "SQLITE_CONSTRAINT_PRIMARYKEY"
    cursor.close()
    # A reader refuses the commits of a statement without rows, and of an explicit transaction.
    cursor = other.execute("SELECT * FROM t")
    assert get_error_name(db, "DELETE FROM t WHERE id = 99 RETURNING id") in [None, "SQLITE_BUSY"]
    db.execute("BEGIN")
    assert query_value(db, insert, 4) == 4
    db.execute("ROLLBACK")
    cursor.close()
    with pytest.raises(sqlite3.OperationalError, match="no such rowid"):
        db.blobopen("t", "v", 99)
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["1", "2", "3"]


def test_returned_result_waits_for_the_backlog(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name, database_backlog_mib=1, durability_timeout="300s")
    with ThreadPoolExecutor(1) as executor:
        with cluster.inject_fault("stall"):
            db.execute("UPDATE t SET v = randomblob(1100000) WHERE id = 1")
            assert get_error_name(db, "INSERT INTO t (id) VALUES (5)") == "SQLITE_BUSY"
            close = executor.submit(start_insert(db).close)
            with pytest.raises(TimeoutError):
                close.result(0.3)
        close.result()
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["1", "2", "3", "4"]


def test_ticket_on_another_connection_waits_for_the_commit(cluster: Cluster, name: str) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name), 0)
    earlier_ticket = query_value(other, TICKET)
    cursor = start_insert(db)
    assert get_error_name(other, TICKET) == "SQLITE_BUSY"
    other.execute("PRAGMA busy_timeout = 300000")
    with ThreadPoolExecutor(1) as executor:
        ticket = executor.submit(query_value, other, TICKET)
        time.sleep(0.05)
        cursor.close()
        assert earlier_ticket != ticket.result() == query_value(db, TICKET)


def test_reader_does_not_wait_for_a_commit_that_it_blocks(cluster: Cluster, name: str) -> None:
    db, reader = open_database(cluster, name), connect(cluster.build_uri(name), 300)
    db.execute("PRAGMA busy_timeout = 5000")
    rows = reader.execute("SELECT id FROM t")
    with ThreadPoolExecutor(1) as executor:
        close = executor.submit(start_insert(db).close)
        assert get_error_name(reader, TICKET) == "SQLITE_BUSY"
        rows.close()
        close.result()
    wait_for_durability(reader)
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["1", "2", "3", "4"]


@pytest.mark.parametrize("ends_by_close", [False, True])
def test_open_cursor_of_an_ended_generation_counts_as_lost(
    cluster: Cluster, name: str, ends_by_close: bool
) -> None:
    db, control = open_database(cluster, name), connect(":memory:")
    cursor = start_insert(db)
    if ends_by_close:
        assert query_value(control, "SELECT pagegate_close(?)", name) == 1
    else:
        assert query_value(control, "SELECT pagegate_reopen(?, 1)", name) == 1
    assert get_error_name(connect(cluster.build_uri(name)), TICKET) == STOPPED
    cursor.close()
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["1", "2"]


def test_better_sqlite3_get_is_never_falsely_durable(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name, database_backlog_mib=1)
    program = (PACKAGE_DIRECTORY / "tests" / "better_sqlite3_returning.js").read_text()
    output = cluster.run_program(["env", "SQLITE_USE_URI=1", "node", "-", uri], program).stdout
    assert cluster.recover_rows(name, "SELECT id FROM trade") == output.split()


def test_failed_begin_exclusive_keeps_no_write_lock(cluster: Cluster, name: str) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name), 0)
    cursor, other_cursor = db.execute("SELECT * FROM t"), other.execute("SELECT * FROM t")
    db.execute("PRAGMA busy_timeout = 200")
    start_time = time.monotonic()
    assert get_error_name(db, "/* lock */ begin exclusive") == "SQLITE_BUSY"
    assert time.monotonic() - start_time >= 0.2
    other_cursor.close()
    violate_foreign_key(db)
    cursor.close()
    assert get_error_name(other, TICKET) == STOPPED


def test_write_behind_a_statement_that_was_not_reset(cluster: Cluster, name: str) -> None:
    other = open_database(cluster, name)
    # Python resets a statement after SQLITE_BUSY, and the C API does not.
    api, db, statement = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p(), ctypes.c_void_p()
    read_write_uri_flags = 0x42
    uri = cluster.build_uri(name).encode()
    assert api.sqlite3_open_v2(uri, ctypes.byref(db), read_write_uri_flags, None) == 0
    assert api.sqlite3_prepare_v2(db, b"DELETE FROM t", -1, ctypes.byref(statement), None) == 0
    other.execute("BEGIN IMMEDIATE")
    assert api.sqlite3_step(statement) == sqlite3.SQLITE_BUSY
    other.execute("COMMIT")
    assert api.sqlite3_exec(db, b"INSERT INTO t (id) VALUES (3)", None, None, None) == 0
    assert get_error_name(other, TICKET) == "SQLITE_BUSY"
    api.sqlite3_finalize(statement)
    assert api.sqlite3_close(db) == 0
    # Whether SQLite has now committed the insert depends on its version.
    error_name = get_error_name(other, "SELECT pagegate_wait(pagegate_ticket())")
    rows = cluster.recover_rows(name, "SELECT id FROM t WHERE id = 3")
    assert (error_name, rows) in [(STOPPED, []), (None, ["3"])]
