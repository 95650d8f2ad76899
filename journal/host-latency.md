# The host's share of a ticket's latency

## Problem

With queued calls, the [peak load](peak-load.md) cost 24 to 25 us for each commit, kept 16 cores 90% busy, and had a ticket p99 of 45 to 120 ms. The goals
were a ticket p99 of 30 ms, a local commit p99 of 1 ms, and 0.65 times the CPU of stock SQLite on `:memory:`. **All three are missed.**

"The large machine" is an idle virtual machine with 32 AMD EPYC cores and one disk: `peak.toml --host-cores 16 --latency 25ms`. "Small machines" have
8 such cores, of which the host has 6 and the three nodes 2, with tmpfs and databases of 1 MiB. Unless a table lists runs, one process switched between its
variants ([the patch](../experiments/call-executor/README.md#scheduling-and-the-stages-of-a-ticket)). The noise is about 0.3 us on the large machine and 0.7 on small ones.
Except in "Result", the benchmark's allocator had disabled the page cache's huge pages by mistake.

## Where the CPU goes

Commit `573e944` on the large machine with 5 MiB, one verified run: 23.45 us, local commit p50 2.2 and p99 8.4 ms, ticket p50 33.4 and p99 42.5 ms.
Stock SQLite with the same arrivals cost 16.6 us, so the goal is 10.8. Its own commit p99 was 1.4 ms, above the goal for ours.

| Threads | us, in the warm-up | Largest parts, in % of all samples | Estimated floor, us |
|---|---|---|---|
| Lanes | 16.5 | Page copies 11.3, kernel 6.3, VDBE 4.9, checksum 2.9, prefetch 2.5, page lookup 1.9 | 6: 3.5 to 4.5 for the statements on one hot database, and 2 to read two cold pages, compare and checksum them |
| tokio's workers | 4.9 | The actor, with admission and push 3.4; the result's slot 1.9; the check for a stop 0.8 | 1.2: two task polls, each with four dependent misses of 150 ns |
| Flushers | 2.4 | Acknowledgements 2.1, inbox and copies 1.8, kernel 1.2, waiters 1.0 | 0.7: four visits of a session, and 400 bytes of TLS |
| Generator | 0.4 | | 0.4 |

The floors are computed, not measured, and sum to 8.3 us. The lanes alone cost as much as stock SQLite, so no change outside the pager reaches the goal.
On tokio's workers the hottest instructions are the first accesses to cache lines that another core wrote last. None exceeds 1.5% of the samples.

## Where the time goes

The large machine with 1 MiB and 22.2 us, one call in 64 or 128. The inbox's wait is derived from the flusher's iteration times.

| Stage | p50 / p99, ms | Floor at the median, ms |
|---|---|---|
| Arrival until tokio runs the actor | 0.7 / 3.9 | 0.13: half of the generator's batch |
| The lane's queue | 0.4 / 3.1 | 0.1 |
| The closure and the commit | 0.015, the mean | |
| The flusher's inbox | 0.7 / 2.8 | 0.5: half of `frame_delay` |
| Sealing until the second acknowledgement is counted | 29.0 / 32.9 | 25, and one fsync |
| The wake-up until tokio runs the receiver | 0.7 / 2.9 | 0.1 |
| The ticket | 32.2 / 38.3 | About 27; `fleet.toml` has 27.4 / 28.6 |

Each of the host's four hand-offs has a p99 near 3 ms, about one time slice of the kernel: 36 or more threads share 16 cores. In the run with 5 MiB, 7.9 threads
waited for a core on average. Replication alone exceeds 30 ms at p99, with three nodes on one disk. I did not divide it among the sender, the node and the fsync.

## Cache misses

| Change, alone | Small machine 1, us | 2 | Kept |
|---|---|---|---|
| None | 25.55 | 24.46 | |
| Prefetch the queue, the lane and the gate at admission | 25.06 | 24.78 | Yes |
| That, and a stop is announced to the queue, so that admission does not read the generation | 24.11 | 25.20 | Yes |
| A gate's receiver prefetches its call, the next one and the progress together | 24.32 | 24.74 | Yes |
| One waiter is stored inside the progress | 23.99 | 24.04 | Yes |
| All four | 23.77 | 23.39 | |
| Without the prefetch of frequent pages | 25.37 | 25.17 | The hint stays; this does not resolve its gain |
| Without the prefetch of the inbox | 26.31 | 25.37 | The hint stays |

In eight shorter runs the four together saved 1.1 to 1.6 us five times. The other three, on a machine that was falling behind, lost 0.3 to 1.1.
mimalloc as the host's allocator cost 22.2 to 26.2 us in four whole runs, and the system's 24.7 to 26.3, which does not rank them.
The changes of `573e944` (a smaller slot, a gate without a channel, wake-ups in bursts, `frame_delay` of 1 ms) have no separate figures.

## Scheduling

The large machine with 1 MiB, on top of those four changes. From the third row on, each includes the second.

| Variant | us | Commit p50 / p99, ms | Ticket p50 / p99, ms |
|---|---|---|---|
| Lanes follow the share of time in a task | 22.23 | 1.6 / 6.3 | 32.2 / 38.3 |
| Steal from 8 queued tasks instead of 32 | 21.81 | 1.5 / 5.4 | 31.9 / 38.7 |
| No extra threads for bursts | 21.34 | 1.4 / 5.4 | 31.9 / 38.8 |
| That, with 12 lanes | 21.13 | 1.5 / 6.5 | 31.9 / 40.1 |
| **That, with 10 lanes** | **20.49** | 1.5 / 6.5 | 31.5 / 37.8 |
| That, with 11 lanes that steal from 4 and spin for 500 us | 23.79 | 1.1 / 5.2 | 31.6 / 40.1 |
| 12 lanes with extra threads for bursts | 21.36 | 1.6 / 61.6 | 32.1 / 161.9, unexplained |
| Lanes with a time slice of 4 ms | 22.04 | 1.3 / 6.6 | 31.9 / 39.3 |
| Lanes at nice 5 | 22.29 | 1.5 / 6.9 | 32.3 / 39.4 |
| Lanes in `SCHED_IDLE` | 22.38 | 1.7 / 9.7 | 31.7 / 41.0 |

A priority only moves the wait from one stage to another. In an earlier series with a commit p99 of 8.4 ms, a yield after every eighth or second task raised it to 11.5
and 14.0 ms, and time slices of 100 us for lanes or flushers changed nothing. Spinning longer on the inbox's and the lanes' locks gave nothing either.

Fewer lanes do save CPU. The monitor counted a thread that waited for a core as load, so each added lane justified the next. It now uses the threads' CPU time,
plus a sample of those that sleep in a task, and adds a lane above 88%. Extra threads start when the queued work exceeds 1 ms for each thread.

| A lane is added above | Small machine 1, us | 2 | Commit p99 on 2, ms |
|---|---|---|---|
| 50% | 25.60 | 24.51 | 4.6 |
| 75% | 25.07 | 23.52 | 5.5 |
| **88%** | 23.85 | 22.62 | 5.6 |
| 96% | 24.04 | 22.91 | 5.2 |
| 88%, with extra threads at 0.7 ms instead of the other rows' 2 ms | 23.91 | 22.99 | 4.0 |

Steal was 4.5% and 2.5% in this series, so the large machine's table decided.

## Overload

A database's next queued call went to the end of its lane, and found its pages cold again. It now runs at once, for up to 100 us in a row. The commits of one
series also share a record. A host that falls behind therefore becomes cheaper. Alternating runs with 1,200 actors (360,000/s) on a small machine, steal at most 0.3%:

| | Host, us | Replica, us | Durable/s, while catching up from the warm-up | Ticket p50, ms |
|---|---|---|---|---|
| The end of the lane | 16.80, 17.44 | 1.93, 1.76 | 342,000, 335,000 | 232, 1,938 |
| **Consecutively** | 14.31, 15.14 | 1.20, 1.42 | 401,000, 383,000 | 49, 45 |

All four had a p99 of 1.7 to 3.2 s. A machine with 35 to 52% steal had the same order: 22.3 and 24.4 us against 20.7 and 18.4.
Six further runs on the large machine, among them those with four flushers and with four tokio workers, had too much steal to decide anything.

## Ordinary load

`fleet.toml` with 1 MiB, 20,000/s, one run of `573e944` on the large machine: 62.5 us, against a goal of 25. In the warm-up the generator took 5.6, tokio 13.7, the one lane 21.5 and the two
flushers 15.8. Switching and waking threads is over a third of the samples: there are 1.4 context switches for each commit. On a small machine, which has one flusher, the host cost
53.7 and 57.3 us and stock SQLite 54.0. The generator and tokio alone take 19 us, so this program cannot reach 25.

A second flusher raised the flushers' share there from 10 to 17 us. An ordinary host can set `flusher_thread_count = 1`; the default cannot, because the peak needs 1.4 cores
of them and a database never changes its flusher.

## Result

`peak.toml --actors 600 --max-size-mib 1 --host-cores 6 --latency 25ms --warmup 4s --duration 8s` (180,000/s; stock for 5 s), alternately on three small machines.
Every run was verified. `*` marks steal above 2% over the whole run, which decides nothing. `6191350` includes the page cache's huge pages and the new storage engine.

| | Machine 1 | 2 | 3 |
|---|---|---|---|
| Host us, `3c25492` pooled | 20.5, 20.6, 19.7\* | 20.5\*, 21.4, 21.0\* | 21.6, 21.7, 21.1 |
| Host us, `6191350` | 18.9, 18.2, 19.0\* | 19.1\*, 19.4\*, 19.4\* | 19.0, 19.3\*, 18.9\* |
| Host us, stock SQLite | 15.3, 16.5, 17.6 | 20.3\*, 19.1\*, 18.3\* | 16.0, 17.7\*, 18.6\* |
| Ticket p99 ms, `3c25492` | 61, 67, 336\* | 118\*, 85, 44\* | 88, 353, 38 |
| Ticket p99 ms, `6191350` | 36, 34, 44\* | 39\*, 37\*, 43\* | 36, 37\*, 43\* |
| Commit p99 ms, `3c25492` | 0.6, 0.7, 5.2\* | 4.7\*, 1.9, 2.8\* | 1.7, 2.0, 0.9 |
| Commit p99 ms, `6191350` | 3.6, 2.3, 7.4\* | 4.7\*, 5.6\*, 5.7\* | 2.3, 4.2\*, 6.3\* |

The host costs about 11% less than the pooled path, and 1.16 times stock SQLite. Its local commit is slower: 0.5 ms at the median against 0.08.

| Commits/s on six cores, one run on each machine | Host us | Ticket p99, ms |
|---|---|---|
| 45,000 | 26.9, 30.8\*, 29.7\* | 29.7, 34.3\*, 31.5\* |
| 90,000 | 23.9\*, 25.1\*, 22.2 | 34.7\*, 34.8\*, 30.0 |
| 270,000 | 16.3, 17.6\*, 14.8 | 57, 161\*, 38 |

The p99 passes 30 ms at about 15,000 commits/s for each core, which is 40% of the peak's rate.

## Wrong guesses

- I expected stealing and priorities to remove the tail, because a model with paused threads said so. tokio's workers and the flushers are paused just as often.
- I expected more lanes to shorten the queue. Ten had the latency of the old rule's, for 1.7 us less.
