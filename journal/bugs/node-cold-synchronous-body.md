# Synchronous bodies on a cold room never stopped the generation

**Found by** the model tester of the `nodejs` report, find 10.

**How it showed.** In an outage, each of six queued bodies waited a whole `durability_timeout` in turn and was rejected with `UNAVAILABLE`. The gate stayed open.

**Cause.** `Lease::make_local` returned the fetch's timeout as a retryable error, like that of a database which does not fit.

**Fix.** A fetch that times out stops the generation, as a statement's does.

**Test.** `a synchronous body whose pages do not arrive stops the generation` in `waiting.test.ts` fails on `f4ccd7a`. The tester's script passes.
