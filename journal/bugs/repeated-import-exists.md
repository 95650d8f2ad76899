# A repeated import fails for a database that it has stored

**Found by** the model tester of the `storage5` report, as a minor find. After a stall of the store, `import DIR` exited with 1 and "already exists" for 5 of 24 databases, all of which were stored.

**Cause.** [The repetition of a transfer that timed out](restore-on-slow-link.md) found the first attempt's database, and could not tell it from another one.

**Fix.** A repeated import that finds its name downloads that database, and succeeds if it equals the file byte for byte.

**Cost.** One download for each such database. One that an application has changed meanwhile is still reported, as differing from the file.

**Tests.** `directory_import_succeeds_for_a_file_that_it_stored_before_a_timeout` and `directory_import_fails_after_a_timeout_if_the_stored_database_differs`. Both fail without the fix. The find had no script.
