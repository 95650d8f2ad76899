# An application's math function was ignored

**Found by** the model tester of the `clients9` report, find 5.

**How it showed.** A setup defined `log` for any number of arguments, or an automatic extension defined it. Statements used the library's `log`, and stored its result.

**Cause.** The library registers the math and percentile functions that the bundled SQLite lacks, with exact argument counts. SQLite prefers those, whereas a built-in function loses to any definition.

**Fix.** The library registers none that an automatic extension has defined. If the setup then defines one that is hidden, the connection is opened again without it, because even a deleted function hides others.
A closure's definition for any number of arguments is refused [as that of `like` is](hidden-like-override.md).

**Rejected.** Registering after the setup: a setup's own statements may need them. Defining them for any number of arguments: a wrong count would then enter a schema that other builds call malformed.

**Cost.** One `PRAGMA function_list` for each new connection, and another with a setup. Such a setup runs twice. None of that was timed.

**Tests.** `math_function_of_the_application_is_used_or_refused` and `earlier_definition_is_kept`.

The tester's script passes, with and without `--auto-extension`.

## A closure's definition for UTF-16

The first fix did not look for those, so after a closure had defined `mod` for UTF-16 in a UTF-8 database, `mod(9, 5)` still returned the library's 4.

**Fix.** Each function is probed for all five signatures that it can hide. That alone would refuse a correct closure which also replaces the definition for UTF-8, as `SQLITE_ANY` does. So the user data of each definition
has a destructor, which tells the library that it was replaced, and such a function is not probed.

**Cost.** After each call that used the raw connection, 180 probes instead of 41 raised its CPU from 17 to 29 µs (the model tester of the `host14` report, find 2). The 136 for UTF-16 math functions now wait for a call that has run one
of the library's math functions, which may be a later one than that of the definition: `hidden_utf16_math_function_fails_the_later_calls_that_need_it`. A raw call that runs such a function still pays them; the tester's script, which runs none, now measures 14 to 16 µs. Each definition of a connection takes two more allocations.

**Test.** `utf16_function_of_a_closure_is_used_or_refused` replaces the expected failure, and has its case.

**A regression of that deferral.** A later call with raw access deleted the definition, which no rerun repeats, so the calls after it stored the library's result (the model tester of the `host15` report, find 1). A definition that an earlier
call may have made now stays, and each call that runs a math function is refused. The test of the deferral has that case.
