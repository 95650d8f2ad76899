# Failures that a Node.js program never sees

## The problem

Three ordinary programs got a durable success over a write that had failed. Each has a test that failed on `bb9a09f`.

1. A statement fails after losing a `Promise.race`, or inside `Promise.any`. Any subscriber counted as a handler, so the rest committed.
2. A body sets a timer that sends through a gate, and is then rolled back. The message left.
3. A call fails and nothing awaits it. A later `db.ticket()`, message or `close()` succeeded in the microtasks before Node.js reported
   the unhandled rejection, or at any time if the program only logs those.

## When has a body handled an error?

| Option | Why not, or why |
|---|---|
| Any failed statement aborts the transaction, as in PostgreSQL | Sound for statements, but `try { await tx.run(...) } catch` would differ from the synchronous form and from SQLite. A savepoint can lose a race too. |
| Look at the handlers that `then` receives | `await` and `Promise.race` both pass anonymous native functions. A helper that awaits the statement and loses the race itself looks like a handler. |
| Replace `Promise.race` and `Promise.any` | It changes globals, and misses a hand-written timeout. |
| The `multipleResolves` event | Deprecated, and silent for `Promise.any`. |
| The body continues in the microtasks that follow the failure | A loser's `finally { await release() }`, which query builders have, continues too. |
| The body's return is causally after the failure | A query builder's mutex makes the next query causally later. |
| **Require evidence that application code consumed the error** | Without evidence the call is rolled back, so a wrong guess is a visible error and never a false success. |

Either of two things is evidence:

- **A receiver is fulfilled.** A receiver is an async function that awaits the statement's promise, or a rejection handler that is not
  native. If it is fulfilled, it caught the error. `await` reads the `constructor` of a promise and wraps one of a subclass, and V8's hook names the
  async function as the wrapper's parent. `Promise.resolve`, which the combinators use, names none. If V8 changes that, bodies
  are rolled back and the tests fail. A hand-written timeout also has a fulfilled receiver, so receivers do not count if the body continued
  while the statement was on a library thread.
- **The error's `code` is read.** This covers `allSettled`, and a `catch` several functions above the statement, which the hooks cannot
  follow because an `await` of a plain promise does not name its function. `message` does not count, since libraries rewrite it and rethrow.

The price: a `catch` above a helper that reads nothing is rolled back, with a message that says what to do. A statement that succeeds on the
event loop has a plain promise and pays nothing. An exception of the application's own in a race's loser is discarded as anywhere in JavaScript.

## Messages from callbacks

An `async_hooks` hook, enabled by the first body, marks the timers, ticks and requests that a body schedules, and their descendants. The mark
only decides whether a message leaves, so a timer can still queue its own transaction. `AsyncLocalStorage` would also mark a connection that a
body opens lazily, and every later message from it would be discarded. Throwing, as a branch of the body does, would end the process
from a timer; the message is discarded with a warning.

## Tickets behind an unhandled call

`durable()` returns a plain promise, so only Node.js knows whether a call was handled, and it tells after the microtasks. After any rejection, that
database's barriers and messages wait for one `setImmediate`. Failing every ticket behind a failed call would need no such wait, but
one player's refused purchase would then fail another's ticket. So a call that the program itself passes to `Promise.race` counts as handled:
the call is atomic, its own `durable()` rejects, and the ticket promises only that the commits are durable.
