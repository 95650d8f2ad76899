# The loadable SQLite extension

## Problem

The Rust library owns its connection: it sets the pragmas, installs the hooks and reruns a closure. In the extension a
driver owns all three, and the SQLite is the driver's. The promises have to hold from inside the VFS alone.

The options in this table were decided from SQLite's source (3.55), and the losing ones were not built.

| Question | Options | Choice and reason |
|---|---|---|
| How to call the driver's SQLite | rusqlite's `loadable_extension`; a separate workspace; a table of our own | Our own, of 25 entries. The feature would be unified into every crate. The shared VFS calls no SQLite function, so the linker drops the bundled engine; a test checks that with `nm`. |
| Where to open the generation | In `xOpen`; in an automatic extension | The second. `xOpen` cannot tell a main database from `ATTACH` or `VACUUM INTO`, and cannot return a message. An attached remote database would be outside the connection's ticket. |
| `locking_mode=EXCLUSIVE` | Accept; fail; decline | Decline. With it a cached read makes no VFS call, so a stopped generation would keep answering. The price is the change counter; see below. |
| How to decline | Return `SQLITE_OK` from `FCNTL_PRAGMA`; overwrite the value with an unknown mode | Overwrite. With the first, SQLite names the result column after the value, and the VFS would have to track the mode. This depends on SQLite passing its own writable copy; the tests cover 3.40.1 and the version in `better-sqlite3` 12. |
| A refused `COMMIT` | An extended BUSY code, which rolls back; plain `SQLITE_BUSY`, which keeps the transaction | Plain. After a rollback Python's `commit()` does nothing and succeeds, so a retry loop would drop the write and then get a resolved ticket. |
| The last connection closes | Flush and close; keep the generation | Keep it. Otherwise a pool's reconnect fences the next owner, and a pool without idle connections pays for an open each time. `pagegate_close` frees it. |
| A connection after `pagegate_reopen` | Rebind; stay failed | Stay failed. It may have made the lost write, and its next ticket would resolve. |

## A ticket on another connection

This design was replaced, because it was wrong for asyncio; see [extension-tickets.md](extension-tickets.md).

A reviewer ran a default SQLAlchemy `Session(engine)`, which releases its connection at each commit. With a partition and a
`pagegate_reopen` between the commit and `pagegate_ticket()`, the ticket belonged to the new generation and resolved, and the row
was gone. Failing the old connections is not enough, because nothing asks them. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Document `Session(connection)` | The default stays wrong. |
| Fail every ticket after a loss, or each connection's first | The first never clears. With the second, another request can consume the error. |
| Return the lost commit's ticket | `lost` would be a wrong answer for a thread that has since committed in the new generation. |
| A map of threads in the registry's slot | A lock on each transaction, entries of exited threads, and a delete frees the slot. |
| **A thread-local map from database to last transaction; the call fails once** | Chosen: `thread_history.rs`. |

The shared lock and the commit each update one entry, so reads count too. An entry holds the generation's flush counter, not its
pages. Durable entries are dropped when the map is full, so it grows only with pending and lost ones. The cost, one hash lookup for each
lock, commit and ticket, was not measured.

Removing the entry when a ticket is issued would let a loop around `pagegate_wait(pagegate_ticket(), 100)` resolve after a reopen. The
entry is only marked, and the thread's first commit in a later generation drops it, so a repeated write gets no spurious error. I first let
a read drop it too. Two tests failed, because the first statement of a new connection reads the schema, even `SELECT pagegate_ticket()`.
Failing until that commit would never clear on a thread that only reads.
A pooled thread that read a lost commit and took
no ticket fails one later, unrelated call; that is an unknown outcome, which callers already handle.

## What a refused COMMIT leaves behind

Stock SQLite gets BUSY before phase one of a commit. Ours comes at its end, when the size is known, and SQLite has by then
done two things that it does not undo:

