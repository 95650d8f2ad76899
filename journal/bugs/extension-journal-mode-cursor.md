# A schema change behind an open `PRAGMA journal_mode` was lost with a durable ticket

**Found by** the model tester of the `clients4` report (find 1), in the fix of [the recompiled write](extension-recompiled-write.md).

**How it showed.** On SQLite 3.53 and 3.55, under a kept lock, `PRAGMA journal_mode = MEMORY` returned its row and its cursor stayed open. A `CREATE TABLE` succeeded. A reader refused the commit at the cursor's close, Python ignored that error, and the ticket resolved without the table.

**Cause.** That fix counted the pragma as an unobserved change only if a write was running when it was compiled. The pragma itself is the running write afterwards. It closes the observed journal, and a schema change leaves `total_changes` as it is, so the transaction looked unchanged.

**Fix.** At first the pragma always counted under a write lock, so one that a reader refused stopped the generation although it lost nothing. A pragma that was compiled before the lock still escaped, which the model tester of the `clients5` report (find 3) and a model developer each found. Now a change of the mode is declined under a provisional lock, so the journal stays observed. Only a pragma that is compiled and has not run when the lock is taken counts as an unobserved change.

**Cost.** Under such a lock the pragma returns the current mode, as SQLite's does once a page has changed. That includes `BEGIN IMMEDIATE` with an attached file, and [before SQLite 3.55](extension-statement-rollback.md) any write lock.

**Tests.** `test_open_journal_mode_cursor_hides_no_rollback`, `test_journal_mode_that_precedes_a_kept_lock_hides_no_rollback` and `test_refused_journal_mode_under_a_kept_lock_stops_nothing`.
