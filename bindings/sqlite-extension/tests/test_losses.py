"""Tickets on a connection of a later generation than the transaction."""

import contextlib
import sqlite3
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import STOPPED, Cluster, connect, get_error_name, query_value, wait_until

FLUSH = "SELECT pagegate_flush()"
WAIT = "SELECT pagegate_wait(pagegate_flush())"
WAIT_FOR_TOKEN = "SELECT pagegate_wait(pagegate_ticket(?))"
STATUS = "SELECT pagegate_status(pagegate_ticket(?))"
INSERT = "INSERT INTO t VALUES (?) RETURNING pagegate_generation()"


class Room:
    """A database with an empty table `t`, and a connection to its latest generation."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name = cluster, name
        self.uri = cluster.build_uri(name, durability_timeout="3s")
        self.db = connect(self.uri)
        self.db.execute("CREATE TABLE t (v)")
        assert query_value(self.db, WAIT) == 1

    @contextlib.contextmanager
    def stop_generation(self, *fault: str) -> Iterator[None]:
        """Lets the block's commits reach `durability_timeout`."""
        with self.cluster.inject_fault(*fault):
            yield
            wait_until(lambda: get_error_name(self.db, FLUSH) == STOPPED)

    def fence_generation(self) -> None:
        self.cluster.recover_rows(self.name, "SELECT 1")
        wait_until(lambda: get_error_name(self.db, FLUSH) == STOPPED)

    def reconnect_after(self, function: str) -> None:
        assert query_value(connect(":memory:"), f"SELECT {function}(?)", self.name) == 1
        self.db = connect(self.uri)

    def assert_wait_fails(self, *token: str) -> None:
        sql, code = (WAIT_FOR_TOKEN, "SQLITE_ERROR") if token else (WAIT, STOPPED)
        with ThreadPoolExecutor(1) as executor:
            for db in [self.db, self.db, connect(self.uri)]:
                assert get_error_name(db, sql, *token) == code
                assert executor.submit(get_error_name, db, sql, *token).result() == code


@pytest.fixture
def room(cluster: Cluster, name: str) -> Room:
    return Room(cluster, name)


def test_loss_fails_the_flush_for_the_life_of_the_process(room: Room) -> None:
    with room.stop_generation("partition", "--hosts"):
        lost_token = query_value(room.db, INSERT, "lost")
    assert query_value(room.db, STATUS, lost_token) == "failed"
    room.reconnect_after("pagegate_reopen")
    generation = lost_token.split("@")[1].split(":")[0]
    with pytest.raises(sqlite3.OperationalError, match=f"{generation} has lost a commit"):
        room.db.execute(FLUSH)
    token = query_value(room.db, INSERT, "later")
    assert query_value(connect(room.uri), WAIT_FOR_TOKEN, token) == 1

    room.fence_generation()
    for function in ["pagegate_reopen", "pagegate_close"]:
        room.reconnect_after(function)
        assert query_value(room.db, WAIT_FOR_TOKEN, token) == 1
        room.assert_wait_fails()
        room.assert_wait_fails(lost_token)
    assert query_value(room.db, "SELECT v FROM t") == "later"


def test_status_describes_the_transaction_of_the_token(room: Room) -> None:
    others, read = [connect(room.uri), connect(room.uri)], "SELECT pagegate_generation() FROM t"
    kept_tokens = [query_value(room.db, INSERT, "kept"), query_value(room.db, read)]
    with contextlib.closing(room.db.execute("SELECT * FROM t UNION ALL SELECT * FROM t")):
        kept_tokens.append(query_value(room.db, "SELECT pagegate_generation()"))
    assert query_value(room.db, WAIT) == 1
    with room.stop_generation("partition", "--hosts"):
        lost_tokens = [query_value(db, INSERT, "lost") for db in others]
        lost_tokens.append(query_value(room.db, f"{read} WHERE v = 'kept'"))
        flush_ticket = query_value(room.db, FLUSH)
    room.reconnect_after("pagegate_reopen")
    assert [query_value(room.db, STATUS, it) for it in kept_tokens] == ["durable"] * 3
    assert [query_value(room.db, STATUS, it) for it in lost_tokens] == ["lost"] * 3
    assert room.db.execute("SELECT v FROM t").fetchall() == [("kept",)]

    # A barrier of Rust or Node.js has this form if it covers the first commit too.
    barrier = f"{flush_ticket}/{kept_tokens[1].split(':')[1].split('#')[0]}"
    for function in ["pagegate_status", "pagegate_wait"]:
        with pytest.raises(sqlite3.OperationalError, match="only some of the calls"):
            room.db.execute(f"SELECT {function}(?)", [barrier])
    room.db.execute("SELECT pagegate_close(?)", [room.name])
    room.cluster.run_command("delete", room.name)
    assert query_value(connect(room.uri), "SELECT pagegate_status(?)", barrier) == "expired"


def test_delete_does_not_hide_a_loss(room: Room) -> None:
    with room.stop_generation("partition", "--hosts"):
        token = query_value(room.db, INSERT, "lost")
    room.cluster.run_command("delete", room.name)
    room.reconnect_after("pagegate_reopen")
    room.assert_wait_fails()
    room.assert_wait_fails(token)


def test_reopen_without_a_loss_restores_the_flush(room: Room) -> None:
    with room.stop_generation("drop-acks"):
        token = query_value(room.db, INSERT, "kept")
    room.reconnect_after("pagegate_reopen")
    room.fence_generation()
    room.reconnect_after("pagegate_reopen")
    assert query_value(room.db, WAIT) == query_value(room.db, WAIT_FOR_TOKEN, token) == 1
    assert query_value(room.db, "SELECT v FROM t") == "kept"


def test_token_names_its_database(room: Room) -> None:
    other = Room(room.cluster, f"{room.name}-other")
    with room.cluster.inject_fault("stall"):
        token = query_value(room.db, INSERT, "pending")
        assert query_value(other.db, STATUS, token) == "pending"
    assert query_value(other.db, WAIT_FOR_TOKEN, token) == 1
