# The time of an acknowledgement

## Problem

At peak load, the time from a host's send to the second acknowledgement had a p99 of 6 to 12 ms above the round trip, and once 92.
With no injected latency at 60,000 commits a second, a ticket took 2.9 ms at the median, where an echo and an fdatasync take 0.7.

## Method

[`experiments/acknowledgement-trace`](../experiments/acknowledgement-trace/README.md) logs each frame, group, lock and disk operation of three nodes that share one disk. The nodes
change their group interval every second, so the variants of one run alternate three to five times. These runs are of `dd3115e`, which has the
[readers-writer lock](node-partitions.md), on a quiet 32-core machine with under 0.2% steal. Each table is one run. Cells are p50 / p99 in ms.

## 60,000 commits a second, no injected latency

The roofline is the benchmark's bare probe, an echo with an fdatasync on two of three nodes: 0.69 / 1.34.

| Longest group interval | Acknowledgement | From call to durable | Mean wait for a group | Groups/s | Write and fsync | Bare fdatasync |
|---|--:|--:|--:|--:|--:|--:|
| 2 ms | 1.56 / 2.58 | 1.98 / 3.05 | 1.04 | 525 | 0.31 / 0.72 | 0.35 / 1.02 |
| 1 ms | 1.04 / 1.91 | 1.47 / 2.39 | 0.57 | 880 | 0.27 / 0.73 | 0.36 / 1.59 |
| 0.5 ms | 0.81 / 1.47 | 1.25 / 2.04 | 0.32 | 1,571 | 0.31 / 0.77 | 0.43 / 1.19 |
| None | 0.73 / 1.29 | 1.16 / 1.83 | 0.21 | 2,703 | 0.33 / 0.73 | 0.51 / 1.28 |

That is with `frame_delay = "200us"`. With 1 ms, the acknowledgement's medians were 1.65, 1.11, 0.85 and 0.68, and the host added about 0.9 ms instead of 0.43.
In that run the probe's p99 was 4.5 ms, and every variant's 4.7 to 7.1. Two thirds of the slowest groups' time overlapped a checkpoint's write-back or fsync, which took 11% of all time.

**The interval was the node's whole excess.** Without it an acknowledgement costs what the probe does. The rest of a ticket is on the host.

## The interval

| Option | Verdict |
|---|---|
| None | 5,400 disk operations a second at this load. A default cloud disk allows 3,000, and delays all operations after a burst. |
| A fixed 1 ms | Leaves 1,000 operations for other work, which is too many for an idle node and too few for a busy one |
| Lengthen it after slow writes | Finds the limit by hitting it, again and again. Not built. |
| **Count all of the node's operations against `disk_operations_per_s`** | The WAL takes what is left, and never waits longer than it did |

With the default, a node makes at most about 1,500 groups a second. `measure_node` on the disk, `034fceb` and the code of `94f6101` alternately. It looks for replies only once
in each millisecond, so its latencies are rounded up to that. The later code also has partitions.

| | p50, ms | p99, ms | Disk calls/s | CPU for each append, us |
|---|---|---|---|---|
| 60,000/s, before | 2.2, 2.2, 2.1 | 3.2, 3.2, 3.2 | 940 | 6.8, 6.2, 5.5 |
| After | 1.2, 1.1, 1.1 | 2.2, 2.2, 2.1 | 3,010 | 9.1, 8.8, 8.1 |
| 600,000/s, before | 3.2, 3.2, 3.2 | 12.2, 8.2, 7.2 | 1,010 | 2.26, 2.18, 1.69 |
| After | 2.2, 1.2, 2.2 | 4.3, 4.2, 4.2 | 3,000 | 2.17, 1.83, 2.18 |

The price is 0.15 of a core at 60,000 a second. A busy node now uses all of the allowed rate, with bursts of up to 60 operations above it, and it has not run on a capped disk.

## Peak load, 25 ms injected

A node's part of an acknowledgement, with the interval of 2 ms. Means in ms, of all frames and of the slowest 1%:

| | Until read | Handling | Until a group | Write and fsync | Until sent | Acknowledgement | Bare probe |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5 MiB, all | 6.9 | 0.67 | 1.37 | 0.96 | 0.33 | 29.9 / 118 | 26.0 / 53.1 |
| Slowest 1% | **142** | 1.48 | 1.92 | 0.89 | 1.11 | | |
| 1 MiB, no host writes, all | 0.81 | 0.56 | 1.30 | 0.81 | 0.24 | 29.0 / 37.2 | 25.9 / 28.1 |
| Slowest 1% | **17.3** | 1.69 | 3.10 | 1.26 | 1.08 | | |

1. **The slowest frames waited to be read**, so the commit threads had fallen behind. I had expected the disk. Shorter intervals made it worse (1 MiB: p99 40, 46 and 50 ms),
   because each group took the lock. That was my own new lock, and it is [replaced](node-partitions.md).
2. **The disk stalls for everyone.** At 5 MiB a WAL write took up to 93 ms, and the bare fdatasync had a p99 of 5 to 29 ms. Checkpoints' write-backs and fsyncs overlapped 96% of the slowest
   groups' time, and 31% of all time; at 1 MiB, 28% and 26%. An overlap does not show which waited for which.
3. **The host's writes are not the bytes.** The device took 298 MiB/s with them and 302 without.
4. **Fresh memory is probably slow.** A buffered write of 256 KiB took 1.10 ms in the machine's first run, which was the one at 5 MiB, and 0.09 ms in the second. A commit thread's growing logs
   would pay the same for each new page.

## Not established

The peak load was not traced again after the lock was replaced, so **its p99 is not shown to have improved**. The trace's patch has what that run needs: the commit threads' page faults and
time in the run queue, and two scheduling variants. None of those has been measured. The next suspects are those page faults, and checkpoints' writes through the page cache.
