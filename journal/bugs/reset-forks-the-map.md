# A reset or a sole voter started a second history of maps

**Found by** the model testers of the `leads` report (find 2), the `replication` report (find 8) and the `operator` report (find 6).

**How it showed.**
1. `reset-controller` adopted a deposed leader's uncommitted map. That undid a finished move, and a confirmed commit was gone.
2. A sole voter that restarted from an old copy of its directory led at once, and replaced the committed log of the other voters.
3. A sole voter stopped leading 3 s after the reset, so no node could be added.

**Causes.**
1. Version numbers stood for descent. One entry can raise the version by many, so an uncommitted version 9 passed for a successor of
   the served version 8. The ordinary recovery made the same comparison.
2. A recovery asked only the members, because one of them holds the successor of a stale view. That is false if the recovering node
   is a quorum by itself.
3. `openraft` records a quorum's acknowledgement only when a follower replies.

**Fix.**
1. `State::find_last_map_after` accepts a log only if it passes through the newest map that any node serves or has applied, compared
   whole. The reset and the recovery both use it. A reset while most voters answer collects the reports twice, since a working group can
   commit between two of them. `reset_is_refused_while_the_voters_commit_maps` shows that race.
2. If the recovering node and the voters without a state are a quorum, every node of the map must report. `declare-intact` waives only
   the nodes whose calls have failed. A leader also stops once a node serves a newer map than its log has.
3. A sole voter is its own quorum.

**Wrong guesses.** A majority of the nodes, which the report suggested, can consist of nodes that missed the later maps. A rule for a sole
*member* misses a sole voter with a learner, since the next learner completes a quorum without the first. The comparison alone still let
two emptied voters commit a replaced entry, because they did not wait for the other nodes' reports; the simulation found that.

**Cost.** A sole voter that restarts before the lost nodes are removed needs `declare-intact`. No format changed.

**Not covered.** A sole voter has the only copy of a map until another node receives it. An old copy of its disk loses that map, on
which no other node has acted.

**Tests.** The controller's simulation now issues resets, additions and removals (`simulation_tests/operator_commands.rs`). Before the
fix it showed each symptom, such as "the reset's map 2 does not descend from committed map 2". Afterwards 450 seeds of each scenario kept
one history. `recovery_tests.rs` has the directed cases. The three reports' scripts pass.
