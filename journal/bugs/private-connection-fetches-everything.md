# `repeatable_transaction` fetched a whole database, or blocked its thread

**Found by** the model tester of the `clients2` report (find 4). It was a regression of the fix for [ignored reads](ignored-page-miss.md).

**How it showed.** On a private connection, the first call fetched every page, and a miss after an eviction blocked the caller's thread. An earlier version fetched everything at each call: 191,446 pages for
100 updates, against 412 on `f4ccd7a`.

**Cause.** A failed read closed its connection, because SQLite may have ignored it. A private connection cannot be replaced, so it was never given one.

**Fix.** An ignored read does harm in one way: a nested statement rolls the transaction back, and the outer one then changes cached pages without a journal. So a miss fails on a private connection too, and
everything that the run can have changed is restored:

| State | After a miss |
|---|---|
| Cached pages of the main database | Marked as stale. SQLite drops them when it takes its lock again, so the generation stops if it has not released that lock. |
| Parsed schema, statistics, virtual tables, statements | Reset, as before. |
| Boolean pragmas and `DbConfig` options | Read before the run, and restored. A pragma after the miss is denied. |
| Cached pages of `temp` or an attachment | No API drops them. While one is being written and a second statement is running, the miss blocks instead. |
| Any other pragma | Once the run has set one, a miss blocks. |

The fetch of all pages is gone.

**Options that were not built.** A result code other than `SQLITE_IOERR` causes no rollback, and so would need no blocking case. But the closure could then use a half-changed B-tree; SQLite guards that only for
`SQLITE_CORRUPT`, which the closure would see. The closure cannot move to a library thread, because it borrows and is not `Send`.

**Cost.** Each `repeatable_transaction` on a private connection first runs eleven pragmas. The two blocking cases remain: `miss_beside_a_temporary_write_never_blocks` is expected to fail.

**Tests.** In `host_api/failed_calls.rs`: `private_connection_never_blocks_a_repeatable_transaction`, `private_connection_fetches_only_the_pages_that_it_needs`,
`write_behind_an_ignored_miss_is_applied_once_on_a_private_connection` and `rerun_on_a_private_connection_starts_with_the_settings_of_the_first_run`. `host_api/random_calls.rs` runs seeded calls of every kind with misses,
errors, refusals and cancellations, on four kinds of connection, and compares them with stock SQLite.

The tester's script passes: its 100 calls fetch 412 pages.
