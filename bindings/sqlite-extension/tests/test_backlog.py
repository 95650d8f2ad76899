"""A full backlog, and the limits of a commit."""

import contextlib
import ctypes
import http.client
import itertools
import random
import socket
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support import (
    TOKEN,
    Cluster,
    RawConnection,
    connect,
    find_ticket,
    get_error_name,
    is_durable,
    query_value,
    wait_for_durability,
)

FILL_BACKLOG = "INSERT INTO filler VALUES (randomblob(1100000))"
SELECT_ROWS = "SELECT group_concat(v, '') FROM t"


def open_database(cluster: Cluster, name: str, pragmas: str = "") -> sqlite3.Connection:
    db = connect(cluster.build_uri(name, database_backlog_mib=1, durability_timeout="300s"), 0)
    db.executescript(f"{pragmas}; CREATE TABLE filler (v); CREATE TABLE t AS SELECT 'a' AS v")
    wait_for_durability(db)
    return db


@pytest.mark.parametrize("journal_mode", ["DELETE", "MEMORY", "PERSIST", "OFF"])
def test_refusal_is_busy_and_leaves_no_trace(
    cluster: Cluster, name: str, journal_mode: str
) -> None:
    db = open_database(cluster, name, f"PRAGMA journal_mode = {journal_mode}")
    with cluster.inject_fault("stall"):
        db.execute(FILL_BACKLOG)
        for _ in range(500):
            assert get_error_name(db, "INSERT INTO t VALUES ('x')") == "SQLITE_BUSY"
            assert get_error_name(db, "BEGIN IMMEDIATE") == "SQLITE_BUSY"
            db.execute("BEGIN")
            token = query_value(db, TOKEN)
            assert get_error_name(db, "INSERT INTO t VALUES ('y') RETURNING v") == "SQLITE_BUSY"
            db.execute("COMMIT")
            assert find_ticket(token) is None
        assert get_error_name(db, "VACUUM") == "SQLITE_BUSY"
        assert query_value(db, SELECT_ROWS) == "a"
        assert query_value(connect(cluster.build_uri(name), 0), SELECT_ROWS) == "a"
    wait_for_durability(db)
    db.execute("INSERT INTO t VALUES ('b')")
    wait_for_durability(db)
    assert cluster.recover_rows(name, SELECT_ROWS) == ["ab"]


