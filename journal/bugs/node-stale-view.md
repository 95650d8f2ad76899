# A cached Node.js statement read a view that its body had replaced

**Found by** the model tester of the `nodejs` report, find 16.

**How it showed.** A body replaced a view over `VALUES`, read the old price from it, and stored that.

**Cause.** SQLite does not check the schema in a statement that opens no table, and the addon has its own cache of statements.

**Fix.** As in [Rust](stale-schema.md), the rest of a call that has dropped a view compiles each statement again. It costs only that time.

**Test.** `a statement reads the view that its body has replaced` in `bodies.test.ts` fails on `f4ccd7a`. A first version, over a plain `SELECT 1`, did not. The tester's script passes.
