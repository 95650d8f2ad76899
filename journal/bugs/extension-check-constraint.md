# A `CHECK` constraint could fence any database

**Found by** the model tester of the `leads` report (find 5).

**How it showed.** On SQLite 3.40, `PRAGMA quick_check` of a local file called `pagegate_reopen` with a huge epoch.

**Cause.** That version applies `SQLITE_DIRECTONLY` in a constraint only to deterministic functions.

**Fix.** Only a write or a pragma evaluates a constraint. Before 3.55, the version whose source was checked, `pagegate_reopen` and `pagegate_close` fail while one runs.

**Cost.** They need a `SELECT` of their own there.

**Tests.** `test_check_constraint_cannot_end_a_generation`.

**Rejected.** As deterministic functions, SQLite could evaluate them before the other terms of a `WHERE`. Looking for their name in the running statement would accept a literal.
