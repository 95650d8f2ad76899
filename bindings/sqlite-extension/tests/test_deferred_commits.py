"""Autocommit writes that return a result before they commit, and whose errors drivers ignore."""

import itertools
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import (
    PACKAGE_DIRECTORY,
    STOPPED,
    Cluster,
    RawConnection,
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
# SQLite 3.55 ends a statement that gets SQLITE_BUSY, so the next write commits at once.
ERROR_BEHIND_BUSY_STATEMENT = "SQLITE_BUSY" if sqlite3.sqlite_version_info < (3, 55) else None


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


def test_qualified_write_behind_a_detached_file_gets_no_early_ticket(
    cluster: Cluster, name: str
) -> None:
    other, catalog = open_database(cluster, name), connect("catalog.db")
    db = RawConnection(cluster.build_uri(name))
    catalog.execute("CREATE TABLE item (v)")
    assert db.execute("ATTACH 'file:catalog.db?vfs=unix' AS catalog") == 0
    catalog.execute("BEGIN IMMEDIATE")
    db.start_statement("DELETE FROM item", sqlite3.SQLITE_BUSY)
    assert db.execute("DETACH catalog; INSERT INTO main.t (id) VALUES (3)") == 0
    assert get_error_name(other, TICKET) == ERROR_BEHIND_BUSY_STATEMENT


@pytest.mark.parametrize("table", ["t", "'main'.'t'"])
def test_write_behind_a_statement_that_was_not_reset(
    cluster: Cluster, name: str, table: str
) -> None:
    other = open_database(cluster, name)
    db = RawConnection(cluster.build_uri(name))
    other.execute("BEGIN IMMEDIATE")
    statement = db.start_statement("DELETE FROM t", sqlite3.SQLITE_BUSY)
    other.execute("COMMIT")
    assert db.execute(f"INSERT INTO {table} (id) VALUES (3)") == 0
    assert get_error_name(other, TICKET) == ERROR_BEHIND_BUSY_STATEMENT
    db.api.sqlite3_finalize(statement)
    assert db.api.sqlite3_close(db.handle) == 0
    # Whether SQLite has now committed the insert depends on its version.
    error_name = get_error_name(other, "SELECT pagegate_wait(pagegate_ticket())")
    rows = cluster.recover_rows(name, "SELECT id FROM t WHERE id = 3")
    assert (error_name, rows) in [(STOPPED, []), (None, ["3"])]


def test_failed_begin_exclusive_in_a_transaction_keeps_no_write_lock(
    cluster: Cluster, name: str
) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name), 0)
    cursors = [it.execute("SELECT * FROM t") for it in [db, other]]
    db.execute("BEGIN")
    assert get_error_name(db, "BEGIN EXCLUSIVE") == "SQLITE_BUSY"
    db.execute("ROLLBACK")
    for cursor in [start_insert(db), *cursors]:
        cursor.close()
    assert get_error_name(other, TICKET) == STOPPED


@pytest.mark.parametrize("error_name", ["SQLITE_CONSTRAINT_PRIMARYKEY", "SQLITE_BUSY"])
def test_lock_of_a_failed_compilation_hides_no_rollback(
    cluster: Cluster, name: str, error_name: str
) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name), 0)
    db.executescript("CREATE TABLE audit (message)")
    db.execute("DELETE FROM audit")
    db.execute("DROP TABLE audit")
    cursors = [it.execute("SELECT * FROM t") for it in [db, other]]
    assert get_error_name(db, "DELETE FROM audit") == "SQLITE_ERROR"
    if error_name == "SQLITE_BUSY":
        insert = start_insert(db)
        assert get_error_name(connect(cluster.build_uri(name), 0), TICKET) == error_name
        insert.close()
    else:
        assert get_error_name(db, "INSERT INTO t (id) VALUES (3), (1) RETURNING id") == error_name
    for cursor in cursors:
        cursor.close()
    assert get_error_name(other, TICKET) == (STOPPED if error_name == "SQLITE_BUSY" else None)