def test_refusal_is_counted(cluster: Cluster, name: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    db = connect(cluster.build_uri(name, database_backlog_mib=1, metrics_listen=address), 0)
    db.execute("CREATE TABLE filler (v)")
    wait_for_durability(db)
    with cluster.inject_fault("stall"):
        db.execute(FILL_BACKLOG)
        for _ in range(3):
            sql = "UPDATE filler SET v = randomblob(1200000)"
            assert get_error_name(db, sql) == "SQLITE_BUSY"
    with contextlib.closing(http.client.HTTPConnection(address)) as client:
        client.request("GET", "/metrics")
        assert "refusals_total 3\n" in client.getresponse().read().decode()


@pytest.mark.parametrize("row_bytes", [100, 10_000, 300_000, 500_000])
def test_growing_backlog_refuses_a_write_instead_of_blocking_it(
    cluster: Cluster, name: str, row_bytes: int
) -> None:
    db, row_count = open_database(cluster, name), 0
    with cluster.inject_fault("stall"):
        sql = "INSERT INTO filler VALUES (randomblob(?))"
        while not (error_name := get_error_name(db, sql, row_bytes)):
            row_count += 1
        assert error_name == "SQLITE_BUSY" and row_count > 0
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT count(*) FROM filler") == [str(row_count)]


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_refused_write_can_be_repeated_in_its_transaction(
    cluster: Cluster, name: str, ending: str
) -> None:
    db, reader = open_database(cluster, name), connect(cluster.build_uri(name))
    with cluster.inject_fault("stall"):
        db.executescript(f"{FILL_BACKLOG}; BEGIN; SELECT * FROM t")
        for _ in range(3):
            assert get_error_name(db, "INSERT INTO t VALUES ('b')") == "SQLITE_BUSY"
            assert query_value(reader, SELECT_ROWS) == "a"
    wait_for_durability(reader)
    db.execute("INSERT INTO t VALUES ('b')")
    token, expected = query_value(db, TOKEN), "ab" if ending == "COMMIT" else "a"
    db.execute(ending)
    assert query_value(reader, SELECT_ROWS) == query_value(db, SELECT_ROWS) == expected
    assert is_durable(token) == (ending == "COMMIT")
    assert cluster.recover_rows(name, SELECT_ROWS) == [expected]


def test_rollback_of_spilled_pages_needs_no_backlog(cluster: Cluster, name: str) -> None:
    # SQLite does not restore a free page in a rollback, which must not count as a commit.
    db = open_database(cluster, name, "PRAGMA cache_size = 10; PRAGMA secure_delete = OFF")
    db.executescript("INSERT INTO filler VALUES (zeroblob(3000000)); DELETE FROM filler")
    wait_for_durability(db)
    with cluster.inject_fault("stall"):
        db.execute("INSERT INTO filler VALUES (randomblob(300000))")
        for value in "bcd":
            db.executescript(f"BEGIN; PRAGMA user_version = 1; UPDATE t SET v = '{value}'")
            db.execute(FILL_BACKLOG)
            db.execute("ROLLBACK")
            assert query_value(db, SELECT_ROWS) == "a"
    wait_for_durability(db)
    db.execute("PRAGMA user_version = 1")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT * FROM t, pragma_user_version") == ["a|1"]


def test_commit_that_does_not_fit_waits_for_the_backlog(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name)
    with ThreadPoolExecutor(1) as executor:
        with cluster.inject_fault("stall"):
            db.execute("INSERT INTO t VALUES ('b')")
            cursor = db.execute(f"{FILL_BACKLOG}, (NULL) RETURNING pagegate_generation()")
            (token,) = cursor.fetchone()
            close = executor.submit(cursor.close)
            with pytest.raises(TimeoutError):
                close.result(0.3)
            assert find_ticket(token) is None
        close.result()
    assert is_durable(token)
    assert cluster.recover_rows(name, "SELECT count(*) FROM filler") == ["2"]


@pytest.mark.parametrize("begin", ["", "BEGIN; SELECT * FROM t"])
def test_refusal_honours_the_busy_timeout(cluster: Cluster, name: str, begin: str) -> None:
    db = open_database(cluster, name)
    with ThreadPoolExecutor(1) as executor:
        with cluster.inject_fault("stall"):
            db.executescript(f"{FILL_BACKLOG}; PRAGMA busy_timeout = 300; {begin}")
            start_time = time.monotonic()
            assert get_error_name(db, "INSERT INTO t VALUES ('x')") == "SQLITE_BUSY"
            assert time.monotonic() - start_time >= 0.3
            db.execute("PRAGMA busy_timeout = 300000")
            insert = executor.submit(get_error_name, db, "INSERT INTO t VALUES ('b')")
            with pytest.raises(TimeoutError):
                insert.result(0.3)
        assert insert.result() is None
    db.commit()
    wait_for_durability(db)
    assert cluster.recover_rows(name, SELECT_ROWS) == ["ab"]


def generate_transaction(generator: random.Random) -> tuple[list[str], list[str]]:
    """Returns the statements of a transaction, up to its savepoint's rollback and after it."""

    def generate_writes(min_count: int) -> list[str]:
        return [
            generator.choice(
                [
                    f"REPLACE INTO item VALUES ({key}, printf('%.{length}c', '{key}'))",
                    f"DELETE FROM item WHERE k <= {key}",
                ]
            )
            for key in generator.choices(range(4), k=generator.randint(min_count, 3))
            for length in [generator.choice([10, 9000, 60000])]
        ]

    before = [*generate_writes(0), "SAVEPOINT s", *generate_writes(1), "PRAGMA incremental_vacuum"]
    return before, [*generate_writes(0), "ROLLBACK TO s", *generate_writes(0)]


@pytest.mark.parametrize("auto_vacuum", ["NONE", "FULL", "INCREMENTAL"])
def test_transaction_at_a_full_backlog_equals_stock_sqlite(
    cluster: Cluster, name: str, auto_vacuum: str
) -> None:
    seed_count = 24
    query = "SELECT k, v FROM item UNION ALL SELECT 9, * FROM pragma_integrity_check"
    pairs = []
    for seed in range(seed_count):
        setup = (
            f"PRAGMA auto_vacuum = {auto_vacuum}; PRAGMA secure_delete = {seed % 2};"
            f"PRAGMA cache_size = {2000 if seed % 3 == 0 else 5};"
            "CREATE TABLE item (k INTEGER PRIMARY KEY, v);"
            "INSERT INTO item VALUES (0, printf('%.30000c', 'a')), (2, printf('%.30000c', 'b'))"
        )
        stock = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
        stock.executescript(setup)
        pairs.append((open_database(cluster, f"{name}/{seed}", setup), stock))

    def run_transaction(seed: int) -> None:
        db, stock = pairs[seed]
        before, after = generate_transaction(random.Random(seed))
        for connection, sql in itertools.product(pairs[seed], ["BEGIN", *before, *after, "COMMIT"]):
            connection.execute(sql).fetchall()
        assert db.execute(query).fetchall() == stock.execute(query).fetchall(), seed

    with ThreadPoolExecutor(seed_count) as executor:
        with cluster.inject_fault("stall"):
            for db, stock in pairs:
                db.execute(FILL_BACKLOG)
                assert get_error_name(db, "DELETE FROM item") == "SQLITE_BUSY"
                assert db.execute(query).fetchall() == stock.execute(query).fetchall()
                db.execute("PRAGMA busy_timeout = 300000")
            results = [executor.submit(run_transaction, seed) for seed in range(seed_count)]
            assert not wait(results, 0.5).done
        for result in results:
            result.result()
    for seed, (db, stock) in enumerate(pairs):
        wait_for_durability(db)
        expected = [f"{key}|{value}" for key, value in stock.execute(query)]
        assert cluster.recover_rows(f"{name}/{seed}", query) == expected, seed


@pytest.mark.parametrize("suspended_sql", ["", "DELETE FROM t", "DROP TABLE t"])
def test_refused_backup_can_be_repeated(cluster: Cluster, name: str, suspended_sql: str) -> None:
    """After a refusal at its commit, SQLite would store old pages at the source's new size."""
    other = open_database(cluster, name)
    db, source = RawConnection(cluster.build_uri(name)), RawConnection(":memory:")
    assert source.execute("CREATE TABLE t AS SELECT 'b' AS v") == 0
    db.api.sqlite3_backup_init.restype = ctypes.c_void_p
    with cluster.inject_fault("stall"):
        other.execute(FILL_BACKLOG)
        statement = suspended_sql and db.start_statement(suspended_sql, sqlite3.SQLITE_BUSY)
        address = db.api.sqlite3_backup_init(db.handle, b"main", source.handle, b"main")
        assert db.api.sqlite3_backup_step(ctypes.c_void_p(address), -1) == sqlite3.SQLITE_BUSY
        assert source.execute("UPDATE t SET v = 'c'; CREATE TABLE u AS SELECT zeroblob(50000)") == 0
    wait_for_durability(other)
    assert db.api.sqlite3_backup_step(ctypes.c_void_p(address), -1) == sqlite3.SQLITE_DONE
    assert db.api.sqlite3_backup_finish(ctypes.c_void_p(address)) == 0
    db.api.sqlite3_finalize(statement or None)
    wait_for_durability(other)
    assert cluster.recover_rows(name, SELECT_ROWS) == ["c"]


def test_autocommit_with_auto_vacuum_is_refused(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name, "PRAGMA auto_vacuum = FULL; PRAGMA secure_delete = OFF")
    query = "SELECT length(v) || (SELECT * FROM pragma_integrity_check) FROM filler"
    with cluster.inject_fault("stall"):
        db.execute(FILL_BACKLOG)
        assert get_error_name(db, "DELETE FROM filler") == "SQLITE_BUSY"
        assert query_value(db, query) == "1100000ok"
    wait_for_durability(db)
    assert cluster.recover_rows(name, query) == ["1100000ok"]


@pytest.mark.parametrize("first_row_bytes", [0, 1100000], ids=["commit", "write lock"])
def test_stop_ends_the_wait_for_backlog(cluster: Cluster, name: str, first_row_bytes: int) -> None:
    db = connect(cluster.build_uri(name, database_backlog_mib=1, durability_timeout="3s"), 300)
    with cluster.inject_fault("stall"):
        db.execute(f"CREATE TABLE t AS SELECT randomblob({first_row_bytes})")
        error_name = get_error_name(db, "INSERT INTO t VALUES (randomblob(1100000))")
        assert error_name == "SQLITE_IOERR_VNODE"


def test_oversized_commit_is_a_permanent_error(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name, host_backlog_mib=1))
    db.execute("CREATE TABLE t AS SELECT 'a' AS v")
    assert get_error_name(db, "INSERT INTO t VALUES (randomblob(2000000))") == "SQLITE_FULL"
    db.execute("INSERT INTO t VALUES ('b')")
    wait_for_durability(db)
    assert cluster.recover_rows(name, SELECT_ROWS) == ["ab"]


def test_undone_pages_do_not_count_towards_a_commit(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name, host_backlog_mib=1))
    db.executescript(
        "PRAGMA cache_size = 10; CREATE TABLE t (v); BEGIN; INSERT INTO t VALUES ('a');"
        "SAVEPOINT s; INSERT INTO t VALUES (randomblob(3000000)); ROLLBACK TO s; COMMIT"
    )
    wait_for_durability(db)
    assert cluster.recover_rows(name, SELECT_ROWS) == ["a"]


def test_connection_continues_after_the_size_limit(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript("CREATE TABLE t AS SELECT 'a' AS v; BEGIN; INSERT INTO t VALUES ('x')")
    sql = "INSERT INTO t VALUES (zeroblob(550000000)), (zeroblob(550000000))"
    assert get_error_name(db, sql) == "SQLITE_FULL"
    assert not db.in_transaction
    db.execute("INSERT INTO t VALUES ('b')")
    wait_for_durability(db)
    assert cluster.recover_rows(name, SELECT_ROWS) == ["ab"]
