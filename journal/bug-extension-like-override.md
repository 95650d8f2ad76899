# The application's `like` was ignored

**Found by** the model tester of the `extension` report (find 7).

**How it showed.** With an override for any number of arguments, a `DELETE ... NOT LIKE` removed a row that a local file keeps.

**Cause.** The extension defined `like` for exactly 2 and 3 arguments, which SQLite prefers.

**Fix.** It is defined as the weakest match: for any number of arguments, in an encoding other than the database's.

**Cost.** SQLite sets the planner's flag only on an exact match, so `LIKE 'prefix%'` no longer uses an index range in the extension. The assertion of that plan was removed.

**Tests.** `test_like_of_the_application_is_used`.

**Rejected.** Without a definition, [another connection's pragma](false-results.md) makes `LIKE` skip rows again.

**Still open.** The connection that creates a UTF-16 database has its definition before the encoding is known, and a deleted definition still hides the others. That parameter of the test is an expected failure.
