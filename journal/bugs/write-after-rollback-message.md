# A write after a handled rollback said only "constraint failed"

**Found by** a model tester of the Node.js package, without a script.

**How it showed.** A body caught the error of `INSERT OR ROLLBACK` and wrote again. The call rightly failed, but the message did not say why.

**Cause.** The library's commit hook refuses that write, and SQLite has no message for `SQLITE_CONSTRAINT_COMMITHOOK`.

**Fix.** `explain_error`, which Rust, Node.js and the shell use, names the earlier rollback. The code is unchanged.

**Test.** `write_after_a_handled_rollback_names_the_cause`.
