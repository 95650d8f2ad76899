# A message was attributed to the wrong body or savepoint

**Found by** the model tester of the `node2` report, finds 1, 2, 3, 7 and 9. An [earlier fix](bug-node-message-origins.md) caused all but find 3.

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
`ROLLBACK TO withdraws the later message of a branch that it undoes` and `a body recovers from a failed script with ROLLBACK TO`. Each fails on `f091e6c`. The tester's scripts pass.

## Still open

- A listener that other code binds after the body began makes the same events as a queued job, which the manual promises to send. A rolled-back body's branch or timer can still send through it.
- Find 9: a message of a call that a body awaits on another database waits for that body, and holds its gate's later messages. To send it sooner would restore a false message, which is worse than a
  delay. To let the others pass would break the gate's order.

Two expected failures in `message-origins.test.ts` show both.

## Still open: SQL savepoints and callbacks

**Found by** the model tester of the `host4` report, finds 1 and 2. No fix has been tried yet. The gate stays open in each case.

| Find | How it showed | Cause |
|---|---|---|
| 1 | A body awaited statements that a driver submitted from `setImmediate`, and the message of an undone row left. With only the `ROLLBACK TO` deferred, the true message after it was skipped. The fix above caused both; `f4ccd7a` withdraws nothing, so it has only the first. | `resumeBranch` adds the alternative position only if `source.isResolved`. A promise that code without a scope resolves keeps the position of its creation, which then counts as certain. |
| 1 | An application's savepoint named `pagegate_*` withdrew nothing. | The fix above identifies the package's own savepoints by that prefix. |
| 2 | A function that a timer started ran `SAVEPOINT`, `INSERT`, `gate.send` and `ROLLBACK TO`, and the message left, as on `f4ccd7a`. | A callback has only the origin of its creation. Its statements do not move it. |

**Tests.** Four expected failures in `message-origins.test.ts`: `ROLLBACK TO withdraws a message after a deferred SAVEPOINT`, `a message after a deferred ROLLBACK TO is sent`,
`ROLLBACK TO withdraws a message of a savepoint named pagegate_a` and `ROLLBACK TO in a callback withdraws that callback's message`.
`savepoint() withdraws only its own messages if it or its statement is deferred` checks the safe form.