@pytest.mark.parametrize(
    "suspended_sql", ["INSERT INTO t (id) SELECT v FROM catalog.item", "BEGIN IMMEDIATE"]
)
@pytest.mark.parametrize(
    ("sql", "query"),
    [
        ("INSERT INTO t (id) VALUES (3)", "SELECT count(*) FROM t WHERE id = 3"),
        ("CREATE TABLE u (v)", "SELECT count(*) FROM sqlite_schema WHERE name = 'u'"),
        # This write changes no page before its commit.
        ("INSERT INTO words (rowid, v) VALUES (1, 'a')", "SELECT count(*) FROM words('a')"),
    ],
)
def test_write_behind_a_statement_that_an_attached_file_suspended(
    cluster: Cluster, name: str, suspended_sql: str, sql: str, query: str
) -> None:
    other, catalog = open_database(cluster, name), connect("catalog.db")
    other.execute("CREATE VIRTUAL TABLE words USING fts5 (v, content = '', columnsize = 0)")
    catalog.execute("CREATE TABLE item AS SELECT 9 AS v")
    db = RawConnection(cluster.build_uri(name))
    assert db.execute("ATTACH 'file:catalog.db?mode=ro' AS catalog; SELECT * FROM item") == 0
    catalog.execute("BEGIN EXCLUSIVE")
    statement = db.start_statement(suspended_sql, sqlite3.SQLITE_BUSY)
    catalog.execute("COMMIT")
    assert db.execute(sql) == 0
    assert get_error_name(other, TICKET) == ERROR_BEHIND_BUSY_STATEMENT
    db.api.sqlite3_reset(statement)
    error_name = get_error_name(other, "SELECT pagegate_wait(pagegate_ticket())")
    assert (error_name, cluster.recover_rows(name, query)) in [(STOPPED, ["0"]), (None, ["1"])]


@pytest.mark.parametrize("table", ["t (id)", "words (rowid)", "box (id)"])
def test_reported_failure_beside_a_cursor_and_an_attached_file_stops_nothing(
    cluster: Cluster, name: str, table: str
) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name), 0)
    connect("catalog.db").execute("CREATE TABLE item (v)")
    db.executescript(
        "CREATE VIRTUAL TABLE words USING fts5 (v); CREATE TEMP TABLE scratch (v);"
        "CREATE VIRTUAL TABLE box USING rtree (id, x0, x1);"
        "ATTACH 'file:catalog.db?mode=ro' AS catalog"
    )
    cursor = db.execute("SELECT * FROM t")
    for _ in range(2):
        assert get_error_name(db, f"INSERT INTO {table} VALUES (3), (3)") not in [None, STOPPED]
        db.execute("BEGIN IMMEDIATE")
        for sql in ["INSERT INTO scratch VALUES (1)", f"INSERT INTO {table} VALUES (3)"]:
            db.execute(sql)
        assert get_error_name(other, TICKET) is None
        db.execute("ROLLBACK")
    cursor.close()
    wait_for_durability(other)


@pytest.mark.parametrize("begin", ["", "BEGIN", "SAVEPOINT s"])
def test_full_rtree_stops_nothing(cluster: Cluster, name: str, begin: str) -> None:
    db = open_virtual_tables(cluster, name)
    db.execute(f"PRAGMA max_page_count = {query_value(db, 'PRAGMA page_count')}")
    for row_id in range(10_000):
        db.execute(begin)
        if error_name := get_error_name(db, "INSERT INTO box VALUES (?1, ?1, ?1)", row_id):
            break
        db.commit()
    assert error_name == "SQLITE_FULL"
    db.rollback()
    assert get_error_name(db, "SELECT pagegate_wait(pagegate_ticket())") is None
    assert cluster.recover_rows(name, "SELECT count(*) FROM box") == [str(row_id)]


