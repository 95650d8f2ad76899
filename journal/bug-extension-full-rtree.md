# An R*Tree write that reported `SQLITE_FULL` stopped the generation

**Found by** the model tester of the `clients9` report (find 3). `f4ccd7a` has it too.

**How it showed.** An insert reached `max_page_count`, or a progress handler cancelled it. It reported that, also inside `BEGIN`. The generation then stopped, and plain tickets failed for the life of the process.

**Cause.** The failed nested statement rolls the transaction back, and R*Tree runs its next one. That takes the write lock in autocommit mode with two running writes, which looked like a write behind one that had returned.

**Fix.** If all running writes but one name the schema `main`, as a virtual table's do, and that one has returned no row and cannot be suspended, it is in its first step and reports the rollback. Before SQLite 3.55 it can be suspended if a file is attached, or if a lock has returned `SQLITE_BUSY` since a write last took one alone. In those cases the generation still stops, and the test with an attached file is an expected failure. The outer write then looks like a suspended one, whose reset would hide the rollback of the next.

**Cost.** None.

**Tests.** `test_full_rtree_stops_nothing`, and against a false ticket `test_write_behind_a_statement_that_was_not_reset` with a qualified name. The tester's script passes on 3.40.1 and 3.55. In the tester's 432 combinations of tables and faults, only [a failed outermost `RELEASE`](bug-extension-repeated-release.md) still stops the generation.
