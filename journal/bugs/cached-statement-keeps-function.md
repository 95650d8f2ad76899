# A cached statement ignores a redefined function (open)

**Found by** the model tester of the `clients16` report (find 1). `f4ccd7a` does the same.

**Cause.** `tx.query_row` and its siblings use the statement cache, unlike rusqlite's own. SQLite expires statements only if a definition replaces an equal one of the connection, and not if it shadows a built-in function.

**Not fixed,** and no fix was built. The library does not see a definition; it could stop caching on a connection that a closure has used directly, at the cost of a compilation for each statement there.
The expected failure is `query_row_uses_a_function_that_a_closure_has_defined_since_its_last_run`.
