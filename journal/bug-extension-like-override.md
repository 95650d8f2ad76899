# The application's `like` was ignored

**Found by** the model tester of the `extension` report (find 7).

**How it showed.** With an override for any number of arguments, a `DELETE ... NOT LIKE` removed a row that a local file keeps.

**Cause.** The extension defined `like` for exactly 2 and 3 arguments, which SQLite prefers.

**Fix.** It is defined as the weakest match: for any number of arguments, in an encoding other than the database's.

**Cost.** SQLite sets the planner's flag only on an exact match, so `LIKE 'prefix%'` no longer uses an index range in the extension. The model tester of the `clients2` report measured 35 ms against 0.12 ms for a prefix of 300,000 rows, in one run each. `PRAGMA case_sensitive_like = OFF` restores the range on a connection.

**Tests.** `test_like_of_the_application_is_used`. `test_like_prefix_uses_an_index_range` asserts the plan: it passes after that pragma, and is an expected failure without it.

**No API gives both.** Only `sqlite3RegisterLikeFunctions` sets the flag, on a definition for exactly 2 or 3 arguments in UTF-8, or on the built-in one. Such a definition has the highest score of `matchQuality`, and stays in the connection's table even when it is deleted. Writing the flag into SQLite's private `FuncDef` would work, but the extension loads into any version and build. The fix stays, since a wrong `DELETE` is worse than a scan.

**Rejected.** Without a definition, [another connection's pragma](false-results.md) makes `LIKE` skip rows again.

**Still open.** The connection that creates a UTF-16 database has its definition before the encoding is known, and a deleted definition still hides the others. That parameter of the test is an expected failure.
