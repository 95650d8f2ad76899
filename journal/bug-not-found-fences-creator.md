# An open that fails with `NotFound` can fence the creator (open)

**Found by** the model tester of the `operator10` report, find 4.

**How it showed.** A plain open ran beside another host's first `open_or_create`. In 43 of 1,800 trials it got `NotFound`, and the creator was fenced, so nobody owned the room.

**Cause.** One replica already had the create, and promised the later open. The other two reported no database, on which the open finishes. [The fix for opens with an epoch](bug-rejected-open.md) did not cover this.

**A fix that was undone.** An open or a delete that can fail with `NotFound` took its first counter from the clock less 3 s, so a replica with a recent create rejected it, and it then asked for unconditional promises.
The script passed. The model tester of the `history11` report showed two regressions: such an open stopped a concurrent import in 117 to 156 of 600 trials instead of 12 to 27, and a dead host's delayed
`open_or_create` fenced an open that began up to 3 s later. The old bug stops a generation, and loses no durable commit.

**Not built.** A query before each open, as for those with an epoch, adds a round trip to all of them. Waiting for the third replica delays each `NotFound` while a node is down, and then still has to guess. A replica that promises only once the create
is durable would make hosts of the previous release report `NotFound` for a database that exists.

**Test.** `an_open_that_finds_no_database_fences_no_creator` is expected to fail.
