# `sqlite3_serialize` returned zeros for a page

**Found by** the model tester of the `extension` report (find 8).

**How it showed.** During a stall, the image of a cold database had a page of zeros, without an error.

**Cause.** Before 3.55, SQLite zeroes a page that it cannot read.

**Fix.** It does fail if the step of its `PRAGMA "main".page_count` fails. When that statement takes its lock, the file reads the whole database, and serves the later reads from that copy.

Under a lock that is already held, that statement makes no call. Its compilation then fails if the generation has stopped, and a read that times out is repeated.

**Cost.** A second copy in memory. An application's pragma with exactly that text reads the database too. Under an earlier lock the call waits for the store without a timeout.

**Tests.** `test_serialize_reports_a_failed_read`, `test_serialize_in_a_transaction_returns_no_zeros_after_a_timeout` and `test_serialize_in_a_transaction_fails_after_a_stop`.

**Still open.** A stop during the call, under an earlier lock, still gives zeros, and the ticket fails. The expected failure is `test_serialize_in_a_transaction_reports_a_stop_during_the_call`. Only a read of the whole database at `SQLITE_FCNTL_PRAGMA` would end that, but the call cannot be told from an ordinary `PRAGMA page_count`: the statement has no text yet, and an expiry that would compile it again is cleared by `sqlite3VdbeMakeReady`.
