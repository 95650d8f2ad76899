"""Tickets, shared generations, stops and reopens."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import (
    STOPPED,
    Cluster,
    connect,
    get_error_name,
    query_value,
    wait_for_durability,
    wait_until,
)


def get_status(connection: sqlite3.Connection, ticket: str) -> str:
    return str(query_value(connection, "SELECT pagegate_status(?)", ticket))


def wait_until_stopped(connection: sqlite3.Connection) -> None:
    wait_until(lambda: get_error_name(connection, "SELECT pagegate_ticket()") is not None)


def test_ticket_resolves_only_after_the_store_answers(cluster: Cluster, name: str) -> None:
    db, other = connect(cluster.build_uri(name)), connect(":memory:")
    with cluster.inject_fault("stall"):
        db.executescript("CREATE TABLE t (v); INSERT INTO t VALUES (1)")
        reader = connect(cluster.build_uri(name))
        assert query_value(reader, "SELECT v FROM t") == 1
        ticket = query_value(reader, "SELECT pagegate_ticket()")
        assert get_status(db, ticket) == get_status(other, ticket) == "pending"
        with pytest.raises(sqlite3.OperationalError, match="timed out"):
            db.execute("SELECT pagegate_wait(?, 50)", [ticket])
    assert query_value(other, "SELECT pagegate_wait(?)", ticket) == 1
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]
    wait_until_stopped(db)
    assert get_status(db, ticket) == "durable"
    assert query_value(db, "SELECT pagegate_wait(?, 0)", ticket) == 1
    assert list(Path().iterdir()) == []


def test_ticket_is_an_error_in_a_write_transaction(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript("CREATE TABLE t (v); BEGIN; SELECT * FROM t")
    wait_for_durability(db)
    db.execute("INSERT INTO t VALUES (1)")
    with pytest.raises(sqlite3.OperationalError, match="open write transaction"):
        db.execute("SELECT pagegate_ticket()")
    db.execute("COMMIT")
    with pytest.raises(sqlite3.OperationalError, match="open write transaction"):
        db.execute("INSERT INTO t VALUES (2) RETURNING pagegate_ticket()")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]


@pytest.mark.parametrize("journal_mode", ["DELETE", "TRUNCATE", "PERSIST", "MEMORY"])
def test_ticket_is_issued_until_the_first_write_of_a_transaction(
    cluster: Cluster, name: str, journal_mode: str
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        f"""
        PRAGMA journal_mode = {journal_mode}; CREATE TABLE t (v); INSERT INTO t VALUES (1), (2);
        CREATE VIRTUAL TABLE words USING fts5 (v, content = '', columnsize = 0)
        """
    )
    # With an open cursor, SQLite keeps the journal of the previous transaction open.
    cursor = db.cursor()
    for query in ["SELECT 1 WHERE 0", "SELECT * FROM t"]:
        cursor.execute(query)
        for sql in [
            "PRAGMA user_version = 1",
            "CREATE TABLE IF NOT EXISTS u (v); PRAGMA application_id = 1",
            "UPDATE t SET v = v + 1",
            "INSERT INTO words (rowid, v) VALUES (random(), 'word')",
        ]:
            db.execute("BEGIN IMMEDIATE")
            wait_for_durability(db)
            assert get_error_name(db, "INSERT INTO t VALUES (pagegate_ticket())") == "SQLITE_ERROR"
            for statement in sql.split(";"):
                db.execute(statement)
            assert get_error_name(db, "SELECT pagegate_ticket()") == "SQLITE_ERROR"
            db.execute("COMMIT")


def test_threads_share_one_generation(cluster: Cluster, name: str) -> None:
    def increment_counter(_index: int) -> str:
        db = connect(cluster.build_uri(name))
        db.execute("CREATE TABLE IF NOT EXISTS log (position INTEGER PRIMARY KEY)")
        for _ in range(100):
            db.execute("BEGIN IMMEDIATE")
            db.execute("INSERT INTO log VALUES (?)", [query_value(db, "SELECT count(*) FROM log")])
            db.execute("COMMIT")
        wait_for_durability(db)
        return str(query_value(db, "SELECT pagegate_ticket()")).split(":")[0]

    with ThreadPoolExecutor(6) as executor:
        assert len(set(executor.map(increment_counter, range(6)))) == 1
    assert cluster.recover_rows(name, "SELECT * FROM log") == [str(n) for n in range(600)]


def test_connections_are_isolated(cluster: Cluster, name: str) -> None:
    writer, reader = (connect(cluster.build_uri(name) + "&cache=shared", 0) for _ in range(2))
    writer.executescript("CREATE TABLE t (v); BEGIN; INSERT INTO t VALUES (1)")
    assert get_error_name(reader, "INSERT INTO t VALUES (2)") == "SQLITE_BUSY"
    reader.execute("BEGIN")
    assert query_value(reader, "SELECT count(*) FROM t") == 0
    assert get_error_name(writer, "COMMIT") == "SQLITE_BUSY"
    reader.execute("COMMIT")
    writer.execute("COMMIT")
    assert query_value(reader, "SELECT count(*) FROM t") == 1


@pytest.mark.parametrize("locking_mode", ["NORMAL", "EXCLUSIVE"])
def test_fence_fails_cached_reads_and_writes(
    cluster: Cluster, name: str, locking_mode: str
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(f"PRAGMA locking_mode = {locking_mode}; CREATE TABLE t AS SELECT 1 AS v")
    wait_for_durability(db)
    writer = connect(cluster.build_uri(name))
    writer.executescript("BEGIN; INSERT INTO t VALUES (2)")
    assert query_value(db, "SELECT v FROM t") == 1
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]
    wait_until_stopped(db)
    assert get_error_name(writer, "COMMIT") == STOPPED
    for sql in ["SELECT v FROM t", "INSERT INTO t VALUES (3)", "SELECT pagegate_ticket()"]:
        assert get_error_name(db, sql) == STOPPED
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]


def test_lost_write_fails_the_name_until_reopen(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name, durability_timeout="3s")
    db, control = connect(uri), connect(":memory:")
    db.execute("CREATE TABLE t AS SELECT 'kept' AS v")
    wait_for_durability(db)
    kept_ticket = query_value(db, "SELECT pagegate_ticket()")
    assert query_value(control, "SELECT pagegate_reopen(?)", name) == 0
    with cluster.inject_fault("partition", "--hosts"):
        db.execute("INSERT INTO t VALUES ('lost')")
        ticket = query_value(db, "SELECT pagegate_ticket()")
        db.close()
        db = connect(uri)
        assert query_value(db, "SELECT pagegate_ticket()") == ticket
        assert get_error_name(db, "SELECT pagegate_wait(?)", ticket) == STOPPED
    assert get_status(control, ticket) == "failed"
    assert get_error_name(control, "SELECT pagegate_close(?)", name) == STOPPED
    for other_uri in [uri, cluster.build_uri(name)]:
        with pytest.raises(sqlite3.OperationalError, match=r"stopped.*pagegate_reopen"):
            connect(other_uri)

    assert query_value(db, "SELECT pagegate_reopen(?)", name) == 1
    assert get_error_name(db, "SELECT pagegate_ticket()") == STOPPED
    db = connect(uri)
    generation = query_value(db, "INSERT INTO t VALUES ('later') RETURNING pagegate_generation()")
    assert query_value(db, "SELECT pagegate_wait(pagegate_ticket(?))", generation) == 1
    assert [get_status(control, kept_ticket), get_status(control, ticket)] == ["durable", "lost"]
    with pytest.raises(sqlite3.OperationalError, match="is lost"):
        db.execute("SELECT pagegate_wait(?)", [ticket])
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["kept", "later"]


def test_ticket_names_its_database(cluster: Cluster, name: str) -> None:
    db, other = connect(cluster.build_uri(name)), connect(cluster.build_uri(f"{name}-other"))
    ticket = query_value(db, "SELECT pagegate_ticket()")
    assert query_value(db, "SELECT pagegate_close(?)", name) == 1
    assert get_status(other, ticket) == "expired"
    connect(cluster.build_uri(name))
    assert get_status(other, ticket) == "durable"
    assert query_value(db, "SELECT pagegate_close(?)", name) == 1
    cluster.run_command("delete", name)
    assert get_status(connect(cluster.build_uri(name)), ticket) == "expired"


def test_reopen_after_a_delete_frees_the_name(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.execute("CREATE TABLE t (v)")
    cluster.run_command("delete", name)
    wait_until_stopped(db)
    assert query_value(db, "SELECT pagegate_reopen(?)", name) == 1
    assert query_value(connect(cluster.build_uri(name)), "SELECT count(*) FROM sqlite_schema") == 0


def test_close_flushes_and_lets_the_database_move_back(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name) + "&epoch=5")
    db.execute("CREATE TABLE t AS SELECT 1 AS v")
    ticket = query_value(db, "SELECT pagegate_ticket()")
    assert query_value(db, "SELECT pagegate_close(?)", name) == 1
    assert get_error_name(db, "SELECT * FROM t") == STOPPED
    assert cluster.recover_rows(name, "INSERT INTO t VALUES (2); SELECT * FROM t") == ["1", "2"]
    with pytest.raises(sqlite3.OperationalError, match="epoch 4 is below"):
        connect(cluster.build_uri(name) + "&epoch=4")
    db = connect(cluster.build_uri(name))
    assert query_value(db, "SELECT sum(v) FROM t") == 3
    assert get_status(db, ticket) == "durable"


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT pagegate_wait('text')", "invalid ticket"),
        ("SELECT pagegate_wait(NULL)", "ticket is NULL"),
        ("SELECT pagegate_wait(pagegate_ticket() || '99')", "later than"),
        ("SELECT pagegate_wait('0.1.00000000000000ff:0')", "has expired"),
        ("SELECT pagegate_wait(pagegate_ticket(), -1)", "timeout_ms"),
        ("SELECT pagegate_wait(pagegate_ticket(), 'text')", "timeout_ms"),
        ("SELECT pagegate_status(x'ff')", "not UTF-8"),
        ("SELECT pagegate_reopen('')", "name is empty"),
        ("SELECT pagegate_ticket(NULL)", "generation is NULL"),
        ("SELECT pagegate_ticket('text')", "generation"),
    ],
)
def test_bad_argument_is_an_error(cluster: Cluster, name: str, sql: str, message: str) -> None:
    db = connect(cluster.build_uri(name))
    db.execute("CREATE TABLE t (v)")
    with pytest.raises(sqlite3.OperationalError, match=message):
        db.execute(sql)
    assert query_value(db, "SELECT pagegate_wait(pagegate_ticket(), 9223372036854775807)") == 1


@pytest.mark.parametrize(
    ("uri", "message"),
    [
        ("{uri}&mode=rw", "does not exist"),
        ("{uri}&mode=ro", "does not exist"),
        ("{uri}&nolock=1", "nolock"),
        ("{uri}&immutable=1", "immutable"),
        ("{uri}&mode=memory", "needs a URI"),
        ("{uri}&epoch=-1", "epoch"),
        ("file:?vfs=pagegate", "needs a URI"),
        ("file:{name}?vfs=pagegate", "PAGEGATE_CLUSTER"),
        ("file:{name}?vfs=pagegate&cluster=absent%25s.toml", "absent%s.toml"),
        ("file:a%0Ab?vfs=pagegate", "control character"),
        ("file:a%FFb?vfs=pagegate", "not UTF-8"),
        ("file:-?vfs=pagegate&hex_name=6", "not hexadecimal"),
        ("file:-?vfs=pagegate&hex_name=610062", "control character"),
        ("{uri}&hex_name=61", "needs the path"),
    ],
)
def test_bad_uri_is_an_error_and_creates_nothing(
    cluster: Cluster, name: str, uri: str, message: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("PAGEGATE_CLUSTER", raising=False)
    with pytest.raises(sqlite3.OperationalError, match=message):
        connect(uri.format(uri=cluster.build_uri(name), name=name))
    assert name not in cluster.run_command("list")
    assert list(Path().iterdir()) == []


def test_name_is_not_a_path(cluster: Cluster, name: str) -> None:
    name = f"../{name}: é?#%-journal"
    db = connect(cluster.build_uri(name))
    db.execute("CREATE TABLE t AS SELECT 1")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]


def test_reopen_keeps_the_scheduler_epoch(cluster: Cluster, name: str) -> None:
    db = connect(f"{cluster.build_uri(name)}&epoch=5")
    db.execute("CREATE TABLE t (v)")
    wait_for_durability(db)
    script = f".load {cluster.library}\n.open {cluster.build_uri(name)}&epoch=6\nSELECT * FROM t;"
    cluster.run_program(["sqlite3", "-bail"], script)
    wait_until_stopped(db)
    with pytest.raises(sqlite3.OperationalError, match="epoch"):
        db.execute("SELECT pagegate_reopen(?)", [name])
    assert query_value(db, "SELECT pagegate_reopen(?, 7)", name) == 1

    # The next default is the epoch of that reopen.
    db = connect(cluster.build_uri(name))
    cluster.recover_rows(name, "SELECT * FROM t")
    wait_until_stopped(db)
    assert query_value(db, "SELECT pagegate_reopen(?)", name) == 1
