"""Tickets on a connection of a later generation than the transaction."""

import contextlib
import sqlite3
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import STOPPED, Cluster, connect, get_error_name, query_value, wait_until

TICKET = "SELECT pagegate_ticket()"
WAIT = "SELECT pagegate_wait(pagegate_ticket())"
WAIT_FOR_GENERATION = "SELECT pagegate_wait(pagegate_ticket(?))"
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
            wait_until(lambda: get_error_name(self.db, TICKET) == STOPPED)

    def fence_generation(self) -> None:
        self.cluster.recover_rows(self.name, "SELECT 1")
        wait_until(lambda: get_error_name(self.db, TICKET) == STOPPED)

    def reconnect_after(self, function: str) -> None:
        assert query_value(self.db, f"SELECT {function}(?)", self.name) == 1
        self.db = connect(self.uri)

    def assert_ticket_fails(self, *generation: str) -> None:
        sql = WAIT_FOR_GENERATION if generation else WAIT
        with ThreadPoolExecutor(1) as executor:
            for db in [self.db, self.db, connect(self.uri)]:
                assert get_error_name(db, sql, *generation) == STOPPED
                assert executor.submit(get_error_name, db, sql, *generation).result() == STOPPED


@pytest.fixture
def room(cluster: Cluster, name: str) -> Room:
    return Room(cluster, name)


def test_loss_fails_the_plain_ticket_for_the_life_of_the_process(room: Room) -> None:
    with room.stop_generation("partition", "--hosts"):
        lossy_generation = query_value(room.db, INSERT, "lost")
    room.reconnect_after("pagegate_reopen")
    message = f"{lossy_generation.partition('/')[0]} has lost a write"
    with pytest.raises(sqlite3.OperationalError, match=message):
        room.db.execute(TICKET)
    generation = query_value(room.db, INSERT, "later")
    assert query_value(connect(room.uri), WAIT_FOR_GENERATION, generation) == 1

    room.fence_generation()
    room.reconnect_after("pagegate_reopen")
    assert query_value(room.db, WAIT_FOR_GENERATION, generation) == 1
    room.assert_ticket_fails()
    room.assert_ticket_fails(lossy_generation)

    room.reconnect_after("pagegate_close")
    room.assert_ticket_fails()
    room.assert_ticket_fails(lossy_generation)
    assert query_value(room.db, "SELECT v FROM t") == "later"


def test_loss_of_a_later_commit_does_not_report_the_callers_as_lost(room: Room) -> None:
    others = [connect(room.uri), connect(room.uri)]
    generations = [query_value(room.db, INSERT, "kept")]
    with contextlib.closing(room.db.execute("SELECT * FROM t UNION ALL SELECT * FROM t")):
        generations.append(query_value(room.db, "SELECT pagegate_generation()"))
    assert query_value(room.db, WAIT) == 1
    with room.stop_generation("partition", "--hosts"):
        generations += [query_value(db, INSERT, "lost") for db in others]
        room.db.execute("DELETE FROM t WHERE v = 'absent'")
        tickets = [query_value(db, TICKET) for db in [room.db, *others]]
        tickets += [query_value(others[0], "SELECT pagegate_ticket(?)", it) for it in generations]
    room.reconnect_after("pagegate_reopen")
    statuses = [query_value(room.db, "SELECT pagegate_status(?)", it) for it in tickets]
    assert statuses == ["partial", "lost", "lost", "partial", "partial", "lost", "lost"]
    # A barrier of Rust or Node.js has this form if its last call was not applied.
    barrier = str(tickets[0]).replace("/", ":not-applied/")
    assert query_value(room.db, "SELECT pagegate_status(?)", barrier) == "partial"
    with pytest.raises(sqlite3.OperationalError, match="is partial"):
        room.db.execute("SELECT pagegate_wait(?)", [tickets[0]])
    assert room.db.execute("SELECT v FROM t").fetchall() == [("kept",)]

    room.db.execute("SELECT pagegate_close(?)", [room.name])
    room.cluster.run_command("delete", room.name)
    assert query_value(connect(room.uri), "SELECT pagegate_status(?)", barrier) == "expired"


def test_delete_does_not_hide_a_loss(room: Room) -> None:
    with room.stop_generation("partition", "--hosts"):
        generation = query_value(room.db, INSERT, "lost")
    room.cluster.run_command("delete", room.name)
    room.reconnect_after("pagegate_reopen")
    room.assert_ticket_fails()
    room.assert_ticket_fails(generation)


def test_reopen_without_a_loss_restores_the_plain_ticket(room: Room) -> None:
    with room.stop_generation("drop-acks"):
        generation = query_value(room.db, INSERT, "kept")
    room.reconnect_after("pagegate_reopen")
    room.fence_generation()
    room.reconnect_after("pagegate_reopen")
    assert query_value(room.db, WAIT) == query_value(room.db, WAIT_FOR_GENERATION, generation) == 1
    assert query_value(room.db, "SELECT v FROM t") == "kept"


def test_generation_is_read_in_a_transaction_of_the_same_database(room: Room) -> None:
    with pytest.raises(sqlite3.OperationalError, match="needs an open transaction"):
        room.db.execute("SELECT pagegate_ticket(pagegate_generation())")
    _, generation = room.db.execute("SELECT count(*), pagegate_generation() FROM t").fetchone()
    room.db.execute("BEGIN")
    assert (
        query_value(room.db, "SELECT pagegate_generation()").split("/")[0]
        == generation.split("/")[0]
    )
    room.db.execute("COMMIT")
    Room(room.cluster, f"{room.name}-other").assert_ticket_fails(generation)
