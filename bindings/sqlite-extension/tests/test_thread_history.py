"""Tickets on a connection of a later generation than the thread's transaction."""

import contextlib
import sqlite3
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import Cluster, connect, get_error_name, query_value, wait_for_durability, wait_until

TICKET = "SELECT pagegate_ticket()"


def run_on_other_thread(connection: sqlite3.Connection, sql: str, *parameters: object) -> object:
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(query_value, connection, sql, *parameters).result()


def assert_ticket_fails_once(connection: sqlite3.Connection) -> None:
    with pytest.raises(sqlite3.OperationalError, match="this thread made or read") as error:
        connection.execute(TICKET)
    assert error.value.sqlite_errorname == "SQLITE_IOERR_VNODE"
    wait_for_durability(connection)


class Room:
    """A database with an empty table `t`, and a connection to its first generation."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name = cluster, name
        self.uri = cluster.build_uri(name, durability_timeout="3s")
        self.db = connect(self.uri)
        self.db.execute("CREATE TABLE t (v)")
        wait_for_durability(self.db)

    @contextlib.contextmanager
    def stop_generation(self, fault: tuple[str, ...] = ("partition", "--hosts")) -> Iterator[None]:
        """Lets the block's commits reach `durability_timeout`. This thread takes no ticket."""
        with self.cluster.inject_fault(*fault):
            yield
            ticket = run_on_other_thread(self.db, TICKET)
            wait_until(
                lambda: query_value(self.db, "SELECT pagegate_status(?)", ticket) == "failed"
            )

    def reopen_database(self) -> sqlite3.Connection:
        assert run_on_other_thread(self.db, "SELECT pagegate_reopen(?)", self.name) == 1
        return connect(self.uri)


@pytest.fixture
def room(cluster: Cluster, name: str) -> Room:
    return Room(cluster, name)


def test_later_work_does_not_hide_a_lost_commit(room: Room) -> None:
    with room.stop_generation():
        room.db.execute("INSERT INTO t VALUES ('lost')")
    db = room.reopen_database()
    db.execute("INSERT INTO t VALUES ('later')")
    assert run_on_other_thread(db, "SELECT pagegate_wait(pagegate_ticket())") == 1
    # These fill the thread's map, which then drops its durable entries.
    for index in range(40):
        other = connect(room.cluster.build_uri(f"{room.name}/{index}"))
        other.execute("CREATE TABLE t (v)")
        wait_for_durability(other)
    assert query_value(db, "SELECT pagegate_close(?)", room.name) == 1
    db = connect(room.uri)
    assert query_value(db, "SELECT v FROM t") == "later"
    assert_ticket_fails_once(db)


def test_read_of_a_lost_commit_fails_the_ticket(room: Room) -> None:
    with room.stop_generation():
        run_on_other_thread(room.db, "INSERT INTO t VALUES ('lost') RETURNING v")
        assert query_value(room.db, "SELECT v FROM t") == "lost"
    assert_ticket_fails_once(room.reopen_database())


def test_read_before_a_lost_commit_does_not_fail_the_ticket(room: Room) -> None:
    with room.stop_generation():
        assert query_value(room.db, "SELECT count(*) FROM t") == 0
        run_on_other_thread(room.db, "INSERT INTO t VALUES ('lost') RETURNING v")
    wait_for_durability(room.reopen_database())


def test_unacknowledged_commit_that_survived_does_not_fail_the_ticket(room: Room) -> None:
    with room.stop_generation(("drop-acks",)):
        room.db.execute("INSERT INTO t VALUES ('kept')")
    db = room.reopen_database()
    wait_for_durability(db)
    assert query_value(db, "SELECT v FROM t") == "kept"


def test_delete_does_not_hide_a_lost_commit(room: Room) -> None:
    with room.stop_generation():
        room.db.execute("INSERT INTO t VALUES ('lost')")
    room.cluster.run_command("delete", room.name)
    assert_ticket_fails_once(room.reopen_database())


@pytest.mark.parametrize("has_ticket", [False, True])
@pytest.mark.parametrize("repeats_transaction", [False, True])
def test_reported_loss_fails_only_a_ticket_without_a_new_commit(
    room: Room, *, has_ticket: bool, repeats_transaction: bool
) -> None:
    with room.stop_generation():
        room.db.execute("INSERT INTO t VALUES (1)")
        if has_ticket:
            query_value(room.db, TICKET)
    if not has_ticket:
        assert get_error_name(room.db, TICKET) == "SQLITE_IOERR_VNODE"
    db = room.reopen_database()
    if repeats_transaction:
        db.execute("INSERT INTO t VALUES (1)")
        wait_for_durability(db)
    else:
        assert_ticket_fails_once(db)
