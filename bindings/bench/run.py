"""One run of compare.py with Python's sqlite3. The argument is the engine."""

import json
import os
import sqlite3
import sys
import time
from collections import deque
from itertools import cycle, islice
from pathlib import Path

from support import TOKEN, load_extension, query_value, wait_for_durability

ENGINE = sys.argv[1]
HAS_TICKETS = ENGINE == "extension-tickets"
GET_STATUS = "SELECT pagegate_status(pagegate_ticket(?))"
WORKLOAD = json.loads(Path("workload.json").read_text())
SQL = WORKLOAD["sql"]
MOVES = cycle(WORKLOAD["moves"])


class Room:
    def __init__(self, index: int) -> None:
        uri = ":memory:" if ENGINE == "memory" else f"file:room/{index}?vfs=pagegate"
        self.db = sqlite3.connect(uri, uri=True, isolation_level=None)
        self.db.executescript(SQL["schema"])
        # `Connection.execute` creates a cursor and keeps a weak reference to it. With 2,000
        # connections, that causes pauses of about 100 ms.
        self.cursor = self.db.cursor()
        self.event_id = 0

    def commit(self) -> str:
        """Returns the token, if the engine takes tickets."""
        execute = self.cursor.execute
        execute("BEGIN")
        for player_id, text in islice(MOVES, WORKLOAD["moves_per_commit"]):
            _, gold = execute(SQL["select"], (player_id,)).fetchone()
            execute(SQL["update"], (gold + 1, player_id))
            execute(SQL["insert"], (self.event_id, player_id, text))
            self.event_id = (self.event_id + 1) % WORKLOAD["event_count"]
        token = execute(TOKEN).fetchone()[0] if HAS_TICKETS else ""
        execute("COMMIT")
        return token


def apply_load(rooms: list[Room], arrivals: list[tuple[float, int]]) -> dict[str, float]:
    """Starts the commits that are due and polls their tickets, every millisecond."""
    poller = sqlite3.connect(":memory:").cursor()
    pending: deque[tuple[str, float]] = deque()
    latencies_ms = []
    index, start_ms = 0, time.perf_counter() * 1000
    start_cpu_s, start_thread_cpu_s = time.process_time(), time.thread_time()
    while index < len(arrivals) or pending:
        now_ms = time.perf_counter() * 1000 - start_ms
        while index < len(arrivals) and arrivals[index][0] <= now_ms:
            arrival_ms, room_index = arrivals[index]
            token = rooms[room_index].commit()
            if HAS_TICKETS:
                pending.append((token, start_ms + arrival_ms))
            index += 1
        while pending:
            (status,) = poller.execute(GET_STATUS, pending[0][:1]).fetchone()
            if status == "pending":
                break
            assert status == "durable", status
            latencies_ms.append(time.perf_counter() * 1000 - pending.popleft()[1])
        time.sleep(0.001)
    report = {
        "cpu_us": (time.process_time() - start_cpu_s) * 1e6 / len(arrivals),
        "thread_cpu_us": (time.thread_time() - start_thread_cpu_s) * 1e6 / len(arrivals),
    }
    if latencies_ms:
        latencies_ms.sort()
        report["p50_ms"] = latencies_ms[len(latencies_ms) // 2]
        report["p99_ms"] = latencies_ms[len(latencies_ms) * 99 // 100]
    return report


def main() -> None:
    if ENGINE != "memory":
        load_extension(os.environ["PAGEGATE_EXTENSION"])
    rooms = [Room(index) for index in range(WORKLOAD["database_count"])]
    print("opened", flush=True)
    sys.stdin.read()
    apply_load(rooms, WORKLOAD["warmup_arrivals"])
    report = apply_load(rooms, WORKLOAD["arrivals"])
    if ENGINE == "memory":
        digests = [query_value(room.db, SQL["digest"]) for room in rooms]
        print(json.dumps({**report, "digests": digests}))
        return
    for room in rooms:
        wait_for_durability(room.db)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
