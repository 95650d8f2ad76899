# Node.js queues had no bound for the host, and did not yield

**Found by** the model tester of the `nodejs` report, finds 8, 19 and 20.

**How it showed.** In a stall, 200 rooms queued bodies until the heap overflowed. A caller that repeated a refused call spun in microtasks, so that its queue never drained. 20,000 queued synchronous bodies ran in one turn.

**Cause.** JavaScript checked only the database's bound, and rejected at once. The exemption from the time slice, for a caller that does not await, also covered the queue's own loop.

**Fix.** JavaScript counts the host's calls as Rust does, and adds its refusals to `refusalCount`. A retryable error is delivered in the next turn, and later tickets wait for its outcome. Queued bodies have no exemption.

**Tests.** The first three cases of `event-loop.test.ts` fail on `f4ccd7a`. The tester's scripts pass.
