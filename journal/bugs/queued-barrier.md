# A queued barrier succeeded over a failed write

**Found by** the model tester of the `rust` report (find 17).

**How it showed.** A dropped write failed. One barrier, a slow call and `gate_value("score saved")` followed it. The first barrier reported the failure, and the message was then released.

**Cause.** A barrier chose the failures that it covers when it reached the front of the queue. By then the first barrier had marked the failure as reported.

**Fix.** A barrier's range starts when it is created. Reported failures are kept until no barrier with an earlier start exists, so that a steady stream of barriers does not keep them for ever.

**Cost.** Each barrier updates a small map under the lock of the generation's failures.

**Test.** `queued_barrier_fails_for_a_failure_that_an_earlier_barrier_reports`.
