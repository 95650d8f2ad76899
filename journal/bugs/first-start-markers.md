# Faults at the first start made an intact disk look foreign

**Found by** the simulator, in 8 of its first 260,000 seeds, and by the model tester of the `core7` report (find 1). It was a regression of
[the founding markers](second-founding.md).

**How it showed.** An intact node reported lost state, which the simulator calls `unexplained damage`. On real processes, one lost disk then needed `accept-loss`.

**Causes.**

| Seeds | Cause |
|---|---|
| 133917, 157779, 174773, 197611 | A learner heard only of blank disks, one answer being outdated, and took marker 0. It then took the real marker beside one intact and one lost member, and a rule marked it as lost for that alone. `core7` met the same rule. |
| 8651, 81967, 214986 | Two members drew a marker, after a declaration or a rollback, and a node went through both ways of resolving that: merging the markers of related nodes, and replacing an unused one. |
| 99401 | Under marker 0, a peer used an incarnation twice, so that a disk without records knew no process in common with its peers, and was erased. |

The traces of 81967 and 214986 show the two markers, but not which rule then marked the node.

**Fix.** A disk without records has nothing to protect, and is never erased. It takes the prevailing marker and forgets its peers' incarnations. It has lost state only
by the rule for any disk, or if its one intact peer has records and knows another process of it. Merging is removed: since
[records need a quorum of one founding](running-second-founding.md), only one marker gets records in practice.

**Wrong guesses,** all found by a new random test with frequent faults in the first second.
- Without merging, a declared node decided on its faster peer's answer again and again, and never saw the majority. It now keeps that answer until the other arrives.
- Two declared members could each vote alone, under two markers, beside a blank third. A member now stops for such a rival.
- A member that voted alone reported a complete replica for up to 6 s. It now probes at once when a peer does, and reports the wait.
- The others waited for ever for a founder that had lost state and had left its probe (seed 2172). Such a member is no longer the founder.

**One more seed.** In 1 of 60,000 seeds of that test, an intact disk without records still reported lost state. It had used one incarnation twice, so its peer knew
another process of it. [Ordered nonces](simulated-false-histories.md) fixed that.

**Cost.** None beyond that of the other fix.

**Tests.** `faults_during_a_founding_do_not_make_an_intact_node_report_lost_state` has the seeds, and 239145, which passed already. A change of any message changes
a seed's course, so the lasting test is `faults_at_the_first_start_stop_no_shard_and_make_no_intact_disk_lose_state`, which failed in 1 of 4,000 seeds before the fix (seed 1072).
`an_unused_marker_does_not_prevail_over_one_with_records` no longer runs `accept-loss`, and fails with the removed rule. The tester's script passes in both modes.
