# Missing mounts formed an empty shard, and restored disks stayed lost

**Found by** the model testers of the `replication` report (finds 1 and 3), the `operator` report (finds 1 and 5) and the `leads`
report (find 3).

**How it showed.** With four nodes, the three members of a shard started on empty directories, received the map from the fourth, and
served the shard as empty. When the disks returned, either the new commits or all earlier ones were gone. With three nodes, or
two missing mounts, the restored disks kept reporting `lost state`. At the upgrade from 0.1.0, three missing mounts founded a new cluster.

**Causes.**
1. The start marker only kept a node from founding a cluster. A node counted as lost only if a peer knew a higher incarnation, and three
   empty members know none.
2. The process on the empty directory announced incarnation n + 1. The intact disk had n, and was then taken for a rollback.
3. Release 0.1.0 wrote no markers.

**Fix.**
1. A node that starts without a map has lost state in every shard of its first map, unless it is known to be at its first start. Even then,
   it has lost state as a member of a map above version 1. The marker is now written only once the map is fsynced.
2. A lost member enters `Phase::CheckingLoss` after its probe. It asks for summaries with incarnation 0, and takes its number only
   once no second member is lost, or the loss is accepted.
3. A cluster whose authority has a P-384 key was created by 0.1.0, and none of its nodes counts as being at its first start.

**The first fix was incomplete.** The model tester of the `core2` report (find 1) gave three empty nodes an old map first, from a node that had been down. The flag covered only
that map's shards, and the next map made them members with clean records. The rule now needs no flag: a node that a map makes a member, other than a founder, was
that shard's learner and has announced itself. If its record has no incarnation, it has lost state. The test is `three_missing_mounts_wait_although_their_first_map_is_an_old_one`.

**Rejected.** Recording at the peers whether an incarnation has voted changes two formats, and hides a double loss: a member can vote
before the third node learns that it may. A new key that only `cluster init` writes would have stopped the first start from every
configuration that was written for the previous release. The authority's key separates exactly the clusters of 0.1.0.

**Cost.** A node that lost state needs one more round trip to each peer before it votes. Two initial nodes that first receive a map
above version 1 need an `accept-loss`, which loses nothing. A cluster of 0.1.0 cannot be founded again without `cluster init`.

**Not covered.** Three members that lose their markers with their disks, while the map has version 1, look like founders. So do all initial nodes together under any
map, if they start before an added node does (`core2`, find 4): until then, nothing that they can see differs from a first start.
See [the second founding](second-founding.md) for what follows.

**Tests.** The simulator gave every empty disk the first map, and never emptied three. It now has start markers, in half of its seeds.
`three_missing_mounts_return_in_turn` failed with `durable write lost` before the fix, and `two_missing_mounts_return_in_turn` with `no progress`;
the deliberate bugs `TrustEmptyDirectory` and `AnnounceDuringDoubleLoss` keep that shown. On real processes:
`a_shard_on_three_missing_mounts_is_unavailable_until_they_return_in_turn` and `empty_directories_found_no_cluster_with_an_authority_of_release_0_1`.
All eight scripts of the finds pass.

**A wrong pass.** The model check first passed all its scenarios with the new phase, because it drops announcements without logs: a lost
member never left the phase. Only the deliberate bug `CopyFromUnrecoveredMember`, which was no longer detected, showed that. The model now delivers
them, and `rollback` has the end of the phase as a goal. The model still has no operator and no double loss.
