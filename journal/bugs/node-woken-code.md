# Code that a rolled-back body had woken sent its message

**Found by** the fourth and fifth reviews of false results (a loop over a body's events), and the model tester of the `node2` report, as a variant of find 1 (a newer listener).

**How it showed.** A body emitted "saved" and was rolled back. A `for await` loop, or a listener that was bound after the body began, sent that through a gate.

**Cause.** An origin passes only to what the body creates. A bound function that was newer than the body was always taken for another's job.

**Fix, for the listener.** A newer bound function depends on its caller too, unless a body has bound it.

**Cost.** A job that was bound outside of any body closes its gate with 4001 if a rolled-back body has started its queue.

**Test.** `a listener that is newer than a rolled-back body sends nothing for it` in `message-origins.test.ts` fails on `4400739`.

## Failed attempt: marking the code that a body wakes

For the loop, a body that settled another's promise marked that promise's jobs for one turn, and a marked message waited for the body and closed its gate at a rollback. That ended the recorded case, and was undone.
The model tester of the `node5` report showed that it did more harm than the bug (finds 3, 4 and 5). A released lock made another room's gate wait for the body, and a line to a shared log stream disconnected another room's client.
It also missed a loop that began before the process's first body, or that awaited a cached promise. Waking a loop and waking the next holder of a lock are the same event, in the body's own room too.
`a body that releases a lock neither delays nor closes the next holder's gate` guards against a repetition.

## Still open: data that no hook sees

A job, or an event that a loop buffers, passes through an array. These programs make the same calls and the same events, and only the second one's message is true:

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

The first is the manual's remedy for shared queues, and would close its gate whenever the body before it had failed. Three expected failures in `message-origins.test.ts` show the job, the loop and the listener.

Another model developer checked these pairs, and found no event that tells them apart: `push` calls no hook. That developer built a rule that needs no marks and touches no other room, in which every message from outside
a body depends on the body that is open in the gate's database. It ends the loop's expected failure, but not those of the job and the listener, which send after the rollback. In a room of four players, a third of whose
requests were refused, it closed the gates of 26 or 27 of the 200 successful requests, in three runs. It was not kept. The manual shows the safe form of each program.

Since the marks were undone, the random bodies no longer send from such a loop. Outside code that uses `tx` has [its own file](node-outside-statements.md).
