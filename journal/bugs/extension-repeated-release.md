# A repeated `RELEASE` succeeded without its rows

**Found by** an earlier model review, which only documented it.

**How it showed.** A `RELEASE` failed with `SQLITE_FULL`. The second succeeded, and its ticket was durable.

**Cause.** SQLite rolls back but keeps the savepoint, and the second `RELEASE` makes no call of the VFS.

**Fix.** A rollback under the `RELEASE` that commits counts as a lost write. That is checked at the failed call too, since SQLite can delay its unlock after an I/O error.

**Cost.** The generation stops after such a `RELEASE`.

**Tests.** `test_release_that_rolled_back_cannot_be_repeated_into_a_ticket`.

**Rejected.** An authorizer that denies the second `RELEASE` would replace the application's, and the application can replace it again.