@pytest.mark.parametrize("begin", ["", "BEGIN"])
def test_cancelled_rtree_write_stops_nothing(cluster: Cluster, name: str, begin: str) -> None:
    db = open_virtual_tables(cluster, name)
    db.execute("INSERT INTO box VALUES (0, 0, 0)")
    # Each round cancels one instruction later, until the write succeeds.
    for instruction_count in itertools.count():
        db.execute(begin)
        results = itertools.chain([0] * instruction_count, [1], itertools.repeat(0))
        db.set_progress_handler(results.__next__, 1)
        error_name = get_error_name(db, "INSERT OR REPLACE INTO box VALUES (0, 1, 1)")
        db.set_progress_handler(None, 1)
        if error_name is None:
            break
        db.rollback()
        assert get_error_name(db, TICKET) is None
    db.commit()
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT id, x0 = 1 FROM box") == ["0|1"]


def open_virtual_tables(cluster: Cluster, name: str) -> sqlite3.Connection:
    db = open_database(cluster, name)
    db.executescript(
        "CREATE VIRTUAL TABLE words USING fts5 (v); CREATE VIRTUAL TABLE old_words USING fts4 (v);"
        "CREATE VIRTUAL TABLE box USING rtree (id, x0, x1); CREATE TABLE audit (message);"
        "CREATE TRIGGER add_word BEFORE INSERT ON t BEGIN INSERT INTO words VALUES ('a'); END"
    )
    return db


@pytest.mark.parametrize(
    "lock_cause",
    [
        "recompilation",
        "recompilation with an attached file",
        "failed compilation",
        "failed compilation with an attached file",
    ],
)
@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO words (rowid) VALUES (?), (?)",
        "INSERT INTO old_words (rowid) VALUES (?), (?)",
        "INSERT INTO box VALUES (?, 0, 0), (?, 0, 0)",
        "INSERT INTO t (id) VALUES (?), (?)",
        "INSERT INTO t (id) VALUES (?), (?) RETURNING id",
    ],
)
def test_reported_failure_of_a_nested_write_under_a_kept_lock_stops_nothing(
    cluster: Cluster, name: str, lock_cause: str, sql: str
) -> None:
    db = open_virtual_tables(cluster, name)
    if "attached" in lock_cause:
        db.execute("ATTACH 'catalog.db' AS catalog")
    db.execute(sql, [3, 4]).fetchall()
    db.execute("DELETE FROM audit")
    db.execute("DROP TABLE audit")
    cursor = db.execute("SELECT * FROM t")
    if "failed compilation" in lock_cause:
        assert get_error_name(db, "DELETE FROM audit") == "SQLITE_ERROR"
    with pytest.raises(sqlite3.IntegrityError):
        db.execute(sql, [5, 3])
    cursor.close()
    assert get_error_name(db, TICKET) is None


@pytest.mark.parametrize("ends_by_reset", [False, True])
def test_returned_row_of_a_recompiled_nested_write_hides_no_rollback(
    cluster: Cluster, name: str, ends_by_reset: bool
) -> None:
    db, other = open_virtual_tables(cluster, name), connect(cluster.build_uri(name), 0)
    db.execute(INSERT_ROWS, [1]).fetchall()
    db.executescript("DELETE FROM t WHERE id > 2; DROP TABLE audit")
    cursor = db.execute("SELECT * FROM t")
    insert = start_insert(db, parent_id=99)
    assert get_error_name(other, TICKET) == "SQLITE_BUSY"
    if not ends_by_reset:
        with pytest.raises(sqlite3.IntegrityError):
            insert.fetchall()
    insert.close()
    cursor.close()
    assert get_error_name(other, TICKET) == STOPPED


