# An open failed, or got the wrong page size, during a commit

**Found by** the model tester of the `extension` report (finds 5 and 10).

**How it showed.** With SQLite 3.53, 452 of 1,200 Django requests failed to connect. With 3.40, `PRAGMA page_size` and `sqlite3_serialize` were wrong.

**Cause.** The open ran statements that need a lock, before the driver could set a busy handler. A recent SQLite reads the schema for any `SELECT`. The Python tests ran only on 3.40.

**Fix.** `LIKE` is probed once, on a `:memory:` connection. During the open SQLite reads a copy of the header without a lock. The suite also runs on the bundled SQLite, at the same time.

**Cost.** The test script compiles SQLite, about 10 s, and runs a second cluster.

**Tests.** `test_connection_opens_while_another_holds_the_lock` on the bundled SQLite, `test_open_during_a_commit_gets_the_page_size` and `test_database_with_a_malformed_schema_opens_for_repair`.

**Failed attempts.** Without any `SELECT` in the open, a new connection of 3.55 could not compile `SELECT pagegate_reopen(?)` after a stop, because SQLite needs the schema for it until it has read a schema's row. The open then tried one `SELECT` and ignored `SQLITE_BUSY`. The model tester of the `extension10` report (find 10) showed that a connection which met the lock still could not make the call.

**Second fix.** The page that SQLite reads during the open has a placeholder row if the database has ever had a table (`initial_page.rs`), and the open discards that schema. It no longer takes a lock or parses the real one. `test_connection_that_opened_under_a_lock_can_reopen` covers the three encodings and empty schemas.

The model tester of the `extension14` report (find 7) showed a loss, which `f4ccd7a` has too. The open kept the empty schema of a database whose tables were all dropped, so SQLite never read the header's encoding after a `PRAGMA encoding`, and the next table was malformed. Such a database now gets the placeholder too (`test_encoding_stays_after_the_last_table_is_dropped`).

**Still open.** That tester also showed (find 1) that `sqlite3_open16` sets the encoding to UTF-16 after the open has fixed it, if no schema is loaded. Every statement on a UTF-8 database then fails (the expected failure `test_open16_reads_a_utf8_database`). The extension cannot tell that call from `sqlite3_open`, and gets no later one. Keeping the real schema, as `f4ccd7a` did, [corrupts indexes](extension-schema-before-setup.md), and leaving the encoding open breaks `pagegate_reopen` for every driver.

For the same reason, a new connection cannot read a backup of another encoding that it has restored, as the model testers of the `extension15` (find 4) and `history15` (find 2) reports showed. `f4ccd7a` fails too if the database has tables. Without tables this is a regression of the fix above, whose bug was a loss. The expected failure is `test_new_connection_reads_a_restored_backup_of_another_encoding`.

The schema of a new database gets no row, since that would fix the encoding before `PRAGMA encoding`, and the open keeps it. The model tester of the `clients13` report (find 6) showed that it stays until a statement checks its version, which `PRAGMA index_list` and `sqlite3_blob_open` do not (the expected failure `test_connection_that_opened_before_the_first_table_finds_its_index`). `f4ccd7a` does the same. Discarding it was tried, and [breaks `pagegate_reopen`](extension-schema-before-setup.md) on such a connection.
