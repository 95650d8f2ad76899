"""Tickets, shared generations, stops and reopens."""

import itertools
import socket
import sqlite3
import time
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
    wait_until(lambda: get_error_name(connection, "SELECT pagegate_flush()") is not None)


def test_ticket_resolves_only_after_the_store_answers(cluster: Cluster, name: str) -> None:
    db, other = connect(cluster.build_uri(name)), connect(":memory:")
    with cluster.inject_fault("stall"):
        db.executescript("CREATE TABLE t (v); INSERT INTO t VALUES (1)")
        reader = connect(cluster.build_uri(name))
        assert query_value(reader, "SELECT v FROM t") == 1
        ticket = query_value(reader, "SELECT pagegate_flush()")
        assert get_status(db, ticket) == get_status(other, ticket) == "pending"
        with pytest.raises(sqlite3.OperationalError, match="timed out"):
            db.execute("SELECT pagegate_wait(?, 50)", [ticket])
    assert query_value(other, "SELECT pagegate_wait(?)", ticket) == 1
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]
    wait_until_stopped(db)
    assert get_status(db, ticket) == "durable"
    assert query_value(db, "SELECT pagegate_wait(?, 0)", ticket) == 1
    assert list(Path().iterdir()) == []


def test_flush_is_an_error_in_a_write_transaction(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript("CREATE TABLE t (v); BEGIN; SELECT * FROM t")
    wait_for_durability(db)
    db.execute("INSERT INTO t VALUES (1)")
    with pytest.raises(sqlite3.OperationalError, match="open write transaction"):
        db.execute("SELECT pagegate_flush()")
    db.execute("COMMIT")
    with pytest.raises(sqlite3.OperationalError, match="open write transaction"):
        db.execute("INSERT INTO t VALUES (2) RETURNING pagegate_flush()")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]


def test_threads_share_one_generation(cluster: Cluster, name: str) -> None:
    def increment_counter(_index: int) -> str:
        db = connect(cluster.build_uri(name))
        db.execute("CREATE TABLE IF NOT EXISTS log (position INTEGER PRIMARY KEY)")
        for _ in range(100):
            db.execute("BEGIN IMMEDIATE")
            db.execute("INSERT INTO log VALUES (?)", [query_value(db, "SELECT count(*) FROM log")])
            db.execute("COMMIT")
        wait_for_durability(db)
        return str(query_value(db, "SELECT pagegate_flush()")).split(":")[0]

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
    for sql in ["SELECT v FROM t", "INSERT INTO t VALUES (3)", "SELECT pagegate_flush()"]:
        assert get_error_name(db, sql) == STOPPED
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]


def test_lost_write_fails_the_name_until_reopen(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name, durability_timeout="3s")
    db, control = connect(uri), connect(":memory:")
    db.execute("CREATE TABLE t AS SELECT 'kept' AS v")
    wait_for_durability(db)
    kept_ticket = query_value(db, "SELECT pagegate_flush()")
    assert query_value(control, "SELECT pagegate_reopen(?)", name) == 0
    with cluster.inject_fault("partition", "--hosts"):
        db.execute("INSERT INTO t VALUES ('lost')")
        ticket = query_value(db, "SELECT pagegate_flush()")
        db.close()
        db = connect(uri)
        assert query_value(db, "SELECT pagegate_flush()") == ticket
        assert get_error_name(db, "SELECT pagegate_wait(?)", ticket) == STOPPED
    assert get_status(control, ticket) == "failed"
    assert get_error_name(control, "SELECT pagegate_close(?)", name) == STOPPED
    for other_uri in [uri, cluster.build_uri(name)]:
        with pytest.raises(sqlite3.OperationalError, match=r"stopped.*pagegate_reopen"):
            connect(other_uri)

    assert query_value(db, "SELECT pagegate_reopen(?)", name) == 1
    assert get_error_name(db, "SELECT pagegate_flush()") == STOPPED
    db = connect(uri)
    token = query_value(db, "INSERT INTO t VALUES ('later') RETURNING pagegate_generation()")
    assert query_value(db, "SELECT pagegate_wait(pagegate_ticket(?))", token) == 1
    assert [get_status(control, kept_ticket), get_status(control, ticket)] == ["durable", "lost"]
    with pytest.raises(sqlite3.OperationalError, match="is lost"):
        db.execute("SELECT pagegate_wait(?)", [ticket])
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["kept", "later"]


def test_ticket_names_its_database(cluster: Cluster, name: str) -> None:
    db, other = connect(cluster.build_uri(name)), connect(cluster.build_uri(f"{name}-other"))
    ticket = query_value(db, "SELECT pagegate_flush()")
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
    ticket = query_value(db, "SELECT pagegate_flush()")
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
        ("SELECT pagegate_wait(pagegate_flush() || '99')", "later than"),
        ("SELECT pagegate_wait('0.1.00000000000000ff:0')", "has expired"),
        ("SELECT pagegate_wait(pagegate_flush(), -1)", "timeout_ms"),
        ("SELECT pagegate_wait(pagegate_flush(), 'text')", "timeout_ms"),
        ("SELECT pagegate_status(x'ff')", "not UTF-8"),
        ("SELECT pagegate_reopen('')", "name is empty"),
        ("SELECT pagegate_ticket(NULL)", "token is NULL"),
        ("SELECT pagegate_ticket('text')", "not a result of pagegate_generation"),
        ("SELECT pagegate_ticket(pagegate_flush())", "not a result of pagegate_generation"),
        ("SELECT pagegate_ticket(pagegate_flush() || '#1')", "from another process"),
        ("SELECT pagegate_ticket()", r"pagegate_ticket\(token\).*pagegate_flush\(\)"),
        ("SELECT pagegate_generation()", "needs an open transaction"),
        ("SELECT pagegate_wait(pagegate_generation()) FROM sqlite_schema", "is a token"),
    ],
)
def test_bad_argument_is_an_error(cluster: Cluster, name: str, sql: str, message: str) -> None:
    db = connect(cluster.build_uri(name))
    db.execute("CREATE TABLE t (v)")
    with pytest.raises(sqlite3.OperationalError, match=message):
        db.execute(sql)
    assert query_value(db, "SELECT pagegate_wait(pagegate_flush(), 9223372036854775807)") == 1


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
    assert query_value(connect(":memory:"), "SELECT pagegate_reopen(?)", name) == 1


