# An error that passed through `p-map` rolled a correct body back, or was lost

**Found by** the model developer of an [earlier fix](bug-node-rejection-paths.md), which caused the first half. The second half showed in a comparison of 630 programs with `f4ccd7a`, and is in that release too.

**How it showed.** A body caught a savepoint's error above `pMap`, or called `pMap` after any such catch, and was rolled back. Conversely, `Promise.race([pMap(items, (item) => tx.run(...)), timeout])`
committed the rest of the body although a statement had failed after the timeout.

**Cause.** Any pending subscription that followed a rejection counted as a `finally` block that may still rethrow. `p-map` 7 leaves one for each task on purpose, so that V8 can extend a stack trace.
And its runner awaits the statement, catches the error and passes it to `reject`, which counted as handling it.

**Fix.** Only a function that has received a rejection can rethrow it, so only that must have finished. A job that ends in `await` has created its subscription last, and one that ends in `return` or `throw` has settled a
promise last. A returned promise is followed through the job that adopts it. A function that rejects another promise in the job that catches the error has handled it only if that leads to the body's result.

The random test also showed a false rollback for a limiter around such a runner. The guess at a subscription's combinator could name a promise that had already been subscribed to.

**Cost.** A function that catches an error, wakes the body, returns, and rejects a promise from a detached `then` no longer rolls the body back. With a timer in place of `then` it never did.
A branch that the body does not await must read the `code` of a statement's error that it catches above a runner.
Two correct bodies of the 630 are still rolled back although `f4ccd7a` committed them, as the changelog states. After catching a savepoint's error further up, one leaves `appendFile` pending, and one aborts the timer that lost a race.

**Failed attempt.** Counting a receiver as a runner whenever any later rejection was lost would also roll back a detached branch that catches two errors in turn. It missed a body's second failure, too.

**Tests.** `a body catches an error through a runner that leaves a promise pending` and `an error that a runner passes to a race's loser rolls the body back` in `handled-errors.test.ts`, and
`a runner's pending promises neither lose nor handle an error` in `random-bodies.test.ts`, fail on `98833db`. `a body is rolled back while a function that has woken it can rethrow` guards what remains of the old rule.
The 630 programs, which use `p-map` 4 and 7, `bluebird`, `async` and others, ran on local and on cold databases.
