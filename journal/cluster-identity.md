# Only an operator's command begins a history

## Problem

Nodes founded a cluster by themselves, and each shard then inferred its history from a start marker, a 32-bit loss marker, a clock and the distances
between nonces. Each inference had a case that lost data: [missing mounts](bugs/missing-mounts.md), [a second founding](bugs/second-founding.md),
a disk from before a restore, and [the histories of earlier releases](bugs/two-histories.md).

## Decision

A command draws a random token, every disk that takes part fsyncs it, and only then does a map name it. [Guarantees](../docs/internals/proof.md) has the argument.

| Question | Chosen | Rejected |
|---|---|---|
| Who draws the id | The command, online | `cluster init`. Missing mounts would create the same id again. |
| An upgrade | All nodes stop, and wait in standby without a write to their data | One node at a time. It needs the previous wire version, and so the markers. |
| Where a token waits | In a file that earlier releases ignore, with a fingerprint of the disk | In the root. The previous release could not open the disk again. |
| Who publishes a cluster id | The first voter, which decides between concurrent commands | The controller. It does not exist yet. |
| Who publishes a shard's history | The controller, in the shard's next epoch | The nodes. A late command could then begin two. The price: `accept-loss` needs a leader, and resets the controller if that was lost too. |
| Incarnations after `accept-loss` | They begin at 0 | Keeping them. The numbers of an abandoned disk made current ones look old. |
| `cluster restore` | A new id, and a higher number for each shard's history, so that tickets expire | A new token for each shard. The id already keeps every old disk out. |

The replica lost 2,281 lines and gained 1,482, and its restart and joining are one state machine. Standby and the commands add about 1,500.

## Model check

The model runs the production planner of foundings and the production replica, on three nodes with two disks each. An action swaps a node's disks, takes one step of a command,
interrupts it by beginning another, or starts all nodes, with a power loss after any write. It requires that every quorum has the last confirmed commit, and that all nodes vote after an
undisturbed command. It was written after the code, and ran before the code was merged.

`cargo run -p pagegate-model-check -- --identity` runs these bounds. Each search was complete, and found no violation.

| Scenario | Swaps | Starts | Power losses | Foundings | `accept-loss` | States |
|---|--:|--:|--:|--:|--:|--:|
| Create | 4 | 3 | 1 | 2 | 0 | 624,733 |
| Upgrade, with two disks of other foundings | 3 | 3 | 1 | 2 | 0 | 50,957 |
| Restore | 1 | 3 | 1 | 2 | 1 | 493,980 |
| Accepted loss | 4 | 3 | 1 | 0 | 1 | 1,316,503 |
| Missing mounts | 4 | 4 | 2 | 0 | 0 | 2,795,746 |

The tests have other bounds, with two attempts of `accept-loss`. Create with an `accept-loss` as well was stopped at 7 GB. From five swaps on, all three nodes can return to old disks, which nothing reveals.

| Mutation | Violation |
|---|---|
| An empty directory founds without the token, or counts as intact | A lost commit |
| A disk enters a cluster without its token | A lost commit |
| `upgrade` takes every disk, or compares only markers | A lost commit |
| `restore` keeps the id | A lost commit |
| The logs of an abandoned history are kept | A lost commit |
| A command publishes before every node has the token | A node does not vote |
| A token replaces an earlier one, or is used twice | A node does not vote |

It led to two changes:

- **An old disk passed for the current one.** A node fsynced incarnation 2 and lost power before a peer knew it. An empty disk then took the same number, and voted. When the first disk returned beside
  a second empty one, nothing showed its age. That is two losses, and so outside the failure model, but the nonce of that number [now detects it](bugs/late-announcement.md).
- **A mutation went undetected**, because the model's foreign disk had another marker. Earlier releases used one marker in every history, and with that the unmutated upgrade had no evidence.
  It now leaves out a disk whose last process no peer knows.

Not modelled: the order of messages among running processes, moves of shards, and the controller's log. The other scenarios and the simulator cover the first two. It passed 12,000 seeds from 300,000 on, with 449 accepted losses.

## Upgrades

| Check | Result |
|---|---|
| Stored clusters of `3c25492`, `f4ccd7a` and `fcdbd0b` | Each opens whole. No file changes before the command. |
| A crash or a power loss at each disk operation of a node's entry, for each of them | The same node results. |
| Real `fcdbd0b` nodes: 4 nodes, 256 shards, 100 databases | The old release ran again after a standby, and after three nodes had stored a token. An upgrade during a drain took 0.8 s from the nodes' start, and every database was intact. |

Of 34 reproductions of earlier cluster bugs, run through a wrapper that calls `cluster create`, 31 pass, one of them without its check of `start_marker`, which is gone.
Three need an earlier npm package, and did not reach their checks. Three more need the binaries of `3c25492`, and were not run. [All six passed later](recovery-procedures.md).

Disks of release 0.1.0 have neither markers nor nonces, so the first upgrade took those of two foundings, and the model check lost a commit. Their logs do have the random nonces
of generations. Each member with records must now share one of its 16 lowest with another member, or the command refuses. Excluding the odd disk instead was rejected: with one
current holder of a commit, a foreign disk and a member that lags, that could have been the holder.

## What remains

- A restore of all disks without `cluster restore` is undetectable.
- If a shard has only disks of one earlier founding of release 0.1.0, or those and one without records, the upgrade takes them. That is an undeclared restore.
- A restart beside a lost zone waits for the zone. In one run the controller kept its leader, and 12 of 24 shards waited.
- If every root is damaged, no node has a map, and no command recovers the cluster.

## Configurations and voters

A node now answers a host's request of a later epoch with its own configuration, so a host counts a quorum of an epoch that it never had. It keeps none of an earlier history.
A request of an earlier epoch gets the map's recent changes, which also have the new members' addresses, once a second on each connection. Further ones get the version, and so do all
while over half of the shards are changing. A single configuration would have needed sessions whose nodes the host's map lacks.
An overloaded node adopts up to eight maps beyond its WAL's limits. With two zones up, a dead voter is replaced from one of them.
