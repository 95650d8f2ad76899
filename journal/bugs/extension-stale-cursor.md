# A stopped connection served stale reads beside a cursor

**Found by** the model tester of the `extension` report (find 9).

**How it showed.** It returned a value that the next generation had replaced, and a ticket of that generation succeeded.

**Cause.** Under an open cursor SQLite keeps its lock, and reads its cache without a call.

**Fix.** When a generation is replaced or closed, each of its connections that holds a lock is interrupted. Its statements then fail until its last cursor is closed.

That left the time between the stop and the reopen, and a transaction without a running statement, for which SQLite clears the interrupt. With a positive `mmap_size`, SQLite calls `xFetch` before each page access of a read cursor, even for a cached page. The extension now sets that size, maps nothing, and fails the call after a stop. It replaces a size of 0 in the application's pragma. The model tester of the `extension5` report (find 5) disabled it with an empty size, which is now an error. A copy of that script that accepts the error still shows the bug on `f4ccd7a`, and passes.

**Cost.** One more call for each such access; its time was not measured. Statements beside a cursor get `SQLITE_INTERRUPT` after the reopen. A write transaction still reads its cache, and fails at its commit: failing the read would count as a lost write beside a cursor. SQLite makes no call for the first page, which has the header and the start of the schema.

**Tests.** `test_open_cursor_serves_no_read_after_its_generation_is_replaced`, `test_open_cursor_serves_no_read_after_a_stop` and `test_open_transaction_serves_no_read_after_its_generation_is_replaced`.

**Rejected.** An interrupt at the stop would replace `SQLITE_IOERR_VNODE` and its reason, which programs need to recover. `sqlite3_db_release_memory` keeps the pages of a cursor, and is unsafe from another thread on a connection without a mutex.
