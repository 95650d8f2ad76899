"""Other drivers, and the life of the loading process."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support import (
    PACKAGE_DIRECTORY,
    REPOSITORY_DIRECTORY,
    TIMEOUT_S,
    Cluster,
    connect,
    query_value,
)

PYTHON_PROLOGUE = """
import os, sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.environ["PAGEGATE_EXTENSION"])
loader.close()
def connect():
    return sqlite3.connect(f"file:{sys.argv[1]}?vfs=pagegate", uri=True, isolation_level=None)
"""


def test_library_has_no_sqlite_of_its_own(cluster: Cluster) -> None:
    symbols = cluster.run_program(["nm", "--dynamic", cluster.library]).stdout
    assert re.findall(r"\w*sqlite3\w*", symbols) == [
        "sqlite3_extension_init",
        "sqlite3_pagegatesqlite_init",
    ]
    assert "sqlite3VdbeExec" not in cluster.run_program(["nm", cluster.library]).stdout


def test_shell_flushes_at_exit(cluster: Cluster, name: str) -> None:
    script = f"""
.load {cluster.library}
.open file:{name}?vfs=pagegate
SELECT typeof(load_extension('{cluster.library}'));
PRAGMA journal_mode = WAL;
CREATE TABLE t AS SELECT randomblob(8000000) AS v;
SELECT pagegate_flush();
"""
    *lines, ticket = cluster.run_program(["sqlite3", "-bail"], script).stdout.splitlines()
    assert lines == ["null", "delete"]
    assert cluster.recover_rows(name, "SELECT length(v) FROM t") == ["8000000"]
    db = connect(cluster.build_uri(name))
    assert query_value(db, "SELECT pagegate_status(?)", ticket) == "durable"


def test_shell_survives_disconnects(cluster: Cluster, name: str) -> None:
    steps = (
        f"INSERT INTO t VALUES (randomblob(500000));\n.shell {cluster.binary} fault disconnect\n"
    )
    script = f".load {cluster.library}\n.open file:{name}?vfs=pagegate\nCREATE TABLE t (v);\n"
    script += steps * 10 + "SELECT pagegate_wait(pagegate_flush());"
    assert cluster.run_program(["sqlite3", "-bail"], script).stdout.endswith("1\n")
    assert cluster.recover_rows(name, "SELECT count(*) FROM t") == ["10"]


def test_exit_reports_commits_that_are_not_durable(cluster: Cluster, name: str) -> None:
    program = """
db = connect()
os.system("./pagegate fault stall 300s")
db.execute("CREATE TABLE t (v)")
"""
    try:
        result = cluster.run_program([sys.executable, "-c", PYTHON_PROLOGUE + program, name])
    finally:
        cluster.run_command("fault", "clear")
    assert f'"{name}" were not durable at exit' in result.stderr


@pytest.mark.parametrize("command", ["", "kill -TERM $PPID"])
def test_c_program_commits_in_exit_handlers(cluster: Cluster, name: str, command: str) -> None:
    program, source = Path("program").resolve(), PACKAGE_DIRECTORY / "tests" / "c_program.c"
    cluster.run_program(["cc", source, "-o", program, "-l:libsqlite3.so.0"])
    uri = cluster.build_uri(name, database_backlog_mib=1, durability_timeout="300s")
    result = cluster.run_program([program, uri, cluster.build_uri(f"{name}/2"), command])
    assert result.stdout == result.stderr == ""
    query = "SELECT name FROM event WHERE name <> 'filler'"
    assert cluster.recover_rows(name, query) == ["main", "first", "last"]
    assert cluster.recover_rows(f"{name}/2", query) == ["second"]


def test_killed_process_keeps_a_prefix_with_every_durable_commit(
    cluster: Cluster, name: str
) -> None:
    program = """
db = connect()
db.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; CREATE TABLE t (v)")
for index in range(10**9):
    db.execute("INSERT INTO t VALUES (?), (?)", [2 * index, 2 * index + 1])
    if index == 2000:
        print(db.execute("SELECT pagegate_wait(pagegate_flush())").fetchone()[0], flush=True)
