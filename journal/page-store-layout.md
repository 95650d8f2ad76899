# The page store: layers in shared segments

It replaces the image files of [storage-engine.md](storage-engine.md) and [checkpoints.md](checkpoints.md).

## Problem

Format 1 had a file for each database. A checkpoint cost about four writes and a flush for each changed database, and a compaction
100 to 200 small reads. An earlier profile of 3c25492, which I did not repeat, counted 13,000 writes and 4,200 flushes a second for
25,000 databases. A cloud disk has 3,000 operations. A piece's checksum also covered no identity, so a misdirected block passed the scrub.

## The budget decided the structure

With 1,000 operations a second for the WAL, each of 25,000 databases may cause one operation in 12 s. A checkpoint runs about every 8 s.

| Option | Why not |
|---|---|
| Chains of pieces in shared segments, with a table of each page's newest piece | 25,000 databases of 19 MiB have 120 million pages, so 2 GB of tables at 16 bytes, to keep or to load at each checkpoint. Collecting a segment rewrites pointers in other pieces. |
| A layer for each database and checkpoint, merged when that database has too many | One read for each layer is 3,100 reads a second. |
| **The same layers, merged for all databases in one sweep** | Chosen |

Only the last was built; the first two fail on arithmetic. A checkpoint writes databases in the order of their identifiers, so the
layers of consecutive databases are adjacent in each segment. A merge of 200 databases with eight layers each takes eight reads
(`the_operations_of_a_job_do_not_follow_its_number_of_databases`). That is a tiered LSM tree with the key (database, page), except that
each database lists its own layers: a read opens no other database's index, and a delete or a repair replaces one list.

Each job writes new files and never appends to another job's. A file is thus synced once, a failed job removes its files, and no sector
that the root refers to is written twice.

## Method

[`experiments/page-store-layout`](../experiments/page-store-layout) drives one real node in simulated time with patches that SQLite
produced for `peak.toml`, about 80 bytes a commit. Every read uses `O_DIRECT`, so nothing is cached. The page store has an ext4 loop
device to itself, whose counters give the device operations; the kernel counts a flush as a write too, and I did not subtract it.
The WAL is on another file system and the scrub is off. Each figure is one run on a machine at a load of 40 to 140 with 32 cores, so the
counts are exact and the CPU times are high.

## Two layouts

"Shared" puts every layer in a segment with others (`dedicated_file_bytes = u64::MAX`). "Base files" gives a layer of 1 MiB or more its
own file. 48 databases of 5, 7, 15 and 50 MiB (884 MiB), 10 commits a second each for 80,000 s. The checkpoint's size is scaled so that
a layer is as large as on a node with 25,000. Reads are means of 20 samples through the run.

| | Shared, 16 MiB jobs | Base files, 16 MiB jobs | Base files, 4 MiB jobs (default) |
|---|---|---|---|
| Checkpoints: writes and fsyncs a second | 0.94 | 0.98 | 0.96 |
| Compaction and commits: calls a second | 2.85 | 2.95 | 2.92 |
| Compaction: KiB read, written a second | 98, 85 | 97, 85 | 95, 83 |
| Cold open: reads, MiB | 66, 2.2 | 68, 2.3 | 68, 2.3 |
| A page miss after it: reads | 2.5 | 2.5 | 2.5 |
| Full copy for a repair: reads, MiB | 38, 22.4 | 39, 22.5 | 40, 22.5 |
| Erase: MiB in the files that hold one database's layers | 132 | 124 | 75 |
| Peak disk use over live data | 1.57 | 1.48 | 1.48 |

With 256 databases of 5 to 50 MiB (4,590 MiB) for 36,000 s, jobs of 64 MiB gave the same picture: 5.9 against 5.8 device operations a
second, and 485 against 501 MiB for an erase. The default gave 6.5 and 130 MiB.

**I expected a clear winner, and the layouts tie in operations.** A base is so large that it fills most of a job's output anyway. What
matters is the size of the segments that hold the small layers. Base files with small jobs won on the rest: a replaced or deleted base
frees its space at once, without copying a neighbour, and an erase rewrites less. They cost one inode for each large database. The erase
row is a lower bound, computed from file sizes: there is no erase yet, and it must also rewrite files with superseded layers.

**A wrong result on the way.** I first sampled reads once, at the end of a run, and saw 48 reads for a full copy with shared segments
against 152. The number of layers moves like the digits of a counter in base 8, and the runs had ended at different digits.

## Many databases, and peak load

