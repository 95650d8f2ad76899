# After a `vm` timeout, each batch got the result of the one before it

**Found by** the model tester of the `nodejs` report, find 2.

**How it showed.** A script called `db.batch` in a loop until its timeout. A later `INSERT` then resolved with the script's rows and
ticket during a partition, and was lost.

**Cause.** V8 terminates a script at any call and skips `finally`. The package recorded a step after the addon had accepted it, and paired
responses with steps by position. The same mistake was in every other form: a loop of synchronous bodies that ended inside
`COMMIT` left its database busy for ever, and each flag of the scheduler was set before the callback that clears it was requested.

**Fix.**

- JavaScript chooses a batch's index and records it first. The addon refuses any other index, and its response names it. A body's
  steps need no record, since they belong to the active body.
- A task that starts on its caller's stack stays marked until its start returns. While it is marked nothing else starts, and the next round
  recovers it. A batch asks the addon whether it arrived. A body that was ending repeats its end, which the addon answers
  as before. Any other body is rolled back with `INTERRUPTED`, as is an asynchronous one whose statement was interrupted.
- Flags are set after their requests.

Stopping the generation at any interruption would have been simpler, but a runaway script spends most of its time inside the package, so it would
nearly always stop its room.

**Cost.** A map entry for each batch, and one round of the scheduler in each turn that makes a call. With the [changes to the hooks](node-message-origins.md), the event loop's CPU for a call of three statements
went from 4.5-5.3 to 6.2-7.7 µs for a batch, from 14-15 to 18-21 for a synchronous body, and from 24-25 to 23-27 for an asynchronous one. Those are three alternating runs
of 80,000 calls on 200 databases, on a machine at a load average above 100.

**Test.** `termination.test.ts` ends 150 loops of each form with a timeout of 1 ms, and compares results, counters and messages with the stored rows.
On `f4ccd7a` the batches get wrong results and the synchronous bodies hang. The tester's script passes.