"""
    arguments = [sys.executable, "-c", PYTHON_PROLOGUE + program, name]
    with subprocess.Popen(arguments, env=cluster.environment, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        line = process.stdout.readline()
        process.kill()
    assert (line, process.wait(TIMEOUT_S)) == (b"1\n", -signal.SIGKILL)
    rows = cluster.recover_rows(name, "SELECT v FROM t")
    assert len(rows) >= 4002 and len(rows) % 2 == 0
    assert rows == [str(index) for index in range(len(rows))]


def test_forked_child_gets_an_error(cluster: Cluster, name: str) -> None:
    program = """
if os.fork() == 0:
    connect().execute("CREATE TABLE t AS SELECT 'early child' AS v")
    sys.exit()
assert os.wait()[1] == 0
db = connect()
db.executescript("BEGIN; INSERT INTO t VALUES ('parent')")
if os.fork() == 0:
    for sql in ["SELECT pagegate_flush()", "COMMIT", "SELECT * FROM t", None]:
        try:
            db.execute(sql) if sql else connect()
        except sqlite3.OperationalError as error:
            print(error)
    db.close()
    print(sqlite3.connect(":memory:").execute("SELECT 'local'").fetchone()[0])
    sys.exit()
assert os.wait()[1] == 0
db.execute("COMMIT").execute("SELECT pagegate_wait(pagegate_flush())")
"""
    output = cluster.run_program([sys.executable, "-c", PYTHON_PROLOGUE + program, name]).stdout
    ticket_error, commit_error, read_error, open_error, local_value = output.splitlines()
    assert "was forked" in ticket_error and "was forked" in open_error
    assert commit_error == read_error == "disk I/O error"
    assert local_value == "local"
    assert cluster.recover_rows(name, "SELECT v FROM t") == ["early child", "parent"]


def test_better_sqlite3(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name, database_backlog_mib=1)
    program = (PACKAGE_DIRECTORY / "tests" / "better_sqlite3.js").read_text()
    cluster.run_program(["env", "SQLITE_USE_URI=1", "node", "-", uri, name], program)
    assert cluster.recover_rows(name, "SELECT group_concat(v) FROM t") == ["1,2,5,6"]


def test_example_retries_a_trade_exactly_once(cluster: Cluster, name: str) -> None:
    example = REPOSITORY_DIRECTORY / "examples" / "python" / "trade.py"
    outputs = [
        cluster.run_program([sys.executable, example, name, trade_id]).stdout
        for trade_id in ["first", "first", "second", "third", "fourth"]
    ]
    assert outputs == [f"ada has {gold} gold\n" for gold in [70, 70, 40, 10, "too little"]]
    assert cluster.recover_rows(name, "SELECT * FROM player") == ["ada|10", "bob|190"]


@pytest.mark.parametrize(
    ("language", "command", "name"),
    [
        ("sh", ["sh", "-e"], "room/1"),
        ("python", [sys.executable], "room/2"),
        ("js", ["env", "SQLITE_USE_URI=1", "node"], "room/3"),
    ],
)
def test_manual_snippets(cluster: Cluster, language: str, command: list[str], name: str) -> None:
    manual = Path(REPOSITORY_DIRECTORY, "docs", "sqlite-extension.md").read_text()
    snippets = re.findall(r"^```(\w*)\n(.*?)^```$", manual, re.DOTALL | re.MULTILINE)
    assert {tag for tag, _ in snippets} == {"sh", "python", "js"}
    program = "".join(code for tag, code in snippets if tag == language)
    cluster.run_program(command, program)
    expected = ["ada|10", "bob|20"] if language == "python" else ["ada|10"]
    assert cluster.recover_rows(name, "SELECT * FROM score") == expected


def test_second_copy_of_sqlite_is_refused(cluster: Cluster, name: str) -> None:
    program = """