def test_refused_journal_mode_under_a_kept_lock_stops_nothing(cluster: Cluster, name: str) -> None:
    db, other = open_virtual_tables(cluster, name), connect(cluster.build_uri(name), 0)
    db.execute("DELETE FROM audit")
    db.execute("DROP TABLE audit")
    cursors = [it.execute("SELECT * FROM t") for it in [db, other]]
    assert get_error_name(db, "DELETE FROM audit") == "SQLITE_ERROR"
    # SQLite 3.40 has not kept the lock, so its pragma has no commit for the reader to refuse.
    assert get_error_name(db, "PRAGMA journal_mode = MEMORY") in ["SQLITE_BUSY", None]
    for cursor in cursors:
        cursor.close()
    assert get_error_name(other, TICKET) is None


def test_open_journal_mode_cursor_hides_no_rollback(cluster: Cluster, name: str) -> None:
    db, reader = open_virtual_tables(cluster, name), connect(cluster.build_uri(name), 0)
    db.execute("DELETE FROM audit")
    db.execute("DROP TABLE audit")
    cursors = [it.execute("SELECT * FROM t") for it in [db, reader]]
    # The cached statement takes the write lock and fails to recompile. The cursor keeps that lock.
    assert get_error_name(db, "DELETE FROM audit") == "SQLITE_ERROR"
    pragma_cursor = db.execute("PRAGMA journal_mode = MEMORY")
    create_error_name = get_error_name(db, "CREATE TABLE u (v)")
    # The pragma's reset commits, and the driver ignores the SQLITE_BUSY that the reader causes.
    for cursor in [pragma_cursor, *cursors]:
        cursor.close()
    error_name = get_error_name(db, "SELECT pagegate_wait(pagegate_ticket())")
    rows = cluster.recover_rows(name, "SELECT name FROM sqlite_schema WHERE name = 'u'")
    assert (create_error_name, error_name, rows) in [
        (None, STOPPED, []),
        (None, None, ["u"]),
        ("SQLITE_BUSY", None, []),
    ]


def attach_catalog(cluster: Cluster, name: str) -> tuple[RawConnection, sqlite3.Connection]:
    """Returns a connection that has attached a local file, and another connection to that file."""
    db, catalog = RawConnection(cluster.build_uri(name)), connect("catalog.db")
    catalog.execute("CREATE TABLE item AS SELECT 9 AS v")
    assert db.execute("ATTACH 'file:catalog.db?mode=ro' AS catalog; SELECT * FROM item") == 0
    return db, catalog


def test_journal_mode_behind_a_suspended_statement_hides_no_rollback(
    cluster: Cluster, name: str
) -> None:
    other = open_database(cluster, name)
    db, catalog = attach_catalog(cluster, name)
    catalog.execute("BEGIN EXCLUSIVE")
    statement = db.start_statement("INSERT INTO t (id) SELECT v FROM item", sqlite3.SQLITE_BUSY)
    catalog.execute("COMMIT")
    assert db.execute("PRAGMA main.journal_mode = MEMORY; CREATE TABLE u (v)") == 0
    db.api.sqlite3_reset(statement)
    error_name = get_error_name(other, "SELECT pagegate_wait(pagegate_ticket())")
    rows = cluster.recover_rows(name, "SELECT name FROM sqlite_schema WHERE name = 'u'")
    assert (error_name, rows) in [(STOPPED, []), (None, ["u"])]


def test_write_behind_a_recompiled_and_suspended_statement(cluster: Cluster, name: str) -> None:
    other = open_database(cluster, name)
    db, catalog = attach_catalog(cluster, name)
    statement = db.start_statement("DELETE FROM t WHERE id IN catalog.item", sqlite3.SQLITE_DONE)
    assert db.execute("CREATE TABLE u (v)") == 0
    cursor = db.start_statement("SELECT * FROM t", sqlite3.SQLITE_ROW)
    catalog.execute("BEGIN EXCLUSIVE")
    assert db.api.sqlite3_step(statement) == sqlite3.SQLITE_BUSY
    catalog.execute("COMMIT")
    assert db.execute("CREATE TABLE w (v)") == 0
    for handle in [statement, cursor]:
        db.api.sqlite3_reset(handle)
    error_name = get_error_name(other, "SELECT pagegate_wait(pagegate_ticket())")
    rows = cluster.recover_rows(name, "SELECT name FROM sqlite_schema WHERE name = 'w'")
    assert (error_name, rows) in [(STOPPED, []), (None, ["w"])]


