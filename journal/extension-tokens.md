# The extension's tickets name a transaction

## Problem

`pagegate_ticket()` covered "every write whose success a caller has seen". A VFS cannot see that: a driver returns a `RETURNING` row and ignores the
failed commit. So the extension [inspected statements](extension-tickets.md), their counters and private fields to guess whether a rollback was hidden, and
repaired SQLite's own bugs along the way. That took 22 bug files and left ten known issues, half of them caused by the repairs. The ticket for the
token of an explicit `ROLLBACK` was still durable.

## Options

| Option | Result |
|---|---|
| Keep inspecting | Each fix exposed another variant. 3,586 lines. |
| A ticket covers what SQLite committed, without a token | A prototype reported ignored rollbacks as durable in `test_requests.py`. |
| **A token names one transaction, and the VFS records its outcome** | Chosen. 1,863 lines. The outcome needs only the RESERVED lock, `COMMIT_PHASETWO` and the unlock. |

A token is the ticket of the commits before its transaction, and the number of one byte in a table of the process. The prototype kept a whole ticket for each of
65,536 tokens, which is two seconds at 30,000 commits/s. One byte allows 4 million. The numbers start at random, so another process's token is unknown.

## A read before the driver's `BEGIN`

The ticket of `pagegate_generation()` used to cover every commit up to the call of `pagegate_ticket`. In Python's default mode, `SELECT gold, pagegate_generation() ...; UPDATE ...; COMMIT`
is two transactions. With tokens, its ticket was `durable` during a stall while the update was pending. A line in the manual had seemed enough, and was not.

| Option | Result |
|---|---|
| Rename the function, and make the old name an error | Built and reverted. It breaks every correct program, and a renamed program has the same false ticket. |
| Refuse a token in an autocommit read | It breaks the correct reads. |
| Let a read's ticket cover the later commits | A poll may never catch up, and a later write that is rolled back unseen is still reported as durable. |
| **An autocommit read's token fails once the connection's next write has ended without a token** | Chosen. A correct read gets that error too if such a write precedes its ticket; it can take the ticket in its own statement. |

A write's token is not ended in that way, so a program still has to read one in each of its write transactions.

## What a VFS cannot see

The end of a transaction that has not written makes no call if it holds no lock, or if a cursor keeps its lock. I looked for any other trace in
`sqlite3RollbackAll`: the hooks belong to the driver, a virtual table gets `xRollback` only after a write, and no call tells whether a savepoint exists.
Each ambiguous case is therefore an error. The first three were found by reading the prototype.

| Case | Without a rule | Rule, and its cost |
|---|---|---|
| `BEGIN`, token, `ROLLBACK`, and then another transaction | The token gets the next transaction's ticket | The token takes the SHARED lock. A write after it cannot wait for another writer, as after any read. |
| Token, `SQLITE_BUSY` at the write lock, `ROLLBACK` beside a cursor, and then another transaction | The same, for a refused write | The refusal ends the token for good, also if the write is repeated in the same transaction. Its error does not claim a rollback. |
| The refusal comes first, and then the token | A ticket for a read | `pagegate_generation()` gives `SQLITE_BUSY`. If the refused transaction held no lock, the connection's next explicit transaction can get that error once. |
| SQLite rolls back by itself beside a cursor, and the program then reads a token | A ticket for a read | An error until `BEGIN`, or until the cursor closes |
| `PRAGMA journal_mode` takes and releases RESERVED inside a transaction | "Rolled back", for a write that then commits | An unlock while `sqlite3_txn_state` shows a read is no rollback. |

## A full backlog

The write lock is the last point at which `SQLITE_BUSY` is safe, but the commit's size is not known there. A commit that does not fit then waits, whatever
the busy timeout. Only the chosen option was built.

| The lock needs | Consequence |
|---|---|
| One free page, as in the prototype | Rows of 100 KB almost never leave less than that, so a stall blocks the driver instead of refusing it. |
| The size of the previous commit | A rare large commit still blocks. |
| Nothing; a commit may exceed the limit | The limit is no longer a bound. |
| **As much as the database's backlog already holds** | No state. No commit of up to half the limit waits for it. The price is that refusals begin at half the limit. |

## What stayed, and how

- **A `CHECK` constraint cannot fence.** Before 3.55, `SQLITE_DIRECTONLY` applies there only to deterministic functions, so `pagegate_reopen` and `pagegate_close` are
  declared so on those versions. I had [rejected that](bugs/extension-check-constraint.md), because a constant term of a `WHERE` runs early. The alternative without
  inspection, a refusal in any transaction, breaks `SELECT pagegate_close(name) FROM room`.
