"""URIs that a driver changes on their way to SQLite, and the scheduler epoch."""

import sqlite3
from pathlib import Path
from urllib.parse import quote

import pytest
from sqlalchemy import create_engine, text
from sqlalchemy.exc import OperationalError

from support import (
    STOPPED,
    Cluster,
    connect,
    get_error_name,
    query_value,
    wait_for_durability,
    wait_until,
)


@pytest.mark.parametrize("path", ["file:room-3?vfs=pagegate", "room-3?vfs=pagegate", "file:room-3"])
def test_unparsed_uri_is_not_a_local_file(cluster: Cluster, name: str, path: str) -> None:
    with pytest.raises(sqlite3.OperationalError, match=r"local file.*SQLITE_USE_URI"):
        sqlite3.connect(f"./{path}")
    assert list(Path().iterdir()) == []


@pytest.mark.filterwarnings("ignore::sqlalchemy.exc.SAWarning")
def test_driver_without_uri_support_gets_an_error(cluster: Cluster, name: str) -> None:
    with pytest.raises(OperationalError, match="uri=true"):
        create_engine("sqlite:///file:room-3?vfs=pagegate").connect()
    program = """
const Database = require("better-sqlite3");
new Database(":memory:").loadExtension(process.env.PAGEGATE_EXTENSION).close();
new Database("file:room-3?vfs=pagegate");
"""
    result = cluster.run_program(["env", "-u", "SQLITE_USE_URI", "node"], program, check=False)
    assert "SQLITE_USE_URI=1" in result.stderr
    assert [*Path().iterdir(), *cluster.directory.glob("file:*")] == []


def test_name_that_is_not_encoded_gets_no_ticket(cluster: Cluster, name: str) -> None:
    with pytest.raises(sqlite3.OperationalError, match="pagegate_uri"):
        connect("file:who?me?vfs=pagegate")
    # SQLite removes the fragment before any VFS or extension sees the URI.
    with pytest.raises(sqlite3.OperationalError, match=r"pagegate_uri.*after a #"):
        connect("file:lobby#1?vfs=pagegate").execute("SELECT pagegate_flush()")


@pytest.mark.parametrize(
    "template",
    ["{}", "{}/a%2Fb", "{}%00x", "{}#1", "{}?a=b&mode=ro", "//{}", "{} é+@:;", "{:x<255}"],
)
def test_built_uri_names_the_same_database_in_every_driver(
    cluster: Cluster, name: str, template: str
) -> None:
    name = template.format(name)
    uri = query_value(connect(":memory:"), "SELECT pagegate_uri(?)", name)
    uri += f"&cluster={quote(str(cluster.config_path))}"
    connect(uri).execute("CREATE TABLE t AS SELECT 'sqlite3' AS v")
    with create_engine(f"sqlite:///{uri}&uri=true").connect() as connection:
        connection.execute(text("INSERT INTO t VALUES ('SQLAlchemy')"))
        connection.commit()
        assert connection.scalar(text("SELECT pagegate_wait(pagegate_flush())")) == 1
    assert cluster.recover_rows(name, "SELECT v FROM t") == ["sqlite3", "SQLAlchemy"]


def test_invalid_name_has_no_uri(cluster: Cluster) -> None:
    with pytest.raises(sqlite3.OperationalError, match="control character"):
        connect(":memory:").execute("SELECT pagegate_uri(?)", ["user/alice\0x"])


def open_in_other_process(cluster: Cluster, uri: str) -> str:
    """Returns the error message of the open, which is empty if it succeeded."""
    script = f".load {cluster.library}\n.open {uri}\n"
    return cluster.run_program(["sqlite3", "-bail"], script, check=False).stderr


@pytest.mark.parametrize("uses_reopen", [False, True])
def test_higher_epoch_reaches_the_store(cluster: Cluster, name: str, uses_reopen: bool) -> None:
    uri = cluster.build_uri(name)
    previous = connect(f"{uri}&epoch=5")
    previous.execute("CREATE TABLE t AS SELECT 5 AS v")
    if uses_reopen:
        assert query_value(previous, "SELECT pagegate_reopen(?, 9)", name) == 1
    db = connect(uri if uses_reopen else f"{uri}&epoch=9")
    assert get_error_name(previous, "SELECT * FROM t") == STOPPED

    assert "epoch 7 is below the database's epoch 9" in open_in_other_process(
        cluster, f"{uri}&epoch=7"
    )
    with pytest.raises(sqlite3.OperationalError, match="epoch 7 is below"):
        connect(f"{uri}&epoch=7")
    with pytest.raises(sqlite3.OperationalError, match="epoch 7 is below"):
        db.execute("SELECT pagegate_reopen(?, 7)", [name])
    connect(f"{uri}&epoch=9").execute("INSERT INTO t VALUES (9)")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT v FROM t") == ["5", "9"]


def test_delete_by_a_previous_owner_fails(cluster: Cluster, name: str) -> None:
    db = connect(f"{cluster.build_uri(name)}&epoch=9")
    result = cluster.run_program([cluster.binary, "delete", name, "--epoch=5"], check=False)
    assert result.returncode == 1 and "epoch 5 is below" in result.stderr
    db.execute("CREATE TABLE t (v)")
    wait_for_durability(db)
    cluster.run_command("delete", name, "--epoch=9")
    assert cluster.run_command("list", name) == ""


def test_reopen_keeps_an_epoch_that_the_uri_did_not_state(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name)
    assert open_in_other_process(cluster, f"{uri}&epoch=5") == ""
    db = connect(uri)
    assert open_in_other_process(cluster, f"{uri}&epoch=6") == ""
    wait_until(lambda: get_error_name(db, "SELECT pagegate_flush()") == STOPPED)
    with pytest.raises(sqlite3.OperationalError, match="epoch 5 is below"):
        connect(":memory:").execute("SELECT pagegate_reopen(?)", [name])