def test_journal_mode_that_precedes_a_kept_lock_hides_no_rollback(
    cluster: Cluster, name: str
) -> None:
    other = open_database(cluster, name)
    db, catalog = attach_catalog(cluster, name)
    pragma = db.prepare_statement("PRAGMA main.journal_mode = MEMORY")
    catalog.execute("BEGIN EXCLUSIVE")
    statement = db.start_statement("INSERT INTO t (id) SELECT v FROM item", sqlite3.SQLITE_BUSY)
    catalog.execute("COMMIT")
    assert db.api.sqlite3_step(pragma) == sqlite3.SQLITE_ROW
    db.api.sqlite3_finalize(pragma)
    assert db.execute("CREATE TABLE u (v)") == 0
    db.api.sqlite3_reset(statement)
    error_name = get_error_name(other, "SELECT pagegate_wait(pagegate_ticket())")
    rows = cluster.recover_rows(name, "SELECT name FROM sqlite_schema WHERE name = 'u'")
    assert (error_name, rows) in [(STOPPED, []), (None, ["u"])]


@pytest.mark.parametrize("has_read_cursor", [False, True])
def test_failed_statement_after_a_later_begin_hides_no_rollback(
    cluster: Cluster, name: str, has_read_cursor: bool
) -> None:
    db = open_database(cluster, name)
    cursors = [db.execute("SELECT * FROM t")] if has_read_cursor else []
    cursors.append(start_insert(db))
    db.execute("BEGIN")
    for cursor in cursors:
        cursor.close()
    assert get_error_name(db, "INSERT INTO t (id) VALUES (5), (1)") is not None
    get_error_name(db, "COMMIT")
    error_name = get_error_name(db, "SELECT pagegate_wait(pagegate_ticket())")
    outcome = (error_name, cluster.recover_rows(name, "SELECT count(*) FROM t"))
    is_undone = has_read_cursor and sqlite3.sqlite_version_info < (3, 55)
    assert outcome == ((STOPPED, ["2"]) if is_undone else (None, ["4"]))


def roll_back_partly(db: sqlite3.Connection, rollback: str) -> None:
    if rollback == "statement":
        assert get_error_name(db, "INSERT INTO t (id) VALUES (9), (1)") is not None
    else:
        for sql in ["SAVEPOINT s", "INSERT INTO t (id) VALUES (9)", "ROLLBACK TO s"]:
            db.execute(sql)


INSERT_MORE_ROWS = "INSERT INTO t (id) VALUES (5), (6) RETURNING id"
INSERT_TEMPORARY_ROWS = "INSERT INTO scratch VALUES (1), (2) RETURNING v"
UPDATE_NO_ROW = "UPDATE t SET id = id + 1 WHERE id > 99"


@pytest.mark.parametrize("journal_mode", ["DELETE", "MEMORY"])
@pytest.mark.parametrize("rollback", ["statement", "savepoint"])
@pytest.mark.parametrize(
    ("second_sql", "third_sql"),
    [
        (INSERT_MORE_ROWS, "INSERT INTO t (id) VALUES (7), (8)"),
        (INSERT_MORE_ROWS, UPDATE_NO_ROW),
        (INSERT_TEMPORARY_ROWS, "INSERT INTO t (id) VALUES (7), (8)"),
        (INSERT_TEMPORARY_ROWS, UPDATE_NO_ROW),
    ],
)
def test_failed_statement_after_two_returning_cursors_hides_no_rollback(
    cluster: Cluster, name: str, second_sql: str, third_sql: str, rollback: str, journal_mode: str
) -> None:
    db = open_database(cluster, name)
    db.execute("CREATE TEMP TABLE scratch (v UNIQUE)")
    db.executescript(f"PRAGMA journal_mode = {journal_mode}; BEGIN")
    first, second = start_insert(db), db.execute(second_sql)
    first.close()
    db.execute(third_sql)
    second.close()
    db.execute("UPDATE t SET v = 'new' WHERE id = 1")
    roll_back_partly(db, rollback)
    is_committed = get_error_name(db, "COMMIT") is None
    wait_for_durability(db)
    ids = (
        [2, 3, 4]
        + [5, 6] * (second_sql == INSERT_MORE_ROWS)
        + [7, 8] * (third_sql != UPDATE_NO_ROW)
    )
    expected_rows = ["1|1", *(f"{it}|0" for it in ids)] if is_committed else ["1|0", "2|0"]
    assert cluster.recover_rows(name, "SELECT id, v IS 'new' FROM t") == expected_rows


