# Outside code with a body's `tx` sends a message for a rolled-back write

**Found by** the model tester of the `node5` report, beside find 5, as a variant of [woken code](node-woken-code.md). It is in `f4ccd7a` too, and is still open.

**How it showed.** A Kysely driver began a body in `beginTransaction`, and handed its `tx` out. The application inserted a row, sent "saved" through a gate, and threw. The message left in 40 of 40 refused requests.

**Cause.** The body has not scheduled that code, so the message has no origin.

## Failed attempt: marking the code that runs a statement

In `163a74b`, a statement gave outside code a position in the body, as for an SQL savepoint. Until the body failed or ended, a message of that code through the same database's gate depended on the body,
and closed the gate if that was rolled back. None of the 40 messages left. It was undone, because the model tester of the `node10` report showed two faults, each in 10 of 10 runs:

- It closed the gate of a player that had never used `tx`, even if the body committed (find 3). The position passed to whatever awaited a promise that marked code had settled, such as the next job of a shared `p-queue`
  or a cached promise.
- "saved" still left after `Promise.all`, `pMap` or a promise that an earlier request had cached (find 4). Code keeps one position, and a combinator passes on only that of its last element.

Passing the mark to less code widens the second fault, and passing it to more widens the first. Even the job that receives a statement's result may send for another player, since a queue starts its next task there.
After the failure, the same code must be able to send "refused". Refusing every statement from outside a body would be sound, but would break such drivers and every shared limiter.

**Tests.** In `message-origins.test.ts`, `a job behind another body's statement in a shared queue keeps its gate` and `code that awaits a cached promise of a rolled-back request keeps its gate` fail with the mark,
and the tester's three players receive their message again. Five expected failures show a message after a statement, after `Promise.all`, after another transaction, after the rollback, and to another room.
The manual shows the safe form.