@pytest.mark.parametrize(
    "sql", ["INSERT INTO t VALUES (1)", "PRAGMA quick_check", "SELECT * FROM pragma_quick_check"]
)
@pytest.mark.parametrize("call", ["pagegate_reopen('{}', 9)", "pagegate_close('{}')"])
def test_check_constraint_cannot_end_a_generation(
    cluster: Cluster, name: str, call: str, sql: str
) -> None:
    db, author = connect(cluster.build_uri(name)), connect("local.db")
    author.executescript("CREATE TABLE t AS SELECT 1 AS v; PRAGMA writable_schema = ON")
    schema = f"CREATE TABLE t (v CHECK ({call.format(name)} NOT NULL))"
    author.execute("UPDATE sqlite_schema SET sql = ?", [schema])
    assert get_error_name(connect("local.db"), sql) is not None
    wait_for_durability(db)


def open_cursor(cluster: Cluster, name: str) -> sqlite3.Cursor:
    db = connect(cluster.build_uri(name))
    db.executescript("CREATE TABLE t (v); INSERT INTO t VALUES (1), (2)")
    wait_for_durability(db)
    return db.execute("SELECT v FROM t")


@pytest.mark.parametrize("sql", ["SELECT pagegate_reopen(?, 2)", "SELECT pagegate_close(?)"])
def test_open_cursor_serves_no_read_after_its_generation_is_replaced(
    cluster: Cluster, name: str, sql: str
) -> None:
    cursor, control = open_cursor(cluster, name), connect(cluster.build_uri(name))
    control.executescript("BEGIN; SELECT * FROM t")
    assert query_value(control, sql, name) == 1
    connect(cluster.build_uri(name)).execute("DELETE FROM t")
    assert get_error_name(cursor.connection, "SELECT v FROM t") == STOPPED
    cursor.close()
    assert get_error_name(cursor.connection, "SELECT v FROM t") == STOPPED


@pytest.mark.parametrize(
    "pragma", ["", "PRAGMA mmap_size = 0", "PRAGMA main.mmap_size = -1", "PRAGMA mmap_size = ''"]
)
def test_open_cursor_serves_no_read_after_a_stop(cluster: Cluster, name: str, pragma: str) -> None:
    cursor = open_cursor(cluster, name)
    assert get_error_name(cursor.connection, pragma) == (
        "SQLITE_MISMATCH" if "''" in pragma else None
    )
    cluster.run_command("sql", name, stdin="DELETE FROM t")
    wait_until(lambda: get_error_name(cursor.connection, "SELECT pagegate_flush()") is not None)
    assert get_error_name(cursor.connection, "SELECT v FROM t") == STOPPED


def test_open_transaction_serves_no_read_after_its_generation_is_replaced(
    cluster: Cluster, name: str
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript("CREATE TABLE t AS SELECT 1 AS v; BEGIN; SELECT v FROM t")
    connect(":memory:").execute("SELECT pagegate_reopen(?, 1)", [name]).fetchall()
    connect(cluster.build_uri(name)).execute("DELETE FROM t")
    assert get_error_name(db, "SELECT v FROM t") == STOPPED


@pytest.mark.parametrize("is_reopen", [False, True])
def test_concurrent_opens_share_a_timeout(cluster: Cluster, name: str, is_reopen: bool) -> None:
    thread_count, uri = 30, cluster.build_uri(name, open_timeout="2s")
    wait_until(lambda: try_open(uri if is_reopen else uri.replace("room", "other", 1)))
    if is_reopen:
        cluster.run_command("sql", name, stdin="BEGIN; COMMIT;")
        wait_until(lambda: not try_open(uri))

    def measure_failure_time(_: int) -> float:
        if is_reopen:
            assert get_error_name(connect(":memory:"), "SELECT pagegate_reopen(?)", name)
        else:
            assert not try_open(uri)
        return time.monotonic()

    with cluster.inject_fault("partition", "--hosts"), ThreadPoolExecutor(thread_count) as executor:
        failure_times = sorted(executor.map(measure_failure_time, range(thread_count)))
    # Two attempts end at least `open_timeout` apart.
    assert any(later - earlier < 1 for earlier, later in itertools.pairwise(failure_times))


def try_open(uri: str) -> bool:
    try:
        connect(uri).close()
    except sqlite3.Error:
        return False
    return True


def test_replaced_link_keeps_its_host(cluster: Cluster, name: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        table = f"[host]\nmetrics_listen = '127.0.0.1:{listener.getsockname()[1]}'\n"
    link = cluster.config_path.with_name("link.toml")
    for index in range(2):
        target = link.with_name(f"target-{index}.toml")
        target.write_text(f"{cluster.config_path.read_text()}\n{table}")
        link.unlink(missing_ok=True)
        link.symlink_to(target)
        wait_for_durability(connect(f"file:{name}/{index}?vfs=pagegate&cluster={link}"))
