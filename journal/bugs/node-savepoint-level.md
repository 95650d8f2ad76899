# A Node.js savepoint that threw kept its write

**Found by** the model tester of the `nodejs` report, find 17.

**How it showed.** A `vm` timeout ended a script inside a nested `db.savepoint`. The outer savepoint threw, and its `UPDATE` was durable.

**Cause.** Every level had one SQL name, so after a level that was not unwound, each rollback hit the level below its own.

**Fix.** The name has the depth. A level is recorded before its `SAVEPOINT`, and removed after its end. A savepoint or a body that ends over a level which is still
recorded is rolled back with `INTERRUPTED`. So a body that catches such a timeout outside of any savepoint now fails as a whole.

**Test.** `a savepoint that a vm timeout has interrupted keeps no write` in `termination.test.ts` fails on `f4ccd7a`. The tester's script passes.
