"""Transfers 30 gold exactly once, and prints the balance only when it is durable.

Usage: trade.py ROOM TRADE_ID
PAGEGATE_EXTENSION is the path of libpagegate_sqlite.so, and PAGEGATE_CLUSTER that of cluster.toml.
After a crash or a failed ticket the outcome is unknown: run it again with the same TRADE_ID.
"""

import os
import sqlite3
import sys
from contextlib import closing
from urllib.parse import quote

SCHEMA = """
CREATE TABLE IF NOT EXISTS player (name TEXT PRIMARY KEY, gold INTEGER CHECK (gold >= 0));
CREATE TABLE IF NOT EXISTS trade (id TEXT PRIMARY KEY);
INSERT OR IGNORE INTO player VALUES ('ada', 100), ('bob', 100);
"""


def transfer_gold(db: sqlite3.Connection, trade_id: str, amount: int) -> tuple[str, str]:
    """Commits locally, and returns the reply and the transaction's token."""
    with db:
        db.execute("BEGIN IMMEDIATE")
        (gold,) = db.execute("SELECT gold FROM player WHERE name = 'ada'").fetchone()
        if db.execute("SELECT 1 FROM trade WHERE id = ?", [trade_id]).fetchone():
            reply = f"ada has {gold} gold"
        elif gold < amount:
            reply = "ada has too little gold"
        else:
            db.execute("INSERT INTO trade VALUES (?)", [trade_id])
            db.execute("UPDATE player SET gold = gold - ? WHERE name = 'ada'", [amount])
            db.execute("UPDATE player SET gold = gold + ? WHERE name = 'bob'", [amount])
            reply = f"ada has {gold - amount} gold"
        (token,) = db.execute("SELECT pagegate_generation()").fetchone()
    return reply, token


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    room, trade_id = sys.argv[1:]
    with closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(os.environ["PAGEGATE_EXTENSION"])

    with closing(sqlite3.connect(f"file:{quote(room)}?vfs=pagegate", uri=True)) as db:
        db.executescript(SCHEMA)
        reply, token = transfer_gold(db, trade_id, 30)
        # A rejection also waits, because it reveals a balance that may not be durable yet.
        db.execute("SELECT pagegate_wait(pagegate_ticket(?))", [token])
        print(reply)


if __name__ == "__main__":
    main()
