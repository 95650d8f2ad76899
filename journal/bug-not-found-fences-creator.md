# An open that failed with `NotFound` fenced the creator

**Found by** the model tester of the `operator10` report, find 4.

**How it showed.** A plain open ran beside another host's first `open_or_create`. In 43 of 1,800 trials it got `NotFound`, and the creator was fenced, so nobody owned the room.

**Cause.** One replica already had the create, and promised the later open. The other two reported no database, on which the open finishes. [The fix for opens with an epoch](bug-rejected-open.md) did not cover this.

**Fix.** An open or a delete that can fail with `NotFound` takes its first counter from the clock less 3 s, so a replica with a recent create rejects it. After a rejection it asks for unconditional promises,
and then either adopts the create or makes the creator try again. Any counter is safe.

**Rejected.** A query before each open adds a round trip to all of them. Waiting for the third replica delays each `NotFound` while a node is down, and then still has to guess. A replica that promises only once the create
is durable would make hosts of the previous release report `NotFound` for a database that exists.

**Cost.** An open or a delete within 3 s of an open with `create` takes one more round trip. A creator whose clock is over 3 s behind, or whose open has taken that long, can still be fenced. That stops its generation, and loses no durable commit.

The fix also trades one needless fence for another (the model tester of the `history11` report, find 1): the delayed `open_or_create` of a host that was partitioned and killed now fences a plain open that began up to
3 s later. The manual already says that an abandoned open can do so. The fix stays, because the old bug needed no fault and was a wrong answer.

**Test.** `call_that_finds_no_database_fences_no_creator` failed in 3 of 3 runs without the fix. The tester's script passes in both modes.
