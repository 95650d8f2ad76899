# A lone surrogate was replaced, so two names opened one database

**Found by** the model tester of the `nodejs` report, find 18.

**How it showed.** Two names that `slice` had cut inside different emoji shared their rows. Such a parameter was read back with U+FFFD.

**Cause.** Both conversions to UTF-8, that of `Buffer` and that of Node-API, are lossy.

**Fix.** Parameters, SQL, names, paths and the values of pragmas are refused with `UsageError` unless they are well formed. It costs one scan of each
two-byte string. A database that was created under such a name is reached through `name.toWellFormed()`.

**Test.** `a string with a lone surrogate is refused` in `results.test.ts` fails on `f4ccd7a`. The tester's script passes.
