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

## Tests

`differential::transactions_in_place_have_the_same_results_as_on_stock_sqlite` asserts that calls with lent pages were durable, rolled back and refused. Its first run found a lost commit, before the
code was merged: under `journal_mode = PERSIST`, a `PRAGMA locking_mode` in the transaction made SQLite close its journal after the commit's end. The recall then staged the pages as unconfirmed, and the unlock dropped them.
