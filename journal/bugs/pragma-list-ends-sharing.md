# Node.js `pragmas` turned connection sharing off

**Found by** the model tester of the `clients1` report (find 7).

**How it showed.** With any `pragmas` option, each database had its own connection: 151 KiB of RSS instead of 53.

**Cause.** The package's setup checks the names with `PRAGMA pragma_list`, and the authorizer took every unknown query in a setup for a read of the database.

**Fix.** The three pragmas that describe SQLite itself keep a setup shareable.

**Test.** `setup_that_lists_the_pragmas_lets_its_databases_share`.
