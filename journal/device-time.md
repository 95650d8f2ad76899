# What the device does at peak load

## Problem

At 600,000 commits a second, a bare `fdatasync` beside the load had a p99 of 4 to 15 ms, and the tickets' p99 [followed it](time-table-format-3.md).
The device took 286 MiB/s and was 70% busy. I expected checkpoints' writes, discards or the host's cache files to be the cause.
Seeding wrote 55 GiB for 10 GiB of databases, and a replica's CPU had risen from 1.71 to 2.2 us for each commit.

All figures are from an idle virtual machine with 32 AMD EPYC cores and one virtio disk (ext4 without a journal). The scripts are in
[`experiments/disk-interference`](../experiments/disk-interference).

## Ways of writing, without the product

`compare_writes.py`: three WALs write 1,300 groups of 56 KiB a second, and each node writes or removes 25 MiB/s of segments. The figure is the time from an arrival
until two WALs have synced, in ms, in three runs of 1.5 s.

| Variant | p50 | p99 |
|---|---|---|
| WALs alone | 0.65 to 0.67 | 0.98 to 1.05 |
| Groups of 40 KiB; of 4 KiB | 0.62 to 0.68; 0.59 to 0.64 | 0.98 to 1.10; 0.92 to 1.02 |
| 500 groups a second | 1.28 to 1.37 | 2.09 to 2.21 |
| WALs that grow, instead of overwriting | 0.98 to 1.05 | 1.57 to 1.63 |
| Segments through the cache, in steps of 256 KiB (the product) | 0.66 to 0.68 | 1.21 to 1.55 |
| Direct writes; to allocated files; to reused files | 0.65 to 0.72 | 1.27 to 1.46; 1.25 to 1.39; 1.12 to 1.33 |
| Through the cache, and removals in steps (the product); at once | 0.67 to 0.86 | 1.35 to 1.87; 1.50 to 2.28 |

**On a calm device no way of writing gains more than 0.4 ms, and the WAL's size does not matter.** So the WAL's entries stay self-contained, and segments are not reused.

## The product

`trace_device.py` reads the kernel's block events during 22 s of `peak.toml --max-size-mib 5 --host-cores 16 --latency 25ms`, at `6b0ab66`. Two runs, with 0.2 and 0.5% steal.
A request's time counts from the later of its issue and the previous completion.

| Three nodes together | Requests/s | MiB/s | Share of the time | p99, ms |
|---|--:|--:|--:|--:|
| WAL frames | 4,186; 3,919 | 213; 212 | 31% | 0.3 |
| Flushes | 4,165; 3,933 | | 22% | 0.2 |
| The WAL's inode | 782; 878 | 3 | 4 to 5% | 0.2 to 0.3 |
| Checkpoints and compaction | 345; 326 | 72; 69 | 4 to 5% | 0.4 to 0.5 |
| Discards | 21; 37 | 2; 1 | At most 1% | 0.5 to 0.6 |
| The host's cache files | Not among the nine largest | | | |

