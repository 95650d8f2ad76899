# Learners

## Problem

A joining node D copied its shard in the joint epoch, and could not vote before the copy. For that long, a quorum needed both staying
members. The design relied on the controller to abort the move when one of them failed, so it covered only the faults that the
controller sees:

| Fault during a move, in release 0.1.0 | Longest wait |
|---|---|
| A staying member has a full disk, or is cut from the host only. It still answers the leader's polls. | 30 s, and generations stop |
| A staying member has a slow disk | 2.9 s |
| The controller's leader is paused or partitioned | 10 s |

## Options

| Option | Result |
|---|---|
| Abort sooner, and on more evidence | This was the [previous fix](placement.md#a-staying-member-fails): a poll was overdue after 250 ms. No evidence that the leader can collect covers a link between a host and a node, and no abort works without a leader. Each false alarm discards a copy. |
| D votes provisionally in its first incarnation | A separate abstract model loses a ticket with one emptied disk, because D's next start looks like a first one too. |
| A node leaves the joint epoch after a local timeout | Two quorums without a common member. |
| **A learner epoch, and a second merge in the joint epoch** | No second kind of vote. It costs one more epoch and one more exchange of summaries for each move. |

The overdue polls are deleted. An abort now only frees the shard for another change, so a learner keeps its copy while a staying
member restarts.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Whether the learner phase has an epoch | Yes | Two maps with one epoch then never differ, which `check_successor` relies on. Hosts pay one more `Sync`. |
| Whether hosts send records to a learner | Yes | It is then current when the joint epoch begins. Otherwise the first fault in that epoch would wait for a catch-up. |
| How the final merge waits for a log | Its own list of ranks | The required rank of a restart stops that log from voting. If the record were only on a member that then fails, the joint epoch would stall. |
| A joint shard of format 1 | It decodes as a joint epoch without a learner epoch | D's restart after the upgrade is its final merge. |
| How a host counts a quorum of an earlier epoch | A stalled session moves to the epoch in which two nodes vote | Counting several epochs at once would touch the opener, the flusher and the reads, and keep sending to a member that has left. Moving reuses `change_route`. It costs the 500 ms of the stall, in a case that needs a leader to fail within one round trip of its own map. |

## Results

`cargo test --workspace --test simulation fault_matrix -- --nocapture` runs 15 faults on the staying, leaving and joining node, at six
points of a move, with and without that node as the controller's leader: 540 runs with the production planner. A fault lasts 7 s. The
round trip is 20 to 30 ms, and waits are sampled every 10 ms of simulated time.

| Fault | Longest wait |
|---|---|
| Killed, power loss, restarted on its own or an empty disk, paused | 40 ms |
| Cut from hosts, cut from all, one-way in either direction, 30% loss, 800 ms of delay | 60 ms |
| Slow, hung or full disk | 40 ms |
| Cut from peers | 580 ms, when it is the leader and has just given a map to the host |

What each clause gains by itself: with any one of these deliberate bugs, a wait in that test exceeds its limit of 1 s.

| Bug | What it restores |
|---|---|
| `JointQuorumWithLearner` | The quorums of release 0.1.0 |
| `JointBeforeLearnerCopy` | A joint epoch that begins during the copy |
| `NoVoteBeforeFinalMerge` | A joining node that does not vote until it has heard from both staying members again |
| `QuorumOfNewestEpochOnly` | A host that waits for its nodes to learn its map. The first run of the matrix failed on exactly this. |

`RestartWaitsForLearner` has a directed scenario. The bugs of safety each lose a write in the simulator and in the model check:
`CompleteOnLearnerCopy`, `FinalMergeWithoutPromises`, `CopyBeforeJointEpoch` and `CopyFromUnrecoveredMember`. `CopyFromOldIncarnation` needs two
rollbacks, and only the simulator has that schedule.

## On separate machines

Five nodes of two cores in five zones, and one host of four cores, with 25 ms of injected latency and a debug build. The load was
`pagegate-bench run workloads/peak.toml --cluster FILE --actors 200 --max-size-mib 5 --rate-scale 0.1`: 6,000 commits/s. Node 4 was being
removed with `repair_mib_per_s = 1`, so about four shards were moving at any time. Each fault ran once, for 6 to 15 s. Both runs had no failed
ticket and verified every database; steal was 0.2% and 0.9%.

| Fault | Node | Longest ticket, until 9 s after the fault |
|---|---|---|
| Cut from the host | 0, the leader | 50 ms |
| Cut from its peers | 0, the leader | 57 ms |
| Everything that it sends is lost | 1 | 108 ms |
| Everything that it receives is lost | 2, the leader | 91 ms |
| 20% of its packets are lost | 2, the leader | 75 ms |
| 700 ms of delay | 3 | 90 ms |
| Disk at 10 operations/s and 1 MiB/s | 1 | 102 ms |
| `fault stall-disk` | 2, the leader | 55 ms |
| Full disk | 0, the leader; 4, leaving | 85 ms; 99 ms |
| Paused | 0 | 55 ms |
| Power loss and restart | 1 | 69 ms |
| Cut from all | 4, leaving | 74 ms |

Two more faults proved nothing, and were repeated in the forms above: a disk that was filled once, on which the node freed 335 MiB at once,
and a limit of 10 operations/s alone, which `status` never showed.

## On one machine

After copies were paced and reconnects delayed, the `move-*` scenarios of `experiments/link-faults` repeated the faults on real processes in the release
profile: 700 databases, 6,000 commits/s, 25 ms, and a load average of 60 to 80 on 32 cores. Each fault lasted 4 s, once on each node. No ticket
failed, and every database was verified. The figure is the longest ticket until the next fault, in milliseconds; without a fault it was 47 to 53.

| Fault | Staying | Staying | Leaving | Joining |
|---|---|---|---|---|
| Killed and restarted | 47, the leader | 189 | 86 | 52, the leader |
| Paused | 51 | 58, the leader | 56 | 50 |
| Cut from peers | 46, the leader* | 56 | 38 | 52, the leader |
| Cut from the host | 53, the leader | 49 | 53 | 55 |
| The host's packets are lost | 54, the leader | 54 | 57 | 55 |
| Its packets to the host are lost | 55, the leader | 51 | 50 | 51 |
| 800 ms of delay | 47, the leader | 57 | 51 | 50 |
| `fault stall-disk` | 51, the leader | 57 | 54 | 41 |
| Full disk | 46, the leader* | 52* | 54 | 55 |

\* No shard was moving when the fault began; otherwise four were. `status` named every fault but the delay, and was not asked during a pause.

## Model check

The new small scenarios run in the tests. Of the large ones, `learner-rollback` (18.7 million states), `joining-rollback` (5.0 million),
`rollback-during-copy-large` (5.8 million) and `replacement-large` (0.2 million) are exhaustive. `rollback-to-old-epoch` was stopped at
95 million states without a violation. Two scenarios were stopped without a violation and removed: a rollback of the learner from the
first epoch on (55 million), and a host that returns to an earlier epoch during a whole replacement (211 million).

## Wrong guesses

- In `copied-promise`, the rival's start record could not reach any node, so both bugs about promises passed. A bug that passes was the only sign.
- A learner has the owner's connection, so it sends the joint map to the host. One scenario had assumed that only old members do.
- The planner's model first gave the final merge the duration of a whole copy, and a flapping node then caused 43 copies against a limit
  of 40. The merge takes a round trip; with one step of the model for it, the limit holds.
