#!/usr/bin/env python3
"""Runs the `console` blocks of the manual's pages, with the programs from PATH.

Each page gets a new directory, a `cluster up` in its subdirectory `data`, and a shell. A line that
starts with "$ " is a command, and "> " continues it. The other lines are the standard output that
the page's commands must print, in which "..." matches any text.
"""

import doctest
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGE_TIMEOUT_S = 180
PARALLEL_PAGE_COUNT = 3
START_CLUSTER = """
mkfifo ready
pagegate cluster up --data-dir data >ready &
exec 3<ready
read -r -u 3
export PAGEGATE_CLUSTER=data/cluster.toml
"""


def parse_page(page: Path) -> tuple[str, str]:
    """Returns the commands of `page`, and their expected output."""
    blocks = re.findall(r"^```console\n(.*?)^```$", page.read_text(), re.DOTALL | re.MULTILINE)
    lines = "".join(blocks).splitlines(keepends=True)
    commands = "".join(line[2:] for line in lines if line.startswith(("$ ", "> ")))
    return commands, "".join(line for line in lines if not line.startswith(("$ ", "> ")))


@contextmanager
def start_shell(script: str, directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `script` in `directory`, and kills its process group on exit."""
    with (directory / "stdout").open("w") as stdout, (directory / "stderr").open("w") as stderr:
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=stderr,
            start_new_session=True,
        )
    try:
        yield shell
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        shell.wait()


def run_page(page: Path) -> str:
    """Returns a description of the failure of the examples in `page`, or an empty string."""
    commands, expected = parse_page(page)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        directory = Path(name)
        (directory / "workloads").symlink_to(ROOT / "workloads")
        with (
            start_shell(START_CLUSTER + commands, directory) as shell,
            suppress(subprocess.TimeoutExpired),
        ):
            shell.wait(PAGE_TIMEOUT_S)
        output, errors = ((directory / stream).read_text() for stream in ("stdout", "stderr"))
    is_equal = doctest.OutputChecker().check_output(expected, output, doctest.ELLIPSIS)
    if shell.returncode == 0 and is_equal:
        return ""
    return (
        f"{page}: exit status {shell.returncode}\n"
        f"Expected:\n{expected}Printed:\n{output}Standard error:\n{errors}\n"
    )


def main() -> None:
    candidates = [Path(name) for name in sys.argv[1:]] or sorted(ROOT.glob("docs/*.md"))
    pages = [page for page in candidates if parse_page(page)[0]]
    with ThreadPoolExecutor(PARALLEL_PAGE_COUNT) as pool:
        failures = "".join(pool.map(run_page, pages))
    if failures or not pages:
        sys.exit(failures or "No page has a console block")
    print(f"The examples of {len(pages)} pages work.")


if __name__ == "__main__":
    main()