def test_failed_statement_directly_after_two_returning_cursors_hides_no_rollback(
    cluster: Cluster, name: str
) -> None:
    db = open_database(cluster, name)
    db.execute("BEGIN")
    first, second = start_insert(db), db.execute(INSERT_MORE_ROWS)
    first.close()
    db.execute("INSERT INTO t (id) VALUES (7), (8)")
    second.close()
    assert get_error_name(db, "INSERT INTO t (id) VALUES (9), (1)") is not None
    is_committed = get_error_name(db, "COMMIT") is None
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT count(*) FROM t") == ["8" if is_committed else "2"]


@pytest.mark.parametrize("rollback", ["statement", "savepoint", "enclosing savepoint"])
@pytest.mark.parametrize("sql", [INSERT_ROWS, "DELETE FROM job RETURNING id"])
def test_write_in_a_loop_over_a_returning_cursor_commits(
    cluster: Cluster, name: str, sql: str, rollback: str
) -> None:
    db = open_database(cluster, name)
    db.executescript("CREATE TABLE job (id); BEGIN; SAVEPOINT job; INSERT INTO job VALUES (3), (4)")
    for (row_id,) in db.execute(sql.replace("?1", "1")):
        assert get_error_name(db, "INSERT INTO t (id) VALUES (9), (1)") is not None
        db.execute("INSERT INTO t (id) VALUES (? + 10)", [row_id])
    if rollback == "enclosing savepoint":
        db.execute("ROLLBACK TO job")
    else:
        roll_back_partly(db, rollback)
    db.execute("COMMIT")
    wait_for_durability(db)
    expected_ids = [] if rollback == "enclosing savepoint" else ["13", "14"]
    assert cluster.recover_rows(name, "SELECT id FROM t WHERE id > 4") == expected_ids


@pytest.mark.parametrize("rollback", ["statement", "savepoint"])
@pytest.mark.parametrize("cause", ["rollback beside a cursor", "cached cursor"])
def test_savepoint_that_one_cursor_leaves_hides_no_rollback(
    cluster: Cluster, name: str, cause: str, rollback: str
) -> None:
    db = open_database(cluster, name)
    db.executescript(
        "CREATE TABLE player (id INTEGER PRIMARY KEY, v NOT NULL); BEGIN; SAVEPOINT a; SAVEPOINT b"
    )
    upsert = "INSERT INTO player VALUES (1, 1) ON CONFLICT DO UPDATE SET v = 1 RETURNING id"
    if cause == "cached cursor":
        db.execute(upsert).fetchall()
        first, cursor = db.execute(f"{upsert}, v"), db.execute(upsert)
        first.close()
    else:
        cursor = start_insert(db)
        db.execute("ROLLBACK TO a")
    db.execute("INSERT INTO t (id) VALUES (7), (8)")
    cursor.close()
    roll_back_partly(db, rollback)
    is_committed = get_error_name(db, "COMMIT") is None
    wait_for_durability(db)
    rows = cluster.recover_rows(name, "SELECT count(*) FROM t WHERE id = 7")
    assert rows == [str(int(is_committed))]


