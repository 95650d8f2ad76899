# A closure's `like` was ignored

**Found by** a model review of the same bug [in the extension](extension-like-override.md).

**How it showed.** A closure defined `like` for any number of arguments, or for UTF-16, and its statements kept using the default.

**Cause.** The library defines `like` for exactly 2 and 3 arguments in UTF-8, which SQLite prefers. A definition cannot be removed: a deleted one still hides the others.

**Fix.** After a closure has had the raw connection, the library looks for such a definition, deletes it, and fails the call with `Unsupported`, so nothing that the default computed is applied. SQLite reports no new
function, and `PRAGMA function_list` builds hundreds of rows. But while a statement is running, deleting a function returns `SQLITE_BUSY` if it exists and does nothing otherwise, so one `SELECT 1` checks all signatures.

**Rejected.** The extension's weakest definition would make these overrides work. But SQLite expires statements only when a definition is replaced, so after the usual override for two arguments a cached statement would keep the default,
also one that another database had left in a shared connection.

**Cost.** One more statement after each call that uses the raw connection.

**Regression.** A definition for `SQLITE_ANY` was refused, although it replaces the library's and is used. Recognizing it by its two byte orders ignored a closure that defines exactly those two, as a model review found. The library now [tracks whether its own definition was replaced](hidden-math-override.md#a-closures-definition-for-utf-16).

**Tests.** `like_of_a_closure_is_used_or_refused` and `utf16_function_of_a_closure_is_used_or_refused`.

## The library replaced an automatic extension's `like`

**Found by** the model tester of the `clients13` report, find 4: a `DELETE ... NOT LIKE` removed a row that the extension's escape character would have kept.

The library looked for the application's definition only after a setup. It now always does, for one more `PRAGMA function_list` on each new connection. The test is `like_of_an_automatic_extension_is_used_without_a_setup`.

An automatic extension that runs `PRAGMA case_sensitive_like` now keeps that definition too, so a schema with `LIKE` in an index is malformed, as on stock SQLite.
