# Where the time goes: `fcdbd0b` at full size

These figures come from a separate study of `fcdbd0b`, and were not repeated for this entry. Each row is one run. Every run lost far more than
2% of its core-seconds to steal, so the tables show where to look, and decide no latency target.

## The run

`workloads/fleet.toml` on 100 hosts of 4 cores and 180 nodes of 2, all virtual machines whose traffic passed through user-space tunnels on the same
cores. It had 200,000 databases of 4.88 MiB, 2.03 million transactions/s, and an injected round trip of 25 ms.

**With default settings the run never began:** seeding failed after 30% of the databases. The tables are from a second attempt with `open_timeout` and
`durability_timeout` of 400 s. Four nodes that could not catch up after seeding were removed, so the load ran on 176. That attempt resolved 1.01 billion
tickets without a failure, and all databases passed verification. The affine run reused its databases for 60 s, and was not verified.

## Time beside the limit

A ticket needs a round trip and an fsync on the second-fastest of three nodes. The *limit* is therefore 25 ms plus a bare probe beside the load: each
host sends 200 bytes over TCP to three nodes, each calls `fdatasync`, and the second reply counts. It includes the tunnels and the steal.

| Milliseconds, p50 / p99 | Ticket | Limit | Ratio | Echo alone | `fdatasync` alone |
|---|--:|--:|--:|--:|--:|
| No load | | 29 / 41 | | 3.3 / 22 | 0.6 / 11 |
| Arbitrary placement | 76 / 535 | 36 / 96 | 2.1 / 5.6 | 10 / 98 | 1.1 / 30 |
| Affine placement | 34 / 442 | 30 / 71 | 1.1 / 6.2 | 4.5 / 61 | 0.7 / 28 |

| A host's own p99, ms | Median host | 90% of hosts | Last host |
|---|--:|--:|--:|
| Arbitrary | 236 | 514 | 32,300 |
| Affine | 65 | 425 | 14,400 |

## Phases, and why the last machines were last

| Phase | Half, s | 90%, s | Last, s | The tail |
|---|--:|--:|--:|---|
| Seeding | 269 | 293 | 326 | Waiting for others. 95% of the databases were stored after 165 s; then 33 shards waited for two saturated nodes. A host's steal explains little (rank correlation 0.14). |
| Completing all replicas | | | 102 more | About ten nodes had fallen behind |
| Opening | 7.0 | 8.4 | 10.8 | Slower machines: correlation with steal 0.90 |
| Opening without local pages | 8.4 | 11.9 | 17.9 | The same: 0.77 |
| Verification, on 90 hosts | 111 | 145 | 189 | The same: 0.81. The hosts were 83% busy. |

A host's ticket p99 follows its steal (0.71), and neither its processor's speed (0.15) nor its arrivals (-0.12). The last host had 49% steal and a local
queue of 35 s. With arbitrary placement every host also waits for the slowest nodes: the best host's p99 was 185 ms, against 37 with affine placement.

## What the machines did

The median machine under steady load:

| | Host, arbitrary | Host, affine | Node, arbitrary | Node, affine |
|---|--:|--:|--:|--:|
| Computing, % | 62 | 45 | 68 | 43 |
| Stolen, % | 8 | 12 | 15 | 14 |
| Waiting for the disk, % | 0.2 | 0.1 | 1.2 | 2.7 |
| Idle, % | 27 | 39 | 16 | 37 |
| Disk busy, % | 8 | 4 | 15 | 18 |
| Cores for pagegate, with the load generator | 1.42 | 1.29 | 0.41 | 0.38 |
| Of those, flushers or commit threads | 0.46 | 0.25 | 0.28 | 0.21 |
| Time of those threads in the run queue, in cores | 0.36 | 0.20 | 0.58 | 0.27 |
| Cores for sending: the tunnels, and mostly the kernel | 1.03 | 0.49 | 0.94 | 0.48 |
| Packets/s, in and out | 10,900, 18,500 | 3,900, 6,000 | 10,500, 6,300 | 3,700, 2,800 |

Sending costs a node more than twice what pagegate itself does, and a commit thread waits twice as long for a core as it runs. A frame holds 2.8
commits with arbitrary placement, and 8 with affine.

## Faults, with arbitrary placement

| Fault | Worst second's p99, ms | Recovery |
|---|--:|---|
| None | 1,334 | Four nodes with 36 to 61% steal fell behind again and again |
| A node's disk at 50 IOPS and 4 MiB/s | 706 | Its rooms had a p99 of 782 ms, against 425 |
| A node destroyed | 1,582 | Declared dead after 53 s, and repaired from four sources after 144 s |
| Ten hosts destroyed | 6,152 | Their 20,980 rooms were open 4.2 s after the detection |
| A zone without power for 30 s | 34,079 | Shards with a lagging member waited for the zone |
| All nodes without power | 24,117 | Commits resumed after 8 s. The volume kept unsynced writes, so this did not test fsync. |

## Where it breaks

24 hosts and 18 nodes of 8 cores ran `peak.toml` in rising steps. Tickets left the p99 of 100 ms between 150,000 and 200,000 commits/s for each host. The first
nodes fell behind at 600,000 to 800,000 appends/s while half of their cores were idle; their two commit threads, which share one lock, levelled at 1.1 cores.

## One host at peak load

`peak.toml` at 600,000 commits/s on 16 cores of a 32-core machine, with three nodes on the same disk, and with the fix of the cache's disk writer. Without
that fix the ticket p99 was 0.9 to 8.5 s. The limit is about 27 ms.

| Phase | p50, ms | p99, ms |
|---|--:|--:|
| Arrival to call | 0.9 | 5.0 |
| Queue | 0.8 | 7.4 |
| SQL and commit | 0.009 | 0.06 |
| Until written to the sockets | 1.9 | 10.0 |
| Acknowledgement, with the 25 ms | 29.7 | 37.0 |
| Delivery | 1.2 | 4.7 |
| Ticket | 36.0 | 48.5 |

A commit took 24 us of host CPU: 15.6 on SQL threads, 4.9 on tokio and 2.5 on flushers. Its SQL and page comparison alone need 5.

## What follows

| The machines | So |
|---|---|
| Wait, in seeding and after a zone's loss: timeouts discard finished transfers, and a lagging node stays a member | Change how they coordinate: credits, loss tracking for each connection, and moving shards off slow nodes |
| Are busy, in a node's one lock and in the host's hand-offs | Partition the node, and give a commit fewer locks and wake-ups |
| Have a tail from steal | A ticket needs only two of three nodes; hosts must not wait for the third |