| | 25,000 databases of 0.27 MiB, 10 commits/s each, 1,200 s | 2,000 of 5 MiB, 300 commits/s each, 900 s |
|---|---|---|
| Device operations a second: mean, worst tenth of the run | 653, 1,533 | 683, 904 |
| MiB read, written a second | 52, 52 | 65, 68 |
| Live data; disk use at most | 6,641; 15,242 MiB | 9,703; 14,139 MiB, and 12,603 to 13,895 in the last five tenths |
| RSS, the driver's traces included | 637 to 979 MiB | 671 to 731 MiB |
| CPU for each commit: fold, compaction | 0.78, 0.75 us | 0.48, 0.35 us |

25,000 databases of 5 MiB did not fit the machine. Tiny ones are the worse case for operations: all of them outgrew their bases within
minutes, and a new base costs one read for each of its scattered layers. A database of 5 MiB does that about 12 times less often. It is
the better case for a start and for the scrub, which I did not measure at the real size.

On real processes, `many-databases.toml` with nine tenths of each database as zeros ran 25,000 databases at 250,000 commits a second for
180 s, and verified. One node had a loop device to itself, with the WAL on it and the kernel's cache on. That device completed 467 to
1,293 operations a second, in periods of 10 s. The machine's load was up to 108, so the ticket p99 of 2.5 s says nothing, and the WAL
wrote about half of the 500 groups a second that it may. At 500, the WAL is 1,500 operations as the kernel counts them, which with the
worst tenth above would be at the limit of 3,000, and with the mean about 2,150.

A first attempt limited the host's local files to 8 GiB, for 21 GiB of databases. The host then read 2 KB from each replica for each
commit, and three quarters of the commits failed.

## On separate machines, with capped disks

Three nodes and five hosts of 8 cores each, at about `38b7a03`. The injected 25 ms came on top of the network's 2 to 3 ms. The workload was
`many-databases.toml` with `zeroblob(210)` as each plot's state, so that it fitted the nodes' 8 GiB. Each run measured 150 s after 20 s of
warm-up, verified, and had no failed transaction and no read pause. The cap was 3,000 IOPS and 125 MiB/s on all three nodes. Device operations
are the reads, writes and flushes of `/proc/diskstats` in periods of 5 s, with the WAL.

| Run | Databases | Capped seconds | Ticket p99 of each 30 s, ms | Device operations a second | Hosts' steal |
|---|---|---|---|---|---|
| 1 | 16,000 | 20 to 115 | 34.5, **63.2**, 38.4, 33.0, 32.4 | 1,370 to 1,730 on node 0 | 1.1% |
| 2 | 16,000 | The warm-up, and up to 90 | 37.3, 41.3, 38.6, 36.8, 38.9 | 1,460 to 1,800 | 13% |
| 3 | 25,000 | None | 38.1, 38.1, 36.9, 38.0, 37.7 | 1,270 to 1,850 | 6.9% |

- The budget of 3,000 operations holds with 25,000 databases. Ticket p99 is 7 to 8 ms above 30 ms, of which the network is 2 to 3.
- The two capped runs disagree. In run 2, each capped period is within 5 ms of each period without the cap. In run 1, one second in five from
  32 to 56 had a p99 of 61 to 87 ms. Node 1 lost 366 s to steal in that run and its writes fell to a quarter, so tickets probably depended
  on both other nodes. I did not find what repeats every 5 s. Checkpoints and compaction are paced only between jobs, and a
  compaction job reads 16 MiB, so one job can use up the cap.
- Runs 2 and 3 had more steal than the 2% of a valid run, and no run was long enough to compact much.

## What did not help

- **Skipping up to 256 KiB instead of 64 KiB between blocks.** A cold open took 45 reads instead of 62, but 4.5 MiB instead of 2.0. At
  125 MiB/s that costs more than it saves.
- **Deferring a log with a large unfinished batch**, as format 1 did to keep it out of the manifest. A tail is now written once and
  kept, so the deferral and its hold on the WAL went away.

## What remains

- A cold open is about 68 reads one after another. On a disk with 0.7 ms for each, that is 48 ms. They are independent, and could be
  issued together.
- Capturing a job's logs holds the node's lock in proportion to its records. With 25,000 databases, about one job in ten held it for
  more than 2 ms of CPU, and the longest of a run for 13 to 46 ms, on the loaded machine.
- At peak load with three nodes on one disk, ticket p99 rises three to six times once compaction frees as much as checkpoints write
  ([peak-load.md](peak-load.md)). The first things to try are separate disks, to confirm the cause, and a limit on compaction's bytes in flight.
- Nothing slows the hosts when compaction falls behind on a saturated disk. Layers then accumulate until the disk is nearly full.
- The chunks of an unfinished import stay in memory, as well as in their tail, until the next open or a delete.
