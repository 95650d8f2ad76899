# A schema change behind an open `PRAGMA journal_mode` was lost with a durable ticket

**Found by** the model tester of the `clients4` report (find 1), in the fix of [the recompiled write](bug-extension-recompiled-write.md).

**How it showed.** On SQLite 3.53 and 3.55, under a kept lock, `PRAGMA journal_mode = MEMORY` returned its row and its cursor stayed open. A `CREATE TABLE` succeeded. A reader refused the commit at the cursor's close, Python ignored that error, and the ticket resolved without the table.

**Cause.** That fix counted the pragma as an unobserved change only if a write was running when it was compiled. The pragma itself is the running write afterwards. It closes the observed journal, and a schema change leaves `total_changes` as it is, so the transaction looked unchanged.

**Fix.** That condition is removed. The pragma always counts under a write lock, so the rollback stops the generation.

**Cost.** A `PRAGMA journal_mode` that a reader refuses under a kept lock stops the generation again, although it lost nothing. `test_refused_journal_mode_under_a_kept_lock_stops_nothing` is now an expected failure, except on SQLite 3.40, which does not keep that lock.

**Test.** `test_open_journal_mode_cursor_hides_no_rollback`.
