"""A token yields a ticket only if SQLite has committed its transaction."""

import contextlib
import itertools
import os
import random
import sqlite3
from collections import Counter
from collections.abc import Callable

import pytest

from support import (
    PACKAGE_DIRECTORY,
    TOKEN,
    Cluster,
    connect,
    find_ticket,
    get_error_name,
    is_durable,
    query_value,
    wait_for_durability,
)

SEED_COUNT = int(os.environ.get("PAGEGATE_SEED_COUNT", "6"))
SCHEMA = """
PRAGMA foreign_keys = ON; PRAGMA auto_vacuum = INCREMENTAL;
CREATE TABLE t (id INTEGER PRIMARY KEY, parent REFERENCES t DEFERRABLE INITIALLY DEFERRED, v);
INSERT INTO t (id, v) VALUES (1, x'00'), (2, x'00');
"""
# With two rows, `fetchone` leaves the statement running.
INSERT_ROWS = "INSERT INTO t (id, parent) VALUES (?1, ?2), (-?1, 1) RETURNING pagegate_generation()"
CONFLICT = "INSERT OR ROLLBACK INTO t (id) VALUES (1)"
READ_TOKEN = "SELECT pagegate_generation() FROM t WHERE id = 1"
STATUS = "SELECT pagegate_status(pagegate_ticket(?))"
ABSENT_PARENT = 10**9


def open_database(cluster: Cluster, name: str, **host_settings: int) -> sqlite3.Connection:
    db = connect(cluster.build_uri(name, **host_settings), 0)
    db.executescript(SCHEMA)
    wait_for_durability(db)
    return db


def start_insert(
    db: sqlite3.Connection, parent_id: int = 1, row_id: int = 3
) -> tuple[sqlite3.Cursor, str]:
    cursor = db.execute(INSERT_ROWS, [row_id, parent_id])
    return cursor, cursor.fetchone()[0]


