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

## With cores to spare

[Pooled connections](connection-pool.md) left 3 to 5 of the 16 cores idle, and the local commit still had a p99 of 5 to 9 ms. So utilization was not the whole
cause. I logged each pause of a load thread with its CPU time, its time in the run queue and its page faults (`pause-log.patch`).

| Half the load on 8 cores, 7 load threads, 6 s | Pauses with page faults | In the run queue | Other, mostly steal | Commit p99 |
|---|---|---|---|---|
| mimalloc's default | 81, median 9.3 ms | 59, 2.4 ms | 68, 2.2 ms | 7.6 ms |
| Without transparent huge pages | 0 | 80, 2.6 ms | 52, 2.8 ms | 2.7 ms |

**Huge pages.** mimalloc asks for them, and this hypervisor backs one with 512 faults of its own, in a row. That is the "first use of fresh memory" above, for which
I had listed no remedy. With 8 load threads the pauses also vanished, but p99 did not improve (6.7 and 8.3 ms), because the run queue dominated. The nodes and the
benchmark now use small pages. On the machine of the next table, whose memory earlier runs had touched, huge pages did no harm.

| Full load on disk, an idle machine, 8 s, one run each | Ticket p50 / p99 / p99.9 ms | Commit p99 us | Run-queue pauses | Host CPU us |
|---|---|---|---|---|
| 16 load threads | 29.4 / 35.7 / 61 | 2,257 | 482 | 22.7 |
| 14 (the machine's first run) | 31.6 / 45.9 / 73 | 1,314 | 58 | 22.4 |
| 14, huge pages | 28.5 / 34.5 / 57 | 645 | 38 | 21.7 |
| 14, `frame_delay` 250 us | 28.9 / 34.8 / 49 | 1,260 | 48 | 22.8 |
| 14, checkpoints at `nice` 10 | 28.0 / 33.0 / 52 | 1,004 | 45 | 21.7 |
| 14, tmpfs | 27.5 / 34.2 / 46 | 877 | 35 | 22.4 |
| 13, three flushers | 28.5 / 41.0 / 74 | 12,775 | 3 | 22.1 |
| **14 pinned, the flushers on the other two cores** | 28.2 / 32.8 / 35 | 349 | 2 | 21.1 |
| The same, checkpoints at `nice` 10 | 28.9 / 41.5 / 52 | 867 | 4 | 22.2 |
| 13 pinned, three flushers | 28.3 / 33.9 / 37 | 1,040 | 3 | 22.1 |

**Pinning.** It had shown no gain before, because 16 pinned threads left the flushers no core. With two cores of their own the run-queue pauses disappear. It is the
application's choice, so it became the benchmark's `--pin-threads`. The spike of the last second was in every unpinned run but one, and in one of the three pinned ones; its cause is still
not established.

On another machine, whose steal was 4 to 9 s, five pinned runs of 10 s had a p99 of 30.9, 30.5, 30.8, 31.5 and 29.6 ms. The fourth had both intervals at 250 us, and the last had checkpoints at
`nice` 10, which the table contradicts; neither was adopted. In such a run, 110 to 210 of the flushers' 40,000 iterations and 180 to 500 of the WAL writes took over 1.3 ms, and the nodes' locks
almost never did. A pinned run with 77 s of steal had 48 ms, and one with only 8 s had 41. A pinned run beside a compiler had 1 s: pinning needs cores that nothing else uses.

**A second wrong conclusion.** From those runs I expected the final measurement to reach 30 ms. An hour later the same binary on the same machine had 37 and 45 ms, alternating with
44 and 43 for the final one, and used 21 us for each commit instead of 18.5. The 30 ms were the machine's best half hour. In the slower state the flushers' iterations above 1.3 ms rose from about
200 to 1,848, and the slow WAL writes to 1,317, so the flushers, at 2.4 us for each commit, are what I would work on next. Before pooled connections, six runs of 20 s had 0.1 to 3.2 s, ten minutes had 53 ms,
and SlateDB had once held that rate with 19.4 us and a p99 of 70 ms.

The first ten-minute run with `--pin-threads` gave no report: its verification inherited the flushers' two cores and reached the time limit. That run also had 935 s of steal. The next was interrupted by a restart of the machine.

## Two flushers on one core

The first `--pin-threads` pinned the load threads and confined all others to the remaining two cores. Its p99 was 45, 45 and 47 ms on one machine, alternating with 5,165, 3,930 and 3,940 for
the baseline, and 44, 39 and 46 on another; 106 and 48 ms with databases of 4 and 5 MiB. The worst second had 96 and 250 ms with a killed node, and 55 and 108 with a paused one. Ten minutes had 45 ms, with 287 s of steal, and
nine of those minutes lay between 43 and 47. That was too regular for noise. On tmpfs and with no steal, each second had either 28 to 31 ms or 34 to 45.

My first guess was the kernel's congestion control, BBR, which shrinks a connection's window to four segments every 10 s. With Reno the pattern stayed: 39 and 36 ms, against 35 and 49.

The stall log showed slow iterations of both flushers together, each with a wall time of its CPU time plus one 4 ms tick. In a profile of their two cores, each flusher changed its core 11 to 16 times in 10 s. The benchmark's
sampler and report writer took 9 ms of each second there, and many spikes fell on whole seconds. A flusher is 73% busy, so once one is displaced to the other's core, neither sleeps, and the kernel
separates them only at a later tick. The flushers' cost was not the problem that I had taken it for.

| 20 s each | Ticket p99, ms | Most seconds, ms |
|---|---|---|
| tmpfs, each flusher pinned | 31, 33 | 29 to 32 |
| tmpfs, the sampler and the writer in the idle scheduling class | 61, 36 | 28 to 44 |
| tmpfs, both | 33, 43 | 28 to 39 |
| Disk, the first `--pin-threads` | 40, 152, 39 | 31 to 50 |
| Disk, alternating with it: **each flusher pinned, the other threads on any core** | 30, 40, 34 | 29 to 37 |

The idle class also raised the peak backlog from 6 to 41 and 45 MiB when combined with pinning, for a reason that I did not find, so it was not adopted. The remaining spikes mostly coincide with a slow
local commit, which means one load thread, and with steal. The final series had much of that, and does not show pinning ahead: 106, 34 and 38 ms, against 41, 30 and 47 without. Its ten minutes, with
three times the steal, were worse than the earlier ones. So this removed one regular cause, but whether pinning pays under steal is open: a pinned thread cannot leave a paused core.

**The last second.** `TCP_QUICKACK` after every read left the spike in three of three runs (41 to 48 ms). A profile of the 60 ms after the last arrival has both flushers fully busy, nearly
three quarters of that in the kernel's wake-up. Under load, the benchmark's executor sleeps so briefly that it is not woken; without arrivals it parks, and each ticket costs a system call.
Waking once in each iteration (`wake-once.patch`) gave 42, 35 and 35 ms in that second, against 403, 37 and 36, and 47 and 45 us for each commit at 150,000/s, against 45 and 48. That is within the noise,
and it was not adopted.
