# The cost of a group, a frame and an append

## Problem

In [a fleet](small-fleet.md) a node spent 12.9 us on each of 34,000 appends a second, with 1,230 fsyncs and 4,500 device operations. A busy node used about twice `disk_operations_per_s`, and
[counting an fsync as three](time-table-history.md) had delayed every ticket. At peak load an append cost 2.2 us against a target of 1.5.

## Where the time goes

One profile of a node on two cores with 100 connections: 10,000 frames a second arrive and leave, at about 20 and 17 us each, of which the kernel's TCP is half. The rest is spread
thin over cold cache lines. A group takes four sleeps: the interval, the write, the flush, and often the inode. **A frame costs ten appends, so only fewer frames help much.**

I had planned to let a commit thread sleep until just before the next group, and read all frames then. It woke only 2,800 times a second, so that could save a tenth, and it would delay the start
of an injected latency. It was not built.

## The device's operations

| For each group | Operations |
|---|--:|
| The frame, and the flush | 2 |
| The inode and the allocation, while the segment grows. A new node's WAL does for minutes. | 1.6 to 2 |
| The inode's timestamp, on ext4 without a journal | 250 a second in all |
| Linux counts the flush among the writes too, so `device_operations_per_s` has it twice | 1, in the statistics only |

So growth was the cause, and the last row made it look worse. A small frame that passes the end of its segment now adds zeros, which the next ones overwrite. The budget counts two
writes for each fsync of a file that has grown, and the timestamps. A node in its steady state thus makes 1,375 groups a second instead of 1,500.

On a loop device of its own, with a growing WAL at 60,000 appends a second and the default of 3,000, the node made 2,590 and 2,593 writes a second on ext4 with a journal, and 3,013 and 2,839 without.
Those include the flushes of its fsyncs, but not the 170 of the journal. With steps of 256 KiB and the earlier budget it was 3,055 and 3,748. Samples are of 2 s, and **no run had an enforced cap**.

## Each change

[`compare.py`](../experiments/small-groups/compare.py) on an idle machine with 32 cores and one disk: `706faa0` and these changes alone, alternately, three runs each, with at most 0.4% steal.
`switches.patch` turns one change off. Cells are the median of the runs, or all three.

| 60,000 commits/s on a new cluster, no injected latency | Acknowledgement p50, ms | p99 | Ticket p50 / p99 | Replica CPU, us | Device's count/s |
|---|--:|--:|--:|---|--:|
| The bare probe | 0.73 | 1.15 | | | |
| `706faa0` | 1.10 | 1.68 | 1.70 / 2.41 | 15.1, 15.1, 15.1 | 7,210 |
| All changes, growth in steps of 256 KiB | 0.84 | **2.34** | 1.42 / 2.90 | 11.4, 12.0, 11.7 | 4,790 |
| Without growth ahead | 0.99 | 1.53 | 1.57 / 2.23 | 14.2, 13.8, 13.7 | 6,600 |
| Without replies on the WAL's thread | 0.85 | 2.43 | 1.43 / 2.94 | 13.3, 12.5, 12.1 | 4,840 |

**Steps of 256 KiB raised the p99 by 0.8 ms**, because all three nodes take one at the same time. The step is now eight frames.
A fixed 32 KiB failed: once frames exceeded a quarter of it, each one grew the file, so the budget made them rarer and larger still, and groups fell to 830 a second.

With eight frames and the new budget, one run on another machine had an acknowledgement of 1.05 / 2.18 ms beside a probe of 0.87 / 1.44, and a ticket of 1.73 / 3.06. That is 1.2 and 1.5 times the probe, against 1.5
and 1.5 for `706faa0`. The runs without growth ahead had 1.35 and 1.3, so it still trades some of the p99 for the median and the device's operations. A second run had 7% steal.

