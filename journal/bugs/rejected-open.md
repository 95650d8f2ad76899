# An open that fails as "not applied" creates the database or raises its epoch

**Found by** the model tester of the `history` report, find 5, with a create in epoch 1 beside an open in epoch 2.

**Cause.** `StaleEpoch` was also reported after a start record that creates. And a replica that had just received the create promised epoch 2, although the other two then answered `NotFound`.

**Fix.** The first case is an unknown outcome, `Unavailable`. An open or delete with an epoch first queries, and decides a name that is absent in the epoch that it already has. If a database that the query or
a prefetch found turns out to be absent, the outcome is unknown too.

**Failed attempt.** Reporting an unknown outcome only after the opener had adopted a log left 24 of 300 names raised: the opener finishes on two replies, and never sees the third replica's promise.

**A regression.** The model tester of the `operator2` report (find 1) showed that a delete which met the create in the old epoch succeeded without storing its own. It now stores it afterwards:
`delete_beside_a_create_stores_its_epoch`. That step deleted again if a rival had created the name anew, so one call could remove two databases and lose confirmed rows, as the model tester of the `core3`
report (find 1) showed by pausing the deleting host. It is now an unknown outcome: `delete_leaves_a_database_that_a_rival_creates_after_it`.

**Cost.** One more round trip for a delete with an epoch, and for an open with an epoch that neither may create nor follows a prefetch. Calls without an epoch [now query too](not-found-fences-creator.md).

An open with a higher epoch whose database is deleted between its query and its promises fails with `Unavailable`, even without a fault. The checker of the `history11` report flagged one as a timeout; it took 0.5 s.
The answer is right, since the epoch may have been stored, and a retry gets `NotFound`.

**Test.** `rejected_open_neither_creates_the_database_nor_raises_its_epoch`. The tester's script passes.
