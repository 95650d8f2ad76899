# A reported constraint error under a kept lock stopped the generation

**Found by** the model tester of the `clients2` report (find 1), in the fix of [the kept lock](extension-kept-lock.md).

**How it showed.** On SQLite 3.55, a cached `INSERT` into an FTS5 table violated a constraint beside a cursor, after a `CREATE TABLE`. The generation stopped, and plain tickets failed for the life of the process. A `PRAGMA journal_mode` that a reader refused under a kept lock did the same.

**Cause.** The statement took its lock, was compiled again, and changed its first page in a nested write. Two running writes, neither in the step that took the lock, counted as a write behind another. The pragma always counted as an unobserved change.

**Fix.** The statement that took the lock is still in its first step if it has been compiled once more, and has counted only the two instructions of the schema check. As for another statement, only `SQLITE_BUSY` from an attached file, before SQLite 3.55, can suspend a write under the lock. Otherwise a running write without a row is in its first step, and reports its own failure. Counting the pragma only beside a running write [lost a write](extension-journal-mode-cursor.md), so it is declined instead.

**Cost.** None. With an attached file before 3.55, a nested write under the lock of another statement's failed compilation first looked like one behind a suspended statement, and its failure stopped the generation. The extension now [reads whether a statement is suspended](extension-statement-rollback.md). SQLite 3.40 does not keep that lock, so this case of the test needs a version such as 3.53.

**Tests.** `test_reported_failure_of_a_nested_write_under_a_kept_lock_stops_nothing`, and `test_refused_journal_mode_under_a_kept_lock_stops_nothing`. Against false tickets, `test_returned_row_of_a_recompiled_nested_write_hides_no_rollback`, `test_write_behind_a_recompiled_and_suspended_statement` and `test_journal_mode_behind_a_suspended_statement_hides_no_rollback`.

These also ran on 3.42 and 3.53, which keep the lock and suspend statements.

**Rejected.** Accepting any higher reprepare count at the same address would take a suspended statement for a running one, and miss the lock of another statement's failed compilation.

**No bug.** Seed 107 of the `extension` report's differential load differs on 3.55 at a `PRAGMA auto_vacuum = 1`. The load omits on its local file each statement that pagegate refused, so that connection still had the header from before a backup. Two local connections show the same difference, and the seed passes if both sides read the header after a refusal.
