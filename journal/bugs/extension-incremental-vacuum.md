# `PRAGMA incremental_vacuum` beside a reader stopped the generation

**Found by** the model tester of the `extension` report (find 11).

**How it showed.** It returned `SQLITE_BUSY`, and every connection failed, although no write was lost.

**Cause.** The pragma returns rows before it commits, so its rollback counted as a discarded result.

**Fix.** In autocommit mode it takes the EXCLUSIVE lock with the RESERVED one, so a reader fails it before its first row.

**Cost.** It excludes readers for its whole run.

**Tests.** `test_incremental_vacuum_beside_a_reader_is_only_busy`.

**Still open.** An interrupt after the first row of a `RETURNING` write also stops the generation (the `clients1` report, find 5). `sqlite3_is_interrupted` does not prove that a step reports it: a reset whose FTS5 flush is interrupted rolls back silently. The expected failure is `test_reported_interrupt_after_the_first_row_stops_nothing`.
