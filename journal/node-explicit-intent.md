# The Node.js package infers nothing

## The problem

At `fcdbd0b` the package promised three things that JavaScript cannot observe: that an error nobody handled rolls its body back,
that a message belongs to the body that caused it, and that a ticket fails behind a call whose error nobody received. It
approximated them with `async_hooks`, a graph of promises, `util.inspect` and stack traces. Each fix exposed another variant,
and the README listed six. Three more appeared when the package was tried as a new user would:

- y-websocket broadcasts an edit and then calls its persistence hook. The gate released the edit after 7 ms of a stall.
- A `catch` block that read `error.code` committed its transaction, and one that did not was rolled back.
- `host.list("studio-a/")` returned every studio's databases.

## The design

| Question | Answer | Why it is exact |
|---|---|---|
| Did a statement fail? | Then its scope fails. `trySavepoint` opens a scope. | The package sees every statement. |
| Whose message is this? | That of the `tx` that sent it, or else nobody's | It is an argument. |
| What does a barrier cover? | All calls until the next `setImmediate` | It is a count of calls. |
| Was a failure discarded? | If `then`, `catch` and `durable()` were not called in the call's run | A call is the package's own thenable. |

`lib/` went from 5,600 lines to 4,100, and has no import cycle.

**One queue.** `session.ts` had its own queue, with a copy of the library's bounds. A body now takes a `LeaseRequest` when it is made,
and a batch goes to the library at once. JavaScript keeps only a list that mirrors that order, for the results. So admission by queue
time and deadlines reached batches with no code here. The price is a new hazard: the batches behind a body are already in the
library when a worker thread is terminated. Dropping the body's request would let them commit without it, so the addon stops the generation first.

**Two lists, not one.** Results and outputs could share one list in call order. A barrier, however, waits for later calls, and one of
those may await the `durable()` of a call behind the barrier. That would deadlock, so results never wait for outputs.

## Options that were rejected

| Option | Why not |
|---|---|
| Let the outer `tx` work inside a savepoint, as before | A concurrent branch's statement would be undone with the savepoint, and its message would still leave. Only the code before the function's first `await` is certainly the savepoint's, so only that may use the outer `tx`. |
| Count a result as observed until the call fails | `const call = ...; await other; call.catch(...)` would stop the generation or not, depending on the disk. The end of the run is deterministic. |
| Always make a discarded failure an unhandled rejection | One fenced room with an unawaited tick would end a process of 2,000 rooms. A `stop` listener now receives it instead, as with an `error` event. |
| Allow the SQL `SAVEPOINT` in a body | `ROLLBACK TO` would undo rows and keep messages. The addon refuses it by the first keyword of each statement that SQLite has compiled, so JavaScript parses no SQL for this. |
| `tx.send` to another database's gate | A stop of the sender would skip a message on a gate that stays open. |
| Give `flush()` an identifier | It would describe calls about which a barrier claims nothing. Each call's own error has one. |
| End a body when its function settles, without waiting for the microtask queue | 4 to 6% less CPU for a small transaction, but a chain of statements that the body forgot to await would commit in part. |
| Recover from a `vm` timeout at any point | It took idempotent operations in both languages. A stack of open sections now detects any interruption, and that one database stops. |

## What users lose

Deadlocks end by `BODY_TIMEOUT`. A synchronous body with `forEach(async ...)` commits its first statements, as in `better-sqlite3`.
And an `async` helper that awaits a call has asked for its result, so `void save(); gate.sendAfterFlush("saved")` sends even if
`save` fails. Only `{ required: true }` or `tx.send` ties that message to the call.

## Mistakes on the way

- Outputs were first released while the run was ending. A barrier that one database's callback made on another then joined the
  ending run, and missed a call from that callback's microtask: a false message. Rereading the code found it, and the random test
  had not, because it uses one database. Outputs now leave in a microtask.
- The first random test required every kind of stop to occur, but left that to a race with the fence. Half of its seeds now have no
  fence, and assert the stop's code. That found a call with an invalid argument, made after `close()`, that changed the close's result.
- An application with `once(db, "stop")` had no listener left when a later discarded call was decided, and got an unhandled rejection.

## A test that failed on a busy machine

"A synchronous body whose pages do not arrive stops the generation" sets `durability_timeout` to 1 s, and once failed in the open
before its stall. 82 such opens at a load average of 160 took at most 81 ms, so load alone did not reproduce it. Pausing all nodes for 1.5 s did,
at a round trip of 200 ms. A pause in any of the open's first three round trips only delayed it. One in the fourth, in which
`Database::open` reads the schema as an ordinary call, failed it, because that read is bounded by `durability_timeout` and not by
`open_timeout`. The defaults hide this. The test is unchanged.