- It has incremented the change counter, once per transaction. `ROLLBACK TO` restores the old counter, and the next COMMIT
  keeps it, so other connections would keep a stale cache. Each file now compares the commit sequence, and falsifies the 16
  version bytes when it differs.
- With `auto_vacuum` it has shortened the image, after which `pager.c` allows only a commit or a rollback. The first defence
  compared the header's page count with the file's size, and failed the next commit after a further write. [It missed pages that only SQLite's cache held](false-results-review.md#a-ninth-review-of-a-full-backlog).
  Such a `COMMIT` is now never refused.

## The change counter

With NORMAL locking SQLite rewrites page 1 in every commit, only for the counter. That page was a third of the pages that a
small commit compared, checksummed and sent. The commit sequence already validates caches, so the counter is not needed.

| Option | Result |
|---|---|
| Compare page 1 with the cached copy, and drop it if only the counter differs | Not built. It keeps the cold read, which is most of the cost. |
| Drop the write by a hash of the page, and otherwise write it as it is | Wrong. A rollback would write the connection's private counter, so its SYNC would not be recognized and could be refused. |
| **The same, and write the stored counter in every page 1** | Chosen. A 128-bit XXH3 of the page takes 0.27 us. The 16 version bytes are answered from the connection's own copy. |

A transaction that changes no byte is then no commit, as in the Rust library. The dialect suite's count fell to 1,326,
and its check that the suite had used the remote database changed from "more than the 1,378 tests" to "more than 1,000".

I had argued that no real commit queries the file size, which with an unchanged header marks a rollback. A review found one:
our own check after a refused COMMIT. The repeated COMMIT then waited past the busy timeout. That check no longer counts as a query.

## Assumptions about SQLite

Checked against the bundled source. The tests run on Debian's 3.40.1 and on the version in `better-sqlite3` 12.

| Assumption | Finding |
|---|---|
| The indexes and signatures of the 25 routines | They equal `sqlite3ext.h`. |
| `FCNTL_PDB` and `FCNTL_BUSYHANDLER` reach the file, and the handler's count restarts with each statement | They do. After the handler gives up, it returns 0 until the next step. |
| SQLite keeps its cache exactly if 16 bytes at offset 24 equal its copy | True, and it skips that read under the first lock. It updates the copy when it reads, writes or restores page 1. A wrong copy of ours only discards the cache. |

## SQLAlchemy's dialect suite

Debian's `libpython3.11-testsuite` has no `test_sqlite3`, so the external suite is SQLAlchemy's. The wheel lacks
SQLAlchemy's own exclusions: 78 of 1,456 tests fail on a local file too, so the test compares the two runs. The first run
differed in 16 tests. Two classes write to the main and an attached database in one transaction, which is refused by
design, and one more test met a table that they had left. Without those classes all 1,378 pass. It found no bug.

## CPU

Python, 2,000 databases, 5,000 small commits/s, 25 ms. One run each, at the same time, on a machine with a load average
above 150, so only the first step is clearly above the noise:

| `flusher_thread_count` | `frame_delay` | `:memory:` us | pagegate us | With tickets, us | Ticket p50 ms |
|---|---|---|---|---|---|
| 4 (the library's default on 32 cores) | 250 us | 36.7 | 120.9 | 168.7 | 29.2 |
| 1 | 250 us | 47.0 | 73.4 | 111.5 | 28.5 |
| **1** | **1 ms** | 37.2 | 70.3 | 101.6 | 29.0 |
| 1 | 2 ms | 41.4 | 65.2 | 90.5 | 30.4 |

I expected the rollback journal and page 1 to dominate. With the library's defaults, 59% of the samples were in the flusher
threads, two thirds of them in the kernel, because nearly every commit had its own frame and wake-ups. The extension
therefore defaults to one thread and 1 ms. 2 ms costs too much of the 5 ms latency budget.

Later runs use the shared benchmark of [node-binding.md](node-binding.md#speed), at 10,000 small commits/s on a busy machine.

| Change | Before | After |
|---|---|---|
| No page 1 in a commit, together with the core's prefetching: Python, whose baseline took 39, 43, 46 | 86, 88, 76 | 67, 82, 68 |
| The same with `better-sqlite3` and one database, where prefetching gains nothing; baseline 12, 11, 13 | 25, 23, 24 | 21, 24, 21 |
| The first row with tickets, and one hash map in place of a B-tree and two locks to find a ticket's database (2.1 us of the profile) | 86, 100, 86 | 80, 89, 76 |
| mimalloc, with `better-sqlite3`; not kept | 64, 61 | 66, 58 |

The ticket p99 in Python was 108 to 156 ms before and after. Reusing one cursor for each connection brought it to 37 ms.
`Connection.execute` keeps a weak reference to each cursor that it creates, and I attribute the pauses to the garbage collector.

On an idle machine Python takes 53 against 27, so the goal allows about 41. The flusher thread takes 15, as it does for the
Node.js package, and the driver's thread 11 more than the baseline. Tickets add 12, which is the driver's cost for two or more
statements. In a profile, up to 4 us were SQLite's own mutexes, which I attribute to glibc's faster path for a process with one thread.
Locks and the journal did not stand out: `xLock` took 1 to 1.5 us, in cache misses that the core now prefetches.

## Timed again with the record of each thread's last transaction

Both bindings were timed at 5d2e5f2 and again at 2251717, on different days and kernels, and so not alternately. With 2,000 databases at 10,000 small commits/s:

| Driver | `:memory:` CPU, us | Ratio | Ticket p99, ms |
|---|---|---|---|
| Python, with tickets | 26-28, then 47-48 | 2.33-2.41, then 1.72-1.85 | 32-33, then 34-39 |
| `better-sqlite3`, with tickets | 25-29, then 42-46 | 2.11-2.39, then 1.46-2.04 | 31-34, then 32-37 |
| The Node.js package, which has no such record | 26-29, then 41-49 | 1.86-2.12, then 1.63-1.99 | 30-31, then 32-35 |

Stock SQLite slowed by more than half, so the machine explains most of the change, and the lower ratios are no gain. The second series had 116 s of steal. The record's own cost is below what this comparison can show.

## On the shared VFS

The change counter and the cache validation moved to `crates/vfs`, and the record of each thread's transaction is gone. I then tried two
changes for the goal of 1.5 times stock SQLite. Each round ran every variant in turn, with 2,000 databases at 10,000 small commits/s for
3 s, on a machine with a load average between 40 and 115. The cells are microseconds of process CPU for each commit, in the three rounds.

| Variant | Python | `better-sqlite3` |
|---|---|---|
| `:memory:` | 31, 37, 35 | 26, 35, 38 |
| 0.1.0 | 50, 52, 48 | 37, 44, 55 |
| The shared VFS | 46, 54, 55 | 45, 43, 51 |
| With `journal_mode = MEMORY` as the default; not kept | 48, 48, 50 | 41, 51, 57 |
| With `frame_delay` of 2 ms; not kept | 39, 52, 47 | 42, 50, 50 |
| The shared VFS with tickets | 50, 69, 63 | 57, 60, 63 |
| The same with 2 ms; not kept | 52, 63, 58 | 55, 54, 53 |

Neither the new VFS nor the journal mode differs from 0.1.0 by more than the noise. 2 ms saved 3 to 6 us on average, except for
`better-sqlite3` without tickets, and leaves too little of a 5 ms latency budget. So nothing here is a gain, and the goal is still missed
with tickets. In Python's profile the flusher thread has 26% of the samples, 15 points of them in the kernel, where the largest entry is the
wake-up of the nodes on the same machine. The extension's own code in the driver's thread has 15%, and its prefetching saves SQLite about as much.
