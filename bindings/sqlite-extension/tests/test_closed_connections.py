"""Statements that outlive `sqlite3_close_v2`."""

import pytest

from support import Cluster, connect, wait_for_durability

SCHEMA = """
CREATE TABLE message (id INTEGER PRIMARY KEY, body);
CREATE VIRTUAL TABLE search USING fts5 (body, content = message, content_rowid = id);
CREATE TRIGGER index_message AFTER INSERT ON message BEGIN
    INSERT INTO search (rowid, body) VALUES (new.id, new.body);
END;
"""
COUNT_ROWS = "SELECT (SELECT count(*) FROM message), (SELECT count(*) FROM search('hello'))"
CLOSE_ROLLS_BACK = pytest.mark.xfail(
    reason="the close rolls the virtual table back, and the statement then commits the rest",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("is_cursor_open", [False, pytest.param(True, marks=CLOSE_ROLLS_BACK)])
def test_returning_write_commits_its_words_with_its_row(
    cluster: Cluster, name: str, is_cursor_open: bool
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(SCHEMA)
    cursor = db.execute("INSERT INTO message (body) VALUES ('hello') RETURNING id")
    if not is_cursor_open:
        cursor.close()
    db.close()
    del cursor
    other = connect(cluster.build_uri(name))
    wait_for_durability(other)
    row_count, match_count = other.execute(COUNT_ROWS).fetchone()
    assert match_count == row_count
