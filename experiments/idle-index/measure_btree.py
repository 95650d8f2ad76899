#!/usr/bin/env python3
"""Stores the entries of idle databases in SQLite, as an embedded B-tree would hold them.

Usage: measure_btree.py DIRECTORY ENTRY_COUNT. See journal/idle-index.md.
"""

import hashlib
import os
import random
import sqlite3
import sys
import tempfile
import time
from pathlib import Path

BATCH_LENGTH = 32_768
ENTRY = bytes(85)


def count_written_bytes() -> int:
    return int(Path("/proc/self/io").read_text().split()[3])


def build_row(number: int) -> tuple[bytes, int, str]:
    name = f"game/{number // 500}/match-{number}"
    digest = hashlib.sha256(name.encode()).digest()
    return digest[:16], int.from_bytes(digest[:2], "big") >> 6, name


def main() -> None:
    count = int(sys.argv[2])
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        connection = sqlite3.connect(f"{directory}/index.db")
        connection.executescript(
            """PRAGMA journal_mode = WAL; PRAGMA cache_size = -65536;
            CREATE TABLE entry (id BLOB PRIMARY KEY, body BLOB) WITHOUT ROWID;
            CREATE TABLE name (shard, name, id, PRIMARY KEY (shard, name)) WITHOUT ROWID;"""
        )
        for first in range(0, count, BATCH_LENGTH):
            rows, before = sorted(map(build_row, range(first, first + BATCH_LENGTH))), count_written_bytes()
            with connection:
                connection.executemany("INSERT INTO entry VALUES (?, ?)", [(row[0], ENTRY) for row in rows])
                connection.executemany("INSERT INTO name VALUES (?2, ?3, ?1)", rows)
            last_bytes = (count_written_bytes() - before) // BATCH_LENGTH
        keys, start_s = [build_row(random.randrange(count))[:1] for _ in range(20_000)], time.process_time()
        assert all(connection.execute("SELECT body FROM entry WHERE id = ?", key).fetchone() for key in keys)
        lookup_us = (time.process_time() - start_s) / len(keys) * 1e6
        file_bytes = os.path.getsize(f"{directory}/index.db") // count
        print(f"for each entry: {file_bytes} bytes stored, {count_written_bytes() // count} written,", end=" ")
        print(f"{last_bytes} in the last batch; a lookup takes {lookup_us:.1f} us of CPU")


if __name__ == "__main__":
    main()
