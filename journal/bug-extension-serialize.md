# `sqlite3_serialize` returned zeros for a page

**Found by** the model tester of the `extension` report (find 8).

**How it showed.** During a stall, the image of a cold database had a page of zeros, without an error.

**Cause.** Before 3.55, SQLite zeroes a page that it cannot read.

**Fix.** It does fail if the step of its `PRAGMA "main".page_count` fails. When that statement takes its lock, the file reads the whole database, and serves the later reads from that copy.

**Cost.** A second copy in memory. An application's pragma with exactly that text reads the database too.

**Tests.** `test_serialize_reports_a_failed_read`.

**Still open.** Under a lock that is already held, the only earlier call is `SQLITE_FCNTL_PRAGMA`, which cannot be told from an ordinary `PRAGMA page_count`. Waiting instead of failing still gives zeros at a stop. The connection and its ticket fail there. The expected failure is `test_serialize_in_a_transaction_reports_a_failed_read`.
