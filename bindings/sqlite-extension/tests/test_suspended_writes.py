"""Writes that get SQLITE_BUSY from an attached file, and keep running before SQLite 3.55."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support import STOPPED, Cluster, RawConnection, connect, get_error_name, wait_for_durability

CAN_SUSPEND = sqlite3.sqlite_version_info < (3, 55)
SCHEMA = """
CREATE TABLE t (id INTEGER PRIMARY KEY);
CREATE VIRTUAL TABLE words USING fts5 (v, content = '', columnsize = 0);
"""
ATTACH = "ATTACH 'file:catalog.db?mode=ro' AS catalog; SELECT * FROM item"
ATTACH_WITH_VFS = ATTACH.replace("mode=ro", "mode=ro&vfs=unix")
COPY_ITEMS = "INSERT INTO t SELECT v FROM item"
FLUSH_WORDS = "SAVEPOINT s; RELEASE s"
INSERT_ROW = "INSERT INTO t VALUES (5)"
COUNT_ROWS = "SELECT count(*) FROM t WHERE id = 5"
WAIT = "SELECT pagegate_wait(pagegate_ticket())"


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


@pytest.mark.parametrize("is_retried", [False, True])
@pytest.mark.parametrize(
    ("script", "sql", "query"),
    [
        (f"{ATTACH}; BEGIN", INSERT_ROW, COUNT_ROWS),
        (f"{ATTACH_WITH_VFS}; BEGIN", INSERT_ROW, COUNT_ROWS),
        (f"BEGIN; INSERT INTO t VALUES (1); {ATTACH.split(';')[0]}", INSERT_ROW, COUNT_ROWS),
        (f"{ATTACH}; BEGIN", "PRAGMA user_version = 1", "PRAGMA user_version"),
        (f"{ATTACH}; BEGIN", "CREATE TABLE u (v)", "SELECT count(*) FROM pragma_table_info('u')"),
        (
            f"{ATTACH}; BEGIN",
            "INSERT INTO words (rowid, v) VALUES (1, 'a')",
            "SELECT count(*) FROM words('a')",
        ),
    ],
)
def test_reset_in_a_transaction_hides_no_rollback(
    cluster: Cluster, name: str, script: str, sql: str, query: str, is_retried: bool
) -> None:
    db, other, catalog = open_databases(cluster, name, script)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    catalog.execute("COMMIT")
    assert db.execute(sql) == 0
    db.api.sqlite3_reset(statement)
    if is_retried:
        assert db.api.sqlite3_step(statement) == sqlite3.SQLITE_DONE
    is_committed = db.execute("COMMIT") == 0
    assert is_committed != CAN_SUSPEND
    assert db.execute("BEGIN; INSERT INTO t VALUES (7); COMMIT") == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, query) == [str(int(is_committed))]


def test_reset_beside_a_returning_cursor_hides_no_rollback(cluster: Cluster, name: str) -> None:
    db, other, _catalog = open_databases(cluster, name, ATTACH)
    cursor = db.start_statement("INSERT INTO t VALUES (3) RETURNING id", sqlite3.SQLITE_ROW)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    assert db.execute(INSERT_ROW) == 0
    for handle in [statement, cursor]:
        db.api.sqlite3_reset(handle)
    outcome = (get_error_name(other, WAIT), cluster.recover_rows(name, COUNT_ROWS))
    assert outcome == ((STOPPED, ["0"]) if CAN_SUSPEND else (None, ["1"]))


@pytest.mark.parametrize(
    ("sql", "query"),
    [
        ("INSERT INTO main.t SELECT 5 UNION SELECT 6", COUNT_ROWS),
        ("INSERT INTO words (rowid, v) VALUES (1, 'a')", "SELECT count(*) FROM words('a')"),
        ("INSERT INTO old_words VALUES ('a')", "SELECT count(*) FROM old_words WHERE v MATCH 'a'"),
    ],
    ids=["table", "FTS5", "FTS3"],
)
@pytest.mark.parametrize(
    "script",
    [
        f"{ATTACH}; CREATE TEMP TABLE t (id UNIQUE); BEGIN",
        f"CREATE TEMP TABLE t (id UNIQUE); {ATTACH_WITH_VFS}; BEGIN",
        f"BEGIN; INSERT INTO t VALUES (1); {ATTACH_WITH_VFS.split(';')[0]}",
        ATTACH_WITH_VFS.replace("vfs=", "cache=shared&vfs=") + "; BEGIN",
    ],
    ids=[
        "temporary table",
        "temporary table and another VFS",
        "another VFS after the first write",
        "another VFS with a shared cache",
    ],
)
@pytest.mark.parametrize("detach", ["", "DETACH catalog"])
def test_reset_without_a_lock_of_main_hides_no_rollback(
    cluster: Cluster, name: str, script: str, sql: str, query: str, detach: str
) -> None:
    script = f"CREATE VIRTUAL TABLE old_words USING fts3 (v); {script}"
    db, other, _catalog = open_databases(cluster, name, script)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    assert db.execute(sql) == 0
    db.api.sqlite3_reset(statement)
    assert db.execute(detach) == 0
    is_committed = db.execute("COMMIT") == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, query) == [str(int(is_committed))]


@pytest.mark.parametrize(
    "event", ["failed compilation", "second busy write", "rollback to a savepoint"]
)
def test_lock_beside_a_suspended_write_hides_no_rollback(
    cluster: Cluster, name: str, event: str
) -> None:
    script = f"{ATTACH}; BEGIN; SAVEPOINT s; CREATE TABLE u (v)"
    db, other, catalog = open_databases(cluster, name, script)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    if event == "second busy write":
        assert db.execute(COPY_ITEMS) == sqlite3.SQLITE_BUSY
    catalog.execute("COMMIT")
    if event == "failed compilation":
        assert db.execute("SELECT * FROM missing") == sqlite3.SQLITE_ERROR
    elif event == "rollback to a savepoint":
        assert db.execute("ROLLBACK TO s") == 0
    assert db.execute("INSERT INTO t SELECT 5 FROM item") == 0
    db.api.sqlite3_reset(statement)
    is_committed = db.execute("COMMIT") == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, COUNT_ROWS) == [str(int(is_committed))]


@pytest.mark.parametrize(
    ("attachment", "flush"),
    [
        ("shared cache", ""),
        ("shared cache", FLUSH_WORDS),
        ("after the first write", ""),
        ("after the first write", FLUSH_WORDS),
        ("after the first write, and detached", ""),
        pytest.param(
            "after the first write, and detached",
            FLUSH_WORDS,
            marks=pytest.mark.xfail(
                CAN_SUSPEND,
                reason="no statement from the ATTACH to the DETACH makes a call of the VFS",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_reset_beside_an_unobserved_file_drops_no_words(
    cluster: Cluster, name: str, attachment: str, flush: str
) -> None:
    insert = "INSERT INTO old_words VALUES ('a')"
    script = "CREATE VIRTUAL TABLE old_words USING fts3 (v); CREATE TEMP TABLE t (id UNIQUE);"
    if attachment == "shared cache":
        attach = ATTACH_WITH_VFS.replace("vfs=", "cache=shared&vfs=")
        script += f"{attach}; BEGIN; {insert}; {flush}"
    else:
        script += f"BEGIN; {insert}; {flush}; {ATTACH_WITH_VFS.split(';')[0]}"
    db, other, _catalog = open_databases(cluster, name, script)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    assert db.execute(insert) == 0
    db.api.sqlite3_reset(statement)
    is_committed = db.execute("DETACH catalog;" * ("detached" in attachment) + "COMMIT") == 0
    wait_for_durability(other)
    rows = cluster.recover_rows(name, "SELECT count(*) FROM old_words WHERE v MATCH 'a'")
    assert rows == ["2" if is_committed else "0"]


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO t VALUES (1); INSERT INTO scratch VALUES (1)",
        "INSERT INTO words (rowid, v) VALUES (1, 'a')",
        pytest.param(
            "INSERT INTO words (rowid, v) VALUES (1, 'a'); INSERT INTO scratch VALUES (1)",
            marks=pytest.mark.xfail(
                CAN_SUSPEND,
                reason="the write to the temporary table can have been suspended without a call",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_virtual_and_temporary_tables_commit_beside_an_unobserved_file(
    cluster: Cluster, name: str, sql: str
) -> None:
    attach = ATTACH_WITH_VFS.replace("vfs=", "cache=shared&vfs=")
    db, _other, _catalog = open_databases(cluster, name, f"CREATE TEMP TABLE scratch (v); {attach}")
    assert db.execute(f"BEGIN; {sql}; COMMIT") == 0


def test_reset_beside_a_later_cursor_drops_no_words(cluster: Cluster, name: str) -> None:
    db, other, _catalog = open_databases(cluster, name, f"{ATTACH}; BEGIN")
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    insert = "INSERT INTO words (rowid, v) VALUES (1, 'a') RETURNING 1"
    cursor = db.start_statement(insert, sqlite3.SQLITE_ROW)
    db.api.sqlite3_reset(statement)
    assert db.execute("SELECT * FROM t") == 0
    assert db.api.sqlite3_step(cursor) == sqlite3.SQLITE_DONE
    is_committed = db.execute("COMMIT") == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, "SELECT count(*) FROM words('a')") == [str(int(is_committed))]


def test_reset_after_a_stale_snapshot_hides_no_rollback(cluster: Cluster, name: str) -> None:
    other, audit = connect(cluster.build_uri(name)), connect("audit.db")
    other.executescript(f"{SCHEMA} CREATE TABLE u (id UNIQUE)")
    audit.executescript("PRAGMA journal_mode = WAL; CREATE TABLE entry (id)")
    db = RawConnection(cluster.build_uri(name))
    trigger = "CREATE TEMP TRIGGER log AFTER INSERT ON u BEGIN INSERT INTO entry VALUES (1); END"
    assert db.execute(f"ATTACH 'audit.db' AS audit; {trigger}; BEGIN; SELECT * FROM entry") == 0
    audit.execute("INSERT INTO entry VALUES (0)")
    statement = db.start_statement("INSERT INTO u VALUES (1)", sqlite3.SQLITE_BUSY)
    assert db.execute(INSERT_ROW) == 0
    db.api.sqlite3_reset(statement)
    is_committed = db.execute("COMMIT") == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, COUNT_ROWS) == [str(int(is_committed))]


@pytest.mark.parametrize("cause", ["checkpoint", "commit"])
def test_released_wal_lock_suspends_nothing(cluster: Cluster, name: str, cause: str) -> None:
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


def test_begin_beside_a_suspended_write_hides_no_rollback(cluster: Cluster, name: str) -> None:
    db, other, catalog = open_databases(cluster, name, ATTACH)
    cursor = db.start_statement("SELECT * FROM sqlite_schema", sqlite3.SQLITE_ROW)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    catalog.execute("COMMIT")
    assert db.execute("BEGIN") == 0
    assert db.api.sqlite3_step(statement) == sqlite3.SQLITE_DONE
    db.api.sqlite3_reset(cursor)
    assert db.execute("INSERT INTO t VALUES (8), (9)") == sqlite3.SQLITE_CONSTRAINT
    is_confirmed = db.execute("COMMIT") == 0 and get_error_name(other, WAIT) is None
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["9"] * is_confirmed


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


def test_wait_for_a_busy_attached_file_suspends_nothing(cluster: Cluster, name: str) -> None:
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


@pytest.mark.parametrize("parameters", ["", "vfs=unix", "cache=shared", "vfs=unix&cache=shared"])
@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_observed_file_outlives_its_first_connection(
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


@pytest.mark.parametrize("begin", ["BEGIN", ""])
def test_reset_after_a_busy_shared_memory_database_hides_no_rollback(
    cluster: Cluster, name: str, begin: str
) -> None:
    uri, other = f"file:/{name}?vfs=memdb", connect(cluster.build_uri(name), 0)
    other.executescript(SCHEMA)
    catalog, db = connect(uri), RawConnection(cluster.build_uri(name))
    catalog.execute("CREATE TABLE item AS SELECT 9 AS v")
    assert db.execute(f"ATTACH '{uri}' AS catalog; SELECT * FROM item; {begin}") == 0
    catalog.execute("BEGIN EXCLUSIVE")
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    assert db.execute(INSERT_ROW) == 0
    is_confirmed = not begin and get_error_name(other, WAIT) is None
    db.api.sqlite3_reset(statement)
    is_confirmed |= db.execute("COMMIT") == 0
    assert cluster.recover_rows(name, COUNT_ROWS) == [str(int(is_confirmed))]


def test_observed_memory_database_can_be_serialized(cluster: Cluster, name: str) -> None:
    db, source = connect(cluster.build_uri(name)), connect(":memory:")
    source.execute("CREATE TABLE item AS SELECT 9 AS v")
    db.executescript(f"{SCHEMA} ATTACH ':memory:' AS catalog")
    for _ in range(2):
        db.deserialize(source.serialize(), name="catalog")
        db.execute("INSERT OR REPLACE INTO t SELECT v FROM item")
        assert db.serialize(name="catalog") == source.serialize()


def test_reset_hides_no_rollback_of_a_prepared_pragma(cluster: Cluster, name: str) -> None:
    db, other, _catalog = open_databases(cluster, name, f"{ATTACH}; BEGIN")
    pragma = db.prepare_statement("PRAGMA user_version = 1")
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    assert db.api.sqlite3_step(pragma) == sqlite3.SQLITE_DONE
    db.api.sqlite3_reset(statement)
    is_committed = db.execute("COMMIT") == 0
    wait_for_durability(other)
    assert cluster.recover_rows(name, "PRAGMA user_version") == [str(int(is_committed))]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM t",
        INSERT_ROW,
        pytest.param(
            "INSERT INTO t VALUES (2); DELETE FROM t",
            marks=pytest.mark.xfail(
                CAN_SUSPEND,
                reason="a write to a journaled page looks like one that the reset has undone",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_transaction_continues_after_a_reset(cluster: Cluster, name: str, sql: str) -> None:
    first_sql, _, last_sql = sql.rpartition(";")
    db, _other, _catalog = open_databases(cluster, name, f"{ATTACH}; BEGIN; {first_sql}")
    assert db.execute(COPY_ITEMS) == sqlite3.SQLITE_BUSY
    assert db.execute(f"{last_sql}; COMMIT") == 0


def test_transaction_with_unflushed_words_commits_after_a_reset(
    cluster: Cluster, name: str
) -> None:
    script = f"{ATTACH}; BEGIN; INSERT INTO words (rowid, v) VALUES (1, 'a')"
    db, _other, _catalog = open_databases(cluster, name, script)
    assert db.execute("DELETE FROM t WHERE id = (SELECT v FROM item)") == sqlite3.SQLITE_BUSY
    assert db.execute("COMMIT") == 0


@pytest.mark.parametrize("is_busy", [False, True])
def test_begin_immediate_counts_as_lost_only_if_it_is_suspended(
    cluster: Cluster, name: str, is_busy: bool
) -> None:
    db, other, catalog = open_databases(cluster, name, ATTACH)
    wait_for_durability(other)
    if not is_busy:
        catalog.execute("COMMIT")
    db.start_statement("BEGIN IMMEDIATE", sqlite3.SQLITE_BUSY if is_busy else sqlite3.SQLITE_DONE)
    connect(":memory:").execute("SELECT pagegate_reopen(?, 1)", [name]).fetchall()
    expected_error = STOPPED if is_busy and CAN_SUSPEND else None
    assert get_error_name(connect(cluster.build_uri(name)), WAIT) == expected_error


def test_retry_beside_the_blob_handle_of_an_rtree_commits(cluster: Cluster, name: str) -> None:
    rtree = "CREATE VIRTUAL TABLE box USING rtree (id, x0, x1)"
    script = f"{rtree}; {ATTACH}; BEGIN; INSERT INTO box VALUES (1, 0, 0)"
    db, _other, catalog = open_databases(cluster, name, script)
    # A statement journal would close that handle.
    sql = "INSERT INTO t VALUES ((SELECT v FROM item))"
    assert db.execute(sql) == sqlite3.SQLITE_BUSY
    catalog.execute("COMMIT")
    assert db.execute(f"{sql}; COMMIT") == 0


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


def test_reset_hides_no_rollback_of_a_write_that_spills(cluster: Cluster, name: str) -> None:
    script = f"PRAGMA cache_size = 10; BEGIN; CREATE TABLE u (v); {ATTACH_WITH_VFS.split(';')[0]}"
    db, other, _catalog = open_databases(cluster, name, script)
    statement = db.start_statement(COPY_ITEMS, sqlite3.SQLITE_BUSY)
    assert db.execute("INSERT INTO u VALUES (randomblob(500000))") == 0
    db.api.sqlite3_reset(statement)
    if db.execute("COMMIT") == 0:
        wait_for_durability(other)
        assert cluster.recover_rows(name, "SELECT count(*) FROM u") == ["1"]


def test_busy_checkpoint_suspends_nothing(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        "CREATE TABLE t (v); ATTACH 'audit.db' AS audit; PRAGMA audit.journal_mode = WAL;"
        "CREATE TABLE audit.entry (v)"
    )
    reader, probe = connect("audit.db"), connect("audit.db")
    reader.executescript("BEGIN; SELECT * FROM entry")
    db.execute("INSERT INTO entry VALUES (1)")

    def run_checkpoint() -> None:
        connection = sqlite3.connect("audit.db", timeout=120)
        while connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()[0][0]:
            pass

    with ThreadPoolExecutor() as executor, closing(reader):
        checkpoint = executor.submit(run_checkpoint)
        while probe.execute("PRAGMA wal_checkpoint").fetchall() != [(1, -1, -1)]:
            if checkpoint.done():
                raise RuntimeError("the checkpoint did not wait for the reader")
        db.executescript("BEGIN; INSERT INTO t VALUES (1); PRAGMA audit.wal_checkpoint")
        db.execute("INSERT INTO t VALUES (2)")
        assert get_error_name(db, "COMMIT") is None


@pytest.mark.parametrize("mode", [0, 3], ids=["PASSIVE", "TRUNCATE"])
def test_checkpoint_beside_a_suspended_write_drops_no_words(
    cluster: Cluster, name: str, mode: int
) -> None:
    other, catalog = connect(cluster.build_uri(name)), connect("catalog.db")
    other.execute("CREATE VIRTUAL TABLE words USING fts3 (v)")
    catalog.execute("CREATE TABLE item AS SELECT 9 AS v")
    db, insert = RawConnection(cluster.build_uri(name)), "INSERT INTO words VALUES ('a')"
    script = (
        "CREATE TEMP TABLE t (id UNIQUE); ATTACH 'catalog.db' AS catalog;"
        "ATTACH 'audit.db' AS audit; PRAGMA audit.journal_mode = WAL;"
        f"CREATE TABLE audit.entry (v); BEGIN; {insert}"
    )
    assert db.execute(script) == 0
    catalog.execute("BEGIN EXCLUSIVE")
    statement = db.start_statement("INSERT INTO t SELECT v FROM item", sqlite3.SQLITE_BUSY)
    assert db.api.sqlite3_wal_checkpoint_v2(db.handle, b"audit", mode, None, None) == 0
    assert db.execute(insert) == 0
    db.api.sqlite3_reset(statement)
    is_committed = db.execute("COMMIT") == 0
    wait_for_durability(other)
    rows = cluster.recover_rows(name, "SELECT count(*) FROM words WHERE v MATCH 'a'")
    assert rows == ["2" if is_committed else "0"]
