# The extension's tickets fail closed

## Problem

With default settings, 0.1.0 gave a durable ticket for a write that was not in the database, in two ways.

1. `better-sqlite3` ran 200 autocommit `INSERT ... RETURNING` through `.get()` in a 12 s stall: no error, 200 durable tickets, 198 rows.
   SQLite returns the row first and commits in `sqlite3_reset`, whose result drivers ignore. An open cursor on another connection had
   the same effect without any fault.
2. A commit was lost in a partition, another request called `pagegate_reopen`, and an `AsyncSession` then took its ticket on a
   connection of the new generation. The record of each thread's last transaction could not help: a thread is not a request.

The chaos driver had missed both, because it used explicit transactions, fetched every row, and took each ticket on the same connection.

## Which rollback discards a result

The driver owns the hooks and the trace callback, so the VFS can only inspect the connection when it sees an unlock without a commit.
Stopping the generation at every such unlock would turn each UNIQUE error into an outage.

| Signal | Result |
|---|---|
| A running write has `sqlite3_data_count` > 0 | Right for a reset. SQLite 3.40 clears the row as the next step begins, so it misses a statement that is stepped to its end. That error is reported, but another autocommit write that succeeded meanwhile on the connection is rolled back with it, silently. |
| `sqlite3_total_changes` has moved since the lock | Triggers and FTS5 move it inside a statement that then fails normally. Not built. |
| The extension itself refused the commit | Misses a deferred foreign key, `OR ROLLBACK` in another statement, and a later `BEGIN` and `ROLLBACK`. Not built. |
| **The statement's `VM_STEP` counter has moved since the lock, or it has a row, or it is no longer the only running write** | Chosen. SQLite adds to that counter only when a step returns. |

The counter also moves when a step finds a changed schema and compiles the statement again under the same lock, so it is ignored if the
reprepare counter has moved too. The cost is one walk of the connection's statements for each write that begins in autocommit mode.

I first thought that `RETURNING` was the whole kind. Reading `sqlite3VdbeHalt` gave four more instances, each now a test that fails on 0.1.0:

- A writable blob handle commits in `sqlite3_blob_close`.
- While any write statement is running, later autocommit writes of the connection return success and commit only with it. The running
  statement can be on a temporary table.
- `PRAGMA incremental_vacuum` is such a statement, although it has no columns. My first version missed it.
- A ticket on *another* connection resolved while the cursor was still open. It now waits for that commit through the busy handler.
  A review then found that a reader who waits blocks that very commit, which stopped the generation. It now gets `SQLITE_BUSY` at once.
  A ticket would be wrong if the reader is the request that holds the returned rows.

I could not tell a reset from a final step in SQLite 3.55, so a deferred foreign key stops the generation even if the driver reports it.

A later attempt compared the two in a rollback hook, for a deferred foreign key and for an interrupt: seven counters of the statement, four of the connection, its error code, `total_changes`,
`stmt_busy` and `data_count`. All are equal on 3.53.2 and 3.55. On 3.40.1 only `data_count` differs, with the gap in the table. Deciding afterwards fails too: the step of an interrupt adds nothing to `VM_STEP`,
and a driver can finalize the statement before the extension's next call. So a reported error cannot be told from an ignored one, and the stop stays.

## Avoiding the stop

| Cause of the refusal | Options | Choice |
|---|---|---|
| A full backlog | Refuse at the busy timeout and stop; wait | Wait. The stall's 200 inserts then give 200 rows. `durability_timeout` bounds the wait. |
| A reader's lock | Wait; give readers snapshots, as WAL does; stop | Stop. The reader may be on the same thread, so a wait can deadlock. Snapshots need the old version of each written page for each open reader, and would change when `SQLITE_BUSY` occurs for every program. They were not built, and are the better answer if this stop turns out to be common. |

The stop flushes the earlier commits first, so their tickets still resolve.

## Tickets after a loss

| Option | Result |
|---|---|
| A record for each thread, whose next ticket fails once (0.1.0) | Wrong for coroutines and thread pools, and an unrelated request consumed the error. |
| Fail plain tickets for some time after a reopen | A suspended request outlasts any time. |
| **Fail plain tickets for the life of the process, and add `pagegate_ticket(generation)`** | Chosen. A reopen that finds every commit in the log restores the plain form. |

`pagegate_generation()` is an error outside a transaction. Otherwise `pagegate_ticket(pagegate_generation())` would be the obvious
workaround, and would bring the defect back. An open cursor with returned rows counts as a loss at a reopen or a close, because its
reset may come after the caller's ticket.

JDBC drivers take the ticket after `COMMIT; BEGIN IMMEDIATE`, which 0.1.0 refused. The VFS sees no write until the commit, and no journal
at all in `MEMORY` mode, so the extension reads the journal's first byte through `SQLITE_FCNTL_JOURNAL_POINTER`. A contentless FTS5 table
writes no page until the commit, and `total_changes` covers that.

## Names

| Input | What the extension sees | Remedy |
|---|---|---|
| A driver that does not parse the URI | A local path with `file:` or `vfs=pagegate` | The open fails. |
| `a%252Fb` in SQLAlchemy, which decodes once more | `a/b`, a valid name | None is possible. `pagegate_uri` uses hexadecimal, which no layer decodes. |
| `alice%00x` | `alice`, a valid name | The same; `pagegate_uri` refuses the NUL. |
| `file:lobby#1?vfs=pagegate` | The local file `lobby`, with no parameter | The same. No ticket is issued for it, and the error names the `#`. |

SQLite parses the URI before it calls any VFS, and does not keep the text. The size of its allocation would reveal a removed fragment,
but not a `%00`, and relies on private details, so I did not use it.

## Checks

Of the 34 new cases for discarded writes, URIs, epochs and the refusal counter that I ran against the 0.1.0 build, 33 failed. The other
requires that an ordinary error does not stop the generation. `test_requests.py` runs seeded requests against a stock database.
With plain tickets only, 0.1.0 fails its first seed: rows whose insert had succeeded are missing.
