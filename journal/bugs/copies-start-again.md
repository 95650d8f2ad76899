# Copies between nodes timed out and started again for ever

**Found by** the model testers of the `replication` report (find 4), the `leads` report (find 4) and the `core1` report (finds 2, 5 and 6).

**How it showed.** Behind a link of 40 Mbit/s, a returning node received three times its 40 databases and completed none. A copy of 300 MB started again at each pause of
1 s of its source. A returning node held 800 MiB of partial copies. One slow move blocked the few records that another shard's commits waited for. Full
copies after a partition ignored `repair_mib_per_s`.

**Causes.** The source serves copies in turn, and both sides gave up a copy whose turn took 20 or 30 s. A silent source always lost its copy, and kept sending it.
A partial copy counted as 2 MiB whatever its size. All copies shared one budget.

**Fix.**
- A copy times out only 20 s after its source has delivered one that was requested later, or when the source delivers nothing. The source drops waiting
  slices only if the connection takes no reply for 30 s.
- The first interruption still moves a copy at once. After that it waits 2 s for its next part, and twice as long each further time.
- A source serves only the newest request for a database on a connection. A receiver cancels an abandoned copy with a request for nothing, which the previous release answers harmlessly.
- A partial copy counts as the size of its file, until recent ones have given an estimate.
- Paced copies have a budget of their own.

**Tried and undone.** Pacing every full copy of a known size ended `core1` find 6. The model tester of the `core3` report (find 2) then cut a second member off from the hosts
only: opens waited in the paced queue, and some timed out, because no node learns that an open depends on it. That is worse than a copy at 64 MiB/s.

**The second attempt.** A node does learn of an open, from its start record. The copy of a missed database is now paced only while no host has sent anything for it; the first
record moves it to the front, or requests it again without pacing. The test is `a_full_copy_for_a_recovered_replica_is_paced_until_a_host_uses_the_database`.

**Copies that a host starts** counted as 2 MiB, because its requests have no size; the model tester of the `core5` report (find 5) saw a node hold 48 databases of 24 MiB. They now
count as recent copies did, or as 32 MiB. The test is `full_copies_that_a_host_starts_without_a_size_stay_within_the_budget`.

**A copy that does not fit** is downloaded and dropped without a pause (`core5`, find 4). A pause of 30 s was tried and undone: the model tester of the `core7` report (find 3)
showed that it also held back the copies of records, which stopped commits. A damaged log now asks for records instead, and for its pages only in every 32nd attempt or once they fit.
The script's traffic fell from 2 GiB to 382 MiB in a minute. The test is `a_repair_that_does_not_fit_mostly_asks_for_records_until_space_returns`. An intact log has no smaller request, and still repeats its own.

**A source that has ended.** Found by reading. A link is also down after 500 ms of silence, and up again with either its old connection or a new one, so a replica could not tell a paused source from one
that had lost the copy. After five interruptions it waited 32 s. The link now reports when it closes or replaces its connection, and the copies on that connection move at once. When both sources of a
paced copy were killed and restarted five times, the wait grew to 21 s before, and stays at the pacing's 5.5 s now. The tests are `a_copy_that_was_often_interrupted_leaves_a_source_that_has_ended` and
`a_link_reports_a_closed_or_replaced_connection_but_no_pause`. The simulator does not report such a close.

**A source that has lost power (open)** closes nothing, and so looks like a paused one until it returns. Shortening the wait brings back the endless restarts; a fix would have to run a second copy beside the first.
`a_copy_that_was_often_interrupted_leaves_a_source_that_has_lost_power` is the expected failure.

**An aborted learner** kept its copy until all three members were complete, which the dead node that it was to replace never is. It now needs two.
The test is `an_aborted_learner_deletes_its_copy_while_the_leaving_member_is_down`.

**Cost.** A catch-up of large databases starts with few copies for one round trip. If two sources fail in turn during one copy, commits that wait for it wait
2 s longer. A node can hold two budgets of copies. The estimate is no bound: 64 large copies can follow a series of small ones.
One small copy used to suffice; now each halves the estimate, from 32 MiB (`one_small_copy_does_not_admit_every_large_one`).
No message gave the size of a partial copy before its last part, so a bound needed [requests with credit](../copy-stream.md).

**Tests.** `crates/replication/tests/copies.rs` drives a replica against slow and pausing sources, and `store/src/server/transfers.rs` tests the source's side. The four other scripts pass.
