# A target placement, and moves that are judged by their progress

## Problems

1. For each move the planner scanned all shards and all nodes. One step took 17 s at 150 nodes and 107 s at 240, on a runtime worker. Doubling 50 nodes
   took about 16 minutes for data that copies in seconds.
2. That time did not count as downtime, so a stopped node was not dead after 110 s of a rebalance.
3. A move was aborted by guesses from its target's health: silent peers, long writes, an old map. [Each fix](bugs/controller-makes-no-progress.md) broke
   another case, and five tests were expected failures.
4. A member that answered every poll but stayed behind kept its shards. When a zone failed, tickets waited 18 to 22 s for it.

## The target

| Option | Result |
|---|---|
| Heaps that give each replica to the least loaded node | Not built. Receivers alternate, so every range is one shard long. |
| Recompute the first map's layout for the new nodes | Not built. It moves most replicas when one node is added. |
| **Quotas from a heap; then donors give ranges; then single moves where zones block a quota** | Chosen. It is computed again only when a node's role changes, or a move is aborted. |

A donor gives its fragments first, and then half of each main range, so that nodes keep about two ranges and a repair keeps its sources.

The planner's model, in the `test` profile on a machine at a load of about 100. A step's time includes the model's own checks.

| Doubling | Shards | Longest step, two runs | Steps | Ranges for each node | Copies |
|---|--:|--:|--:|--:|---|
| 120 nodes in 3 zones | 8,192 | 40 and 73 ms | 32 | 2.0 | Within 1% of half of the replicas |
| 50 nodes in 5 zones | 4,096 | 17 and 42 ms | 32 | 2.3 | The same |
| 20 nodes in 20 zones | 1,024 | 4 and 7 ms | 26 | 2.4 | The same |

With 30 nodes and 600 shards, the loss of one now raises the ranges from 60 to 66 instead of 104, and its replacement returns them to 60 instead of 68.

## How many moves run at once

A move takes three maps, so four at a time would need 60 rounds for that doubling, however small the shards are.

| Option | Result |
|---|---|
| A higher fixed limit, or a fixed length of a range | Not built. Large shards would all finish late, and an abort would discard more. |
| **Start at 4, add one for each move of at most 3 s, subtract one for any other, up to 64** | Chosen. It needs no sizes. `max_changes_per_node` still fixes the number. |

## Progress

A learner reports its remaining work for each shard: the databases that it lacks, less the bytes that have arrived of them. The first version counted
databases alone, so one that took over 30 s to arrive would have started again. A move is aborted when that has reached no new minimum for `failure_timeout`, and at least 10 s.

- A count of received bytes was rejected: a copy that starts again for ever would look like progress.
- A node copies its shards in any order, so a shard whose work is known also lives on the progress of the node's others.
- The planner no longer tracks nodes with an old map, because a node now adopts a map at once.
- The clock stops while a staying member is down, which is not the target's fault.
- No counter sees the inside of one WAL write. So the timeout doubles with each stall of a shard, and any disk finishes in the end.
- Nor does one see a copy that has arrived and waits for two writes, of 17 and 16 s on one simulated disk. Unless the node waits for its peers, the timeout therefore grows by twice its
  longest completed write. Allowing for them at any time let a learner behind a firewall keep its move.
- After a stall the shard avoids that node for one timeout. For ten, the node takes only replicas that must move and have no other target. A backoff for
  that shard alone would try a node behind a firewall once for each shard.

**Cost.** A learner that dies, or cannot connect to a member, now holds its moves for 30 s instead of 1 or 10 s. No commit waits for a learner, and one
that restarts keeps its copy. A joint epoch still ends at the first failed poll.

## Lag

A member is *lagging* if it was behind for over half of the last `failure_timeout`, and its remaining work was highest in the last third of that time.
Work that was added in that third counts towards it.

"No new minimum", as for moves, was rejected: a node discovers its lag over seconds, so the first report is the minimum, and every long repair would
count as lagging. The shards in which it is behind then move, at most an eighth of its replicas at once. The first version used the growing limit
alone, and left 8 of 32 shards on a node that could carry 20. Once it keeps up, its load stays limited for 120 timeouts or until it restarts.

| Case | Before | After |
|---|---|---|
| Simulated: a node with 4% of a core, and a zone's loss after 75 s | Tickets wait until the run ends, 15 s | Lagging after 30 to 35 s, current 15 s later; at most 0.23 s |
| The same with processes: 10,000 commits/s of 4 KiB, one run each at `2438dcc` and `21b5ca2` | 18 to 22 s | At most 53 and 46 ms |

