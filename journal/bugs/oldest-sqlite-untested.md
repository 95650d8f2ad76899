# No script ran the suites on the oldest SQLite

**Found by** the compilation of the known bugs, and by the model tester of the `rust` report, who could not link a system SQLite 3.40.

**Cause.** Cargo prefers `rusqlite` 0.44, which needs SQLite 3.45.3. A feature cannot narrow a version range, so the manual now says to depend on 0.37 for an older SQLite.

**Fix.** `scripts/test-oldest-sqlite.sh` runs `host_api` and `sqlite_cases` with `rusqlite` 0.37 on the system's SQLite, here 3.40.1. The first run found no fault of the library.
Three tests expected features of a newer SQLite: two are skipped there, and one now expects the documented private connection. At one seed the model kept an FTS5 option that had been rolled back,
which the library no longer does, so the model now resets its schema after a call that sets one.

CI runs the script beside the test of an installation. Its second part, on a build with `SQLITE_DEBUG`, is the only test of [the journal's assertion](sqlite-debug-journal.md).

## Versions in between

The model tester of the `clients5` report ran the differential tests on SQLite 3.42 to 3.50, where most fail. Two causes were examined, and neither is the library's:

- On 3.48 and 3.50, `search_data` differs only in FTS5's configuration cookie. Stock SQLite of those versions writes 0 if `rebuild` is a connection's first use of the table, and the stored value otherwise.
- On 3.45, stock SQLite calls the rollback hook during an FTS5 insert that follows a `VACUUM`, and the insert then succeeds. The model takes that for a hidden rollback. The failures on 3.48 and 3.50 have the same form.

## A plan after a failed index

At seed 122 of the planner's test, the costs of a plan differed between a shared and a private connection. A `CREATE UNIQUE INDEX` that fails has changed its table's row estimate, but expires no statement, so the rest of that call
used the plans that another database had cached. The cache is now flushed after `CREATE INDEX`: `plan_after_a_failed_index_does_not_depend_on_the_cache_of_another_database`.

## The three seeds that differed after a failed `DROP TABLE`

Shared 3079 and one-database 3067 pass since the schema and statements are reset after every `DROP`. In shared 1021, an insert into the FTS5 table fails on both sides after a `DROP TABLE` has failed under an
open cursor, and only the message differs. Stock SQLite 3.55 gives both: "vtable constructor failed" on a new connection, as the library does here, and "database schema has changed" if the table
was connected before, as in the model. No data or count differs.

## A flag of an abandoned run

A `repeatable_transaction` that sets `query_only` does not fail when it runs again: `rerun_starts_without_the_flags_of_its_abandoned_run` now covers that flag.

To save time, it skips the tests of the cache disk, the lifecycle, prefetches and transfers.
