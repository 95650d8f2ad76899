# Exclusive locking, and SQLite's pages in place

## Problem

A shared connection has an empty cache at the start of each call, because the previous call was another database's. Each page that a commit changed was therefore copied four times:
into SQLite's cache, into its journal, into the staging area and, as a patch, back into the host's cache. SQLite also took and released its locks, and rewrote page 1 for the change counter.
`memmove` was the largest entry of a library thread's profile, at 16%.

## Design

| Step | How | What makes it safe |
|---|---|---|
| Keep the exclusive lock | SQLite then neither locks nor touches page 1. `SQLITE_FCNTL_RESET_CACHE` empties its cache for each call. | SQLite never asks for the file's size again, so the VFS reports a constant one. The b-tree and the commit take the real one from the header. |
| Lend the host's pages | A wrapper around SQLite's page cache (`SQLITE_CONFIG_PCACHE2`) returns the host's buffer. `xRead` and `xWrite` on it copy nothing. | SQLite journals a page before it changes it. That one copy is the undo, and the base of the patch. A changed page returns to the host only with its patch. |
| Prefetch a lent leaf | The copy used to load the whole page with parallel misses. A search in place would miss once for each cell. | |
| Keep cached statements in their map | rusqlite's cache removes a statement for each use, and allocates and hashes its key again. | |

Only public interfaces of stock SQLite are used. The fast path covers one case: a transaction that changes at most 48 resident pages, and not page 1. Any other event *recalls* the pages:
the host gets copies of their committed contents, and the call continues on the staging path. These events are a new or freed page, a miss, a rollback, a full backlog and a leaked cursor.
So failures need no second implementation.

Scripts, own connections, `auto_vacuum`, other page sizes and builds with `SQLITE_DEBUG` keep normal locking. A process that uses SQLite before its first `Host` gets the lock, but no lending.

## Measurements

[The patches](../experiments/pages-in-place/README.md) select the variants. Each row adds to those above it.

Host CPU for a commit, at 600,000 commits/s on 2,000 databases of 1 MiB, with 16 cores of a quiet 32-core AMD EPYC. The variants ran alternately, for 8 s each:

| Variant | Three runs, us | Median |
|---|---|---|
| Before (`ef735fa`) | 21.33, 21.49, 22.09 | 21.49 |
| The statement cache, and the rest of the change with normal locking | 19.91, 20.37, 20.83 | 20.37 |
| The exclusive lock | 19.42, 20.55, 20.53 | 20.53 |
| Lent pages | 19.77, 19.80, 20.21 | 19.80 |
| The prefetch of leaves | 18.36, 20.23, 20.05 | 20.05 |

The whole change saves 1.4 us, or 7%. The last three steps are within these runs' noise, and the tickets' p99 did not change (40 to 52 ms before, 40 to 53 ms after). To separate the steps, one process
switched between them every 20 ms, at 150,000 commits/s on a busy 32-core Xeon. This is a call's time on its library thread, over the last six of eight intervals of 6 s:

| Variant | Median, us | Range | Gain |
|---|---|---|---|
| Normal locking | 11.51 | 11.34 to 11.89 | |
| The exclusive lock | 11.12 | 10.97 to 11.53 | 0.38 |
| Lent pages | 10.21 | 10.10 to 10.46 | 0.91 |
| The prefetch of leaves | 9.53 | 9.45 to 9.75 | 0.68 |

The order was the same in all eight intervals. The first row pays for the page cache's wrapper, and the first two for a change of the locking mode in each slice, so the sum of 17% is an upper estimate.

The gain is smaller than the share of `memmove` suggested. It fell from 16% to 7% of the thread, but the function that lends a page now has 7%: most of a copy's cost was its cache misses, which remain.
Half of the host's CPU is spent outside the library's threads, by the caller and the flusher.

## Rejected: one lease or one transaction for several calls

A database's queued calls already run one after the other on one thread, without a wake-up, and share a record. With bursts of about 30 calls on each of 16 databases a commit cost the host 14 us,
against 22 us with single calls on 700 databases. In the bursts' profile, all that a shared lease could remove added up to about 14% of the library's thread: the executor's queue, the start and end of the lease,
the flusher's inbox, and fetching pages again. That is an estimate; no variant was built.

One SQLite transaction would save little more. `OR ROLLBACK` undoes the earlier calls of a transaction, so each call's pages would have to be compared before the next starts, and that is most of what a COMMIT does now.
A shared lease would keep pages lent across a publication, and gains nothing without a queue.

## Tests

`differential::transactions_in_place_have_the_same_results_as_on_stock_sqlite` asserts that calls with lent pages were durable, rolled back and refused. Its first run found a lost commit, before the
code was merged: under `journal_mode = PERSIST`, a `PRAGMA locking_mode` in the transaction made SQLite close its journal after the commit's end. The recall then staged the pages as unconfirmed, and the unlock dropped them.

A second bug was merged. SQLite 3.45 to 3.47 read an overflow page from the file although their cache has it. If that page was lent, the generation stopped with `InternalError`. The suites run on 3.40 and on the bundled version,
which both read through the cache; a client check on 3.46.1 found it. Any such read now recalls the pages. `overflow_pages_can_be_read_again_in_one_transaction` covers it only when it is linked against one of those versions.
