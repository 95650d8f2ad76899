# Pages that `ROLLBACK TO` undid counted towards a commit's size

**Found by** the model tester of the `extension` report (find 14).

**How it showed.** The `COMMIT` of one small row got `SQLITE_FULL`.

**Cause.** The file is charged at SQLite's SYNC, and SQLite truncates it only afterwards.

**Fix.** If only the pages beyond the header's size exceed the limit, the SYNC succeeds, and the rest is reserved after the truncation.

**Cost.** That commit waits for the backlog instead of being refused.

**Tests.** `test_undone_pages_do_not_count_towards_a_commit`.

**Rejected.** Truncating at the SYNC would leave SQLite with a wrong file size after a refused `COMMIT`.
