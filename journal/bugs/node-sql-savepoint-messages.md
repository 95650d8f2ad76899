# `ROLLBACK TO` withdrew the wrong messages

**Found by** the model tester of the `host4` report, finds 1 and 2. An [earlier fix](node-message-positions.md) caused find 1.

**How it showed.** A body awaited statements that a driver submitted from `setImmediate`, and the message of an undone row left. With only the `ROLLBACK TO` deferred, the true message
after it was skipped. A callback's own `ROLLBACK TO` withdrew nothing, nor did one of a savepoint named `pagegate_a`. A loop that recovered from a failed script closed its gate.

**Cause.** Each branch had one inferred position among the savepoints, which counted as certain unless a known case said otherwise. Callbacks had only that of their creation.

**Fix.** No inferred position is certain. A message has two: the last statement that its code is known to follow, and the body's latest statement when it is sent. It is skipped if both
are undone, and sent if neither is. Otherwise the gate closes. A path that the hooks miss makes the first position too early, and so closes the gate.
`sql-savepoints.ts` replays the commands after the body. For a failed script it keeps each prefix that the later commands allow. The package's own savepoints have a random prefix.

A first version counted positions on one clock for the process, so another room's body that released a lock moved a branch's position (the model tester of the `node5` report, find 1).
A position now names its body. `another body's SQL savepoint does not move the position of a branch that it wakes` shows that.

**Cost.** Two cases that were exact now close the gate with 4001: a branch from before an SQL savepoint that sends inside it, and a branch or timer from inside that sends after its `ROLLBACK TO`.
Each has a twin with the same events and the opposite answer. For the first, while another branch runs `SAVEPOINT`, `INSERT` and later `ROLLBACK TO`:

```js
await sleep(50); gate.send("the earlier row is saved");
while (!hasInserted) await sleep(50); gate.send("the savepoint's row is saved");
```

Two tests of those cases now expect the close. `savepoint-skips-outer-message.mjs --sql` of the `node2` report passes only in a copy that also accepts it. `savepoint()` is not affected.

**Tests.** The four former expected failures at the end of `message-origins.test.ts`, and `a failed script in a loop of SQL savepoints leaves the other messages certain`.
`random-bodies.test.ts` compares seeded bodies with a model: a sequential one must send exactly its kept messages, and any other must close the gate if it omits one.
All fail on `4400739`. The model passed 3,000 seeds on each path, and the tester's scripts pass.
