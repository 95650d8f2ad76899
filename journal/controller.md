# The controller

## Problem

The data plane is safe only if all cluster maps form one history: two configurations with one epoch give two disjoint quorums.
Raft provides that history only if no voter forgets a vote or an entry, and this system's failure model includes disks that return
old or empty. `openraft`'s FAQ ("Can I wipe out the data of ONE node") describes the lost entry, and its `allow_log_reversion` adds
no safety check. After a power loss there is no leader to catch up from.

## Recovery of a voter

The options were compared by argument. Only the last was built.

| Option | Result |
|---|---|
| A new Raft id at each start, added by a membership change | Safe, but needs a live quorum, so a power loss needs a second mechanism anyway. |
| Merge the states of a quorum of the others | Unsafe with five voters. A sends an entry to B, which acknowledges it, is wiped, and recovers from C, D and E. A then reaches C and commits with B's old acknowledgement. B, D and E elect a leader without the entry. |
| The same, and raise the peers' term | My first idea. It fails when the sender is a candidate whose higher term only B has seen. |
| Incarnation vectors, as in the data plane | Safe, but `openraft` cannot retract a reply that it has counted, so each restart of a peer would restart the local Raft instance. |
| **Merge the states of all other members** | The sender of any forgotten message is among them, so replies in flight need no handling. |

The node takes the highest vote and the log of the highest rank (`raft/recovery.rs`). Four things make the argument hold:

- A write becomes readable only after its fsync, so a member reports whatever it has sent. `openraft` allows entries to be readable
  earlier; this storage does not use that. `run_save_vote` is awaited before `SendVote` runs (`core/raft_core.rs`).
- Every sender is a member. A leader transfers the leadership instead of removing itself. `openraft` lets a voter campaign while its
  removal is uncommitted (`is_campaigner_in_effective_or_committed`), so the network layer drops those requests.
- A future voter is first committed as a learner. A node that a majority shows to be no member can therefore join without the dead
  voter that it replaces.
- Node ids are never reused. The state machine allocates them.

The price: a restarted voter waits for a dead one until the others replace it. With five voters the other three do so. With three, it
waits for the dead one's return or for `cluster declare-intact`, as its shards do. To keep that window short, a voter is replaced
after 5 s, long before its shards are; that copies no database.

## Bootstrap

This section describes release 0.1.0. [No node trusts its own file](running-copies.md#the-first-map) any more.

Calling `Raft::initialize` "if the directory is empty" cannot tell a first start from a wipe. So nothing calls it. Each initial node
derives the same entry 0 from the initial node list, and an empty directory is just the oldest possible disk, under the same
recovery. Added nodes have no initial state. If every voter loses its file, the maps that the nodes serve expose it: the voters refuse
a log that ends below one of them, until `cluster reset-controller`.

Wrong guess: that a retry timer (up to 1 s) was enough for recovery. Shards can be ready sooner, so a voter that died just after
`ready` could leave the others waiting for it. A call from a missing peer now triggers the retry.

## Storage and isolation

Each entry is a whole map, applied only on the version that it was derived from. Vote, log and map are one checksummed file that each
write replaces, and the log is cut every two entries. Deltas and an appended log would write less, but changes are rare.
A failed write restarts Raft from the state in memory. The controller has its own connections and writes on a blocking thread, and
the node neither waits for it at start nor stops with it.

## Planner

| Decision | Reason |
|---|---|
| Downtime accumulates, and decays at the same rate | A timer that each answer resets never replaces a node that answers once in 20 s. |
| A node that returns receives nothing for half a timeout; after being dead, for 2 to 64 timeouts | Otherwise each flap copies its share away and back. In the model, an hour of 40 s down and 40 s up costs one evacuation. |
| Abort at the first failed poll of the joining node, or of a staying member if the leaving one answers | A joint shard needs both staying members until the copy is complete. My first version waited for the target to be dead. |
| A repair takes any free target; draining and rebalancing wait for the least loaded one | Redundancy first. Otherwise a worse target costs a second copy: an added node causes exactly as many copies as it ends up holding. |
| A disk error counts as downtime, but not as unreachable | When all disks are full, an added node must still receive shards. |
| Downtime is forgotten while most nodes are unreachable | Otherwise the slowest nodes are dead at the moment a partition heals. |

## Measurements

One run each: a debug build on one shared 32-core machine under other load, 256 empty shards, 25 ms of latency, default settings.
They time the controller, not the copy of data.

| Case | Result |
|---|---|
| 4 nodes, one killed | First change after 30.9 s; 192 shards repaired after 38.0 s |
| 100 nodes, the leader killed | Repaired after 38.5 s, with five voters again |
| 100 nodes, idle, CPU of the whole process | Leader 1.65% of a core, other voters 0.81-0.90%, median of the rest 0.74% |

A first attempt at the 100-node run never showed an idle leader. The script had discarded the cluster's error output and did not
check that it had started, so the cause is unknown; test clusters were choosing ports at the same time. Eight later
starts of 100 nodes all reached an idle leader.

## Not covered

- Voter recovery has [a simulation of its own](review.md#assumptions) and [a model check](running-copies.md#a-second-process-in-raft), both without the data plane.
- A removed node's certificate stays valid, and a node's address in the map cannot be changed.
