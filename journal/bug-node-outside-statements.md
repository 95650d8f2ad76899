# Outside code with a body's `tx` sent a message for a rolled-back write

**Found by** the model tester of the `node5` report, beside find 5, as a variant of [woken code](bug-node-woken-code.md).

**How it showed.** A Kysely driver began a body in `beginTransaction`, and handed its `tx` out. The application inserted a row, sent "saved" through a gate, and threw. The message left in 40 of 40 refused requests.

**Cause.** The body had not scheduled that code, so the message had no origin.

**Fix.** Unlike a queued job, such code calls the package. Its statement gives it a position in the body, as for an SQL savepoint. Until the body fails or ends, a message of that code through the same database's gate depends on the body,
and closes the gate if that is rolled back. The mark cannot delay or close another database's gate, and a body whose statements all come from its own code has none.

With four players and a timer in one room, none of the 40 messages left, and only those 40 gates closed. No gate closed if the replies followed `commit` and `rollback`, also through a shared `p-queue`.
A first version kept the mark until the transaction had ended, and closed the gate of each refusal if the driver did not await its rollback.

**Cost.** A refusal that outside code sends before the body fails closes its gate. So does another request's message to that room, if a shared worker sends it after such a statement and before the failure.
The promises that descend from such code carry a position.

**Tests.** `outside code that runs a rolled-back body's statements sends nothing` in `message-origins.test.ts` and `outside code with tx sends no undone message, and closes no other gate` in `random-bodies.test.ts` fail on `98833db`.

## Still open

After the failure, the same code must be able to send "refused", so its "saved" leaves too. An expected failure in `message-origins.test.ts` shows that. Code keeps one position, so it loses the mark when it
uses or awaits another transaction. Refusing every statement from outside a body would be sound, but would break such drivers and every shared limiter.
