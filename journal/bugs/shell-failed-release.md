# The shell printed the rows of a failed transaction

**Found by** the model tester of the `extension` report (find 1).

**How it showed.** `pagegate sql` printed the row of an `INSERT ... RETURNING`, and then the error of the `RELEASE` that had rolled it back.

**Cause.** After that error SQLite is outside autocommit mode without a write transaction. The shell kept the call, and sent the held rows with an earlier ticket.

**Fix.** An error that ends a write transaction drops its rows and ends the call, which also reports the cause.

**Cost.** An interactive shell loses the empty savepoint.

**Tests.** `failed_release_prints_no_row_and_names_its_cause`.