Three quarters of the bytes are the WAL, 124 for each commit, of which padding is about 5. **The device was not slow.** No request took over 3 ms, and those over 2 ms added up to
23 and 36 ms in 22 s. Yet the probe's `fdatasync` had a p99 of 3.5 and 3.6 ms, and tickets 37.8 and 38.0. That call sleeps two or three times, so its time must be
the wait for a core after each wake-up. That explains only the calm runs; see [below](#a-device-that-limits-its-bandwidth).

A third run wrote segments with `O_DIRECT`. It had 2.5% steal and decides nothing. Its maintenance threads took 0.07 us less system time for each commit, but each later read
would then cost the device an operation. Segments still go through the cache.

## Changes

- **An fsync counted as three operations, which was [undone](time-table-history.md).** The file system also writes the inode or its journal, and the kernel counts the flush as a write too. Groups are now at least 1.33 ms apart by
  default, instead of 0.67. See [the capped disk](#a-disk-with-capped-operations).
- **Groups may take a tenth of a node's cores.** The WAL's thread spends 175 us on each, which is 0.4 us for each commit. On [nodes of two cores](small-fleet.md) a commit cost
  13 us, mostly for groups and packets. The interval now also grows with the connections that a group answers, divided by the cores. This part has not been measured on such nodes.
- **A fold compares 16 sources at once** when it splits a page into copies and literals. That loop was 2.9% of a node's profile.
- **The host compresses imported pages** with LZ4, one block for each page. Nodes store a patch as it arrives, so the network, three WALs and three page stores all take less.

Each imported byte is still written twice on each node. The options for writing it once:

| Option | Why not |
|---|---|
| Acknowledge a chunk before it is synced, and write only the layer | Every acknowledgement follows an fsync, and the host frees what is acknowledged |
| Keep a WAL segment as a part of the page store | Chunks of many imports interleave, so a layer would need many extents. A WAL that grows is 0.4 ms slower for every commit. |
| Compress on the nodes | Six times the CPU, on the smaller machines, and no gain on the network |

## Result

`6369679` and `5e86345`, which counted an fsync as two, alternately on another machine of the same type. 17 s of load, and 1% of the databases verified.

| | Before | After |
|---|---|---|
| Seeding, s | 77, 72, 74 | **50, 50, 48** |
| Written by seeding, GiB | 56 | 38 to 39 |
| Replica CPU, us | (1.86), 1.91, 2.03 | 1.69, 2.07, 2.19 |
| Ticket p99, ms | (1,376), 847, 87 | 1,219, 42, 38 |
| Seconds of 14 in which the device was slow | (14), 8, 9 | 14, 6, 0 |

The run in parentheses had 13% steal. Only compression shows a gain, and it is the only change that affects seeding. **The replica's CPU shows none, and misses 1.5 us:** a slow device makes larger groups, so
it follows the last row. In the calm run the commit threads took 1.32 us, checkpoints 0.46 and the WAL 0.33, against 1.35, 0.5 and 0.4 on the first machine. A profile shows cache misses in three lookups for
each record (the decoder's generation, the shard's vote and the log), together about 12% of a node.

### A device that limits its bandwidth

That machine's device had episodes of 6 to 14 s in which plain writes took up to 4 or 5 ms each, at about 270 MiB/s in all, and it never took more than about 820 MiB/s. Flushes and discards were not the slow requests, and
the node's own work was the same in the calm seconds. So the limit is outside the virtual machine, and I had been wrong that the WAL's size does not matter: three nodes need 285 MiB/s. Such episodes probably caused the
earlier table's bad runs. An entry spends about 37 of its 119 bytes on its database, generation and predecessor. A table of those for each extent would save about a quarter of the WAL, and was not built.

### A disk with capped operations

`blkio.throttle.write_iops_device` at 9,000 for three nodes and the probe, at 60,000 commits a second with no injected latency. One run each.

| An fsync counts as | No cap: groups/s; device writes/s | Ticket p50 / p99, ms | With the cap |
|---|--:|--:|--:|
| One | 1,365; 5,337 | 2.0 / 5.3 | 3.4 / **51** |
| Two | 1,000; 3,146 | 2.1 / 3.2 | 2.5 / **43** |

**Both exceeded the cap, and the kernel then delayed everything by 40 ms.** Under the cap a group cost 3.8 writes, so three is the least that fits. That value is calculated, and has not run under the cap.
It adds 0.33 ms to the mean wait of a busy node on a disk that has no cap, unless `disk_operations_per_s` is raised.

### Shorter time slices

`compare_slices.py` changes the scheduling every 3 s of one run. With slices of 300 and 100 us for the commit and WAL threads, the p99 was 38.6 and 35.0 ms against 41.1 and 36.2; `SCHED_BATCH` or `SCHED_IDLE` for checkpoints added
nothing clear. The run grew calmer throughout and the default came first in each round, so this shows no gain, and the product is unchanged.
