# `PRAGMA encoding` corrupted a database whose tables were all dropped

**Found by** the model tester of the `extension15` report (find 1), after [the same bug of the extension](extension-open-during-commit.md). `f4ccd7a` has it too.

**How it showed.** After a reopen, one call of the library ran `PRAGMA encoding` and `CREATE TABLE`. It was durable, and the schema was malformed from the next open on. A new connection of stock SQLite ignores the pragma.

**Cause.** The library loads the schema before each call. SQLite fixes the encoding only at a row of the schema, and reads the header only as it loads one.

**Fix.** A call's assignment of that pragma is ignored if the header has an encoding, or cannot be read.

**Cost.** None.

**Test.** `encoding_stays_after_the_last_table_is_dropped`.