| One node, `measure_node` | CPU for each append, us | Acknowledgement p50 / p99, ms |
|---|---|--:|
| Two cores, 100 connections, 34,000/s: `706faa0` | 19.7, 15.9, 15.5 | 1.88 / 3.17 |
| All changes | 17.6, 14.5, 16.5 | 1.78 / 3.08 |
| Without replies on the WAL's thread | 16.8, 14.5, 17.4 | 1.86 / 3.24 |
| Without [the interval for small nodes](device-time.md#changes) | 22.3, 23.6, 23.3 | 0.86 / 1.47 |
| Two cores, 10 connections: `706faa0` | 13.3, 12.6, 12.3 | 1.67 / 2.73 |
| All changes | 9.9, 9.4, 11.6 | 1.42 / 2.47 |
| Eight cores, 600,000/s: `706faa0` | 2.84, 2.16, 2.44 | 1.14 / 4.15 |
| All changes | 2.27, 2.39, 2.19 | 1.11 / 2.23 |
| Eight cores, **2,000,000/s** on the disk | 1.55, 1.46, 1.30 | 1.26 / 3.05 |

| `peak.toml`, 1 MiB, 25 ms, 20 s, 2% verified | Ticket p50, ms | p99 | Acknowledgement p99 | Probe p99 | Replica CPU, us |
|---|---|---|---|---|---|
| `706faa0` | 32.7, 31.8, 30.5 | 45.6, 43.8, 293 | 39.2, 38.2, 279 | 32.1, 32.0, 105 | 2.37, 2.14, 2.15 |
| All changes | 29.7, 29.3, 31.5 | 41.9, 33.6, 40.1 | 35.6, 28.5, 33.7 | 31.6, 28.0, 31.3 | 2.12, 2.08, 1.97 |

- **The WAL's thread writes a group's replies itself** if a connection's queue is idle. That saves a wake-up: 0.6 us for each commit at 60,000 a second, and no measurable latency on idle cores.
- **The interval for small nodes** saves 30% of their CPU, and costs 0.9 ms.
- **The three cache misses** now overlap. The decoder looks up 64 generations at once, a partition keeps the votes of its shards, and a group's messages share one buffer. Headers and
  acknowledgements no longer pass through the generic codec. Together that is the row with every entry a definition in [the WAL's table](wal-slots.md#result), and **within the spread of the runs**.

## The archive, and a node that returns

`79eddfb` at peak load on databases of 1 MiB, with 2% verified and no failed ticket. **Only two of three rounds fitted the time**, and the first pair had 22 and 30% steal, so it decides nothing.

| One run each, 0.1% steal | Ticket p50 / p99, ms | Acknowledgement | Probe | Worst second's p99 | Replica CPU, us |
|---|--:|--:|--:|--:|--:|
| No archive, 20 s | 30.2 / 37.2 | 26.8 / 29.4 | 26.0 / 28.1 | 39 | 2.13 |
| An archive on tmpfs, one point in 30 s, which is twice the default | 29.9 / 35.7 | 26.8 / 28.9 | 25.9 / 27.7 | 52 | 2.35 |

The archive cost 10% of the nodes' CPU, and nothing of the p99. One second was slow, at about the time of the pause. One pair on eight shared cores, at a quarter of the load with 5 MiB and the archive on a busy disk,
had 5% more CPU and a p99 of 39.3 against 34.4 ms, beside probes of 29.4 and 28.6.

| A node is killed at 9 s and started at 14 s | Each second's p99 before, ms | Worst from the kill to 24 s | WAL to replay | Answers; complete, s after the start |
|---|--:|--:|--:|--:|
| 1.0% steal | 39 to 43 | 52 | 597 MiB | 10.9; 17.6 |
| 0.1% steal | 37 to 157, in a slow episode of the disk | 42 | 356 MiB | 5.3; 12.4 |

**The load ended before either node was complete**, and the first had not even answered, so these runs cover the outage, the replay, and 5 s of one catch-up. A replay takes about 2 us for each record, on one thread.

## What stands in the way

- **1.5 us** is met only from about 2,000,000 appends a second. At 600,000 a connection's logs take about 1 MB, the size of a core's own cache, and each append touches two more pages
  without [huge pages](tail-latency.md). The fixed costs of groups add 0.3 us, and checkpoints 0.45.
- **The tail at peak load** is the disk's. In the one calm run an acknowledgement was 0.7 ms above the probe at the median, and 0.5 ms at p99.
- **With no injected latency** an acknowledgement takes 1.2 times the probe at the median. The other 0.6 to 0.7 ms of a ticket are on the host.
- **Imports are still written twice.** In one profile of a seeding the WAL's thread had 17% of the node's CPU, the commit thread 38% and checkpoints 35%. In the fleet the node's process
  used 0.67 of the 1.3 busy cores. Writing once would thus save under a tenth of a seeding there, and needs [a second path to durability](device-time.md#changes).
