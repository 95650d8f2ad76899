# A disk of another founding was mixed with the current history

**Found by** the model testers of the `operator1` report (find 3) and the `core2` report (find 4). The previous release's markers and the wrong
clock were leads from [the first fix](two-histories.md).

**How it showed.** Nodes that had lost their start markers with their disks founded the cluster again. When one old disk returned, reads gave rows
of both histories. When an added node returned, the founders adopted its map and served its shards as empty. After an `accept-loss` of the previous
release, abandoned disks with higher incarnations made the current disk look old.

**Cause.** Both foundings had marker 0. A start also believed its peers' incarnations before it knew their markers, because `Probed` has none.

**Fix** (`replica/probe.rs`).
- The first member draws a random marker when it founds a shard, from a range below that of accepted losses.
- A start probes with an `Announce` that lists no log, whose answer has the marker. The previous release answers it too, so no format changed.
- Different founding markers are a conflict. So is a marker above that under which the other members vote while no acceptance can be pending, which
  covers a clock that was set back. The process stays in its probe, so running members learn nothing from it. It takes no record or copy, and erases its logs only at `accept-loss`.
- Incarnations under a lower marker than an intact member's are no evidence, and an abandoned disk drops those that it knows.
- Markers of earlier releases repeat. There, a disk that knows no process in common with two intact peers is erased if they know a higher incarnation of
  it, as an old copy may be, and otherwise waits for the operator.
- A process that has founded a shard, and receives a map with a completed replacement that it never saw, has lost state in all its shards. That stops a second founding
  at its first contact with a later map, unless its nodes have restarted.

**What cannot be fixed.** Until a node with an earlier disk starts, the founders have the files, the directories and the peers of a first start, so any
rule that lets a cluster start lets them start. A permit that the first start consumes returns with the next deployment of the files.

Two histories that the previous release formed can have the same marker, and it stored no identity. If the old disk knows higher incarnations and all
three start together, the disks equal those of one history with two members restored from a copy. The shard then names the two current members as lost,
and an `accept-loss` mixes them. A disk with exactly one start more looked like an intact one after a crash, until [nonces were ordered](simulated-false-histories.md).
They do not decide the first case, because those of the previous release are independent in one history too.
A second review found that argument exact only if the two histories share no database name. For a shared name, the generations that created the two logs could prove two histories.
A summary does not have them, and no copy is served before the markers are compared, so that needs a new wire format, which the previous release would not send. It was not built.

A marker of an accepted loss replaces the founding marker. So two such disks of the first founding, mounted together, make the third member of a second
founding discard its logs.

Maps have no founding, so a higher map of the first founding stops the second. For running nodes and the second founding's maps, see
[the running member](running-second-founding.md).

**Regressions of the first version,** found by the model tester of the `core6` report (finds 1 to 4).
- Every node that had missed a replacement lost state in all its shards. Remounted disks then needed `accept-loss`, and the earlier disks lost against the second
  founding. The rule now applies only to the founding process: `a_move_of_another_shard_does_not_make_a_remounted_disk_lose_state`.
- `accept-loss` erased two earlier disks for one running member of the second founding. It now erases no more than one:
  `an_acceptance_does_not_erase_two_earlier_disks_for_one_running_member`. The tester's script still exits with 1; a copy that restarts that member finds all 16 databases.
- Only the first member could found a shard, so `declare-intact` did not help if it died. Now the first that answers does:
  `two_members_that_are_declared_intact_found_a_shard_without_the_third`. Two members can then each draw a marker; see [the first start](first-start-markers.md).
- With two markers, an unused one could prevail over the only disk with commits, which `accept-loss` then erased (`core7`, find 1). A probe's answer now tells whether
  the disk has records: `an_unused_marker_does_not_prevail_over_one_with_records`.
- An empty node of the previous release announces itself under marker 0, and counted as foreign. Its peers now leave that judgement to a lost node with marker 0.
  The test is `a_peer_that_was_rolled_back_on_an_empty_disk_is_not_foreign`.

**Rejected.** Stopping the running members at a foreign disk makes one stale mount an outage after a deliberate start-over. A founding time as the marker
makes the second founding erase the first one's disks.

**Wrong guesses,** both found by the simulator. A founder that lost its disk within the founding drew a second marker, and the loser of that conflict
reported lost state in 17 of 1,000 seeds; a node without records now takes the prevailing marker. A lost member raised its incarnation to the founding
marker, which hid the deliberate bug `ReuseIncarnation`. The rule for markers of earlier releases took an intact disk for a foreign one in a few of about 8,000 such seeds,
each after a start that no peer had learned of; those seeds are now a test.

**Cost.** A founding takes one more round trip. A starting node ignores commits until it votes. A promise and a start record have up to 4 more bytes. A member that restarts beside a foreign disk waits
for the operator. A learner discards the logs that it kept from an earlier membership. In a cluster of an earlier release, a restored copy may be copied again in full.

**Tests.** `crates/simulation/tests/simulation/histories.rs`, with the deliberate bug `IgnoreForeignDisks`, and
`abandoned_disks_do_not_make_a_current_disk_look_old_after_a_marker_without_a_clock`, which was an expected failure. On real processes:
`a_disk_of_an_earlier_founding_waits_for_the_operator`. Both scripts pass. The expected failures are `members_without_disks_and_start_markers_serve_no_empty_shard` and
`an_old_disk_of_the_previous_release_is_told_from_a_rollback_of_both_peers`. The model check covers the new probe, but has no founding marker.

**A lead that did not hold.** A foreign disk stores its blank record before it removes its logs, so a crash between the two might have kept them under a blank marker.
Both changes are in one WAL frame. `a_power_loss_while_a_foreign_disk_is_erased_keeps_none_of_its_logs` cuts the power at each of 40 disk operations, and fails if the removal is left out.

**The checkers.** A reviewer found two of them weaker than before the first fix. A learner now discards its retired logs when it joins, so the audit excuses
nothing on a learner. The oracle no longer reads markers: after an accepted loss it ignores only an injected disk or retired logs, and only until the node votes.
