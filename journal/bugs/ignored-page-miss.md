# SQLite ignored a failed page read

**Found by** the model tester of the `rust` report (finds 1 and 2), and of the `operator` report (find 10).

**How it showed.** With default settings, a durable `repeatable_transaction` on a cold room was absent or applied twice, about once in 400 opens. A `DROP COLUMN`
destroyed a second column. `PRAGMA integrity_check` waited `durability_timeout` for each missing page.

**Cause.** The library assumed that a read which fails with `SQLITE_IOERR` fails its statement. R*Tree retries a failed `sqlite3_blob_reopen`, the schema's loader ignores the result of
`sqlite3AnalysisLoad`, and `integrity_check` continues. The nested statement rolls the transaction back, and the outer one then changes cached pages without a journal.
The second run began on that cache.

**Fix.** The library no longer depends on where SQLite checks a result. After a failed read or write, every later one fails at once, no commit is permitted, and the connection is closed.
A connection with state from earlier calls cannot be replaced, so a miss [restores it](private-connection-fetches-everything.md).
If it fails another access, by a timeout or `FileTooLarge`, the generation stops. A failed read also marks SQLite's cache as stale, for the extension's connections.
`Lease::make_local` now stops the generation when its fetch times out, as any other miss does.

This covers the places that nobody had tried, such as FTS3, FTS4 and R*Tree's `nodeRelease`: whatever SQLite does after the failure stays in a connection that is closed,
and its staged pages are dropped. `random_misses_in_virtual_tables_leave_the_rows_of_stock_sqlite` checks those modules against stock SQLite.

**Cost.** Each miss of a `repeatable_transaction` opens a connection, and runs the setup.

**Attempts that fall short.** Marking the cache as stale ended both scripts, but the same `UPDATE` of a temporary table was still applied twice, because that cache is not the library's.
Counting only the state of calls, and running a private setup again, would lose later updates of a temporary table that the setup had created.

**Tests.** In `host_api/failed_calls.rs`: `miss_that_sqlite_ignores_leaves_no_change_for_the_next_run`, `read_after_a_miss_fails`,
`statement_that_ignores_failed_reads_waits_for_one_timeout` and `page_that_never_arrives_for_a_local_copy_stops_the_generation`.
