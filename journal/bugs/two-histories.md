# Logs from before an accepted loss were mixed with the history after it

**Found by** the model testers of the `replication` report (finds 2 and 11), the `operator` report (finds 2 and 21) and the `leads` report (find 1).

**How it showed.** After `accept-loss`, a node started on one of the lost disks, or a learner kept the log that the members had given up.
That node served pages of both histories, and one commit on them made the other two replace their correct pages. Commits that were
confirmed after the loss vanished from all three. One `accept-loss` also changed the timeline again and again, and the command skipped nodes
that only the map listed.

**Cause.** Catch-up compares ranks and indexes, which mean nothing across two histories. A node that saw a higher loss marker only adopted it.
Each periodic merge of summaries raised the marker again.

**Fix** (`replica/loss.rs`). A node's logs belong to the history of its marker.
- Only a lost member raises the marker, once. Summaries are merged only if all have the same one, so every node of the shard has stored it before
  a lost member votes. That includes a learner, whose logs now count among the best remaining ones.
- A node that starts with a lower marker, and is no part of a pending acceptance, has lost state. It discards its logs at once if both peers are
  intact, and otherwise only after another `accept-loss`. A learner discards at once. One that has the logs of an earlier membership takes part in no acceptance.
- Until it has compared markers, a process serves no copy, and sends neither `Fenced` nor `Conflict`. A node serves no copy of a shard that it has left.
- The new marker is at least the Unix time, because after the loss of all three disks nobody knows the previous one. Each node that stores it raises its
  incarnation to it. A probe thus finds every abandoned disk old and no current one, and the peers' incarnations tell whether an acceptance still waits for a node.
- `accept-loss` fetches the map, and succeeds only once every shard is available.

No format changed.

**Rejected.** A timeline in `PullRequest` makes the correct replicas copy the old history whole, since the old disk can rank higher. Discarding at
every higher marker makes the survivor, which has the only copy, discard it.

**Wrong guesses,** each found by the random test:
- With a marker alone, an old disk after a total loss knew higher incarnations of its peers, and made both report lost state.
- A lost peer with a higher marker was taken as proof of a pending acceptance. An empty disk adopts its peer's marker, so an old disk
  beside it kept its logs: 16 of 12,000 seeds lost a commit. A node that has not lost state now needs two lost peers, or no intact one with the marker.
- Among the ordinary seeds, 2 of 8,000 had one lost member raise the marker late, after the other had recovered. The waiting survivor then took its own disk for an old one.
  A process that has compared markers now takes part in any later acceptance, unless a peer has reconnected and the set of lost members has changed.

**The first fix was incomplete.** It raised the incarnations only after the loss of three disks. The model tester of the `core2` report (finds 2 and 3) restored the survivor from a
copy, so that the abandoned disks knew higher numbers. The one current disk then counted as lost, and two old ones kept their logs. That tester's two leads reproduced in the simulator too: a
learner's retired logs won a second acceptance, and a damaged survivor that restarted during one discarded the only copy. Each has a test in `losses.rs`. The first version of the
new rule let a second old disk join the acceptance that the first had begun; a node with records now takes part only if no peer knows a higher incarnation of it.

**Cost.** `accept-loss` takes up to 5 s longer, until the survivor's next announcement. It waits for a learner that is down, until the controller
aborts that move. A shard that has had a loss has up to 12 more bytes in each vote. While a node of the previous release is in the shard, its old disks are not detected.

**Not covered by this fix:** a second founding, a loss that the previous release accepted, and a wrong clock. See [the second founding](second-founding.md).

**Tests.** `crates/simulation/tests/simulation/losses.rs`: before the fix, its scenarios failed with `durable write lost`, a contradiction or a
fenced owner. The deliberate bugs `KeepAbandonedLogs` and `AcceptLossWithoutLearner` keep that shown.
`random_mounts_and_accepted_losses_keep_one_history` passed 15,000 seeds (`LOSS_SEED_COUNT`). On real processes:
`a_disk_that_returns_after_an_accepted_loss_does_not_replace_later_commits`. All six scripts of the finds pass.

`a_loss_that_is_accepted_during_a_copy_changes_the_timeline` cut the second lost member off, so that the first continued alone. That now blocks the
acceptance, so the test first requires that wait, and then ends the partition. Only the first member receives the command.
