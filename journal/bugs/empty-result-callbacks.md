# `PRAGMA empty_result_callbacks` crashed the host

**Found by** the model tester of the `clients13` report (find 2).

**How it showed.** After that pragma, `PRAGMA optimize` on a database without tables ended the process with `SIGSEGV`, as on `f4ccd7a`. So did any call after `case_sensitive_like = ON` with `LIKE` in an index.

**Cause.** With that flag, `sqlite3_exec` calls its callback for an empty result, with a null row. Two callbacks of the library read the row.

**Fix.** Both check it. The library's other callbacks read no row.

**Cost.** None.

**Test.** `empty_result_callbacks_crash_no_query_of_the_library`.
