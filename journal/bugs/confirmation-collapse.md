# One stall collapses a host that confirms its ownership

**Found by** the model tester of the `host` report, find 3. After a stall of 5 s, a million confirmations were pending, and up to half of the generations stopped.

**Cause.** Every pending confirmation was resent each 250 ms, ahead of the records, and each event scanned all of them.

**Fix.** A generation has one in flight, and all later callers share the next. They cannot share the one in flight, whose answer may predate their call.

**Cost.** A confirmation that overlaps another takes up to two round trips.

**Test.** `confirmations_in_a_stall_share_requests_that_were_sent_after_their_calls`.
