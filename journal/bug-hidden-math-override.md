# An application's math function was ignored

**Found by** the model tester of the `clients9` report, find 5.

**How it showed.** A setup defined `log` for any number of arguments, or an automatic extension defined it. Statements used the library's `log`, and stored its result.

**Cause.** The library registers the math and percentile functions that the bundled SQLite lacks, with exact argument counts. SQLite prefers those, whereas a built-in function loses to any definition.

**Fix.** The library registers none that an automatic extension has defined. If the setup then defines one that is hidden, the connection is opened again without it, because even a deleted function hides others.
A closure's definition for any number of arguments is refused [as that of `like` is](bug-hidden-like-override.md). One for UTF-16 is not looked for, which would take four more probes for each function and call.

**Rejected.** Registering after the setup: a setup's own statements may need them. Defining them for any number of arguments: a wrong count would then enter a schema that other builds call malformed.

**Cost.** One `PRAGMA function_list` for each new connection, and another with a setup. Such a setup runs twice. A call that uses the raw connection makes 34 more probes. None was timed.

**Tests.** `math_function_of_the_application_is_used_or_refused` and `earlier_definition_is_kept`.

The tester's script passes, with and without `--auto-extension`.

**Still open.** In a UTF-8 database, a closure's math function for UTF-16 is neither used nor refused: after it defines `mod`, `mod(9, 5)` still returns the library's 4.
`utf16_math_function_of_a_closure_is_used_or_refused` is expected to fail.
