# An open failed, or got the wrong page size, during a commit

**Found by** the model tester of the `extension` report (finds 5 and 10).

**How it showed.** With SQLite 3.53, 452 of 1,200 Django requests failed to connect. With 3.40, `PRAGMA page_size` and `sqlite3_serialize` were wrong.

**Cause.** The open ran statements that need a lock, before the driver could set a busy handler. A recent SQLite reads the schema for any `SELECT`. The Python tests ran only on 3.40.

**Fix.** `LIKE` is probed once, on a `:memory:` connection. During the open SQLite reads a copy of the header without a lock. The suite also runs on the bundled SQLite, at the same time.

**Cost.** The test script compiles SQLite, about 10 s, and runs a second cluster.

**Tests.** `test_connection_opens_while_another_holds_the_lock` on the bundled SQLite, `test_open_during_a_commit_gets_the_page_size` and `test_database_with_a_malformed_schema_opens_for_repair`.

**Failed attempt.** Without any `SELECT` in the open, a new connection of 3.55 could not compile `SELECT pagegate_reopen(?)` after a stop. The open still tries one, and ignores `SQLITE_BUSY`.

**Still open.** The model tester of the `extension10` report (find 10) showed the rest of that: from SQLite 3.49 on, a connection whose `SELECT` met the lock cannot compile that call until it has read the schema (the expected failure `test_connection_that_opened_under_a_lock_can_reopen`). No fix was built. The open's empty schema does not help, because SQLite fixes the encoding only at a schema's first row. A `:memory:` connection can make the call.