def violate_foreign_key(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    cursor, token = start_insert(db, ABSENT_PARENT)
    cursor.close()
    return token


def violate_foreign_key_after_another_write(db: sqlite3.Connection, _: sqlite3.Connection) -> str:
    cursor, _token = start_insert(db, ABSENT_PARENT)
    token = query_value(db, "INSERT INTO t (id) VALUES (5) RETURNING pagegate_generation()")
    with pytest.raises(sqlite3.IntegrityError):
        cursor.fetchall()
    return str(token)


def commit_beside_a_reader(db: sqlite3.Connection, reader: sqlite3.Connection) -> str:
    with contextlib.closing(reader.execute("SELECT * FROM t")):
        cursor, token = start_insert(db)
        cursor.close()
    return token


def commit_after_a_failed_begin_exclusive(
    db: sqlite3.Connection, reader: sqlite3.Connection
) -> str:
    """Beside a cursor, SQLite keeps the RESERVED lock of the failed statement."""
    with contextlib.closing(reader.execute("SELECT * FROM t")):
        assert get_error_name(db, "BEGIN EXCLUSIVE") == "SQLITE_BUSY"
    return violate_foreign_key(db, reader)


def commit_after_a_failed_compilation(db: sqlite3.Connection, reader: sqlite3.Connection) -> str:
    """The cached statement takes the write lock before it fails, and a cursor keeps that lock."""
    assert get_error_name(db, "DELETE FROM dropped") == "SQLITE_ERROR"
    return commit_beside_a_reader(db, reader)


def interrupt_statement(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    cursor, token = start_insert(db)
    db.interrupt()
    with pytest.raises(sqlite3.OperationalError, match="interrupted"):
        cursor.fetchall()
    return token


def roll_back_by_a_conflict(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    cursor, token = start_insert(db)
    assert get_error_name(db, CONFLICT) is not None
    cursor.close()
    return token


def roll_back_a_later_transaction(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    cursor, token = start_insert(db)
    db.execute("BEGIN")
    cursor.close()
    db.execute("ROLLBACK")
    return token


def roll_back_explicitly(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    db.execute("BEGIN")
    token = query_value(db, TOKEN)
    db.execute("DELETE FROM t")
    db.execute("ROLLBACK")
    return str(token)


def write_behind_a_temporary_table(db: sqlite3.Connection, reader: sqlite3.Connection) -> str:
    with contextlib.closing(db.execute("INSERT INTO scratch VALUES (1), (2) RETURNING v")):
        return violate_foreign_key(db, reader)


def write_behind_an_incremental_vacuum(db: sqlite3.Connection, reader: sqlite3.Connection) -> str:
    with contextlib.closing(db.execute("PRAGMA incremental_vacuum")):
        return violate_foreign_key(db, reader)


def write_blob_before_a_conflict(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    with db.blobopen("t", "v", 1) as blob:
        blob.write(b"x")
        token = query_value(db, TOKEN)
        assert get_error_name(db, CONFLICT) is not None
    return str(token)


def write_blob_beside_a_reader(db: sqlite3.Connection, reader: sqlite3.Connection) -> str:
    with contextlib.closing(reader.execute("SELECT * FROM t")), db.blobopen("t", "v", 1) as blob:
        blob.write(b"x")
        return str(query_value(db, TOKEN))


def repeat_a_failed_release(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    db.execute("SAVEPOINT request")
    db.execute("INSERT INTO t (v) VALUES (randomblob(2000000))")
    token = query_value(db, TOKEN)
    assert get_error_name(db, "RELEASE request") == "SQLITE_FULL"
    db.execute("RELEASE request")
    return str(token)


def write_to_two_databases(db: sqlite3.Connection, _reader: sqlite3.Connection) -> str:
    db.execute("BEGIN")
    db.execute("CREATE TABLE other.u (v)")
    cursor, token = start_insert(db)
    cursor.close()
    assert get_error_name(db, "COMMIT") == "SQLITE_PERM"
    return token


@pytest.mark.parametrize("has_cursor", [False, True])
@pytest.mark.parametrize(
    "discard_write",
    [
        violate_foreign_key,
        violate_foreign_key_after_another_write,
        commit_beside_a_reader,
        commit_after_a_failed_begin_exclusive,
        commit_after_a_failed_compilation,
        interrupt_statement,
        roll_back_by_a_conflict,
        roll_back_a_later_transaction,
        roll_back_explicitly,
        write_behind_a_temporary_table,
        write_behind_an_incremental_vacuum,
        write_blob_before_a_conflict,
        write_blob_beside_a_reader,
        repeat_a_failed_release,
        write_to_two_databases,
    ],
)
def test_rolled_back_write_has_no_ticket_and_stops_nothing(
    cluster: Cluster,
    name: str,
    discard_write: Callable[[sqlite3.Connection, sqlite3.Connection], str],
    has_cursor: bool,
) -> None:
    db, reader = open_database(cluster, name, host_backlog_mib=1), connect(cluster.build_uri(name))
    db.executescript(
        "CREATE TEMP TABLE scratch (v); CREATE TABLE dropped AS SELECT zeroblob(50000);"
        "ATTACH ':memory:' AS other"
    )
    db.execute("DELETE FROM dropped")
    db.execute("DROP TABLE dropped")
    cursor = db.execute("SELECT * FROM t" if has_cursor else "")
    token = discard_write(db, reader)
    if discard_write is interrupt_statement:
        cursor.close()
    insert = "INSERT INTO t (id) VALUES (9) RETURNING pagegate_generation()"
    assert is_durable(query_value(db, insert))
    cursor.close()
    for connection in [db, reader]:
        with pytest.raises(sqlite3.OperationalError, match="was rolled back"):
            connection.execute("SELECT pagegate_ticket(?)", [token])
    assert cluster.recover_rows(name, "SELECT id, hex(v) FROM t") == ["1|00", "2|00", "9|"]


@pytest.mark.parametrize("journal_mode", ["DELETE", "TRUNCATE", "PERSIST", "MEMORY"])
@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s"])
def test_open_write_has_no_ticket(
    cluster: Cluster, name: str, journal_mode: str, begin: str
) -> None:
    db = open_database(cluster, name)
    db.executescript(
        f"PRAGMA journal_mode = {journal_mode};"
        "CREATE VIRTUAL TABLE words USING fts5 (v, content = '', columnsize = 0)"
    )
    cursor = db.cursor()
    for query, sql in itertools.product(
        ["SELECT 1 WHERE 0", "SELECT * FROM t"],
        [
            "PRAGMA user_version = 1",
            "UPDATE t SET v = randomblob(8)",
            # This write changes no page before its commit.
            "INSERT INTO words (rowid, v) VALUES (random(), 'word')",
        ],
    ):
        cursor.execute(query)
        db.execute(begin)
        token = query_value(db, TOKEN)
        db.execute(sql)
        assert query_value(db, TOKEN) == token
        with pytest.raises(sqlite3.OperationalError, match="is still open"):
            db.execute("SELECT pagegate_ticket(?)", [token])
        assert get_error_name(db, "SELECT pagegate_flush()") == "SQLITE_ERROR"
        db.execute("COMMIT")
        assert find_ticket(token) == query_value(db, "SELECT pagegate_flush()")


def test_ticket_covers_exactly_the_file_at_its_commit(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name)
    cursor = db.execute("SELECT pagegate_generation() FROM t")
    durable_tokens = [query_value(db, READ_TOKEN), cursor.fetchone()[0]]
    db.executescript("BEGIN IMMEDIATE; DELETE FROM t WHERE id = 99")
    durable_tokens.append(query_value(db, TOKEN))
    db.execute("COMMIT")
    with cluster.inject_fault("stall"):
        insert, token = start_insert(db)
        assert find_ticket(token) is None
        insert.close()
        ticket, read_token = query_value(db, "SELECT pagegate_flush()"), query_value(db, READ_TOKEN)
        query_value(db, "DELETE FROM t WHERE id = 3 RETURNING pagegate_generation()")
        assert find_ticket(token) == find_ticket(read_token) == ticket
        assert query_value(db, STATUS, token) == "pending"
        assert [query_value(db, STATUS, it) for it in durable_tokens] == ["durable"] * 3
    assert is_durable(token)


@pytest.mark.parametrize("has_cursor", [False, True])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_read_before_an_implicit_begin_gives_its_write_no_ticket(
    cluster: Cluster, name: str, has_cursor: bool, ending: str
) -> None:
    """In its default mode, Python runs BEGIN only before the UPDATE."""
    other, db = open_database(cluster, name), sqlite3.connect(cluster.build_uri(name), uri=True)
    other_token = query_value(other, READ_TOKEN)
    cursor = db.execute("SELECT * FROM t" if has_cursor else "")
    with cluster.inject_fault("stall"):
        tokens = [query_value(db, READ_TOKEN) for _ in range(3)]
        ticket = query_value(db, "SELECT pagegate_ticket(pagegate_generation()) FROM t LIMIT 1")
        db.execute("UPDATE t SET v = 1")
        db.execute(ending)
        for token in tokens:
            with pytest.raises(sqlite3.OperationalError, match="after the last write"):
                db.execute(STATUS, [token])
        cursor.close()
        assert query_value(db, "SELECT pagegate_status(?)", ticket) == "durable"
        assert find_ticket(other_token) == ticket
    assert is_durable(query_value(db, READ_TOKEN))


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_token_of_an_empty_transaction_does_not_pass_to_the_next(
    cluster: Cluster, name: str, ending: str
) -> None:
    db = open_database(cluster, name)
    ticket = query_value(db, "SELECT pagegate_flush()")
    db.execute("BEGIN")
    token = query_value(db, TOKEN)
    for sql in [ending, "BEGIN", "DELETE FROM t", "COMMIT"]:
        db.execute(sql)
    assert find_ticket(token) == ticket


@pytest.mark.parametrize("has_cursor", [False, True])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("is_token_first", [False, True])
def test_transaction_that_was_refused_the_write_lock_has_no_ticket(
    cluster: Cluster, name: str, has_cursor: bool, ending: str, is_token_first: bool
) -> None:
    db, other = open_database(cluster, name), connect(cluster.build_uri(name))
    other.execute("BEGIN IMMEDIATE")
    # Beside a cursor, the file gets no call at the end of the transaction.
    cursor = db.execute("SELECT * FROM t" if has_cursor else "")
    db.execute("BEGIN")
    tokens = [query_value(db, TOKEN)] if is_token_first else []
    assert get_error_name(db, "INSERT INTO t (id) VALUES (3)") == "SQLITE_BUSY"
    assert get_error_name(db, TOKEN) == "SQLITE_BUSY"
    db.execute(ending)
    other.execute("ROLLBACK")
    db.execute("BEGIN")
    db.execute("INSERT INTO t (id) VALUES (4)")
    next_token = query_value(db, TOKEN)
    db.execute("COMMIT")
    cursor.close()
    assert is_durable(next_token)
    assert [token for token in tokens if find_ticket(token)] == []


def test_commit_that_a_reader_delays_has_a_ticket(cluster: Cluster, name: str) -> None:
    db, reader = open_database(cluster, name), connect(cluster.build_uri(name))
    cursor = reader.execute("SELECT * FROM t")
    db.executescript("BEGIN; DELETE FROM t")
    token = query_value(db, TOKEN)
    assert get_error_name(db, "COMMIT") == "SQLITE_BUSY"
    assert find_ticket(token) is None
    cursor.close()
    db.execute("COMMIT")
    assert is_durable(token)


@pytest.mark.parametrize("has_cursor", [False, True])
def test_no_token_follows_an_ignored_rollback(
    cluster: Cluster, name: str, has_cursor: bool
) -> None:
    db = open_database(cluster, name)
    cursor = db.execute("SELECT * FROM t" if has_cursor else "")
    db.execute("BEGIN")
    db.execute("INSERT INTO t (id) VALUES (3)")
    assert get_error_name(db, CONFLICT) is not None
    assert get_error_name(db, TOKEN) == "SQLITE_ERROR"
    cursor.close()
    assert is_durable(query_value(db, READ_TOKEN))


def test_change_of_the_journal_mode_does_not_end_a_transaction(cluster: Cluster, name: str) -> None:
    db = open_database(cluster, name)
    db.executescript("PRAGMA journal_mode = PERSIST; BEGIN")
    token = query_value(db, TOKEN)
    db.execute("PRAGMA journal_mode = DELETE").fetchall()
    db.execute("DELETE FROM t")
    db.execute("COMMIT")
    assert find_ticket(token) == query_value(db, "SELECT pagegate_flush()")


@pytest.mark.parametrize("sql", ["SELECT pagegate_close(?)", "SELECT pagegate_reopen(?, 1)"])
def test_open_write_of_an_ended_generation_has_no_ticket(
    cluster: Cluster, name: str, sql: str
) -> None:
    db = open_database(cluster, name)
    cursor, token = start_insert(db)
    assert query_value(connect(":memory:"), sql, name) == 1
    assert find_ticket(token) is None
    cursor.close()
    assert find_ticket(token) is None
    assert cluster.recover_rows(name, "SELECT id FROM t") == ["1", "2"]


@pytest.mark.parametrize("begin", ["", "BEGIN"])
def test_cancelled_rtree_write_has_a_ticket_only_if_it_is_stored(
    cluster: Cluster, name: str, begin: str
) -> None:
    db = open_database(cluster, name)
    db.executescript("CREATE VIRTUAL TABLE box USING rtree (id, x0, x1)")
    db.execute("INSERT INTO box VALUES (0, 0, 0)")
    # Each round cancels one instruction later, until the write succeeds.
    for instruction_count in itertools.count():
        db.execute(begin)
        token = query_value(db, TOKEN if begin else READ_TOKEN)
        results = itertools.chain([0] * instruction_count, [1], itertools.repeat(0))
        ticket = find_ticket(token)
        db.set_progress_handler(results.__next__, 1)
        error_name = get_error_name(db, "INSERT OR REPLACE INTO box VALUES (0, 1, 1)")
        db.set_progress_handler(None, 1)
        if error_name is None:
            break
        db.rollback()
        assert find_ticket(token) in [None, ticket]
    db.commit()
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT id, x0 = 1 FROM box") == ["0|1"]


def test_better_sqlite3_get_is_never_falsely_durable(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name, database_backlog_mib=1)
    program = (PACKAGE_DIRECTORY / "tests" / "better_sqlite3_returning.js").read_text()
    output = cluster.run_program(["env", "SQLITE_USE_URI=1", "node", "-", uri], program).stdout
    assert cluster.recover_rows(name, "SELECT id FROM trade") == output.split()


def run_random_write(
    db: sqlite3.Connection,
    other: sqlite3.Connection,
    row_id: int,
    generator: random.Random,
    tokens: dict[int, str],
) -> None:
    """Inserts `row_id` and perhaps the next one, and adds each token that it gets to `tokens`."""
    begin = generator.choice(["", "", "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", "SAVEPOINT s"])
    obstacle = generator.choice(["", "", "", "BEGIN; SELECT * FROM t", "BEGIN IMMEDIATE"])
    event = generator.choice(["", "", "", "overlap", "conflict", "interrupt", "later BEGIN"])
    with contextlib.suppress(sqlite3.OperationalError):
        other.executescript(obstacle)
    with contextlib.ExitStack() as cursors, contextlib.suppress(sqlite3.Error):
        db.execute(begin)
        is_token_first = bool(begin) and generator.random() < 0.5
        if is_token_first:
            tokens[row_id] = query_value(db, TOKEN)
        cursor, token = start_insert(db, generator.choice([*[1] * 9, ABSENT_PARENT]), row_id)
        cursors.callback(cursor.close)
        tokens.setdefault(row_id, token)
        if event == "overlap":
            parent_id = generator.choice([1, ABSENT_PARENT])
            second_cursor, tokens[row_id + 1] = start_insert(db, parent_id, row_id + 1)
            second_cursor.close()
        elif event == "conflict":
            db.execute(CONFLICT)
        elif event == "interrupt":
            db.interrupt()
            cursor.fetchall()
        elif event == "later BEGIN" and not begin:
            db.execute("BEGIN")
        cursor.close()
        commit = "RELEASE s" if begin == "SAVEPOINT s" else "COMMIT"
        db.execute(generator.choice([commit, commit, "ROLLBACK"]))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_write_has_a_ticket_exactly_if_it_is_stored(
    cluster: Cluster, name: str, seed: int
) -> None:
    generator, tokens = random.Random(seed), dict[int, str]()
    db, other = open_database(cluster, name), connect(cluster.build_uri(name), 0)
    read_cursor = db.cursor()
    for row_id in range(10, 4010, 2):
        run_random_write(db, other, row_id, generator, tokens)
        # The cursor keeps the lock across transactions. An interrupt lasts until it is closed.
        if generator.random() < 0.3 or get_error_name(db, "SELECT 1"):
            read_cursor.close()
            read_cursor = db.cursor()
        other.rollback()
        db.rollback()
        if generator.random() < 0.2:
            read_cursor.execute("SELECT * FROM t")
    read_cursor.close()
    ticketed_ids = {row_id for row_id, token in tokens.items() if find_ticket(token)}
    assert all(is_durable(tokens[row_id]) for row_id in ticketed_ids)
    stored_ids = set(map(int, cluster.recover_rows(name, "SELECT id FROM t WHERE id >= 10")))
    assert ticketed_ids == stored_ids
    assert min(Counter(row_id in stored_ids for row_id in tokens)[it] for it in [False, True]) > 200
