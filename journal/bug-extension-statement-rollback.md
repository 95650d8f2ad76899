# The reset of a suspended statement undoes later writes, and their ticket resolves (open)

**Found by** the model tester of the `clients4` report (find 3). `f4ccd7a` has it too.

**How it showed.** On SQLite 3.40 and 3.53, inside `BEGIN` or beside an open `RETURNING` cursor, an `INSERT ... SELECT` from a locked attached file got `SQLITE_BUSY` and was not reset. Another `INSERT` succeeded. After the first statement's reset, the commit succeeded and the ticket resolved without the second row. SQLite 3.55 ends a statement at `SQLITE_BUSY`, and keeps the row.

**Cause.** Inferred from SQLite's `OP_Transaction`: the suspended statement has opened a statement journal, and its reset rolls back to it. No unlock or error reaches the extension. The tester saw SQLite lose the same row on a local file.

**Fix.** None, and none was tried. The manual claimed that such a rollback stops the generation or is an ordinary error. It now states the exception, and how to avoid it: reset the statement before the next write.

**Test.** `test_reset_of_a_suspended_statement_hides_no_rollback` is an expected failure before SQLite 3.55.
