"""SQLAlchemy's connection pools, and its own dialect suite."""

import asyncio
import shutil
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar
from xml.etree import ElementTree

import pytest
from sqlalchemy import NullPool, Pool, QueuePool, create_engine, text
from sqlalchemy.exc import OperationalError
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine
from sqlalchemy.orm import Session

from support import (
    PACKAGE_DIRECTORY,
    Cluster,
    connect,
    get_error_name,
    query_value,
    wait_for_durability,
    wait_until,
)

T = TypeVar("T")

WAIT_FOR_DURABILITY = text("SELECT pagegate_wait(pagegate_flush())")
WAIT_FOR_TOKEN = text("SELECT pagegate_wait(pagegate_ticket(:token))")
GET_TOKEN = text("SELECT pagegate_generation()")

# Their fixtures write to the main and to an attached database in one transaction, which is refused.
SUITE_FILTER = "not SameNamedSchemaTableTest and not TableViaSelectTest"


@pytest.mark.parametrize("pool_class", [QueuePool, NullPool])
def test_pool_cannot_hide_a_lost_write(cluster: Cluster, name: str, pool_class: type[Pool]) -> None:
    url = f"sqlite:///{cluster.build_uri(name, durability_timeout='5s')}&uri=true&timeout=120"
    engine = create_engine(url, poolclass=pool_class, pool_pre_ping=True)

    def execute_durably(sql: str) -> None:
        with engine.connect() as connection:
            connection.execute(text(sql))
            connection.commit()
            assert connection.scalar(WAIT_FOR_DURABILITY) == 1

    execute_durably("CREATE TABLE t (v)")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(execute_durably, [f"INSERT INTO t VALUES ({n})" for n in range(100)]))

    with cluster.inject_fault("partition", "--hosts"):
        with engine.begin() as connection:
            connection.execute(text("INSERT INTO t VALUES ('lost')"))
        engine.dispose()
        with pytest.raises(OperationalError, match="stopped"), engine.connect() as connection:
            connection.scalar(WAIT_FOR_DURABILITY)
    engine.dispose()
    with pytest.raises(OperationalError, match="stopped"):
        execute_durably("SELECT 1")

    assert query_value(connect(":memory:"), "SELECT pagegate_reopen(?)", name) == 1
    with engine.begin() as connection:
        connection.execute(text("INSERT INTO t VALUES (100)"))
        token = connection.scalar(GET_TOKEN)
    with engine.connect() as connection:
        assert connection.scalar(WAIT_FOR_TOKEN, {"token": token}) == 1
    rows = cluster.recover_rows(name, "SELECT v FROM t ORDER BY v")
    assert rows == [str(n) for n in range(101)]


def test_reopen_cannot_hide_the_lost_write_of_a_session(cluster: Cluster, name: str) -> None:
    uri = cluster.build_uri(name, durability_timeout="3s")
    url, control = f"sqlite:///{uri}&uri=true", connect(uri)
    control.execute("CREATE TABLE t (v)")
    wait_for_durability(control)
    engines = [create_engine(url, poolclass=pool_class) for pool_class in [QueuePool, NullPool]]
    async_engine = create_async_engine(url.replace("sqlite:", "sqlite+aiosqlite:"))
    sessions: list[Session | AsyncSession] = [*map(Session, engines), AsyncSession(async_engine)]

    async def run_step(session: Session | AsyncSession, step: Callable[[Session], T]) -> T:
        """Runs `step` on a new thread, or on that of the connection of `aiosqlite`."""
        if isinstance(session, AsyncSession):
            return await session.run_sync(step)
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(step, session).result()

    def insert_row(session: Session) -> object:
        session.execute(text("INSERT INTO t VALUES (1)"))
        token = session.scalar(GET_TOKEN)
        session.commit()
        return token

    def wait_for_row(token: object, session: Session) -> object:
        if token is None:
            return session.scalar(WAIT_FOR_DURABILITY)
        return session.scalar(WAIT_FOR_TOKEN, {"token": token})

    async def run_requests() -> None:
        with cluster.inject_fault("partition", "--hosts"):
            tokens = [await run_step(session, insert_row) for session in sessions]
            wait_until(lambda: get_error_name(control, "SELECT pagegate_flush()") is not None)
        assert query_value(control, "SELECT pagegate_reopen(?)", name) == 1
        for engine in engines:
            engine.dispose()
        await async_engine.dispose()
        for session, token in zip(sessions, tokens, strict=True):
            for argument in [None, None, token]:
                with pytest.raises(OperationalError, match="lost"):
                    await run_step(session, partial(wait_for_row, argument))
            token = await run_step(session, insert_row)
            assert await run_step(session, partial(wait_for_row, token)) == 1
            await run_step(session, Session.close)
        await async_engine.dispose()

    asyncio.run(run_requests())
    assert cluster.recover_rows(name, "SELECT count(*) FROM t") == ["3"]


def run_dialect_suite(cluster: Cluster, directory: Path, name: str) -> dict[str, str]:
    """Returns the failure text of each test that ran, which is empty if it passed."""
    directory.mkdir()
    shutil.copy(PACKAGE_DIRECTORY / "tests" / "dialect_suite_plugin.py", directory / "conftest.py")
    (directory / "test_suite.py").write_text("from sqlalchemy.testing.suite import *\n")
    (directory / "setup.cfg").write_text(
        "[tool:pytest]\npython_classes = *Test\n[db]\ndefault = sqlite:///main.db\n"
        "[sqla_testing]\nrequirement_cls = conftest:Requirements\nprofile_file = profiles.txt\n"
    )
    command = [sys.executable, "-m", "pytest", "--quiet", "--tb=line", "--junit-xml=report.xml"]
    command += ["-k", SUITE_FILTER]
    arguments = ["env", f"--chdir={directory}", f"SUITE_DATABASE_NAME={name}", *command]
    result = cluster.run_program(arguments, check=False)
    assert result.returncode in [0, 1], result.stdout + result.stderr
    return {
        f"{case.get('classname')}.{case.get('name')}": "".join(
            child.get("message") or child.tag for child in case
        )
        for case in ElementTree.parse(directory / "report.xml").iter("testcase")
        if case.find("skipped") is None
    }


def test_dialect_suite_equals_stock_sqlite(cluster: Cluster, name: str, tmp_path: Path) -> None:
    """Some tests fail on any SQLite, because the package lacks SQLAlchemy's list of exclusions."""
    stock = run_dialect_suite(cluster, tmp_path / "stock", "")
    remote = run_dialect_suite(cluster, tmp_path / "remote", name)
    passed = [test for test, failure in stock.items() if not failure]
    print(f"{len(passed)} of {len(stock)} tests pass on a local file")
    assert len(passed) > 1000
    assert {test: remote.get(test) for test in passed if remote.get(test) != ""} == {}
    ticket = query_value(connect(cluster.build_uri(name)), "SELECT pagegate_flush()")
    assert int(ticket.split(":")[1]) > 1000, "the suite did not commit to the pagegate database"
    assert cluster.recover_rows(name, "SELECT count(*) FROM sqlite_schema") == ["0"]
