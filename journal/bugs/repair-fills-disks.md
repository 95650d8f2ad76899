# The replacement of one dead node filled the other disks

**Found by** the model tester of the `operator1` report (find 1).

**How it showed.** One of four nodes was killed, on disks that were about 80% full. The controller copied its shards to the other three
until each refused commits, and every shard was unavailable.

**Cause.** A learner's copies counted as essential, so they could take the disk below the level at which the node refuses commits.
The planner does not know a shard's size.

**Fix.** A learner copies only while twice `reserved_disk_mib` remains. Otherwise it waits without a disk error, and reports
`ShardCondition::LACKS_SPACE`. If that lasts for `failure_timeout`, the controller aborts the node's copies, chooses other targets, and
tries the node again after ten times that timeout. `status` names the shards that have no target.

**Rejected.** A threshold on `free_disk_bytes` in the planner: one database can exceed the reserve, and the leader does not know
another node's reserve.

**Cost.** On nearly full disks some shards keep two replicas until the operator adds space. The condition is an unused value of an
existing variant, so the wire format is unchanged; the previous release shows it as 0 databases without an intact copy.

**A wrong status.** With between 1 and 1.25 times the reserve free, a node refuses only large commits, but `status` counted it as refusing all. It now counts so below the reserve, or once it
has refused a record. Test: `node_just_above_its_reserve_counts_as_accepting_commits`.

**Tests.** `copies_leave_a_node_the_space_for_the_commits_of_its_shards` and `learner_without_disk_space_gives_way_and_is_tried_again_later`.

## What a tester then found

The model tester of the `core4` report:

1. A learner's own WAL counted against its space, and no checkpoint came before the controller gave up: a move took 339 s instead of 6. A node that waits for space now starts checkpoints.
   Test: `learner_whose_wal_holds_the_space_of_its_copies_starts_a_checkpoint`.
2. [Overwrites then filled the disks](superseded-pages-fill-the-disk.md).
