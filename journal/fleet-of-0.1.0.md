# The fleet of release 0.1.0

These were the figures of release 0.1.0. [The fleet at full size](full-fleet.md) has later ones.

[`fleet.toml`](../workloads/fleet.toml) on 1, 10 and 100 hosts with 2,000 databases of 1 MiB each, every process on its own
virtual machine, with the default settings except those under [Setup](#setup). A quarter of the transactions are read-only. No host
reported a failed ticket or a refusal, and every database of every run passed verification. The latencies omit the arrivals of a
host that was [destroyed](#faults-with-100-hosts).

- **Throughput per host is constant.** 100 hosts with 200,000 databases sustained 2.03 million transactions per second.
- **With affine [placement](../docs/scale.md#placement), latency is constant too.** The p99 is 42 ms with 100 hosts and 44 ms with 10. One host
  has 33 to 48 ms, depending on its machines, with a median of 42. With arbitrary placement, 100 hosts have 127 ms.
- **Repair begins 35 s after the loss of a node, and does not raise the fleet's p99.** That p99 is 17 ms above the injected round
  trip, with or without a fault, so it misses the target of 10 ms. These machines' own round trip has a p99 of 13 ms.

## Setup

| | |
|---|---|
| Build | `696ea31`, except where a section names another |
| Machines | 4 virtual cores (AMD EPYC), 16 GiB and 24 GiB of disk, for hosts and nodes alike. The load generator shares the host's cores. Machines differ in speed by up to a factor of 2. |
| Network | User-space tunnels, which run on the same cores. The nodes are in three zones. |
| Round trip | 25 ms injected by the nodes, plus the machines' own |
| Database size | **1 MiB** instead of 5 to 60 MiB, except under [Full-size databases](#full-size-databases) |
| Shards | 256, and 4,096 with 100 hosts |

```sh
pagegate cluster init --node store-0:7400@a --node store-1:7400@b ... --shards 4096 --latency 25ms --output-dir cluster
pagegate store --config cluster/node-0.toml                                         # on each node
pagegate cluster create --cluster cluster/cluster.toml                              # once
pagegate-bench host --coordinator coordinator:7900 --cluster cluster/cluster.toml   # on each host
pagegate-bench run workloads/fleet.toml --cluster cluster/cluster.toml --listen 0.0.0.0:7900 --hosts 100 --placement affine \
  --max-size-mib 1 --duration 160s --period-s 20 --host-timeout 5s --keep-databases --json
```

The [benchmark's README](../crates/bench/README.md) defines the figures and the two placements. Affine placement departs from the
workload format, which assigns and moves actors at random. Latencies are in milliseconds.

## Throughput and latency

Each row is one run of 40 s; with 100 hosts, 160 s including [the faults](#faults-with-100-hosts) (affine) and 20 s (arbitrary).
The load is open loop, so throughput shows that the offered rate was sustained, and is not a maximum.

*Worst 1 s* is the highest ticket p99 of any one second. *Echo* is the machines' own round trip during the run: 64 bytes over TCP
from each host to one node, 20 times a second, without pagegate or the injected 25 ms. It includes the wait for a busy core.

| Hosts | Nodes | Placement | Transactions/s per host | p50 | p99 | p99.9 | Worst 1 s | Echo p50 | Echo p99 |
|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 3 | | 20,136 | 28.4 | 33.4 | 40.8 | 39.4 | 2.1 | 8.0 |
| 1 | 3 | | 20,136 | 29.6 | 40.4 | 79.4 | 84.3 | 2.2 | 9.0 |
| 1 | 3 | | 20,131 | 31.4 | 40.9 | 49.0 | 46.0 | 4.5 | 12.1 |
| 1 | 3 | | 20,061 | 29.8 | 42.4 | 85.1 | 95.1 | 2.9 | 8.8 |
| 1 | 3 | | 20,618 | 32.1 | 45.3 | 86.9 | 109.9 | 4.0 | 13.5 |
| 1 | 3 | | 20,128 | 30.5 | 48.2 | 84.4 | 93.8 | 3.4 | 15.7 |
| 10 | 15 | Affine | 20,166 | 29.4 | 43.6 | 64.6 | 56.7 | 2.6 | 14.2 |
| 10 | 15 | Affine | 20,165 | 29.9 | 44.0 | 80.8 | 91.9 | 3.3 | 18.6 |
| **100** | **150** | **Affine** | **20,251** | **29.8** | **42.4** | **63.3** | **77.6** | 3.1 | 12.9 |
| 10 | 15 | Arbitrary | 20,164 | 31.5 | 49.7 | 70.7 | 64.3 | 3.9 | 15.8 |
| 100 | 150 | Arbitrary | 20,255 | 62.2 | 126.9 | 195.3 | 149.1 | 25.4 | 70.4 |

The six runs of one host used different machines. A cluster needs three nodes, so they have twice as many for each host as the
larger runs. Among the 100 affine hosts, the p99 of a single host ranged from 34.4 to 57.1, with a median of 40.6.

| Median machine | 10 affine | 100 affine | 10 arbitrary | 100 arbitrary |
|---|--:|--:|--:|--:|
| TCP segments per second into a host, the tunnel's included | 16,100 | 16,700 | 39,000 | 67,500 |
| TCP segments per second into a node | 11,800 | 12,500 | 30,200 | 49,500 |
| Busy cores of a host | 2.3 | 2.4 | 2.7 | 3.2 |
| of which pagegate and the load generator | 1.3 | 1.4 | 1.3 | 1.4 |
| Busy cores of a node | 1.7 | 1.7 | 2.2 | 2.5 |
| of which pagegate | 0.7 | 0.7 | 0.8 | 0.8 |

Arbitrary placement costs packets, which these machines' tunnels handle slowly. It may cost less on a physical network.

## Faults with 100 hosts

The affine run had all three faults. The power loss dropped the node's unsynced writes. The host and the other node were
destroyed with their disks.

| Seconds | Event | Transactions/s | p99 | p99.9 | Worst 1 s |
|---|---|--:|--:|--:|--:|
| 0 to 20 | None | 2,022,371 | 43.6 | 64.6 | 57.6 |
| 20 to 40 | None | 2,022,849 | 42.2 | 60.8 | 53.9 |
| 40 to 60 | A node loses power at 49, and restarts at 59 | 2,029,340 | 41.5 | 57.7 | 42.8 |
| 60 to 80 | It catches up. A host is destroyed at 69, and its rooms move to four others. | 2,024,130 | 44.0 | 94.8 | 77.6 |
| 80 to 100 | A node is destroyed at 89 | 2,025,769 | 42.7 | 60.7 | 52.0 |
| 100 to 120 | It is down | 2,026,094 | 42.4 | 59.2 | 44.2 |
| 120 to 140 | Repair, from 124 | 2,025,930 | 42.0 | 61.9 | 57.0 |
| 140 to 160 | Repair ends at 144 | 2,024,247 | 41.5 | 57.7 | 49.9 |

| From | Until | Time |
|---|---|--:|
| The restart | The node answers | 6 s |
| The restart | It has caught up | 12 s |
| The detection of the lost host (`--host-timeout 5s`) | Its 2,030 databases are open on four other hosts | 3.5 s |
| The loss of the node | Repair begins (`failure_timeout` is 30 s) | 35 s |
| The loss of the node | Its 82 replicas, about 4.5 GiB, are on the 49 other nodes of its zone | 55 s |

- A node serves 2% of the fleet's tickets, so these percentiles show little of what its own rooms see. In [a run with 10 hosts](#full-size-databases),
  where it serves 20%, repair raised the p99 by at most 5 ms.
- The lost host never reported 111,195 arrivals. They are in no figure above. They are 0.27% of their period and up to 1% of a
  second, so as misses they would set that period's p99.9 and might set its worst second. The benchmark, not pagegate, detects a lost host.
- `pagegate status`, run every 4 to 7 s, showed under-replicated shards only while a node was down or catching up.

## Full-size databases

**Repair**, on build `6ef7350`: 10 hosts of 8 cores with 200 databases of 5 to 60 MiB each, at ten times the rate for each
database, on 15 nodes, with affine placement and `failure_timeout = "15s"`. A node with about 7.5 GiB was killed, and the copy
took 38 s.

| Periods of 10 s | p99 | p99.9 | Worst 1 s |
|---|--:|--:|--:|
| No fault | 48.1 | 80.8 | 66.5 |
| The node goes down | 44.2 to 47.0 | 68.6 to 82.9 | 57.4 to 63.6 |
| Repair | 41.3 to 49.2 | 65.2 to 346.4 | 52.0 to 61.4 |

**One host with 2,000 databases** of 5 to 60 MiB (37 GiB), on the earlier build `4315668`: 9 nodes of 2 cores, 120 s, and
`--host-option local_file_limit_mib=12000 --host-option page_cache_mib=4096`.

| Transactions/s | p50 | p99 | p99.9 | Worst 1 s | Local commit p99 | Seeding | Verification |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 20,273 | 31.8 | 79.2 | 134.4 | 138.6 | 42.3 | 374 s | 580 s |

The host's disk held only a third of the data. A transaction that misses a page waits for a round trip, which the local
commit's p99 reflects. Give a host a disk for all its databases.

## Beyond 100 hosts

This section is extrapolation.

- **With affine placement**, no machine's commit path grew from 10 to 100 hosts. The first bottleneck is the **time to repair**. A
  node has about four sources in a cluster of any size, which supplied 200 to 250 MiB/s. A node with the 75 GiB of full-size
  databases would need 5 to 7 minutes, while the number of failures grows with the fleet. More `--ranges-per-node`, smaller nodes
  or a higher `max_changes_per_node` shorten it.
- Next come **connections and the map**. Every node connects to every other, and a host that has waited for a slow reply connects
  to further nodes for up to 30 s to ask for the map. A node had 95 file descriptors with 10 hosts and 730 with 100, and would have 7,000 with
  1,000. Each step of a repair sends the whole map to every node.
- **With arbitrary placement**, the bottleneck is packets, and these machines reach it before 100 hosts. A host writes 45,000
  records per second, replicas included, so from about 20 nodes on a frame holds one record. The nodes then lengthen their hosts'
  frame interval, which trades latency for packets. The figures above were measured with a fixed interval.

## What grows

Measured before build `696ea31` on one shared 32-core machine with a load average near 100, so the times are pessimistic. Three
nodes each held every database, of 8 KiB.

| One node | Empty | 20,000 databases |
|---|--:|--:|
| RSS | 40 MiB | 115 MiB; 78 MiB after a restart |
| File descriptors | 21 | 19 |
| Idle CPU, of one core | 1% | 1.4% to 2.4% |
| From a restart after SIGKILL until all shards are complete | 0.2 s | 0.2 s; 0.6 s with 35 MiB of WAL |

| One empty node | RSS | File descriptors | Idle CPU |
|---|--:|--:|--:|
| 3 nodes, 256 shards | 40 MiB | 21 | 0.8% |
| 3 nodes, 4,096 shards | 60 MiB | 21 | 1.5% |
| 3 nodes, 65,536 shards | 90 MiB | 21 | 9.5% |
| 30 nodes, 4,096 shards | 59 MiB | 73 | 2.1% |

## Capacity model

The costs in the affine run of 100 hosts, at 20,250 transactions per second and host.

| Resource | Measured | One host | 100 hosts |
|---|---|--:|--:|
| Host CPU, load generator included | 67 us per transaction | 1.4 cores | 136 cores |
| Host memory | Peak RSS with the default `page_cache_mib` | 1.3 GiB; at most 1.6 | |
| Node CPU, tunnels excluded | 18 us per transaction and replica | 1.1 cores | 109 cores |
| Node memory | Peak RSS of a node, seeding included: 0.9 GiB, at most 1.3; 1.5 with arbitrary placement | | |
| Network | 164 bytes per transaction and replica | 10 MB/s | 1.0 GB/s |
| Disk writes | 217 bytes per transaction and replica | 13 MB/s | 1.3 GB/s |
| Disk space of pages, extrapolated to full size | Up to 1.5 times the data, for each replica | 165 GiB | 16 TiB |

- The run itself used 1.05 times the data. Superseded pages accumulate over longer runs, [up to 1.5 times](figures-of-format-2.md#a-nodes-page-store), or 2.3 times
  for databases below 1 MiB. Add about three times `checkpoint_wal_mib` for the WAL, `reserved_disk_mib`, and twice the largest database
  for its merges and copies.
- The disk writes exclude the file system's journal. On ext4 that adds about 8 KB to each group commit until a node starts to reuse
  its WAL segments, after its first checkpoints.
- Page misses, moves and checkpoints of larger databases add network and disk traffic.
- Repair takes about 35 s, plus the lost node's data at 200 to 250 MiB/s. With exactly three zones, only the nodes of its zone can
  receive the data, and they need that much free disk.

## Not run

- More than one host with 2,000 full-size databases, and any host whose disk holds all of them.
- Faults with arbitrary placement, and the addition of nodes, at 100 hosts.
- Physical machines, a network without tunnels, and runs longer than three minutes.