- **No stale read under a cursor.** The `xFetch` check is enough; the interrupt of lock holders is gone.
- **The page size and data version before the first read.** The open shows SQLite the header without a lock, and runs no `SELECT`. The placeholder schema caused three known
  issues. Its purpose is lost: from 3.49 on, a stopped connection that has never read its schema cannot run `pagegate_reopen`.

## Checks

A seeded test runs overlapping statements through the C API on a local file and on pagegate, compares every result, and compares each token with SQLite's commit and
rollback hooks. With 30 seeds, six differed on 3.40.1, and none on 3.55. I suspected the VFS. Minimizing them gave two causes:

- The local run had a constant in place of `pagegate_generation()`. Any function call makes SQLite use a statement journal.
- 3.40.1 lets a write resume after its transaction was rolled back. It then changes cached pages without a lock, and the result depends on what the cache kept. One such
  sequence corrupts both files. The test no longer resumes those statements.

After that, 300 seeds were equal on 3.40.1. `test_requests.py` had reached a "lossy stop" only through hidden rollbacks, which no longer stop anything. It now commits during each fence.

## CPU

Microseconds of process CPU for each commit with its ticket; 2,000 databases, 25 ms, 32 idle AMD EPYC cores, and four or five configurations at a time. Old is 721e771 and new is
92562c3, which also has the flusher's credits. Each cell has the three alternating runs. The host took 32 s of CPU from the old third run and 359 s from the new one, so those decide nothing.

| Driver, and statements in a transaction | `:memory:`, old | Old | `:memory:`, new | New | Old ratio | New ratio |
|---|---|---|---|---|---|---|
| Python, 3, at 10,000/s | 23, 24, 30 | 69, 69, 80 | 25, 25, 30 | 71, 75, 81 | 3.05, 2.89, 2.63 | 2.86, 2.99, 2.71 |
| `better-sqlite3`, 3 | 22, 22, 27 | 62, 57, 71 | 23, 22, 26 | 62, 63, 76 | 2.89, 2.53, 2.64 | 2.72, 2.83, 2.89 |
| Python, 600, at 300/s | 1,212, 1,181, 1,565 | 1,971, 2,018, 2,536 | 1,358, 1,540, 1,569 | 2,093, 2,142, 2,653 | 1.63, 1.71, 1.62 | 1.54, 1.39, 1.69 |
| `better-sqlite3`, 600 | 1,009, 1,086, 1,222 | 1,647, 1,547, 2,059 | 970, 1,050, 1,227 | 1,675, 1,809, 2,175 | 1.63, 1.42, 1.68 | 1.73, 1.72, 1.77 |

**The goal of 1.5 is missed, and the rewrite gained nothing here.** I had expected the prototype's gain, but that came from connections with 100 cached statements, which the old code
walked. These have six. Each change by itself, on small transactions:

| Variant | Python | `better-sqlite3` |
|---|---|---|
| New | 70.9, 74.9, 81.2 | 61.6, 63.1, 75.6 |
| Without the cached prefix of a token and the poll without a clone | 71.8, 76.9, 83.6 | 65.2, 68.9, 79.1 |
| With `frame_delay = "2ms"`; not the default | 65.3, 68.5, 76.6 | 54.0, 59.1, 71.2 |

The first is lower in all six pairs, but the variants ran in a second group whose baselines were also 1 to 2 µs higher in the quiet runs, so it is not a proven gain. A delay of 2 ms adds 0.6 to 0.8 ms to the median
ticket, and does not reach the goal either.

The goal allows Python 12.5 µs above its 25. In the two quiet runs, the 46 to 50 µs above that baseline are:

| Part | µs | How it was measured |
|---|---|---|
| Two more statements, and glibc's mutexes once a process has a second thread | 8 to 9 | [The baseline with both](../experiments/extension-cpu) took 32.8 and 34.3. That alone is a ratio of 1.3 to 1.4. |
| The rest of the driver's thread: locks, journal, patches and prefetching | 15 to 18 | The thread's time less that baseline. In a profile, no function of the extension has more than 2.3% of the process. |
| The flusher | 23 | The process less that thread. It sends a frame of ten commits to three nodes in each millisecond, and wakes for their replies. |

So the flusher at low rates comes first, and even a free one would leave a ratio of 1.9.
