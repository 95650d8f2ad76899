# A ticket passed a call whose error `Promise.all` had discarded

**Found by** the fifth and ninth reviews of false results.

**How it showed.** Two calls failed in one `Promise.all`, or one failed after it had lost a `Promise.race`. Its database's `db.ticket()` succeeded without the write.

**Cause.** A combinator subscribes to every element, and any subscriber counted as a handler.

**Fix.** A call and the promise of its `durable()` recognize `all` and `race` by the caller's stack frame, since their handlers look like those of `await` and `allSettled`.
Such a subscriber counts only if the error rejects the combinator. Otherwise the next ticket or close fails with `DISCARDED_CALL`.
A first version included `any`, and failed a program that had received every error in the `AggregateError` (the model tester of the `node5` report, find 6). Like `allSettled`, it asks for failures to be tolerated.

An earlier prototype judged every job of the process by its effect. It failed correct uses of `Promise.allSettled` and every silent `catch` on a wrapper, and its second hook made a
[stack overflow](node-stack-overflow.md) fatal again. Node.js's `multipleResolves` event would name the loser, but is deprecated.

**Cost.** One captured stack frame for each `await` of a call that has not committed yet, and for each element of a combinator. `await call.durable()` captures none.
The event loop's CPU for an awaited call of three statements went from 6.3-7.0 to 12.7-13.1 µs for a batch, and from 33-34 to 44-45 for an asynchronous body. With `durable()` it went
from 11.6-12.8 to 11.9-13.1, and from 29-32 to 31-35. Those are three alternating runs of 40,000 calls on 200 databases, at a load average of 90, and include the fixes to the hooks.
A program that catches the first of two errors from `Promise.all` sees its next ticket fail.

**Test.** `a ticket fails behind a call whose error a combinator discarded` in `process.test.ts` fails on `4400739`. The recorded case passes.

## Still open: helpers, messages and `finally`

In each pair the first program is correct. V8's four promise hooks give the same events for both from the rejection on, and the package receives the same calls.

```js
save().catch(() => {}); await db.ticket();                 // save is async, and awaits the call.
await Promise.race([save(), 0]); await db.ticket();

await Promise.race([call, timeout]); gate.send("timed out");
await Promise.race([call, timeout]); gate.send("saved");

try { await call; } catch { await db.ticket(); }
try { await call; } finally { await db.ticket(); }
```

Closing the gate in the second pair would also disconnect a client whose two requests are refused in one `Promise.all`, at every retry. A ticket that waited for the function of the third would deadlock.
Two expected failures in `process.test.ts` show the first and the third. `{ required: true }` is sound in each, and so is the call's own `durable()`.

### A second check

Another model developer recorded the hook events of the first and third pair, and of a hand-written timeout, on Node.js 20, 22 and 24. They are equal from the rejection on, and a control with a `catch` that does something differs.
The first pair does differ earlier, in the stack of the subscription. Seeing that would take a hook and a stack capture for the promises of the whole process, and would miss the hand-written timeout and `finally`.

So a sound rule must refuse the correct program of each pair. One was built: an error counts as handled only if the call has a `catch` of its own, or its `code` is read. It ends both expected failures for tickets, and the manual's program passes.
But an application's own error has no `code` to read. In a room whose four players catch every refusal with `try`, and a third of whose requests are refused, it failed 191 to 195 of the 200 tickets of successful
requests, in three runs. It was not kept. The manual shows the safe form of each program.
