"""Failed page reads that SQLite does not report."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import STOPPED, Cluster, connect, get_error_name, query_value, wait_until

TICKET = "SELECT pagegate_ticket()"
READ_ERROR = "SQLITE_IOERR_READ"
# The pages of `sqlite_stat1` and of the virtual tables lie between large tables.
SCHEMA = """
CREATE TABLE player (id INTEGER PRIMARY KEY, obsolete, gold); INSERT INTO player VALUES (1, 0, 100);
CREATE TABLE replay AS SELECT randomblob(3000) AS v FROM generate_series(1, 1000);
ANALYZE;
CREATE TABLE filler AS SELECT randomblob(500000);
CREATE VIRTUAL TABLE position USING rtree (id, x0, x1, +owner);
INSERT INTO position SELECT value, value, value, 'ada' FROM generate_series(1, 1000);
CREATE VIRTUAL TABLE chat USING fts5 (v); INSERT INTO chat VALUES ('a');
INSERT INTO replay SELECT randomblob(3000) FROM replay;
"""


def open_evicted_database(
    cluster: Cluster, name: str, pragmas: str = ""
) -> list[sqlite3.Connection]:
    """Returns two connections of a host that lacks most pages. The first has those of `player`."""
    cluster.run_command("sql", name, "--create", stdin=pragmas + SCHEMA)
    uri = cluster.build_uri(
        name,
        prefetch_mib_per_s=0,
        page_cache_mib=1,
        local_file_limit_mib=0,
        durability_timeout="3s",
    )
    db, other = connect(uri), connect(uri)
    other.execute("SELECT * FROM player").fetchall()
    db.executescript(
        "SELECT * FROM position, chat LIMIT 0; SELECT sum(length(hex(v))) FROM replay;"
        "SELECT * FROM player"
    )
    return [db, other]


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE player DROP COLUMN obsolete",
        "UPDATE player SET gold = (SELECT count(*) FROM position WHERE x0 > 0)",
        # FTS5 would keep the totals of the failed read, and a retry would store them.
        "INSERT INTO chat VALUES ('b')",
    ],
)
def test_failed_read_of_a_nested_statement_fails_every_ticket(
    cluster: Cluster, name: str, sql: str
) -> None:
    """The outer write can succeed after the rollback, as this ALTER TABLE does."""
    db, other = open_evicted_database(cluster, name)
    with cluster.inject_fault("stall"):
        get_error_name(db, sql)
    assert get_error_name(other, TICKET) == STOPPED
    assert query_value(other, "SELECT pagegate_reopen(?)", name) == 1
    assert get_error_name(connect(cluster.build_uri(name)), TICKET) == STOPPED
    assert cluster.recover_rows(name, "SELECT * FROM player") == ["1|0|100"]


def test_failed_read_of_a_nested_query_fails_its_connection(cluster: Cluster, name: str) -> None:
    db, other = open_evicted_database(cluster, name)
    with cluster.inject_fault("stall"):
        assert get_error_name(db, "SELECT count(*) FROM position WHERE x0 > 0") is not None
    assert get_error_name(db, TICKET) == READ_ERROR
    assert get_error_name(other, TICKET) is None


def test_failed_read_in_vacuum_fails_only_its_connection(cluster: Cluster, name: str) -> None:
    db, other = open_evicted_database(cluster, name)
    with cluster.inject_fault("stall"):
        assert get_error_name(db, "VACUUM") in ["SQLITE_IOERR", READ_ERROR]
    assert get_error_name(db, TICKET) == READ_ERROR
    assert get_error_name(other, TICKET) is None
    assert cluster.recover_rows(name, "SELECT count(*) FROM replay") == ["2000"]


def test_failed_read_while_a_virtual_table_connects_fails_its_connection(
    cluster: Cluster, name: str
) -> None:
    """R*Tree would ignore its failed query of `sqlite_stat1`, and later drop writes."""
    db, other = open_evicted_database(cluster, name)
    query = "SELECT owner FROM position WHERE id = 1"
    db.execute(query).fetchall()
    other.execute("PRAGMA shrink_memory")
    with cluster.inject_fault("stall"):
        assert get_error_name(other, query) == READ_ERROR
    assert get_error_name(other, "UPDATE position SET owner = 1") == READ_ERROR


@pytest.mark.parametrize(("begin", "commit"), [("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")])
def test_failed_read_during_a_commit_fails_its_connection(
    cluster: Cluster, name: str, begin: str, commit: str
) -> None:
    db, other = open_evicted_database(cluster, name, "PRAGMA auto_vacuum = FULL;")
    # The commit moves the last pages, which are absent, to those of the deleted rows.
    db.executescript(
        f"SELECT length(hex(v)) FROM replay LIMIT 900; {begin}; DELETE FROM replay WHERE rowid < 9"
    )
    with cluster.inject_fault("stall"):
        assert get_error_name(db, commit) == READ_ERROR
    assert get_error_name(db, "DELETE FROM player") == READ_ERROR
    assert get_error_name(other, TICKET) == (None if commit == "COMMIT" else STOPPED)
    assert cluster.recover_rows(name, "SELECT count(*) FROM replay, player") == ["2000"]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(length(hex(v))) FROM replay",
        """SELECT sum(length(hex(domain.v))) FROM replay domain WHERE "domain".v != 'main.py'""",
    ],
)
def test_reported_read_error_can_be_retried(cluster: Cluster, name: str, query: str) -> None:
    db, _ = open_evicted_database(cluster, name)
    sql = f"UPDATE player SET gold = ({query})"
    with cluster.inject_fault("stall"):
        assert get_error_name(db, sql) == READ_ERROR
    assert get_error_name(db, sql) is get_error_name(db, TICKET) is None


def test_serialize_reports_a_failed_read(cluster: Cluster, name: str) -> None:
    (db, _), copy = open_evicted_database(cluster, name), connect(":memory:")
    db.execute("PRAGMA cache_size = 10")
    with cluster.inject_fault("stall"), pytest.raises(sqlite3.Error, match="unable to serialize"):
        db.serialize()
    copy.deserialize(db.serialize())
    assert query_value(copy, "PRAGMA integrity_check") == "ok"
    assert query_value(copy, "SELECT count(*) FROM replay") == 2000


def serialize_and_check(db: sqlite3.Connection) -> str:
    """Returns "failed", or the first row of the image's integrity check."""
    copy = connect(":memory:")
    try:
        copy.deserialize(db.serialize())
    except sqlite3.OperationalError:
        return "failed"
    return get_error_name(copy, "SELECT count(*) FROM replay") or str(
        query_value(copy, "PRAGMA integrity_check(1)")
    )


