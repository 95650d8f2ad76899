"""Errors and writes beside an open cursor have their usual results, and stop no generation."""

import sqlite3
import time

import pytest

from support import STOPPED, Cluster, connect, get_error_name, query_value, wait_for_durability

SCHEMA = """
PRAGMA foreign_keys = ON; PRAGMA auto_vacuum = INCREMENTAL;
CREATE TABLE t (id INTEGER PRIMARY KEY, parent REFERENCES t DEFERRABLE INITIALLY DEFERRED, v);
INSERT INTO t (id, v) VALUES (1, x'00'), (2, x'00');
"""
# With two rows, `fetchone` leaves the statement running.
INSERT_ROWS = "INSERT INTO t (id, parent) VALUES (3, ?1), (4, ?1) RETURNING id"
FLUSH = "SELECT pagegate_flush()"


def open_database(cluster: Cluster, name: str) -> sqlite3.Connection:
    db = connect(cluster.build_uri(name), 0)
    db.executescript(SCHEMA)
    return db


def open_virtual_tables(cluster: Cluster, name: str) -> sqlite3.Connection:
    db = open_database(cluster, name)
    db.executescript(
        "CREATE VIRTUAL TABLE words USING fts5 (v); CREATE VIRTUAL TABLE old_words USING fts4 (v);"
        "CREATE VIRTUAL TABLE box USING rtree (id, x0, x1); CREATE TABLE audit (message);"
        "CREATE TRIGGER add_word BEFORE INSERT ON t BEGIN INSERT INTO words VALUES ('a'); END"
    )
    return db


def roll_back_partly(db: sqlite3.Connection, rollback: str) -> None:
    if rollback == "statement":
        assert get_error_name(db, "INSERT INTO t (id) VALUES (9), (1)") is not None
    else:
        for sql in ["SAVEPOINT s", "INSERT INTO t (id) VALUES (9)", "ROLLBACK TO s"]:
            db.execute(sql)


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


def test_failed_begin_exclusive_waits_for_the_busy_timeout(cluster: Cluster, name: str) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name), 0)
    cursors = [it.execute("SELECT * FROM t") for it in [db, other]]
    db.execute("PRAGMA busy_timeout = 200")
    start_time = time.monotonic()
    assert get_error_name(db, "BEGIN EXCLUSIVE") == "SQLITE_BUSY"
    assert time.monotonic() - start_time >= 0.2
    for cursor in cursors:
        cursor.close()
    other.execute("DELETE FROM t WHERE id = 2")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["1"]


def test_closed_returning_cursor_commits_its_words_with_its_row(
    cluster: Cluster, name: str
) -> None:
    db = open_virtual_tables(cluster, name)
    db.execute(INSERT_ROWS, [1]).close()
    db.close()
    wait_for_durability(connect(cluster.build_uri(name)))
    sql = "SELECT (SELECT count(*) FROM t WHERE id > 2), (SELECT count(*) FROM words('a'))"
    assert cluster.recover_rows(name, sql) == ["2|2"]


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
        assert get_error_name(other, FLUSH) is None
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
    assert get_error_name(db, "SELECT pagegate_wait(pagegate_flush())") is None
    assert cluster.recover_rows(name, "SELECT count(*) FROM box") == [str(row_id)]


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
    assert get_error_name(db, FLUSH) is None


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
