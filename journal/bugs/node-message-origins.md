# A gate sent the messages of a body that was rolled back

**Found by** the model tester of the `nodejs` report, finds 11 and 12, and the fourth, fifth and eighth reviews of false results.

**How it showed.** The message came from a job in `AsyncResource.bind`, from a body after a `vm` script's microtask, from a child process's callback, from a body that the failed one had queued, or
from before a `ROLLBACK TO`.

**Cause.** The running code had one owner, which a promise set and its end cleared. Handles and SQL savepoints were not followed.

**Fix.** Each callback saves and restores the outer context. A message has a list of commits that it may depend on, and leaves only when all are durable. Every resource that a body
creates inherits that list. A handle or a queued body may also serve other requests, so if its creator failed, the gate closes with 4001: to send could be false, and to skip could
leave a gap. `sql-savepoints.ts` follows the names in a body's SQL. If a script with such a statement fails, the position is unknown; [later finds](node-message-positions.md) changed what follows from that.
Failing every body that rolls back behind a message, as the review proposed, would refuse a loop over a query builder's nested transactions.

**Cost.** A shared connection that a failed body opened lazily closes every gate to which its raw callbacks send, with a warning.

**Tests.** The first six cases of `message-origins.test.ts` fail on `f4ccd7a`; one compares seeded savepoint statements with the stored rows. The scripts pass.

A shared queue is [still open](node-woken-code.md#still-open-data-that-no-hook-sees).
