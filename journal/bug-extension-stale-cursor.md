# A stopped connection served stale reads beside a cursor

**Found by** the model tester of the `extension` report (find 9).

**How it showed.** It returned a value that the next generation had replaced, and a ticket of that generation succeeded.

**Cause.** Under an open cursor SQLite keeps its lock, and reads its cache without a call.

**Fix.** When a generation is replaced or closed, each of its connections that holds a lock is interrupted. Its statements then fail until its last cursor is closed.

**Cost.** Those statements get `SQLITE_INTERRUPT`.

**Tests.** `test_open_cursor_serves_no_read_after_its_generation_is_replaced`.

**Still open.** Between the stop and the reopen such reads succeed, but every ticket fails. An interrupt at the stop would replace `SQLITE_IOERR_VNODE` and its reason, which programs need to recover. SQLite also clears the interrupt for a transaction that is open without a running statement. The expected failure is `test_open_cursor_serves_no_read_after_a_stop`.
