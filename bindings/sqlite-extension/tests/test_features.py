"""Pragmas, attached databases and other SQLite features."""

import itertools
import random
import resource
import signal
import sqlite3
import sys
from pathlib import Path

import pytest

from support import Cluster, connect, get_error_name, query_value, wait_for_durability, wait_until

JOURNAL_MODES = ["DELETE", "TRUNCATE", "PERSIST", "MEMORY", "WAL", "OFF"]
SETTINGS = list(itertools.product(JOURNAL_MODES, ["NORMAL", "EXCLUSIVE"], ["OFF", "FULL"]))
SELECT_ROWS = "SELECT k || ':' || length(v) || ':' || substr(v, 1, 8) FROM t ORDER BY k"


def generate_transaction(generator: random.Random) -> str:
    def generate_write() -> str:
        start, count = generator.randrange(200), generator.randrange(1, 60)
        if generator.random() < 0.4:
            return f"DELETE FROM t WHERE k BETWEEN {start} AND {start + count}"
        value = f"printf('%.*c', {generator.randrange(6000)}, '{generator.choice('abcdef')}')"
        keys = ", ".join(f"({key})" for key in range(start, start + count))
        return f"REPLACE INTO t SELECT column1, '-' || {value} FROM (VALUES {keys})"

    if generator.random() < 0.1:
        return f"PRAGMA page_size = {generator.choice([512, 4096, 16384])}; VACUUM"
    savepoint_end = generator.choice(["RELEASE s", "ROLLBACK TO s"])
    end = generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])
    steps = ["BEGIN", generate_write(), "SAVEPOINT s", generate_write(), savepoint_end]
    return "; ".join([*steps, generate_write(), end])


@pytest.mark.parametrize(("journal_mode", "locking_mode", "synchronous"), SETTINGS)
def test_random_transactions_equal_stock_sqlite(
    cluster: Cluster, name: str, journal_mode: str, locking_mode: str, synchronous: str
) -> None:
    generator = random.Random(journal_mode + locking_mode + synchronous)
    stock, connections = connect(":memory:"), [connect(cluster.build_uri(name)) for _ in range(2)]
    auto_vacuum = generator.choice(["NONE", "FULL"])
    for db in [stock, connections[0]]:
        db.executescript(
            f"PRAGMA auto_vacuum = {auto_vacuum}; CREATE TABLE t (k INTEGER PRIMARY KEY, v);"
            "CREATE INDEX i ON t (substr(v, 1, 50))"
        )
    for db in connections:
        assert query_value(db, f"PRAGMA locking_mode = {locking_mode}") == "normal"
        expected_mode = "delete" if journal_mode in ["WAL", "OFF"] else journal_mode.lower()
        assert query_value(db, f"PRAGMA journal_mode = {journal_mode}") == expected_mode
        db.executescript(
            f"PRAGMA synchronous = {synchronous}; PRAGMA mmap_size = 268435456;"
            "PRAGMA cache_size = 10; PRAGMA secure_delete = OFF"
        )
    for _ in range(30):
        script = generate_transaction(generator)
        stock.executescript(script)
        generator.choice(connections).executescript(script)
        expected = stock.execute(SELECT_ROWS).fetchall()
        assert generator.choice(connections).execute(SELECT_ROWS).fetchall() == expected
    wait_for_durability(connections[0])
    cluster.run_command("export", name, str(Path("copy.db").absolute()))
    assert list(connect("copy.db").iterdump()) == list(stock.iterdump())
    assert cluster.recover_rows(name, SELECT_ROWS) == [row for (row,) in expected]


