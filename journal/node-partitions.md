# Partitions of the storage node

## Problem

In a fleet, a node of eight cores saturated at 600,000 to 800,000 appends a second with half of its cores idle. The goal was 2,000,000, and
the target 3,000,000, at 1.5 us each. That the node's one mutex was the limit had only been inferred.

Unless noted, figures are from `measure_node --rate 0 --connections 8` on a quiet AMD EPYC with 32 cores. The node has eight of them and its data on tmpfs.

## Roofline and profile

An append needs 0.47 to 0.79 us (TLS, parsing, the hash, the WAL and the fold), so eight cores could take over 10,000,000 a second.
The code takes 1.3 us, which allows 6,000,000.

With every batch under one exclusive lock and four commit threads, the node took 809,000 appends a second. The lock was held 47% of the time, and
on average 3.3 threads waited for it. So the lock was the limit, and half of its time went to waking its next owner. That run passed the lock
fairly, which the released code did not, so it overstates the released code's loss.

## Options

| Option | For | Against |
|---|---|---|
| Independent nodes in one process, each with its shards, WAL and catalog | No shared state | A frame mixes all shards, so each is split and handed to other threads. The WAL's operations multiply. The disk format fixes the count. Space, maps and peers' silence need a coordinator. |
| One replica for each range of shards, and one WAL | One WAL | The same hand-over, or a lock for each range that all threads take. Peers' replies need routing by token. |
| **One replica and one WAL; a partition has the logs that its connections write** | No hand-over, and a log stays in one core's cache. No change to the format, the restart or the quorums. | Every other request stops all partitions. One connection cannot use two cores. |

The design asked for a division by shard. This divides by connection, because a database has one writer, and a frame has all shards.

A partition handles only an append that extends the head of its owner's promised generation, the same owner's `Sync`, and a request for credit.
It reads the replica's shards and map, which cannot change while any partition is lent. A test compares its replies and recovered logs with
those of the ordinary path. The simulator runs the same function and the real commit loop, but not the locks.

## A readers-writer lock was not enough

At `eaf1825`, commit threads shared a readers-writer lock, and the WAL's thread took it exclusively for each group.

| One run each | Appends/s | CPU for each, us | Acknowledgement p50 / p99, ms |
|---|--:|--:|--:|
| Saturated, with the trace | 3,071,000 | 1.37 | |
| Saturated | 3,637,000 | 1.28 | |
| Saturated, under `perf` | 3,221,000 | 1.30 | |
| 2,000,000/s on the disk | 1,996,000 | 1.55 | 3.2 / 11.7 |

That met the rate. But I had estimated that each group would stop the commit threads for 0.1 ms. [At peak load](acknowledgements.md), the waits for the exclusive lock
added up to 26% of the time, with a p99 of 3.6 ms, although it was held for only 3%. A writer waits for the slowest reader, and blocks all others meanwhile.

Now each partition has a mutex of its own, and hands its output over under a second one. The WAL's thread takes only the latter.
Comparisons with peers, about 600 a second with 1,024 shards, each stopped all partitions too, and are now handled in batches.

## The fold

A checkpoint sorted a log's patches by comparison, and then sorted a version of each again. With a radix sort, and one version for each page, checkpoints
took 0.53 times the commit threads' CPU instead of 0.67 (one profile each, on a busy machine). A direct write also no longer zeroes its buffer first, which was 0.6% of the node's profile.

## Result

`034fceb` and the code of `94f6101` (with the trace compiled in and off), alternately, three runs of 3 s each. The later one also has the fold above and
[the shorter group interval](acknowledgements.md).

| Saturated | Appends/s | CPU for each, us |
|---|---|---|
| One mutex | 847,000; 1,180,000; 1,239,000 | 2.85; 2.12; 1.92 |
| Partitions | 3,295,000; 3,606,000; 3,717,000 | 1.56; 1.33; 1.30 |

- The rate meets the target on tmpfs. On a disk, only the readers-writer lock ran at 2,000,000 a second, and nothing ran faster.
- **1.5 us is met only near saturation.** At 600,000 a second on the disk, an append took 1.83 to 2.18 us with two connections (1.69 to 2.26 before), and 3.36 with eight.
- The separate locks add no rate over the readers-writer lock. Their effect on the waits at peak load **was not measured**.
- Runs of 3 s include no compaction of a large store. Eight cores give four commit threads, and about half of the node's CPU is idle, so more threads may add more.

## One WAL, or one for each partition

Four independent nodes with two of the eight cores each stand for one WAL and one catalog for each partition, without the cost of splitting frames. One run each:

| | One WAL | Four |
|---|--:|--:|
| Saturated on tmpfs: appends/s | 3,738,000 | 4,058,000 |
| CPU for each, us | 1.39 | 1.42 to 2.06 |
| 600,000/s on the disk: acknowledgement p50, ms | 1.2 | 1.6 |
| p99, ms | 3.2 | 2.2, 13.2, 16.7, 19.7 |
| Disk calls/s | 3,000 | 11,490 |

Four WALs gain 9% at saturation, which is less than the spread of the runs above. They are slower on a disk and take four times its operations. One WAL stays.
It also keeps one chain of frames, in which each proves that all earlier ones were synced. The comparison is case 4 of
[`experiments/acknowledgement-trace`](../experiments/acknowledgement-trace/README.md); no node with several WALs was built.

## What still stops all partitions

Opens, reads, ticks, peers' messages and the ends of jobs. At peak load they held the lock for 2 to 3% of the time, the end of a job for 1.4 ms at p99.
A node whose hosts are being slowed for a checkpoint also takes its appends that way. A load of mostly page reads or opens has not been measured.
