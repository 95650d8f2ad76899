# `process.exit()` did not warn of a worker's commits

**Found by** the model tester of the `nodejs` report, find 22.

**How it showed.** The main thread exited silently while a worker had an unflushed commit.

**Cause.** Node.js runs no `exit` listener in a worker that it stops.

**Fix.** It does drop the worker's databases. The addon keeps their tickets, and an `atexit` handler names those that are not durable. A call that was still queued in the worker's JavaScript is not counted.

**Test.** `process.exit() reports the unflushed commits of a worker thread` in `process.test.ts` fails on `f4ccd7a`. The tester's script passes.
