# A call survived behind one that a stop had rejected (an error of the checker)

**Found by** the load checker of the `nodejs` report, in 1 of 9 runs, as "present after a failure or a loss".

**Cause.** A body is rolled back with `BODY_TIMEOUT`, and later calls commit. Its error waits until the commits that it could have read are durable. If the generation stops first, the
call rejects with a `"not-applied"` `StoppedError` instead. The checker took that for a call which the stop had interrupted, and behind which nothing can survive.

**Evidence.** With acknowledgements dropped, an insert, a body that times out and another insert give `survived`, `lost` and `survived`, and a ticket behind them is `lost`. The rows agree, also on `f4ccd7a`.
With an idle timeout of 300 ms, the checker made the report in 3 of 3 runs, and each one that it printed named a body that had timed out. A copy that asks each body's `tx` why it ended met 224 such calls in 9 runs of 60 s, and
no violation. The record of the first run was not kept, so that run is explained by inference.

**Fix.** None: every result is true. The manual now says that later calls can survive.

That checker also predates `PARTLY_APPLIED`, and takes it for a violation. A first copy met 402 partial barriers in three runs of 60 s and no violation, but the model tester of the `node10` report found it too weak.
It accepted a partial barrier behind any absent call of the generation, which a deliberate, handled failure satisfied for 267 of 281. It did not check a close that was `lost`, and it let every asynchronous body time out after 300 ms.
That tester's copy requires a stored call since the previous ticket and an earlier call that was stopped or discarded, and has the original timeouts. In two runs of 60 s it found no violation, and no `lost` close with a stored call.
