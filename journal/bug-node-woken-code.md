# Code that a rolled-back body had woken sent its message

**Found by** the fourth and fifth reviews of false results (a loop over a body's events), and the model tester of the `node2` report, as a variant of find 1 (a newer listener).

**How it showed.** A body emitted "saved" and was rolled back. A `for await` loop, or a listener that was bound after the body began, sent that through a gate.

**Cause.** An origin passed only to what the body created. A bound function that was newer than the body was always taken for another's job.

**Fix.** Code that settles a promise of other code marks the jobs of that promise, and they pass the mark on in the same way. So does a statement for outside code that runs it.
A marked message waits for the body, and closes its gate if that is rolled back. The mark does not pass to timers and lasts one turn, so a loop or a cached promise does not keep it.
A newer bound function depends on its caller too, unless a body has bound it.

**Cost.** A correct message closes its gate with 4001 if a rolled-back body has just woken its sender, as by releasing a lock, or has started the queue of a job that was bound outside of any body.

**Tests.** In `message-origins.test.ts`: `a loop that consumes a rolled-back body's event sends nothing`, `code that runs a body's statements from outside depends on that body` and
`a listener that is newer than a rolled-back body sends nothing for it`. Each fails on `4400739`.

## Still open: data that no hook sees

A job, or an event that a busy loop buffers, passes through an array. These programs make the same calls and the same events, and only the second one's message is true:

```js
await db.transaction(() => { jobs.push(() => gate.send("saved")); throw error; }).catch(log);
await db.transaction(() => { jobs.push(() => gate.send("refused")); throw error; }).catch(log);
```

The same holds if the second one adds its job just before the call. The only sound rule was built: after a rollback, a message from outside a body closes its gate. It failed 5 of 105 tests of correct programs.
One player's refused purchase would disconnect the others, and the manual's "refused" could never be sent. Limiting that rule to bodies that are open or unsettled at the time of `send`
has the same cost, and misses the recorded case, whose job runs 200 ms later.

A function that a later body has bound, and that a rolled-back body's branch calls, is either that later body's job or its listener:

```js
db.transaction(() => void queue.add(AsyncResource.bind(() => gate.send("the later body has committed"))));
db.transaction(() => void listeners.push(AsyncResource.bind(() => gate.send("the caller has committed"))));
```

The first is the manual's remedy for shared queues, and would close its gate whenever the body before it had failed. Two expected failures in `message-origins.test.ts` show both.