def test_declined_pragma_answers_the_current_mode(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.execute("PRAGMA journal_mode = MEMORY")
    for pragma in ["journal_mode = wal", "main.JOURNAL_MODE = 'Of'", "journal_mode('w')"]:
        cursor = db.execute(f"PRAGMA {pragma}")
        assert (cursor.description[0][0], cursor.fetchall()) == ("journal_mode", [("memory",)])


def test_new_connection_reports_the_page_size(cluster: Cluster, name: str) -> None:
    connect(cluster.build_uri(name)).executescript("PRAGMA page_size = 8192; CREATE TABLE t (v)")
    reader = connect(cluster.build_uri(name) + "&mode=ro")
    assert query_value(reader, "PRAGMA page_size") == 8192
    assert get_error_name(reader, "INSERT INTO t VALUES (1)") == "SQLITE_READONLY"


def test_connection_opens_while_another_holds_the_lock(cluster: Cluster, name: str) -> None:
    writer = connect(cluster.build_uri(name))
    writer.executescript("BEGIN EXCLUSIVE; CREATE TABLE t AS SELECT 1")
    reader = connect(cluster.build_uri(name))
    writer.execute("COMMIT")
    assert query_value(reader, "SELECT * FROM t") == 1


@pytest.mark.parametrize("page_size", [512, 16384, 65536])
def test_open_during_a_commit_gets_the_page_size(
    cluster: Cluster, name: str, page_size: int
) -> None:
    writer = connect(cluster.build_uri(name))
    writer.executescript(f"PRAGMA page_size = {page_size}; CREATE TABLE t (v); BEGIN EXCLUSIVE")
    db = connect(cluster.build_uri(name), 0)
    writer.execute("INSERT INTO t VALUES (1)").execute("COMMIT")
    assert query_value(db, "PRAGMA page_size") == page_size
    assert len(db.serialize()) == 2 * page_size
    assert query_value(db, "SELECT v FROM t") == 1


def test_database_with_a_malformed_schema_opens_for_repair(cluster: Cluster, name: str) -> None:
    script = "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE TABLE t {}'"
    connect(cluster.build_uri(name)).executescript(f"CREATE TABLE t (v); {script.format('(')}")
    connect(cluster.build_uri(name)).executescript(script.format("(v)"))
    assert query_value(connect(cluster.build_uri(name)), "SELECT count(v) FROM t") == 0


def test_paths_and_temporary_data_stay_local(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    name_count = cluster.run_command("list").count("\n")
    db.executescript(
        """
        ATTACH 'local.db' AS local; CREATE TABLE local.l AS SELECT 'local' AS v;
        BEGIN; CREATE TEMP TABLE scratch AS SELECT v FROM l;
        CREATE TABLE t AS SELECT v FROM scratch; COMMIT;
        VACUUM; VACUUM INTO 'copy.db'
        """
    )
    assert sorted(path.name for path in Path().iterdir()) == ["copy.db", "local.db"]
    assert query_value(connect("copy.db"), "SELECT v FROM t") == "local"
    assert cluster.run_command("list").count("\n") == name_count
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT name FROM sqlite_schema") == ["t"]


@pytest.mark.parametrize("options", ["", "&immutable=1", "&nolock=1", "&cache=shared"])
def test_remote_database_cannot_be_attached(cluster: Cluster, name: str, options: str) -> None:
    for db in [connect(cluster.build_uri(name)), connect(":memory:")]:
        for target in [name, f"{name}-new"]:
            for sql in ["ATTACH ? AS other", "VACUUM INTO ?"]:
                assert get_error_name(db, sql, cluster.build_uri(target) + options) is not None
    assert f"{name}-new" not in cluster.run_command("list")


@pytest.mark.parametrize("pragma", ["synchronous=FULL", "synchronous=OFF", "journal_mode=MEMORY"])
@pytest.mark.parametrize("path", ["local.db", ":memory:"])
def test_write_to_two_databases_is_refused(
    cluster: Cluster, name: str, pragma: str, path: str
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        f"ATTACH '{path}' AS local; PRAGMA {pragma}; CREATE TABLE t (v); CREATE TABLE local.l (v);"
        "BEGIN; INSERT INTO t VALUES (1); INSERT INTO l VALUES (1)"
    )
    assert get_error_name(db, "COMMIT") == "SQLITE_PERM"
    assert query_value(db, "SELECT count(*) FROM l") == 0
    db.execute("INSERT INTO t VALUES (2)")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT * FROM t") == ["2"]


def test_backup_and_blob_interfaces(cluster: Cluster, name: str) -> None:
    source, db, copy = connect("source.db"), connect(cluster.build_uri(name)), connect(":memory:")
    source.executescript("PRAGMA page_size = 1024; CREATE TABLE t AS SELECT zeroblob(3) AS v")
    source.backup(db)
    with db.blobopen("t", "v", 1) as blob:
        blob.write(b"abc")
    source.execute("PRAGMA journal_mode = WAL")
    with pytest.raises(sqlite3.OperationalError, match="permission"):
        source.backup(db)
    db.backup(copy)
    assert query_value(copy, "SELECT v FROM t") == b"abc"
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT hex(v) FROM t") == ["616263"]


def test_change_counter_is_not_part_of_a_commit(cluster: Cluster, name: str) -> None:
    writer, reader = connect(cluster.build_uri(name)), connect(cluster.build_uri(name))
    writer.execute("CREATE TABLE t AS SELECT 2 AS v")
    for value in range(3, 8):
        data_version = query_value(reader, "PRAGMA data_version")
        assert query_value(reader, "PRAGMA data_version") == data_version
        writer.execute("UPDATE t SET v = ?", [value])
        assert query_value(reader, "PRAGMA data_version") != data_version
        assert query_value(reader, "SELECT v FROM t") == value

    # The writer keeps its cache, and a transaction that changes no byte is not a commit.
    state_query = "SELECT pagegate_flush() || ' ' || data_version FROM pragma_data_version"
    state = query_value(writer, state_query)
    writer.executescript("BEGIN; UPDATE t SET v = 8; UPDATE t SET v = 7; COMMIT")
    assert query_value(writer, state_query) == state

    # Each connection writes a header that it has written before, over that of the other.
    for db, user_version in [(writer, 1), (reader, 2), (writer, 1), (reader, 2)]:
        db.execute(f"PRAGMA user_version = {user_version}")
        assert query_value(connect(cluster.build_uri(name)), "PRAGMA user_version") == user_version
    wait_for_durability(writer)
    assert cluster.recover_rows(name, "SELECT * FROM t, pragma_user_version") == ["7|2"]


@pytest.mark.parametrize(
    "pragma", ["", "PRAGMA case_sensitive_like = OFF", "PRAGMA encoding = 'UTF-16le'"]
)
def test_like_prefix_uses_an_index_range(cluster: Cluster, name: str, pragma: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(f"{pragma}; CREATE TABLE player (title TEXT COLLATE NOCASE UNIQUE)")
    [(*_, plan)] = db.execute("EXPLAIN QUERY PLAN SELECT * FROM player WHERE title LIKE 'A%'")
    assert "(title>? AND title<?)" in plan


@pytest.mark.parametrize("argument_count", [2, -1])
@pytest.mark.parametrize(
    ("encoding", "is_creator"),
    [("UTF-8", True), ("UTF-8", False), ("UTF-16le", True), ("UTF-16le", False)],
)
def test_like_of_the_application_is_used(
    cluster: Cluster, name: str, argument_count: int, encoding: str, is_creator: bool
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        f"PRAGMA encoding = '{encoding}'; CREATE TABLE t (v TEXT COLLATE NOCASE UNIQUE)"
    )
    # An index range for the pattern would skip this row.
    db.execute("INSERT INTO t VALUES ('Émile')")
    if not is_creator:
        db = connect(cluster.build_uri(name))
    db.create_function("like", argument_count, lambda pattern, text: pattern == text.lower())
    assert query_value(db, "SELECT count(*) FROM t WHERE v LIKE 'émile'") == 1


@pytest.mark.parametrize("setup", ["pragma", "function"])
def test_schema_is_checked_after_the_setup(cluster: Cluster, name: str, setup: str) -> None:
    connect(cluster.build_uri(name)).executescript(
        "CREATE TABLE t (v); CREATE INDEX administrator ON t (lower(v)) WHERE v LIKE 'adm%'"
    )
    db = connect(cluster.build_uri(name))
    if setup == "pragma":
        db.execute("PRAGMA case_sensitive_like = ON")
    else:
        db.create_function("lower", 1, str.lower)
    with pytest.raises(sqlite3.DatabaseError, match="malformed database schema"):
        db.execute("INSERT INTO t VALUES ('AdmÉ')")


def test_like_pragma_applies_to_a_cached_statement(cluster: Cluster, name: str) -> None:
    db, sql = connect(cluster.build_uri(name)), "SELECT 'a' LIKE 'A'"
    assert query_value(db, sql) == 1
    db.execute("PRAGMA case_sensitive_like = ON")
    assert query_value(db, sql) == 0


def test_like_needs_two_or_three_arguments(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    assert query_value(db, "SELECT like('a!%', 'A%', '!')") == 1
    for arguments in ["", "1", "1, 1, 1, 1"]:
        with pytest.raises(sqlite3.OperationalError, match="wrong number of arguments"):
            db.execute(f"SELECT like({arguments})")


def test_like_with_one_argument_is_an_error_in_a_condition(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript("CREATE TABLE t (v TEXT COLLATE NOCASE UNIQUE); INSERT INTO t VALUES ('a')")
    with pytest.raises(sqlite3.OperationalError, match="wrong number of arguments"):
        db.execute("SELECT * FROM t WHERE like('a%')")


@pytest.mark.parametrize("argument_count", [0, 1, 4, 5, 16, 17])
@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16be"])
@pytest.mark.parametrize("sql", ["SELECT * FROM t WHERE {}", "CREATE TABLE u (v CHECK ({}))"])
def test_like_with_a_wrong_argument_count_does_not_compile(
    cluster: Cluster, name: str, argument_count: int, encoding: str, sql: str
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        f"PRAGMA encoding = '{encoding}'; CREATE TABLE t (v TEXT COLLATE NOCASE UNIQUE)"
    )
    arguments = ", ".join(["'a%'", "v", *["'!'"] * argument_count][:argument_count])
    assert get_error_name(db, sql.format(f"like({arguments})")) == "SQLITE_ERROR"


def test_like_of_the_application_applies_to_a_cached_statement(cluster: Cluster, name: str) -> None:
    db, sql = connect(cluster.build_uri(name)), "SELECT 'a' LIKE 'A'"
    query_value(db, sql)
    db.create_function("like", 2, lambda *_: 7)
    assert query_value(db, sql) == 7


def test_like_of_the_application_takes_any_argument_count(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.create_function("like", -1, lambda *_: 7)
    assert get_error_name(db, "SELECT like(1)") is None


SMALL_VFS_PROGRAM = """
import ctypes, sqlite3, sys
api = ctypes.CDLL("libsqlite3.so.0")
api.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_int)
# The second field is szOsFile. This program opens no file of the default VFS.
api.sqlite3_vfs_find(None)[1] = 16
local = sqlite3.connect(":memory:")
local.enable_load_extension(True)
local.load_extension(sys.argv[1])
sqlite3.connect(sys.argv[2], uri=True).execute("CREATE TABLE t (v)")
"""


def test_default_vfs_may_have_small_files(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name)
    cluster.run_program([sys.executable, "-c", SMALL_VFS_PROGRAM, cluster.library, uri])


def get_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()


def test_large_statement_journal_is_not_kept_in_memory(cluster: Cluster, name: str) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(
        "CREATE TABLE t (v NOT NULL, body); WITH RECURSIVE series (v) AS (VALUES (1) UNION ALL "
        "SELECT v + 1 FROM series WHERE v < 2000) "
        "INSERT INTO t SELECT 0, zeroblob(3000) FROM series; BEGIN; UPDATE t SET v = 2; SAVEPOINT s"
    )
    initial_bytes = get_resident_bytes()
    # The savepoint needs one page of each statement, so SQLite keeps all 31 of them: 240 MiB.
    for row_id in range(31, 2001):
        db.execute("UPDATE t SET v = v + 1 WHERE rowid <= 30 OR rowid = ?", [row_id])
    assert get_resident_bytes() - initial_bytes < 100 << 20
    db.execute("ROLLBACK TO s")
    db.execute("COMMIT")
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT DISTINCT v FROM t") == ["2"]


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le", "UTF-16be"])
@pytest.mark.parametrize(
    "script",
    [
        "BEGIN EXCLUSIVE; CREATE TABLE t (v)",
        "CREATE TABLE t (v); BEGIN EXCLUSIVE",
        "CREATE TABLE t (v); DROP TABLE t; BEGIN EXCLUSIVE; CREATE TABLE t (v)",
    ],
)
@pytest.mark.parametrize("is_stopped", [False, True])
def test_connection_opens_under_a_lock_in_every_encoding(
    cluster: Cluster, name: str, encoding: str, script: str, is_stopped: bool
) -> None:
    db = connect(cluster.build_uri(name))
    db.executescript(f"PRAGMA encoding = '{encoding}'; {script}; INSERT INTO t VALUES ('é')")
    other = connect(cluster.build_uri(name))
    db.execute("COMMIT")
    wait_for_durability(db)
    if is_stopped:
        cluster.recover_rows(name, "SELECT 1")
        wait_until(lambda: get_error_name(db, "SELECT pagegate_flush()") is not None)
    else:
        assert get_error_name(other, "SELECT * FROM v") == "SQLITE_ERROR"
        assert other.execute("SELECT v, name FROM t, sqlite_schema").fetchall() == [("é", "t")]
    control = connect(":memory:") if is_stopped else other
    assert query_value(control, "SELECT pagegate_reopen(?)", name) == is_stopped
    assert query_value(connect(cluster.build_uri(name)), "SELECT v FROM t") == "é"


def test_connection_that_opened_before_the_first_table_finds_its_index(
    cluster: Cluster, name: str
) -> None:
    db, other = connect(cluster.build_uri(name)), connect(cluster.build_uri(name))
    db.execute("CREATE TABLE t (v UNIQUE)")
    assert len(other.execute("PRAGMA index_list(t)").fetchall()) == 1


@pytest.mark.parametrize(("stored", "requested"), [("UTF-8", "UTF-16le"), ("UTF-16be", "UTF-8")])
def test_encoding_stays_after_the_last_table_is_dropped(
    cluster: Cluster, name: str, stored: str, requested: str
) -> None:
    script = "PRAGMA encoding = '{}'; CREATE TABLE t AS SELECT 'é' AS v"
    connect(cluster.build_uri(name)).executescript(f"{script.format(stored)}; DROP TABLE t")
    db = connect(cluster.build_uri(name))
    db.executescript(script.format(requested))
    wait_for_durability(db)
    assert cluster.recover_rows(name, "SELECT * FROM t, pragma_encoding") == [f"é|{stored}"]


@pytest.mark.parametrize("drop", ["", "DROP TABLE old"])
def test_new_connection_reads_a_restored_backup_of_another_encoding(
    cluster: Cluster, name: str, drop: str
) -> None:
    connect(cluster.build_uri(name)).executescript(f"CREATE TABLE old (v); {drop}")
    db, source = connect(cluster.build_uri(name)), connect(":memory:")
    source.executescript("PRAGMA encoding = 'UTF-16'; CREATE TABLE t AS SELECT 'é'")
    source.backup(db)
    assert query_value(db, "SELECT * FROM t") == "é"


OPEN16_PROGRAM = """
import ctypes, sys
api, handle, uri_option = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p(), 17
api.sqlite3_config(uri_option, 1)
import sqlite3
local = sqlite3.connect(":memory:")
local.enable_load_extension(True)
local.load_extension(sys.argv[1])
sqlite3.connect(sys.argv[2], uri=True).execute("CREATE TABLE t (v)")
assert api.sqlite3_open16(f"{sys.argv[2]}\\0".encode("utf-16")[2:], ctypes.byref(handle)) == 0
api.sqlite3_exec(handle, b"SELECT * FROM t", None, None, None)
api.sqlite3_errmsg.restype = ctypes.c_char_p
print(api.sqlite3_errmsg(handle).decode())
"""


def test_open16_reads_a_utf8_database(cluster: Cluster, name: str) -> None:
    arguments = [sys.executable, "-c", OPEN16_PROGRAM, cluster.library, cluster.build_uri(name)]
    message = cluster.run_program(arguments).stdout
    assert message == "not an error\n", message


FILE_LIMIT_PROGRAM = """
import resource, signal, sqlite3, sys
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
local = sqlite3.connect(":memory:")
local.enable_load_extension(True)
local.load_extension(sys.argv[1])
db = sqlite3.connect(sys.argv[2], uri=True)
resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))
db.executescript(f'''
    {sys.argv[3]}; CREATE TABLE t (v, body); BEGIN;
    WITH RECURSIVE series (v) AS (VALUES (1) UNION ALL SELECT v + 1 FROM series WHERE v < 2000)
    INSERT INTO t SELECT v, zeroblob(3000) FROM series;
    SAVEPOINT s; UPDATE t SET v = 0; ROLLBACK TO s''')
print(db.execute("SELECT sum(v = rowid) FROM t").fetchall())
"""


@pytest.mark.parametrize(
    ("pragmas", "is_in_memory"),
    [
        ("PRAGMA temp_store = MEMORY", True),
        ("PRAGMA main.temp_store = 2", True),
        ("PRAGMA journal_mode = MEM; PRAGMA journal_mode = WAL", True),
        ("PRAGMA temp_store = MEMORY; PRAGMA temp_store = DEFAULT", False),
        ("PRAGMA journal_mode = MEMORY; PRAGMA journal_mode = DELETE", False),
    ],
)
def test_statement_journal_in_memory_exceeds_no_file_limit(
    cluster: Cluster, name: str, pragmas: str, is_in_memory: bool
) -> None:
    uri = cluster.build_uri(name, local_file_limit_mib=0)
    arguments = [sys.executable, "-c", FILE_LIMIT_PROGRAM, cluster.library, uri, pragmas]
    result = cluster.run_program(arguments, check=False)
    expected = (0, "[(2000,)]\n") if is_in_memory else (-signal.SIGXFSZ, "")
    assert (result.returncode, result.stdout) == expected


FULL_DIRECTORY_PROGRAM = """
import os, sys
os.environ["SQLITE_TMPDIR"] = sys.argv[3]
import sqlite3
local = sqlite3.connect(":memory:")
local.enable_load_extension(True)
local.load_extension(sys.argv[1])
db = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None)
db.executescript('''
    CREATE TABLE t (v NOT NULL, body); BEGIN;
    WITH RECURSIVE series (v) AS (VALUES (1) UNION ALL SELECT v + 1 FROM series WHERE v < 2000)
    INSERT INTO t SELECT 1, zeroblob(3000) FROM series;
    UPDATE t SET v = v + 1''')
# Each later write to the journal's file gets ENOSPC.
[path] = [it for it in os.scandir("/proc/self/fd") if sys.argv[3] in os.path.realpath(it)]
os.dup2(os.open("/dev/full", os.O_RDWR), int(path.name))
try:
    db.execute("UPDATE t SET v = v + 1")
except sqlite3.Error as error:
    print(error.sqlite_errorname)
db.execute("COMMIT")
db.execute("SELECT pagegate_wait(pagegate_flush())").fetchall()
"""


def test_statement_journal_without_space_fails_one_statement(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name)
    arguments = [
        sys.executable,
        "-c",
        FULL_DIRECTORY_PROGRAM,
        cluster.library,
        uri,
        str(Path.cwd()),
    ]
    assert cluster.run_program(arguments).stdout == "SQLITE_FULL\n"
    assert cluster.recover_rows(name, "SELECT v, count(*) FROM t GROUP BY v") == ["2|2000"]


MEMORY_PROGRAM = """
import os, re, sys
os.environ["SQLITE_TMPDIR"] = "missing"
import sqlite3
local = sqlite3.connect(":memory:")
local.enable_load_extension(True)
local.load_extension(sys.argv[1])
db = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None)
get_peak_kib = lambda: int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
db.executescript('''
    CREATE TABLE tile (id INTEGER PRIMARY KEY, level NOT NULL, body);
    CREATE TABLE player (gold NOT NULL, body);
    WITH RECURSIVE series (v) AS (VALUES (1) UNION ALL SELECT v + 1 FROM series WHERE v < 2000)
    INSERT INTO tile SELECT v, 0, zeroblob(1800) FROM series;
    INSERT INTO player SELECT 0, zeroblob(1800) FROM tile LIMIT 100;
    CREATE TRIGGER reward AFTER UPDATE ON tile WHEN new.level = 2
    BEGIN UPDATE player SET gold = gold + 1; END;
    BEGIN; UPDATE tile SET level = 1; SAVEPOINT s''')
initial_kib = get_peak_kib()
for index in range(1, 2001):
    db.execute("UPDATE tile SET level = 2 WHERE id = ?", (index,))
print((get_peak_kib() - initial_kib) // 1024)
"""


def test_statement_journal_skips_a_missing_directory(cluster: Cluster, name: str) -> None:
    arguments = [sys.executable, "-c", MEMORY_PROGRAM, cluster.library, cluster.build_uri(name)]
    assert int(cluster.run_program(arguments).stdout) < 100