**It overshoots.** The node kept 2 of 32 shards in the simulator, and 2 of 128 with processes, because it works off its backlog more slowly than its shards
leave. That errs towards redundancy. The limit is in the leader's memory, so a new leader returns the shards, and relieves the node again.

**On 18 separate machines it misfired.** Imports take whatever a quorum gives, so the third replicas stay behind, there all in one zone. That is a third of the nodes, and
the limit for a general overload was "over a third". Four of the zone's six nodes were relieved, and the other two ended with 116 shards instead of 85, and 1.3 of 24 GiB free.

| Change | Effect in the planner's model |
|---|---|
| A general overload is over a quarter of a zone or of the cluster. Nodes count that have been behind for 5 s, or have been relieved. | No move with two to six slow nodes in a zone of six. Relief adds at most a third to the others' load in a zone of four or more. |
| A target must keep a third of its disk free | It needs the stored bytes in a node's status. It does not foresee growth. |
| The shards return in four steps, one in each `failure_timeout`, instead of after an hour. Only the step to the load at which the node lagged waits longer, eight times after each lag. | After a passing lag, all are back within 150 s. A node that can carry 20 of 32 has 19 on average over four hours, and more than 20 for 267 s. |

A longer interval for every step was tried first. After two lags a node then needed hours to get its shards back.

The rules for progress and lag were written against the planner's model first, and met the simulated data plane a few minutes after they had landed.

## Maps as differences

In a profile of 15 nodes that grew to 30, with 4,096 shards, the symbols that encode, decode and check maps had over 20% of the samples. With 8,192 shards a map
has over 70 KB, and went to every peer and every owner of a changed shard.

| Option | Result |
|---|---|
| The difference from the sender's previous map | Not built. A host that is one unrelated version behind would need a round trip for the whole map, while its tickets wait for the new epoch. |
| The difference from what each connection last received | Not built. It needs state for each connection in the replica, and so in the model check. |
| **The difference from the sender's map of two to three seconds ago** | Chosen. It applies to any map since then, because a shard's epoch only rises. After three moves it has under 100 bytes. |

The list of nodes can change and change back, so an omitted list travels as its checksum. If over half of the shards have changed, the whole map is
sent, so the busiest seconds of a doubling gain least. Raft's entries and the WAL's are differences too. Checking a map still visits every shard.

## Doubling with processes

4,096 shards, release builds without LTO, on a machine at a load of 60 to 130. Each figure is one run, and other work shared the cores, so they decide no
latency. `21b5ca2` has the map differences, and also credits and a new start of nodes, so the gain of the differences alone was not measured.

| Case | Commit | Until ready | Worst second's p99 |
|---|---|--:|--:|
| 50 nodes and 50 more on eight cores, 5,000 commits/s | `fcdbd0b`, on a quieter machine | About 16 minutes, inferred from 15 s | 116 ms |
| | `2438dcc`, data on a shared disk | 44 s | 14.9 s |
| | `2438dcc` | 70 s | 5.1 s |
| | `21b5ca2` | 56 s | 272 ms |
| The same, with no other work on the nodes' cores | `7c1eeb4` | 34.3 s | 236 ms |
| | The changes below, just before `f76f046` | 24.1 s | 873 ms |
| 15 nodes and 15 more on four cores, 2,000 commits/s | `2438dcc` | 34 and 31 s | 184 and 179 ms |
| | `21b5ca2` | 22 s | 136 ms |

At `21b5ca2` the 100 nodes used 4.7 of their eight cores without any move, and 6.3 while moving. TLS handshakes were a third of the profile, for two reasons.

- Each node linked to every other. It now links to the nodes of its shards, and to up to four others while fewer than two of those are connected.
- `rustls` with `ring` prefers P-384 for the key exchange, which took about 25% of all samples beside 4% for the P-256 signatures. It is now X25519.

The leader also polled every node after each map, and now polls those whose shards have changed. Together these took a node from about 370 descriptors to 125-143.
Each change's own gain was not measured, and the higher p99 of the faster run is not explained.

A scrape of the metrics polled every node on its links, and now asks the leader, which polls once for all scrapes that wait. The first version sent the
leader's last result with each poll. It was a second old, so the metrics could contradict a `status` that had just returned, and a test failed.