import ctypes, re, shutil
path = re.search(r"/.*libsqlite3.*", open("/proc/self/maps").read())[0]
other = ctypes.CDLL(shutil.copy(path, "./other-sqlite.so"), os.RTLD_DEEPBIND)
handle, message = ctypes.c_void_p(), ctypes.c_char_p()
other.sqlite3_open(b":memory:", ctypes.byref(handle))
other.sqlite3_enable_load_extension(handle, 1)
library = os.environb[b"PAGEGATE_EXTENSION"]
other.sqlite3_load_extension(handle, library, None, ctypes.byref(message))
print(message.value)
connect().execute("CREATE TABLE t AS SELECT 1")
"""
    output = cluster.run_program([sys.executable, "-c", PYTHON_PROLOGUE + program, name]).stdout
    assert "another copy of SQLite" in output
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["1"]


def test_temporary_files_need_no_writable_directory(cluster: Cluster, name: str) -> None:
    # SQLite selects this directory, and cannot create a file in it.
    Path("removed").mkdir()
    descriptor = os.open("removed", os.O_RDONLY)
    Path("removed").rmdir()
    environment = ["env", f"SQLITE_TMPDIR=/proc/{os.getpid()}/fd/{descriptor}"]
    script = """
PRAGMA cache_size = 10;
CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(1000) AS v FROM generate_series(1, 5000);
VACUUM;
SELECT count(*) FROM (SELECT DISTINCT v FROM t ORDER BY hex(v) LIMIT 4999);
"""
    prologue = f".load {cluster.library}\n.open file:{name}?vfs=pagegate\n"
    for command, stdin in [
        ([str(cluster.binary), "sql", name, "--create"], script),
        (["sqlite3", "-bail"], prologue + script),
    ]:
        assert cluster.run_program([*environment, *command], stdin).stdout == "4999\n"
    os.close(descriptor)
    assert cluster.recover_rows(name, "SELECT count(*) FROM t") == ["5000"]


def run_on_sqlite_build(cluster: Cluster, build_name: str, program: str, name: str) -> None:
    """Runs `program` on one of the builds of install.sh."""
    directory = Path(os.environ["PAGEGATE_SQLITE_BUILDS"], build_name)
    arguments = [sys.executable, "-c", PYTHON_PROLOGUE + program, name]
    cluster.run_program(["env", f"LD_LIBRARY_PATH={directory}", *arguments])


def test_debug_build_of_sqlite_passes_its_assertions(cluster: Cluster, name: str) -> None:
    program = """
db = connect()
db.executescript("PRAGMA journal_mode = MEMORY; CREATE TABLE t AS VALUES (1), (2)")
assert db.execute("SELECT sqlite_compileoption_used('DEBUG')").fetchall() == [(1,)]
cursor = db.execute("SELECT * FROM t WHERE column1 LIKE '%'")
db.execute("INSERT INTO t VALUES (3)")
db = connect()
cursor.close()
db.executescript("BEGIN; SELECT pagegate_generation(); INSERT INTO t VALUES (4); COMMIT")
"""
    run_on_sqlite_build(cluster, "debug", program, name)
    assert cluster.recover_rows(name, "SELECT count(*) FROM t") == ["4"]


def test_build_options_of_sqlite_are_supported(cluster: Cluster, name: str) -> None:
    program = """
connect().executescript("CREATE TABLE t (v)")
connect().executescript("PRAGMA journal_mode = MEMORY; INSERT INTO t VALUES (1)")
# With SQLITE_ENABLE_API_ARMOR, SQLite refuses some calls on a closed connection.
db = connect()
cursor = db.execute("INSERT INTO t VALUES (2), (3) RETURNING pagegate_generation()")
token = cursor.fetchone()
db.close()
del cursor
connect().execute("SELECT pagegate_wait(pagegate_ticket(?))", token)
"""
    run_on_sqlite_build(cluster, "custom", program, name)
    assert cluster.recover_rows(name, "SELECT v FROM t") == ["1", "2", "3"]
