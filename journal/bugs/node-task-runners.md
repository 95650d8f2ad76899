# An error that passed through `p-map` rolled a correct body back, or was lost

**Found by** the model developer of an [earlier fix](node-rejection-paths.md), which caused the first half. The second half showed in a comparison of 630 programs with `f4ccd7a`, is in that release too, and is still open.

**How it showed.** A body caught a savepoint's error above `pMap`, or called `pMap` after any such catch, and was rolled back. Conversely, `Promise.race([pMap(items, (item) => tx.run(...)), timeout])`
commits the rest of the body although a statement has failed after the timeout.

**Cause.** Any pending subscription that followed a rejection counted as a `finally` block that may still rethrow. `p-map` 7 leaves one for each task on purpose, so that V8 can extend a stack trace.
And its runner awaits the statement, catches the error and passes it to `reject`, which counts as handling it.

**Fix, for the rollback.** Only a function that has received a rejection can rethrow it, so only that must have finished. A job that ends in `await` has created its subscription last, and one that ends in `return` or `throw` has settled a
promise last. A returned promise is followed through the job that adopts it.

The random test also showed a false rollback for a limiter around such a runner. The guess at a subscription's combinator could name a promise that had already been subscribed to.

**Cost.** A function that catches an error, wakes the body, returns, and rejects a promise from a detached `then` no longer rolls the body back. With a timer in place of `then` it never did.
Two correct bodies of the 630 are still rolled back although `f4ccd7a` committed them, as the changelog states. After catching a savepoint's error further up, one leaves `appendFile` pending, and one aborts the timer that lost a race.

**Tests.** `a body catches an error through a runner that leaves a promise pending` in `handled-errors.test.ts`, and `a runner's pending promises neither lose nor handle an error` in `random-bodies.test.ts`, fail on `98833db`.
`a body is rolled back while a function that has woken it can rethrow` guards what remains of the old rule. The 630 programs use `p-map` 4 and 7, `bluebird`, `async` and others. Each gives the result of `98833db`,
except for 33 correct ones that now commit.

## Failed attempts at the lost error

Counting a receiver as a runner whenever any later rejection was lost would also roll back a detached branch that catches two errors in turn. It missed a body's second failure, too.

In `aca4bc2`, a function that rejected another promise in the job that caught the error had handled it only if that job led to the body's result. That ended the case above, and was undone.
The model tester of the `node10` report showed that it rolled back correct bodies in 20 of 20 runs (find 1): a mapper that catches its error and aborts a timer, `queue.add(...).catch(handler)` before `queue.onIdle()`,
and a worker that rejects its order's promise. A runner's result follows only its last task. The rule also missed a queue that starts its next task in that job, a runner that rejects in a later job, and one that awaits
its cleanup (find 2). `a task that catches a statement's error may reject other promises` fails with that rule, and the tester's three bodies commit again.

Requiring that the rejected promise has lost a race would still roll back a handler that aborts the timer of a race, and miss a later job. The promise hooks show a runner and a handler alike: each catches the error and rejects a promise.

## Still open

`an error that a runner passes to a race's loser ... rolls back` is an expected failure for each of the four kinds of runner. The random test puts a helper between the runner and a savepoint whose error is lost.

Since a runner's result follows only its last task, a savepoint's error that an earlier task catches above a helper or a limiter still rolls the body back, as on `98833db`. `f4ccd7a` committed it, as it did a lost one.
`a savepoint's error may be caught above a queue's task` is the expected failure.
