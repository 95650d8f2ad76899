# The extension trusted SQLite to report a failed read

**Found by** the model testers of the `rust` report (find 3), the `extension` report (find 13) and the `clients1` report (finds 1, 2 and 9).

**How it showed.** After a page read timed out, an `UPDATE` that joined an R*Tree and an `ALTER TABLE` succeeded without effect, with a durable ticket. A retried FTS5 insert stored wrong totals. A connection whose R*Tree had connected during the stall dropped its later writes. Half of a transaction committed after a failed `RELEASE`. Conversely, the size limit failed a connection for ever.

**Cause.** A failure was permanent only while `sqlite3_get_autocommit` was 0. Nested statements roll the transaction back, and their callers ignore the error or keep state from it. SQLite also enters autocommit mode while it commits.

**Fix.** A connection continues only if exactly one statement runs and it is the application's own: not a pragma, not a blob handle, and without the schema name that a virtual table's statements need. A failed read in an explicit transaction, its commit included, stays permanent; the size limit does not, as with stock SQLite on a full disk. Under a write lock with several running statements the generation has lost a write, because another connection can take the ticket.

**Cost.** A timeout in a virtual table's query needs a new connection. One in a write to a virtual table, or beside an open cursor, fails plain tickets for the life of the process.

**Tests.** `tests/test_failed_reads.py`, and `test_connection_continues_after_the_size_limit`. The FTS5 reproduction did not expect a failed connection. A copy that then reopens and retries still showed the bug on `f4ccd7a`, and passes.

**Regression.** The model tester of the `clients2` report (find 7) showed that `domain.` counted as the schema name, so a failed read in such a query was permanent. The name now has to follow white space or be quoted, as it does after `FROM`, `INTO` or `UPDATE`. The test is `test_reported_read_error_can_be_retried`. A model review then found that a failed read in `VACUUM` stopped the generation, although `VACUUM` reports the errors of its nested statements. It now fails only its connection (`test_failed_read_in_vacuum_fails_only_its_connection`).

**Wrong guesses.** Failing only the connection leaves the ticket of another. "One running statement reports its error" is false while SQLite compiles: R*Tree's query of `sqlite_stat1` is then the only one. Failing the connection after every failed read was rejected, since a pool's `SELECT 1` does not notice such a connection.
