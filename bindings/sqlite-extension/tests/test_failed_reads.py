"""A page that never arrives stops the generation, because SQLite ignores some failed reads."""

import sqlite3

import pytest

from support import (
    STOPPED,
    TOKEN,
    Cluster,
    connect,
    find_ticket,
    get_error_name,
    query_value,
    wait_until,
)

FLUSH = "SELECT pagegate_flush()"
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


def assert_stopped(cluster: Cluster, name: str, connections: list[sqlite3.Connection]) -> None:
    """Also requires that nothing was stored, and that a reopen makes the database usable."""
    for db in connections:
        for sql in ["UPDATE position SET owner = 1", "DELETE FROM player", FLUSH]:
            assert get_error_name(db, sql) is not None
    assert get_error_name(connections[1], FLUSH) == STOPPED
    assert query_value(connect(":memory:"), "SELECT pagegate_reopen(?)", name) == 1
    assert query_value(connect(cluster.build_uri(name)), "SELECT count(*) FROM replay") == 2000
    query = "SELECT *, (SELECT count(*) FROM replay), (SELECT count(*) FROM chat) FROM player"
    assert cluster.recover_rows(name, query) == ["1|0|100|2000|1"]


@pytest.mark.parametrize("begin", ["", "BEGIN", "BEGIN; UPDATE player SET gold = 0"])
@pytest.mark.parametrize(
    "sql",
    [
        # These two can succeed after SQLite has rolled back.
        "ALTER TABLE player DROP COLUMN obsolete",
        "UPDATE player SET gold = (SELECT count(*) FROM position WHERE x0 > 0)",
        # FTS5 would keep the totals of the failed read, and a retry would store them.
        "INSERT INTO chat VALUES ('b')",
        "SELECT count(*) FROM position WHERE x0 > 0",
        "UPDATE player SET gold = (SELECT sum(length(hex(v))) FROM replay)",
    ],
)
def test_failed_read_stops_the_generation(
    cluster: Cluster, name: str, sql: str, begin: str
) -> None:
    db, other = open_evicted_database(cluster, name)
    db.executescript(begin)
    tokens = [query_value(db, TOKEN)] if begin else []
    with cluster.inject_fault("stall"):
        get_error_name(db, sql)
    get_error_name(db, "COMMIT")
    assert [find_ticket(token) for token in tokens if find_ticket(token)] == []
    assert_stopped(cluster, name, [db, other])


def test_read_that_returns_its_error_as_a_row_gets_no_ticket(cluster: Cluster, name: str) -> None:
    db, other = open_evicted_database(cluster, name)
    cursor = db.execute("SELECT pagegate_generation() FROM player, (VALUES (1), (2))")
    (token,) = cursor.fetchone()
    with cluster.inject_fault("stall"):
        get_error_name(db, "PRAGMA integrity_check(replay)")
    cursor.close()
    assert find_ticket(token) is None
    assert_stopped(cluster, name, [db, other])


def test_failed_read_in_vacuum_stops_the_generation(cluster: Cluster, name: str) -> None:
    db, other = open_evicted_database(cluster, name)
    with cluster.inject_fault("stall"):
        assert get_error_name(db, "VACUUM") in ["SQLITE_IOERR", STOPPED]
    assert_stopped(cluster, name, [db, other])


def test_failed_read_while_a_virtual_table_connects_stops_the_generation(
    cluster: Cluster, name: str
) -> None:
    """R*Tree would ignore its failed query of `sqlite_stat1`, and later drop writes."""
    db, other = open_evicted_database(cluster, name)
    query = "SELECT owner FROM position WHERE id = 1"
    # The host gets every page that the query and the connecting table read, except the statistics.
    db.executescript(
        "PRAGMA shrink_memory; SELECT length(data) FROM position_node WHERE nodeno = 1"
    )
    db.execute(query).fetchall()
    other.execute("PRAGMA shrink_memory")
    with cluster.inject_fault("stall"):
        assert get_error_name(other, query) == STOPPED
    assert_stopped(cluster, name, [other, db])


@pytest.mark.parametrize(("begin", "commit"), [("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")])
def test_failed_read_during_a_commit_stops_the_generation(
    cluster: Cluster, name: str, begin: str, commit: str
) -> None:
    db, other = open_evicted_database(cluster, name, "PRAGMA auto_vacuum = FULL;")
    # The commit moves the last pages, which are absent, to those of the deleted rows.
    db.executescript(
        f"SELECT length(hex(v)) FROM replay LIMIT 900; {begin}; DELETE FROM replay WHERE rowid < 9"
    )
    token = query_value(db, TOKEN)
    with cluster.inject_fault("stall"):
        assert get_error_name(db, commit) == STOPPED
    get_error_name(db, commit)
    assert find_ticket(token) is None
    assert_stopped(cluster, name, [db, other])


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


@pytest.mark.parametrize("event", ["stall", "fence", "close"])
def test_serialized_image_with_a_missing_page_gets_no_ticket(
    cluster: Cluster, name: str, event: str
) -> None:
    """Before 3.55, SQLite returns zeros for a page that it cannot read, also from a local file."""
    db, other = open_evicted_database(cluster, name)
    db.executescript("BEGIN; SELECT * FROM player")
    token = query_value(db, TOKEN)
    if event == "fence":
        cluster.run_command("sql", name, "--create")
        wait_until(lambda: get_error_name(other, FLUSH) == STOPPED)
    elif event == "close":
        connect(":memory:").execute("SELECT pagegate_close(?)", [name]).fetchall()
    with cluster.inject_fault("stall"):
        result = serialize_and_check(db)
    assert result == "failed" or (result != "ok" and sqlite3.sqlite_version_info < (3, 55))
    db.commit()
    assert find_ticket(token) is None
    assert get_error_name(other, FLUSH) == STOPPED


def test_evicted_database_can_be_serialized(cluster: Cluster, name: str) -> None:
    db, _ = open_evicted_database(cluster, name)
    db.execute("PRAGMA cache_size = 10")
    assert serialize_and_check(db) == "ok"
