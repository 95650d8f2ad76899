# A message was attributed to the wrong body or savepoint

**Found by** the model tester of the `node2` report, finds 1, 2, 3, 7 and 9. An [earlier fix](node-message-origins.md) caused all but find 3.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| 1 | A branch or timer of a rolled-back body sent through an `EventEmitterAsyncResource`. | A bound callback replaced its caller's context, as a queued job must. | One that was bound before the calling body began also depends on that body. The jobs behind a body's own in a queue are newer. |
| 2 | A savepoint that threw skipped the message of an earlier branch, whose row was durable. | A message belonged to whichever SQL savepoint was open when it was sent. | The package's own savepoints own no message. Each branch has a position among the others: that of its last statement, or of the code that it awaited. |
| 3 | `ROLLBACK TO` did not withdraw the later message of a promise from inside its savepoint. | The same. | The same. |
| 7 | A `console.log` rolled back a body that recovered from a failed script. | Any callback counted as a message in doubt. | The body commits. Only a real message between its first savepoint command and its last `ROLLBACK TO` is in doubt. |

`Promise.all` passes on only the position of its last element. So a branch that the body wakes behind the newest position has both, and its gate closes if only one was undone.
A first version lost the position of a returned promise, because V8 calls no hook when a promise adopts another.

**Cost.** Those doubts close a gate with 4001. So does an older bound job of a debouncer whose timer a rolled-back body has restarted.

**Tests.** In `message-origins.test.ts`: `an older bound listener sends nothing for a body that was rolled back`, `a savepoint does not withdraw the message of an earlier branch`,
`a gate closes at the later message of a branch that is undone` and `a body recovers from a failed script with ROLLBACK TO`. Each fails on `f091e6c`. The tester's scripts pass.

The [next fix](node-sql-savepoint-messages.md) replaced the positions of finds 2, 3 and 7, and [another](node-woken-code.md) extended find 1 to newer listeners.

## Still open: a called database's gate waits

Find 9: a message of a call that a body awaits on another database waits for that body, and holds its gate's later messages. These two programs differ only in the text:

```js
a.transaction(async (tx) => { await b.transaction(() => gateOfB.send("b has recorded it")); await rest(tx); });
a.transaction(async (tx) => { await b.transaction(() => gateOfB.send("a has paid")); await rest(tx); });
```

To send the first sooner would send the second although `rest` may fail, which is worse than a delay. To let the others pass would break the gate's order.
An expected failure in `message-origins.test.ts` shows it.

A later attempt exempted a call that the body makes before its first statement. That ends the expected failure, but it also sends the second message above, and failed
`a message from a process or a call that a rolled-back body started closes the gate`. It was not kept.
