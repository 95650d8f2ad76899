# Placement

## Problem

The [first scale runs](scale.md) had a p99 of 34, 46 and 145 ms at 1, 10 and 100 hosts, the last two only with a longer
`frame_delay`. A host's databases were spread over all nodes, so a frame held one record. The packet counts showed it: a node
received 28,400 TCP segments per second, and 8,700 with a `frame_delay` of 4 ms. Current results are in
[docs/scale.md](../docs/scale.md).

## Options

| Option | Result |
|---|---|
| A longer `frame_delay` | Measured earlier. It must grow with the fleet, and adds twice its length to a ticket. |
| Shard affinity on the scattered map | Measured below. A host needs about 25 shards for an even load, and those cover all nodes. |
| Hash tags in the name | Not built. A tag for each host puts it on three nodes, but the name then fixes the placement for life, and one tag is one shard, which cannot be split or repaired in parallel. |
| A scheduler that reads the map and groups equal member sets | Not built. The scheduler would need credentials, and would move rooms after each repair. |
| **Ranges of shards on each node, and ranges of keys on each host** | Chosen. The key is a pure function of the name, so a scheduler needs neither the library nor the cluster. |

10 hosts, 15 nodes of 4 cores, 1 MiB databases, the default `frame_delay`, hosts assigned by key. One run each, on the same
machines, with 820e214 plus the placement change:

| `--ranges-per-node` | p50 | p99 | p99 of the best and the worst host |
|---|--:|--:|--:|
| 256, the former map | 31.4 | 44.7 | 40.1, 48.5 |
| 2 | 28.9 | 37.0 | 31.6, 41.2 |
| 2, a later run with faults | 28.8 | 39.1 | 31.9, 43.2 |
| 1 | 29.5 | 42.0 | 34.3, 54.4 |
| One host on three nodes | 28.0 | 31.6 | |

One range showed no gain over two, and gives a node only two sources for its repair. The noise between runs is as large as that
difference. The former map stays as a value of the switch. At 100 hosts, assignment by key alone is worth 127 -> 42 ms.

The former 145 ms is not comparable with 127: its nodes had 2 cores, and the commit path has changed since.

## Cost: repair has few sources

The former map repaired 4.5 GiB in 7 s, from many sources. The same data now takes 20 s, from about four. "All survivors" now holds
for the receivers only. In return, two nodes that fail together share a shard with a probability of about 4 in 149, where it was
about one in two.

A host with `k` nodes and a node with `h` hosts give a node at most `h * (k - 1)` peers, so no layout has both few nodes for
each host and many sources for each node.

## Keeping ranges

The planner breaks ties between equal loads by adjacency. Ranges summed over all nodes, in its model with 600 shards:

| Case | Before | After | Nodes for each of 20 hosts | Copies |
|---|--:|--:|--:|--:|
| 30 nodes, one lost | 60 | 104 | | |
| Then one added in its place | 104 | 68 | | |
| 15 nodes, 15 added together | 30 | 92 | 5.5 | 900 |
| Added three at a time | 30 | 106 | 7.0 | 1,158 |
| Added one at a time | 30 | 105 | 6.5 | 1,158 |

Nothing moves shards only to merge ranges.

## Other findings of the first runs

### False reports of under-replicated shards

Each comparison with a peer marked the logs whose newest record was still in flight. Such a lag is now reported only when its
grace period of 1 s has passed. With 100 hosts, about 60 replicas were "catching up" at any moment. Now none was, in 48 samples before
the first fault; 3 were for one sample when a host was lost. Less load on the nodes contributes to that too.

### 5 GiB of RSS

The queue of the injected latency read up to 16 frames for each that it delivered, up to 64 MiB **for each connection**. A slow node
with 100 hosts could hold 6.4 GiB. A test with four connections accepted 295 MiB. The limit is now shared by a node's connections.
The largest node of 150 then reached 1.5 GiB while 100 hosts seeded with arbitrary placement. The original run was not profiled,
so the cause is inferred from these figures. Nodes without injected latency never had this queue.

### Seeding starved opens

An import completes at two acknowledgements, so nothing slowed imports down for the third member. Its queue grew, and an open that
needed it waited behind that queue. An import now first asks all three members a question on the same connection, and waits up to
5 s for the answers. 100 hosts then seeded in 39 s with arbitrary placement and default timeouts; before, they failed after 50 s.
The nodes also had twice the cores, and the change was not measured alone at that size. The cost: while a node is paused or silently
lost, each import into its shards takes 5 s longer, until its connection fails or it is replaced.

### Repair and the p99

Repair raised the p99 by 10 to 14 ms on nodes of 2 cores with arbitrary placement. The receiver limited the mean rate, but a
database still left its source in one burst. The source now spaces the parts at `repair_mib_per_s`. **That showed no gain.** Two
runs on the same machines, with 10 hosts and databases of 5 to 60 MiB; p99 of periods of 10 s:

| | Before the repair | During it | Copy of 7.5 GiB |
|---|---|---|--:|
| Spaced parts | 48.1, 44.2, 47.0 | 49.2, 45.8, 41.3, 44.5 | 38 s |
| One burst | 38.0, 38.0, 39.4 | 40.4, 39.1, 37.9, 36.2 | 36 s |

Neither rises by more than the noise; the runs differ before any copy. The former rise went away with the placement and the larger
nodes. The spacing stays for networks in which a burst of 60 MiB does queue, which was not tested. The seventh period had a p99.9 of
about 350 ms and a local commit of 1 s in both runs, and in a third; the cause was not found.

### A staying member fails

A joint shard needs both staying members until its copy is complete; see [membership](membership.md). Removing that need takes a
second kind of vote, so only the wait was shortened. While the leaving member runs, the leader polls the staying ones every 50 ms,
and aborts when a poll has taken 250 ms plus twice the previous one. An abort is always safe. With a paused member and a round trip
of 100 ms, the abort took 0.59, 0.59 and 0.60 s, against 5.16 s. If the leaving member is dead, two members are down and no abort helps.

## Wrong guesses and failures

- Hosts of 8 cores were expected to remove the contention with the tunnels. They had a p99 of 39.6 ms, no better than 4 cores.
- The first map ordered the zones alike in every section. With one node in each zone, both ranges of a node then had the same
  peers, and an evacuation took 44 copies where a test allows 40. Each section now has its own order.
- Asking eight nodes at a time for the map was expected to leave hosts with few connections. It avoids a burst of handshakes, but
  every host had reached all 150 nodes by the end of seeding. Idle connections are never closed.
- Spreading a lost host's rooms over four neighbours took 3.5 s. Over all 99 hosts it had taken 0.8 s. More neighbours were not tried.
- One host had a p99 of 31.6 ms on the first build (one run), and 33 to 48 ms on 696ea31 (six runs, other machines and another hour;
  two of them, and one run of 10 hosts, overlapped the start of 219 more machines). Several later runs have a slow second every 5 s. The
  workload's bursts and the comparison of replicas both have that period. It was not traced. On one busy machine (`fleet.toml --actors 1000
  --max-size-mib 1`, alternating), 820e214 had a p99 of 53, 49 and 31 ms and the final code 34, 48 and 29 ms, and neither showed that period.
- The first run of 100 hosts failed after 30 s, because one node had not been started. Its shards' other members waited for it, as
  after any start.
