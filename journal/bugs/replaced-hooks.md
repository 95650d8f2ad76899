# Hooks were replaced without an error

**Found by** the model tester of the `rust` report (find 11).

**How it showed.** With `rusqlite` 0.37, a setup's authorizer was dropped, so an `ATTACH` that it denied wrote a file. After a closure had set and removed a progress handler, a stop no longer interrupted statements.

**Cause.** The library overwrote the setup's hooks, and restored only the commit and rollback hooks after a call.

**Fix.** After the setup, and after each call that had the raw connection, the library checks all of its hooks. SQLite does not return the previous authorizer or progress handler, so a probe
statement shows whether the library's is still called. A replaced one fails the open or the call with `Unsupported`. A closure's progress handler is allowed, and ends with its call.

**Cost.** One compiled statement for each such call. A program that set an authorizer in a closure now gets an error.

**Test.** `replaced_hook_is_an_error_or_ends_with_its_call`. The reproduction did not expect the failed open. A copy that accepts `Unsupported` there passes, and still shows the bug on `f4ccd7a`.
