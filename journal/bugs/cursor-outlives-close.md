# A cursor that outlives its connection commits a row without its words (open)

**Found by** the model tester of the `clients16` report (find 2), on SQLite 3.40.1 to 3.55. `f4ccd7a` and a local file do the same.

**Cause.** `sqlite3_close_v2` rolls back the virtual tables of a connection that still has a statement. Finalizing an autocommit `RETURNING` write then commits its other changes.

**Not fixed,** and no fix was built. Refusing every commit of a closed connection would also refuse such a write without virtual tables, which works today. The expected failure is `test_returning_write_commits_its_words_with_its_row`.

With `SQLITE_ENABLE_API_ARMOR`, such cursors can also commit one transaction to the database and to an attached WAL file (find 3), which is otherwise refused. CI has no such build, so that has no test.
