# One history, and one process for each node

## Problem

Three things could give the cluster two versions of what must exist once.

| Cause | Effect in release 0.1.0 |
|---|---|
| An initial node has another `ranges_per_node` | Each node built map version 1 and Raft's first entry from its own file. There were two histories, and `status` was clean. |
| `reset-controller` while a node with a newer map is unreachable | A second map with that version |
| A copy of a node runs beside it, with its credential | Two leaders of one term. In the shards, the original adopted the copy's incarnation, so both voted. |

## The first map

| Option | Result |
|---|---|
| A hash of the first map in each file | The wrong file has the matching wrong hash. |
| A majority of the initial nodes agrees | "Majority" is itself read from the file. Two lists give two majorities. |
| **Every initial node proposes the same map, and none has any state** | The first start needs all nodes. Afterwards no file has a say: a node on an empty disk starts without a map, like an added one. |

## A reset

The reset cannot know what a silent node holds. So the operator names each silent node, and the new map is 2^20 versions and 2^10
epochs ahead of the newest reported one. The jump makes a returning node or host adopt the new map, and keeps any epoch from having two
meanings. It does not bring back commits that only the named nodes hold. A promise round before the reset would also cover a named node that
returns during the command; it needs a second durable number in every node's map path, and was not built.

## A second process in the shards

An incarnation is now a number and the nonce of its process. A peer accepts one nonce for each number, and a process needs both peers, so a
number that votes has one process. Hosts therefore still compare only numbers, and an acknowledgement has not grown.

| Option | Result |
|---|---|
| Nonces in every vote | 32 more bytes in each acknowledgement, for nothing. |
| Nonces in memory only; a restarted peer accepts no known number | Fails by argument: B accepts X and C accepts X', both restart, each merges from the other process, and both processes finish. |
| **Nonces in the shard's record** | Two nonces for one number merge to 0, which matches no process. |

The old rule let a member adopt a higher incarnation of its own, for an announcement that arrives after two disk losses. That member now
repeats its restart, which needs both peers. 530 of 12,000 random seeds reach that branch.

The model check runs a second process of node 0 in `running-copy`, `return-of-the-original` and `simultaneous-copies`, and catches a process that
adopts the other's incarnation, and a peer that accepts a second nonce. Two processes can exceed each other without end, so each scenario bounds the
incarnation. `running-copy-large` is exhaustive at 5.2 million states. With one more incarnation, it and `simultaneous-copies` were stopped at 307
and 126 million states, without a violation.

The searches with restarts have grown: `two-rollbacks` from 0.3 to 9.1 million states, and `overlapping-restarts` from 1.1 to 8.1 million. The likely
cause, which was not isolated, is that states now differ in their nonces, and that a late announcement repeats a restart. The large variants of
those two were not run again.

Incarnations alone let two processes exclude each other without end. So a peer first asks the node's address which process answers there.
That check is outside the state machines, and plays no part in safety. It adds a connection and a round trip to a restart, and it means that a
node cannot start at an address that its peers do not know.

## A second process in Raft

Putting the nonce into the vote prevents two leaders with one id, but not two voters: B wins with X, and C with X'. So Raft has
incarnations too. Here they are ordered by number and then nonce, since every message carries both.

`cargo test -p pagegate-controller --lib model_tests` searches an abstract Raft with the production merge and stamp checks: three voters, two
elections, and a restart or a copy on the node's own or an empty disk. It catches six deliberate bugs: a recovery from a majority, one that
keeps its own vote, one that keeps its own log, a report before the incarnation's fsync, a response of an old process that counts, and a process
that ignores its successor. The voters do not change in it.

Wrong guess: that a member must check a request's sender again after handling it, since a new process may have read its state meanwhile. The
model found no violation without any check of requests. The response's stamp is built afterwards and names the successor, so the old
process discards the response itself. The second check is gone. The first stays, so that an old process disturbs nothing.

## Elections

`openraft` starts the election timeout after a lease of `election_timeout_max`, which the first settings had not expected. Simulated time
from the loss of the leader to the next one, in 24 runs of `lost_leader_is_replaced_within_three_seconds`:

| Heartbeat, timeouts | Least | Median | Most |
|---|---|---|---|
| 400 ms, 1,500 to 3,000 ms | 4.57 s | 4.93 s | 5.85 s |
| **200 ms, 600 to 1,200 ms** | 1.92 s | 2.02 s | 2.35 s |

Shorter timeouts were not tried: no commit waits for an election, and one timeout must cover two fsyncs on a slow disk.
