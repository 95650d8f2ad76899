# A write behind a kept lock got a ticket after its rollback

**Found by** the model tester of the `extension` report (find 2).

**How it showed.** `pagegate_wait(pagegate_ticket())` was 1, and the recovered database lacked the row.

**Cause.** A transaction was classified once, at its RESERVED lock. SQLite keeps that lock after a failed compilation beside a cursor, after `SQLITE_BUSY` from an attached file, and after a nested `BEGIN EXCLUSIVE`. The next write then made no call.

**Fix.** Any rollback in autocommit mode counts as a lost write, unless it happens in the first step of the only write, or nothing has changed. A lock that can outlive its step is provisional: other connections' tickets wait for it, and it is classified again at the first write to the journal. `BEGIN EXCLUSIVE` takes both locks or neither inside a transaction too.

**Cost.** While a connection with an open cursor or an attached file holds a write lock and has changed no page, tickets on others wait within their busy timeout. With an attached file they also wait for a virtual table's autocommit write.

**Tests.** `test_lock_of_a_failed_compilation_hides_no_rollback`, `test_write_behind_a_statement_that_an_attached_file_suspended`, `test_failed_begin_exclusive_in_a_transaction_keeps_no_write_lock`, and against needless stops `test_reported_failure_beside_a_cursor_and_an_attached_file_stops_nothing`.

**Rejected.** Classifying only at the journal misses a contentless FTS5 write, which changes no page before its commit. SQLite 3.55 ends a statement at `SQLITE_BUSY`, so the tests expect an immediate commit there.

**Checked.** `node-sqlite3` 5 does not reset a prepared statement after `SQLITE_BUSY`, so a write behind one is plain use there. In a run with it, tickets failed while that write was open, and the generation stopped at its rollback. JDBC was not run. The seeded load of C API calls found no false ticket in 599 seeds on 3.40.1 and 600 on 3.55.

**Side effect.** The journal is opened early to observe it. That [failed an assertion](extension-debug-assertion.md) of a build with `SQLITE_DEBUG`.
