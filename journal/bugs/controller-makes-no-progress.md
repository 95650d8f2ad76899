# The controller never replaced or removed a node

**Found by** the model testers of the `replication` report (finds 5, 6, 9 and 10), the `operator1` report (finds 4 and 5) and the `core1`
report (find 1). The simulation had ended every fault before it checked for progress, and had issued no operator's command.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the loss of a zone with half of the nodes, nothing moved. | The guard against a leader's own network failure counted only nodes with shards, so an added node never counted. | Every answering node counts, and a silent one that is being removed does not. Two answering members of each shard also suffice. | `nodes_of_a_lost_zone_are_removed_…`, `zone_with_half_of_the_nodes_is_replaced` |
| Removing all voters at once left no leader. | Each leader passed the leadership to a voter that also had to leave. | Without a successor that stays, the leader first changes to the chosen voters plus itself. | `all_voters_are_removed_at_once` |
| Of two full members, neither was replaced. | Only the first was tried, and the second was no source. | The member whose peers are complete goes first. | `lagging_one_of_two_full_members_…` |
| An isolated leader kept its shards. | Without a majority it changed nothing, and kept leading. | After 10 s it hands over to a voter that reaches more nodes. | `leader_that_reaches_only_one_voter_…` |
| A leader whose disk hung kept leading. | Raft's heartbeats continue while an entry waits to be applied. | A member sends nothing once a write of its state file has lasted 5 s. | `leader_whose_write_of_an_applied_map_hangs_…` |
| `remove-node` waited for a node that was cut from its peers. | The node deletes its retired logs only after it hears from the new members. | The leader's view that every member is complete also suffices. | `node_that_keeps_retired_logs_…` |
| A move was aborted after each large copy. | One copy is one WAL write, and a write of 5 s counts as a hung disk. | A learner that answers keeps its copy during a write of up to two minutes. | `learner_keeps_its_copy_during_a_write_of_under_two_minutes` |

**Rejected.** Handing over to any reachable voter would circulate the leadership while no voter reaches a majority, so a voter counts only
the nodes that it shares a shard with or that answer the leader. Transferring the leadership on a hung disk needs a working Raft core,
which going silent does not.

**Failed attempt.** Keeping the learner's copy only until `failure_timeout` left the tester's script failing, whose timeout is 3 s.

**Cost.** A learner whose disk really hangs blocks its moves for two minutes instead of 5 s. No commit waits for a learner.

**Still open: a move ends with a long write.** The model tester of the `operator14` report (find 4) showed that a learner's silences age during a long write, so that the first poll after it aborts the move. Ignoring them for 10 s after a
stalled write passed that script, and was undone. It kept a learner that was cut off for ever if its disk also stalled again and again (`core15` find 1, and with a higher limit `host15` find 2), and it helped only a node without other
shards. `short_writes_of_a_learner_do_not_hide_that_it_is_cut_off` guards against both. The expected failure is `silence_that_has_aged_during_a_write_of_the_learner_does_not_end_its_move`.

**Still open.** The model tester of the `core13` report (find 3) showed that a move never ends if only a staying member cannot connect to the learner, so that 13 of 16 shards stayed on two replicas. Counting the member's report
repaired them in 21 s, and was undone after two regressions (`operator14`, finds 1 and 2). It aborted every move to a learner whose full WAL deferred its peers: `learner_keeps_its_copy_while_its_full_wal_defers_the_members`. With that exempted, it still aborted the
learner's moves of shards without that member, because the planner knows a node's health, and not a link's. The expected failure is `learner_that_a_staying_member_cannot_reach_gives_way_to_another`.

The model tester of the `core15` report (find 3) showed that a long write or a full WAL still aborts the moves of a learner that is a member of another shard, whose peers then report it as silent. `f4ccd7a` fails too. Exempting it for 10 s after
a write of 5 s did not help: the script failed in 2 of 2 runs, as before. The expected failures are `member_keeps_its_copy_of_another_shard_at_the_end_of_a_long_write` and `member_keeps_its_copy_of_another_shard_while_its_wal_is_full`.

The model tester of the `core16` report saw the same with copies of 2 MiB at 8 MiB/s. Its find 2 is a regression that stays: a learner whose disk defers a new map for 10 s counts as
[keeping an old map](running-second-founding.md), so its copy starts again, and took 80 s instead of 52. The expected failure is `learner_keeps_its_copy_while_its_disk_defers_a_map`.
