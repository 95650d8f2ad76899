# A body's error counted as handled when it was lost, and as lost when it was handled

**Found by** the fourth review of false results (a savepoint that loses a race), and the model tester of the `nodejs` report, find 7.

**How it showed.** A savepoint threw the application's error and lost a `Promise.race`, and the rest committed. Conversely, a body was rolled back although it had called `catch`
on a remote statement beside another branch, or had replaced the statement's error and caught the replacement.

**Cause.** Any subscriber handled an error of the application. No handler counted once another branch had continued, and none that threw.

**Fix.** `promise-graph.ts` records a body's promises and, after a failure, their jobs. The application's own error, and a replacement, count as handled only if the body ends with no
promise pending, and every job that received a rejection had an effect: it created a promise, or settled one that another job received. The job of a race's loser has none.
Beside another branch, `catch` always counts, and another receiver counts if a job consumed it. That of a hand-written timeout has no consumer.

Deleting the exemption, as the review's prototype did, rolled back every body that catches a savepoint's error above the function that awaits it. Accepting any replacement
would have committed a race's loser whose error a query builder wraps.

**Cost.** A map entry for each promise of a body. Two doubts still roll back: a body that catches its own error further up and also leaves a promise pending, and a
function that nothing awaits and that catches a remote statement's error while the body goes on.
[Later finds](node-promise-graph.md) corrected these rules.

**Tests.** The cases of `handled-errors.test.ts` about a continued branch, a hand-written timeout and a statement that is not awaited fail on `f4ccd7a`. Both scripts pass.
