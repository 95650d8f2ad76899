# An R*Tree write that reported `SQLITE_FULL` stopped the generation

**Found by** the model tester of the `clients9` report (find 3). `f4ccd7a` has it too.

**How it showed.** An insert reached `max_page_count`, or a progress handler cancelled it. It reported that, also inside `BEGIN`. The generation then stopped, and plain tickets failed for the life of the process.

**Cause.** The failed nested statement rolls the transaction back, and R*Tree runs its next one. That takes the write lock in autocommit mode with two running writes, which looked like a write behind one that had returned.

**Fix.** If all running writes but one name the schema `main`, as a virtual table's do, and that one has returned no row, it is in its first step and reports the rollback.

**Failed attempt.** Before 3.55 no API tells the outer write from a suspended one. The fix first applied there unless a file was attached or a lock had returned `SQLITE_BUSY`. The model tester of the `extension10` report (find 5) lost a write to `main.t` behind a suspended statement, after a `DETACH` or a backup had hidden that evidence. That part was undone. The extension now [reads whether a statement is suspended](extension-statement-rollback.md).

**Cost.** None.

**Tests.** `test_full_rtree_stops_nothing` and `test_cancelled_rtree_write_stops_nothing`. Against a false ticket, `test_qualified_write_behind_a_detached_file_gets_no_early_ticket` and `test_write_behind_a_statement_that_was_not_reset`. The first tester's script passes on 3.55, where only [a failed outermost `RELEASE`](extension-repeated-release.md) still stops the generation in 432 combinations of tables and faults. The second tester's passes on 3.40.1 and 3.53.2.
