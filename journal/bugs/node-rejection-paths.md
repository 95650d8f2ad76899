# A body committed although a timeout or `Promise.allSettled` had discarded its error

**Found by** the model testers of the `host4` report, find 5, and of the `node2` report, in a probe beside find 6. An [earlier fix](node-promise-graph.md) caused the first.

**How it showed.** A wrapped statement error ended in an ignored `Promise.allSettled` over a generator, or a savepoint's error in an expired hand-written timeout. The rest of the body was durable.
Conversely, `await helper().catch(...)` rolled a body back, and so did a `catch` handler that rethrew a savepoint's error through a promise (the model tester of the `clients5` report, find 2).

**Cause.** A job that received a rejection counted as its handler if it had any effect, and a list of exceptions said which effects did not count.

**Fix.** The evidence is positive: the body's own result must follow each job that received a rejection. A job passes its trace to the promises and callbacks that it creates, and the promises that it settles. A path that
the hooks miss rolls the body back. `Promise.allSettled` is recognized by its value, and no longer by the order of creation. V8 calls no hook when a job returns a thenable, so two
microtasks around each job mark what it has enqueued.

**Cost.** After a body's first failure, each of its jobs takes two more microtasks and one `inspect`. An application's error that is caught above the awaiting function rolls back if the handler
is in a branch that the body does not await, or in an element other than the last of a combinator over a generator. So does one that `Promise.any` discards.
So did one that passed through `p-map` 7, until [a later fix](node-task-runners.md). Through `p-limit`, `p-queue`, `async-mutex`, `p-timeout` and `p-retry` it commits.
A first version did not follow callbacks, and rolled back bodies that used `pipeline` or `nextTick`. It also required a path from the handler that a lock adds to each task
(the model tester of the `node5` report). That one now needs none if another job has carried the same rejection on.

**Tests.** In `handled-errors.test.ts`: `a savepoint's error behind an expired timeout rolls back`, `a wrapped error in Promise.allSettled of a generator rolls back`, and the restored combination of
`an error of the application may be caught in any function above`. `a body commits if and only if it has discarded no error` in `random-bodies.test.ts` combines seeded helpers, handlers and timeouts.
All fail on `4400739`. The testers' scripts pass.