@pytest.mark.parametrize("rollback", ["statement", "savepoint"])
def test_empty_rollback_beside_one_cursor_hides_no_rollback(
    cluster: Cluster, name: str, rollback: str
) -> None:
    db = open_database(cluster, name)
    db.executescript("CREATE TEMP TABLE scratch (v UNIQUE); BEGIN; SAVEPOINT a; SAVEPOINT b")
    cursor = db.execute(INSERT_TEMPORARY_ROWS)
    db.execute("ROLLBACK TO a")
    db.execute(UPDATE_NO_ROW)
    cursor.close()
    db.execute("INSERT INTO t (id) VALUES (7)")
    roll_back_partly(db, rollback)
    is_committed = get_error_name(db, "COMMIT") is None
    wait_for_durability(db)
    rows = cluster.recover_rows(name, "SELECT count(*) FROM t WHERE id = 7")
    assert rows == [str(int(is_committed))]


@pytest.mark.parametrize("cause", ["two cursors", "rollback beside a cursor"])
@pytest.mark.parametrize("values", ["(1, 'a')", "(1, 'a'), (2, 'b')"])
def test_savepoint_that_a_cursor_leaves_drops_no_words(
    cluster: Cluster, name: str, cause: str, values: str
) -> None:
    db = open_database(cluster, name)
    db.executescript(
        "CREATE VIRTUAL TABLE words USING fts5 (v, content = '', columnsize = 0);"
        "CREATE TEMP TABLE scratch (v UNIQUE); BEGIN; SAVEPOINT a; SAVEPOINT b"
    )
    cursor = db.execute(INSERT_TEMPORARY_ROWS)
    if cause == "two cursors":
        cursor = db.execute("INSERT INTO scratch VALUES (3), (4) RETURNING v")
    else:
        db.execute("ROLLBACK TO a")
    db.execute(f"INSERT INTO words (rowid, v) VALUES {values}")
    cursor.close()
    roll_back_partly(db, "statement")
    is_committed = get_error_name(db, "COMMIT") is None
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT count(*) FROM words('a')") == [str(int(is_committed))]


def test_failure_beside_a_later_cursor_hides_no_rollback(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name)
    db.executescript(
        "CREATE TEMP TABLE scratch (v UNIQUE); CREATE TABLE job AS VALUES (1), (2); BEGIN"
    )
    first = db.execute("INSERT INTO scratch VALUES (3), (4) RETURNING v")
    second = db.execute(INSERT_TEMPORARY_ROWS)
    first.close()
    db.execute("INSERT INTO t (id) VALUES (7), (8)")
    second.close()
    third = db.execute("DELETE FROM job RETURNING 1")
    roll_back_partly(db, "statement")
    third.close()
    is_committed = get_error_name(db, "COMMIT") is None
    wait_for_durability(db)
    expected_ids = ["1", "2", "7", "8"] if is_committed else ["1", "2"]
    assert cluster.recover_rows(name, "SELECT id FROM t") == expected_ids


def test_nested_returning_cursors_commit_without_a_rollback(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name)
    db.execute("BEGIN")
    for (row_id,) in db.execute(INSERT_ROWS, [1]):
        query_value(db, "INSERT INTO t (id) VALUES (? + 10) RETURNING id", row_id)
    db.execute("COMMIT")
    # The next transaction is not affected.
    db.execute("BEGIN")
    roll_back_partly(db, "savepoint")
    db.execute("DELETE FROM t WHERE id = 2")
    db.execute("COMMIT")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["1", "3", "4", "13", "14"]


