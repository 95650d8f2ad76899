# `list` omitted a database whose delete had failed

**Found by** the model tester of the `core5` report, as a lead from reading. It was shown in a unit test only.

**How it showed.** A delete that reached one replica made `list`, and so a recursive export, omit a database that a later open would still find.

**Cause.** The listing took the log of the highest rank in the first quorum, durable or not.

**Fix.** A quorum in which one member has a database and another its delete gives no listing. The third replica decides, or the catch-up of the second.

**Cost.** While one member is down and another has missed a delete, a listing waits for their next comparison, about 6 s.

**Test.** `a_delete_on_one_replica_of_a_quorum_is_decided_by_the_third`. `a_delete_beyond_one_replicas_page_is_not_missed` now has the third replica, which has the delete.