def test_serialize_in_a_transaction_returns_no_zeros_after_a_timeout(
    cluster: Cluster, name: str
) -> None:
    db, other = open_evicted_database(cluster, name)
    db.executescript("BEGIN; SELECT * FROM player")
    with ThreadPoolExecutor(1) as executor, cluster.inject_fault("stall"):
        result = executor.submit(serialize_and_check, db)
        # Two reads outlast `durability_timeout`.
        for _ in range(2):
            assert get_error_name(other, "SELECT sum(length(hex(v))) FROM replay") == READ_ERROR
        cluster.run_command("fault", "clear")
    assert result.result() in ["ok", "failed"]


def test_serialize_in_a_transaction_fails_after_a_stop(cluster: Cluster, name: str) -> None:
    db, _ = open_evicted_database(cluster, name)
    db.executescript("BEGIN; SELECT * FROM player")
    connect(":memory:").execute("SELECT pagegate_close(?)", [name]).fetchall()
    assert serialize_and_check(db) == "failed"


@pytest.mark.xfail(
    sqlite3.sqlite_version_info < (3, 55),
    reason="SQLite returns zeros for the page, and makes no later call that could fail",
    raises=AssertionError,
    strict=True,
)
def test_serialize_in_a_transaction_reports_a_stop_during_the_call(
    cluster: Cluster, name: str
) -> None:
    db, other = open_evicted_database(cluster, name)
    db.executescript("BEGIN; SELECT * FROM player")

    traced_statements: list[str] = []

    def fence_generation(sql: str) -> None:
        traced_statements.append(sql)
        # Python serializes twice, first without a copy.
        if len(traced_statements) == 2:
            cluster.run_command("sql", name)
            wait_until(lambda: get_error_name(other, TICKET) == STOPPED)

    # SQLite traces the pragma under which it reads the pages.
    db.set_trace_callback(fence_generation)
    assert serialize_and_check(db) == "failed"
