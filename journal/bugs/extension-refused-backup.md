# A refused backup stored a malformed database

**Found by** the model tester of the `extension` report (find 3).

**How it showed.** A backup at a full backlog got `SQLITE_BUSY`, and its retry committed old pages at the source's new size.

**Cause.** A statement that had got `SQLITE_BUSY` and was not reset looked like the one that commits.

**Fix.** Every backup changes the schema cookie. A commit that changes it now waits for the backlog, unless it is that of `COMMIT` or `VACUUM`.

**Cost.** A schema change in autocommit mode waits instead of returning `SQLITE_BUSY`.

**Tests.** `test_backup_behind_a_statement_that_was_not_reset_waits`.

**Rejected.** Recording which statements got `SQLITE_BUSY` misses those that an attached file refused.
