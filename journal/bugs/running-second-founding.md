# A running node of a second founding replaced or deleted the first founding's data

**Found by** the model testers of the `core8` report (find 2) and the `core6` report (find 1). Both need [a second founding](second-founding.md).

**How it showed.** Two nodes returned to their earlier disks with `declare-intact` while the third was paused. When it resumed, 2 to 4 of 12 databases
got the second founding's contents, and `status` was healthy. An earlier disk also adopted the second founding's map, and deleted the shards that
this had moved away. `f4ccd7a` did both.

**Cause.** Only a start compared markers. Copies, votes and maps were taken from any node with a credential. A node also stored the nonce of any process
that announced itself, after which two foundings "knew a process in common" and merged their markers.

**Fix** (`replica/foundings.rs`). A log has only records of its shard's founding. Start records and snapshots already name their marker, so no format changed.
- A replica refuses a start record or a copy of another founding. That check has no state, so no order of messages defeats it.
- A host forms no quorum from promises of two foundings.
- A member copies nothing from a peer whose last summary was foreign. It stops voting once two peers are, or once a foreign peer votes and no connected one has its marker.
  It then waits as at a start.
- Before a map removes a node from a shard with records, without a replacement that the node knows, the node asks the new members for their marker. It refuses the map if one is foreign.
- Markers are no longer merged.

The marker of an accepted loss names no founding. A member that votes therefore no longer adopts the first such marker from a complete peer, only from one that has lost state, and counts that peer as foreign.

**Open.** Until the second founding's node has heard from its peers, it answers hosts, so a listing or an export can show its databases. Those replies have no marker, so a fix
changes the wire format, and the previous release would still send none: `members_of_two_foundings_form_no_quorum_for_an_export`.
An accepted loss in the second founding hides that founding, because its marker looks like one that the earlier disk has missed:
`an_earlier_disk_waits_beside_a_second_founding_that_has_accepted_a_loss`. The marker is the Unix time and has no bits left for a founding. Waiting for the operator at every higher marker
would stop each disk that an acceptance has given up.

**A map was adopted after 3 s without an answer,** because the previous release sends no marker. That release does reply, so the 3 s now begin at a member's first reply:
`an_earlier_disk_adopts_no_map_while_no_member_answers` fails without that. The node waits only if it has the addresses of two members, without which the shard is unavailable anyway.
Otherwise only the new map can lead it to them, and it adopts that: `an_earlier_disk_refuses_a_map_whose_members_it_does_not_know` is expected to fail.

**A regression of that wait,** found by the model tester of the `core14` report (find 1). A node that accepts connections but can open none keeps its old map, and `remove-node` waited until every reachable node had the newest.
The planner now needs it only from nodes that have a shard. It removes a node with an old map once it sees every shard complete itself.
`node_without_shards_that_keeps_an_old_map_delays_no_removal` fails without that, and the script passes in both modes.
The model tester of the `core15` report (find 2) showed that such a node also became the target of moves, which never ended. A node that has kept one old map for 10 s is now no target and no new voter, and its moves are aborted:
`target_that_keeps_an_old_map_gives_way` fails without that, and the script passes.
The model tester of the `core16` report (find 1) showed that it also stays a member of its other shards, where the repair of a dead node parted the two live members, and commits stopped. No move now begins beside such a member:
`shard_keeps_its_epoch_while_a_staying_member_keeps_an_old_map`. In the script no ticket fails any more, but it still exits with 1, because the dead node is not replaced: `dead_node_is_replaced_beside_a_member_that_keeps_an_old_map` is
expected to fail. The wait was kept in spite of these three regressions, because the bug that it ends is a loss.
The model tester of the `core17` report (find 1) showed that this guard is incomplete: its 10 s start again after a failed poll or with a new leader, and one plan in that time begins the move. `status` also does not name the old map (find 2).
No further fix was built. `shard_keeps_its_epoch_after_a_failed_poll_of_a_member_with_an_old_map` is expected to fail.

**Found in the first version** by the model tester of the `core10` report.
- Find 3: an earlier disk with the marker of an accepted loss adopted the map. A complete member of a later map with a first marker is now foreign to it. The script passes, and the test has that case.
- Find 4, a regression: a node that was paused across its replacement and an accepted loss refused every map. A member's higher marker now proves nothing about a map. The script passes, and
  `a_member_that_was_cut_off_across_its_replacement_and_an_accepted_loss_adopts_the_map` fails without the fix.

**Open** (`core10`, find 2). An earlier disk that refuses the map still stores it, in the controller's log, which has no founding. Once every node has its earlier disk, no node has the second marker,
and the controller installs the map. The new members then report lost state, and an `accept-loss` lets the earlier disks delete their shards. Waiting for the members' markers without a timeout was tried, and the test
still failed: the new members are unknown to the earlier map, or blank. A fix needs a founding in the map, which every disk must have before its first move. A random base of the map's version would need no new format, but the rules for empty disks and the operator's tools rely on version 1, so it was not built. Removing the `controller` files of those disks restored all 8 databases in a copy of the tester's script.
The expected failure is `earlier_disks_refuse_a_map_of_the_second_founding_from_their_controller`.

**`status` did not name a disk that refuses the map** (`core10`, find 5, a regression). It now shows `a disk of another history`, with the remedy, as `WaitingForOperator` without nodes, which the previous release can decode.
`accept-loss` still does not erase that disk: one command would erase every such disk, because none knows of the others. The tester's script expects that, and so still exits with 1. A copy that follows the status's advice passes.
`an_earlier_disk_that_refuses_the_map_reports_another_history` was an expected failure.

**Cost.** A node that returns after its replacement adopts the map one round trip later, or 3 s later if a member is down or of the previous release. While all three are down, it keeps its old map. After a peer's start, a member sends
one more probe to each peer of each shard.

**Wrong guesses.** A node first stored whether each peer was foreign, which became outdated when it took its own marker (seed 39460); it now stores the answers. A member first stopped at the first foreign answers. In 2 of 60,000 seeds with faults at the first start, those were delayed ones with a marker that
the peers had since replaced. It now probes twice more.

**Tests.** In `crates/simulation/tests/simulation/histories.rs`, `a_running_member_of_a_second_founding_replaces_no_log_of_the_first` and
`members_of_two_foundings_form_no_quorum_and_copy_no_log` failed with `durable write lost` before the fix, and `an_earlier_disk_keeps_a_shard_that_the_second_founding_has_moved`
was an expected failure. The first was one too, but the oracle failed it for the running member's own log; the oracle now skips that one process in these two scenarios. Both scripts pass.
Those two scenarios also mark that node as damaged.
The model check sets no founding marker, and so covers none of this.
