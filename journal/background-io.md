# Background disk work and the WAL's fsync

## Problem

In the [first ten-minute run](peak-load.md#ten-minutes) at peak load, ticket p99 rose from about 50 ms to between 130 and 299 ms in the sixth minute, when compaction began to free as much as
checkpoints wrote. On [capped disks](page-store-layout.md#on-separate-machines-with-capped-disks), one second in five had a p99 of 61 to 87 ms. Jobs were paced only against
each other, and each read or wrote up to 16 MiB at once. Nothing slowed the hosts when compaction fell behind.

## Changes

- **Steps.** A background job has 256 KiB in flight, whether it reads, writes or discards. A WAL write waits behind whatever is in the device's queue, and a cloud disk delays every
  operation after a burst above its rate. A removed file is truncated in such steps too.
- **Debt.** The rate of the steps follows the bytes that compaction has yet to merge. Above a quarter of the stored bytes it is unlimited, and checkpoints wait for merges, so that the
  WAL grows and the hosts are slowed.
- **Spread.** A database is rewritten at 1.125 to 1.875 times its size, by a hash. With a narrower range, databases of one age were all rewritten within minutes.

[`experiments/disk-interference`](../experiments/disk-interference/measure.py) times three WALs beside each step size and way of disposing of a file. Its figures from the time of the change were not
recorded, and the three changes have no separate figures.

## Result

`peak.toml --max-size-mib 5 --host-cores 16 --latency 25ms --duration 10m`, one run each, on different machines of one type. The later commit also has [a cheaper host](host-latency.md).

| Ticket p99 in minute, ms | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| `2c1754b` | 48 | 48 | 54 | 49 | 57 | 130 | 288 | 299 | 186 | 219 |
| `4b88964` | 120 | 40 | 40 | 41 | 40 | 40 | 39 | 40 | 39 | 3,457 |

The rise is gone, and no node paused its reads. The cost is disk space: a node peaked at 16.5 GiB instead of 15.8, for about 11 GiB of data. In the last three seconds of the second
run, all tickets stopped for over 4 s.

On separate machines with 16,000 databases, `4119079` had these p99 in periods of 20 s. The disks were capped at 3,000 IOPS and 125 MiB/s in the bold ones. Steal was 1.4%.

| 31.8 | 31.7 | **32.0** | **33.2** | **33.4** | **32.8** | **32.4** | **32.0** | 31.9 | 32.4 |
|---|---|---|---|---|---|---|---|---|---|

## What it broke

Truncating a removed file in steps also truncated it for a sliced transfer that still had it open. The source of a copy then took intact pages for damaged ones. A chaos run on separate
machines found that. The simulator had not, because its disk ignored truncation; it now models it.