@pytest.mark.parametrize("is_prepared", [False, True])
def test_transaction_with_a_closed_journal_does_not_commit(
    cluster: Cluster, name: str, is_prepared: bool
) -> None:
    other, db = open_database(cluster, name), RawConnection(cluster.build_uri(name))
    assert db.execute("PRAGMA journal_mode = TRUNCATE") == 0
    pragma = db.prepare_statement("PRAGMA journal_mode = MEMORY") if is_prepared else None
    assert db.execute("BEGIN IMMEDIATE") == 0
    pragma = pragma or db.prepare_statement("PRAGMA journal_mode = MEMORY")
    assert db.api.sqlite3_step(pragma) == sqlite3.SQLITE_ROW
    db.api.sqlite3_finalize(pragma)
    code = db.execute("INSERT INTO t (id) VALUES (3); COMMIT")
    is_refused = is_prepared and sqlite3.sqlite_version_info < (3, 55)
    assert code == (sqlite3.SQLITE_PERM if is_refused else 0)
    assert db.execute("INSERT INTO t (id) VALUES (4)") == 0
    wait_for_durability(other)


@pytest.mark.parametrize("sql", ["SELECT * FROM t", "ATTACH 'catalog.db' AS catalog"])
def test_blob_write_under_a_provisional_lock_hides_no_rollback(
    cluster: Cluster, name: str, sql: str
) -> None:
    db, reader = open_database(cluster, name), connect(cluster.build_uri(name))
    cursors = [db.execute(sql), reader.execute("SELECT * FROM t")]
    with db.blobopen("t", "v", 1) as blob:
        blob.write(b"x")
    for cursor in cursors:
        cursor.close()
    assert get_error_name(reader, TICKET) == STOPPED


def test_release_that_rolled_back_cannot_be_repeated_into_a_ticket(
    cluster: Cluster, name: str
) -> None:
    db = open_database(cluster, name, host_backlog_mib=1)
    other = connect(cluster.build_uri(name))
    db.execute("SAVEPOINT request")
    db.execute("INSERT INTO t (v) VALUES (randomblob(2000000))")
    assert get_error_name(db, "RELEASE request") == "SQLITE_FULL"
    db.execute("RELEASE request")
    assert get_error_name(db, TICKET) == get_error_name(other, TICKET) == STOPPED
    assert query_value(other, "SELECT pagegate_reopen(?)", name) == 1
    assert get_error_name(connect(cluster.build_uri(name)), TICKET) == STOPPED


def test_incremental_vacuum_beside_a_reader_is_only_busy(cluster: Cluster, name: str) -> None:
    db, reader = connect(cluster.build_uri(name), 0), connect(cluster.build_uri(name))
    db.executescript(f"{SCHEMA} CREATE TABLE u AS SELECT zeroblob(50000); DROP TABLE u")
    reader.executescript("BEGIN; SELECT * FROM t")
    with pytest.raises(sqlite3.OperationalError, match="locked"):
        db.executescript("PRAGMA incremental_vacuum")
    reader.execute("COMMIT")
    db.executescript("PRAGMA incremental_vacuum")
    wait_for_durability(reader)
    assert cluster.recover_rows(name, "PRAGMA freelist_count") == ["0"]


@pytest.mark.xfail(reason="a step looks like a reset", raises=AssertionError, strict=True)
def test_reported_interrupt_after_the_first_row_stops_nothing(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name)
    cursor = start_insert(db)
    db.interrupt()
    with pytest.raises(sqlite3.OperationalError, match="interrupted"):
        cursor.fetchall()
    assert get_error_name(db, TICKET) is None


@pytest.mark.xfail(reason="a step looks like a reset", raises=AssertionError, strict=True)
@pytest.mark.parametrize("message", ["FOREIGN KEY", "locked"])
def test_reported_commit_failure_after_the_first_row_stops_nothing(
    cluster: Cluster, name: str, message: str
) -> None:
    db, reader = open_database(cluster, name), connect(cluster.build_uri(name))
    if message == "locked":
        reader.executescript("BEGIN; SELECT * FROM t")
    with pytest.raises(sqlite3.Error, match=message):
        db.execute(INSERT_ROWS, [1 if message == "locked" else 99]).fetchall()
    assert get_error_name(db, TICKET) is None
