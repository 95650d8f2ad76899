"""`mode=ro` beside an owner in another process or in its own."""

import sqlite3

import pytest

from support import STOPPED, Cluster, connect, get_error_name, query_value, wait_until

SEED_SQL = "CREATE TABLE t (v); INSERT INTO t VALUES (1), (1);"


def get_generation(cluster: Cluster, name: str) -> str:
    return cluster.run_command("status", name).split("generation ")[1].split(",")[0]


def test_reader_starts_no_generation_and_refuses_writes(cluster: Cluster, name: str) -> None:
    cluster.run_command("sql", name, "--create", stdin=SEED_SQL)
    generation = get_generation(cluster, name)
    reader = connect(cluster.build_uri(name) + "&mode=ro")
    sql = "SELECT sum(v), pagegate_ticket(pagegate_generation()) FROM t"
    total, ticket = reader.execute(sql).fetchone()
    assert (total, query_value(reader, "SELECT pagegate_status(?)", ticket)) == (2, "durable")
    assert get_error_name(reader, "DELETE FROM t") == "SQLITE_READONLY"
    with pytest.raises(sqlite3.OperationalError, match="mode=ro fences nobody"):
        connect(cluster.build_uri(name) + "&mode=ro&epoch=3")
    assert get_generation(cluster, name) == generation

    writer = connect(cluster.build_uri(name))
    assert query_value(writer, "SELECT pagegate_status(?)", ticket) == "durable"


def test_reader_changes_only_between_transactions(cluster: Cluster, name: str) -> None:
    cluster.run_command("sql", name, "--create", stdin=SEED_SQL)
    reader, other = (connect(cluster.build_uri(name) + "&mode=ro") for _ in range(2))
    reader.execute("BEGIN")
    assert query_value(reader, "SELECT sum(v) FROM t") == 2
    cluster.run_command("sql", name, stdin="BEGIN; UPDATE t SET v = 2; CREATE TABLE u (w); COMMIT;")
    wait_until(lambda: query_value(other, "SELECT sum(v) FROM t") == 4)
    assert query_value(reader, "SELECT sum(v) FROM t") == 2
    reader.execute("COMMIT")
    wait_until(lambda: query_value(reader, "SELECT sum(v) FROM t") == 4)
    assert query_value(reader, "SELECT count(*) FROM u") == 0

    cluster.run_command("delete", name)
    wait_until(lambda: get_error_name(reader, "SELECT * FROM t") == STOPPED)


def test_reader_shares_the_generation_of_its_process(cluster: Cluster, name: str) -> None:
    writer = connect(cluster.build_uri(name))
    reader = connect(cluster.build_uri(name) + "&mode=ro")
    with cluster.inject_fault("stall"):
        writer.executescript(SEED_SQL)
        assert query_value(reader, "SELECT sum(v) FROM t") == 2


def test_reader_joins_the_generation_that_its_process_starts_later(
    cluster: Cluster, name: str
) -> None:
    cluster.run_command("sql", name, "--create", stdin=SEED_SQL)
    readers = idle, reading = [connect(cluster.build_uri(name) + "&mode=ro") for _ in range(2)]
    assert query_value(idle, "SELECT sum(v) FROM t") == 2
    reading.executescript("BEGIN; SELECT * FROM t")
    writer = connect(cluster.build_uri(name), 0)
    with cluster.inject_fault("stall"):
        writer.executescript("UPDATE t SET v = 2; CREATE TABLE u (w)")
        for reader in readers:
            assert query_value(reader, "SELECT pagegate_status(pagegate_flush())") == "pending"
        sql = "SELECT sum(v), pagegate_status(pagegate_ticket(pagegate_generation())) FROM t"
        assert reading.execute(sql).fetchall() == [(2, "durable")]
        reading.execute("COMMIT")
        for reader in readers:
            assert reader.execute(sql).fetchall() == [(4, "pending")]
            assert query_value(reader, "SELECT count(*) FROM u") == 0
            assert get_error_name(reader, "DELETE FROM t") == "SQLITE_READONLY"
        reading.executescript("BEGIN; SELECT * FROM t")
        assert get_error_name(writer, "DELETE FROM t") == "SQLITE_BUSY"


@pytest.mark.parametrize("event", ["close", "delete"])
def test_reader_fails_if_it_cannot_join_that_generation(
    cluster: Cluster, name: str, event: str
) -> None:
    cluster.run_command("sql", name, "--create", stdin=SEED_SQL)
    reader = connect(cluster.build_uri(name) + "&mode=ro")
    assert query_value(reader, "SELECT sum(v) FROM t") == 2
    if event == "delete":
        cluster.run_command("delete", name)
    writer = connect(cluster.build_uri(name))
    writer.executescript("CREATE TABLE IF NOT EXISTS t (w); INSERT INTO t VALUES (7)")
    if event == "close":
        assert query_value(writer, "SELECT pagegate_close(?)", name) == 1
    assert get_error_name(reader, "SELECT * FROM t") == STOPPED
    assert get_error_name(reader, "SELECT pagegate_flush()") == STOPPED
