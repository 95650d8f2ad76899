# Tail latency at peak load

## Problem

After [copy operations](copy-operations.md) and [prefetching](host-cpu.md), the disk kept up with 600,000 commits/s, and the median ticket
was 3 to 6 ms above the round trip of 25 ms. But p99 was 130 to 1,500 ms. I logged every step of a flusher or a node that took over 2.5 ms, with its wall and
its CPU time ([experiments/tail-latency](../experiments/tail-latency/README.md)).

All runs are `peak.toml --max-size-mib 1` for 10 to 25 s on an otherwise idle 32-core virtual machine, one run each. *Steal* is the CPU time
that its hypervisor withheld, in seconds.

## Roofline

| Step | Mean ms | Worst ms |
|---|---|---|
| Local commit, queueing on a thread that is 85% busy included | 0.12 | 1 |
| Wait for the flusher's next iteration | 0.25 | 0.5 |
| Sealing, TLS, decoding and four thread wake-ups | 0.5 | 1 |
| Wait for the previous group commit, then write and fsync; the second of three nodes | 1.0 | 2 to 4 |
| Wait for the flusher's next iteration, and wake the actor | 0.5 | 1 |

These are estimates from the intervals, the profile and [the disk's fsync times](checkpoints.md). The means add up to 2.4 ms, and the measured median is 2.5 ms
on tmpfs and 3.4 ms on disk. The target leaves 5 ms for p99, so one scheduler time slice anywhere on the path exceeds it.

## Causes

| Cause | Evidence | Remedy |
|---|---|---|
| The nodes and their disk compete with load threads for cores | Local commit p99 of 97 to 318 ms on disk and 3 ms on tmpfs. The disk's interrupts all arrive on one core. | Give the host its own 16 cores, as the target says: ticket p99 143 and 130 ms before, 34.4 after. |
| Seeding left the WAL at its limit | All three nodes stopped reading for 1.1 to 2.2 s | [An immediate checkpoint](checkpoints.md) |
| A woken thread preempts the one that holds the node's lock | 100 waits of 3 to 6 ms in 20 s, with no CPU time | Wake after the unlock. The count fell from about 110 to 6-12 on disk, but not in one run on tmpfs. |
| First use of fresh memory | Steps of 18 to 46 ms, all CPU time, while the nodes' RSS grows. With `checkpoint_wal_mib = 1536`, p99 was 1.2 s. | None. The default of 512 stays. |
| The shared disk | 30 to 70 WAL writes a second, over all nodes, take 2.5 to 13 ms | None; [checkpoints.md](checkpoints.md) estimates 1.3 ms for a shared layer file. |
| Steal | p99 was 34 to 38 ms with none in most runs, and 62 to 90 ms with 6 to 85 s | None |

My first guess for the slow local commits was that writes to the local files block on the busy disk. The log showed at most seven
such calls above 2.5 ms in a run.

## Settings

| tmpfs, all cores shared, no steal | Ticket p50 / p99 ms | Replica CPU us |
|---|---|---|
| Group interval 0 | 27.6 / 32.9 | 2.7 |
| 500 us (chosen) | 27.5 / 31.5 | 2.6 |
| 1 ms | 27.7 / 31.1 | 2.4 |

The interval hardly matters at peak load, on disk either (28.4 / 34.3 ms without it). It stays, because it bounds the flushes at partial load.
At 187,000 commits/s a node with three, two and one runtime threads cost 4.4, 3.8 and 3.5 us per commit. Two are kept, so that a page transfer does not
hold the only one.

## What showed no gain

- **One core for each load thread.** Local commit p99 was 5 and 10 ms in the two runs with little steal, against 3 to 9 ms in most runs without it. A pinned thread cannot
  leave when a flusher wakes on its core.
- **`TCP_QUICKACK`.** The last second of each run had a p99 of 46 to 69 ms. I suspected that the host's delayed acknowledgements block the nodes' last replies,
  since their congestion window is under 20 segments. The spike was absent in two runs with this option and pinning together, but a small model of that
  traffic did not reproduce the stall. The cause is not established; the benchmark's actors also all report their results in that second.
- **16 load threads instead of 14** on the 16 cores: p99 36.6 against 34.3 ms.

## A wrong conclusion

From the runs at 34 ms I took 14 load threads on 16 cores to be enough. On the machines of the final measurement, SQLite alone cost 17.7 to 20.8 us instead
of 16.8, those threads were saturated, and p99 was 0.6 to 3.2 s; with 16 threads it was 0.1 to 1.1 s. The same series then held 53 ms for ten minutes.
At peak load the result follows the machine's speed, so the next gain must come from host CPU: one shared page cache and the statement's program are the
known ones ([host-cpu.md](host-cpu.md)).
