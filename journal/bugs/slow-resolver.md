# With the first name server down, no connection succeeded

**Found by** the model tester of the `field` report, find 2.

**How it showed.** Each lookup took 5.01 s, and every attempt failed with "the handshake did not complete within 5s".

**Cause.** That timeout included the lookup, each attempt discarded the late answer, and no address was kept.

**Fix** (`transport/src/resolve.rs`). A name has one lookup at a time, outside of the handshake's timeout, and its result outlives the attempts. While it
takes over 250 ms they use the previous addresses. TLS verifies the node's identity, so an old address is safe.

**Not done.** The report also suggests old addresses after a failed lookup. A name that has just been withdrawn, as a restarting pod's is, would then cost 5 s for each attempt.

The model tester of the `core3` report (find 6) then showed that the 4 s of `status` still included the lookup. That timeout now starts after the first one.

**Tests.** `slow_name_lookup_fails_no_connection_and_no_status` and `slow_lookup_outlives_its_callers_and_its_result_serves_during_the_next`.
