# A node that was upgraded just after `accept-loss` took its disk for another history

**Found by** the model tester of the `core8` report (find 3). It was a regression of [the founding markers](second-founding.md).

**How it showed.** A node that was upgraded within 5 s of an `accept-loss` of `f4ccd7a` stayed out of some shards with `a disk of another history`.

**Cause.** In that release each lost member raises the marker by 1, and the others adopt it at their next announcement. A marker above that of two voting peers
counted as a conflict, and the node then announced nothing, so its peers never adopted it.

**Fix.** If every peer is intact and knows the last process of this disk, a higher marker that only that release can have raised is no conflict.
A founding marker is now a multiple of 256, so that it remains one founding's when a rolled-back node raises it.

**A regression of the first version,** found by the model tester of the `core10` report (find 1). It also let a node with the *lower* marker take the higher one and keep its logs.
That release accepts a loss without a learner that is down, so the learner's abandoned log then replaced a confirmed commit on all three members. That half is undone:
`a_disk_with_a_lower_marker_has_lost_state_although_its_peers_know_its_last_process` failed before, and the script passes.

**Rejected.** The tester suggested exempting nodes that know any process in common. An abandoned disk knows the survivor's.

**Cost.** A node that is upgraded in those 5 s with the lower marker copies the shard again from its two peers. Two foundings draw the same marker with a probability of 1 in 4 million for each shard, instead of 1 in a billion.

**Tests.** `crates/replication/tests/previous_release.rs`, whose peers answer as that release does; its first test fails without the fix. The tester's script passes.
The undo removed the markers [1, 2, 1] and [1, 2, 2] (the node's own first) from that test. With [1, 2, 2] the node now reports lost state, which is the cost above.

**The undo reopened a wait,** found by the model tester of the `core11` report (find 1). An `accept-loss` of `f4ccd7a` can leave a shard with the markers [1, 1, 2]. If the member with 2 stopped or hung
before the others adopted it, and all three then started on this release, both intact disks with 1 reported lost state, and the shard needed a second `accept-loss`.
A disk now takes the higher marker and keeps its logs if both peers know its last process, a second intact member lacks that marker too, and the shard is not moving. That release's
acceptance needs every member, and only a learner can miss it, which the last condition excludes. `two_members_that_are_upgraded_with_the_lower_marker_keep_their_state` was an expected failure.
`two_disks_that_such_an_acceptance_has_given_up_do_not_take_its_marker` guards the rule. A member that alone lacks the marker still copies the shard again.

**A regression of that rule,** found by the model tester of the `core14` report (find 2). It checked only the prober's process. A backup of the survivor from before the acceptance, beside a disk that was given up,
took the marker as intact, and the shard served without confirmed commits. All nodes must now know the last process of both disks.
`a_copy_of_the_survivor_does_not_take_the_marker_beside_a_disk_that_was_given_up` fails without that, and the script passes.
