# In a terminated worker, `confirmOwnership()` always succeeded

**Found by** the model tester of the `nodejs` report, find 14, on Node.js 22 and later.

**How it showed.** A worker survived `terminate()`, and each `confirmOwnership()` then resolved at once although all nodes were stalled.

**Cause.** An environment that is ending refuses both a promise and an exception, so a method of the addon returns `undefined`. `await` took that as
success. So did `checkRunning`, and a response of `undefined` became a zeroed buffer, whose status is `STATUS_OK`.

**Fix.** Success is an explicit value in all three places, and its absence is the error `INTERRUPTED`. It costs nothing.

**Test.** `a method of the addon that returns nothing, as in a terminated worker, has failed` in `process.test.ts` replaces the methods, because CI has
Node.js 20. It fails on `f4ccd7a`. The tester's script passes on Node.js 22.24, with 150 workers.
