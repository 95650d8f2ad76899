# `sqlite3_serialize` returned zeros for a page

**Found by** the model tester of the `extension` report (find 8).

**How it showed.** During a stall, the image of a cold database had a page of zeros, without an error.

**Cause.** Before 3.55, SQLite zeroes a page that it cannot read.

**Fix.** It does fail if the step of its `PRAGMA "main".page_count` fails. When that statement takes its lock, the file reads the whole database, and serves the later reads from that copy.

Under a lock that is already held, that statement makes no call. Its compilation then fails if the generation has stopped, and a read that times out is repeated.

**Cost.** A second copy in memory. An application's pragma with exactly that text reads the database too. Under an earlier lock the call waits for the store without a timeout.

**Tests.** `test_serialize_reports_a_failed_read`, `test_serialize_in_a_transaction_returns_no_zeros_after_a_timeout` and `test_serialize_in_a_transaction_fails_after_a_stop`.

**Still open.** A stop during the call, under an earlier lock, still gives zeros, and the ticket fails. The expected failure is `test_serialize_in_a_transaction_reports_a_stop_during_the_call`. Only a read of the whole database at `SQLITE_FCNTL_PRAGMA` would end that, but the call cannot be told from an ordinary `PRAGMA page_count`: the statement has no text yet, and an expiry that would compile it again is cleared by `sqlite3VdbeMakeReady`.

**Second attempt.** Treating every `PRAGMA page_count` under a lock as that call would end it. The extension's copy of a cached database of 60 MiB takes 50 to 56 ms, against 0.1 to 0.2 ms for the pragma (three runs, dev profile), and a cold one would be downloaded. A program that checks its size in each transaction would pay that each time, and would fail during a stall of the store. That is worse than zeros in a generation that has already stopped, so it was not built. Nothing after the pragma's step can fail the call: in 3.53.2 the loop ignores each page's error, the first page is copied before any other is requested, and the result of `sqlite3_finalize` is dropped.
