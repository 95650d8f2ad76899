# The figures of release 0.1.0

This is the performance page of release 0.1.0 (`3c25492`), with its figures unchanged. Its flags and targets are those of that release.
[Performance](../docs/performance.md) has the current figures, and [peak-load.md](peak-load.md) compares the two.

With a round trip (RTT) of 25 ms and three replicas on one disk, a host with 16 cores holds **600,000 durable commits/s for ten minutes, at a ticket p99 of
52 ms**. The target is 30 ms. Shorter runs had 30 to 106 ms, and the result mostly follows the CPU time that the hypervisor withholds. These runs use
pooled transactions and a core for each busy thread. Without pinning, p99 was 30 to 451 ms, and on each database's own connection 35 to 452 ms.

## Targets

| # | Target | Measured | Result |
|---|---|---|---|
| 1 | 600,000 durable commits/s from 2,000 databases on 16 cores, level for ten minutes | 600,003/s; every minute within 0.05% | Met with databases of 1 MiB |
| 2 | Ticket p99 <= RTT + 5 ms and p99.9 <= RTT + 15 ms at that load | p99 34, 38 and 106 ms; p99.9 41, 44 and 246 ms. Ten minutes: 52 and 91 ms. | Missed. One run, at 5 MiB and with almost no steal, met it. |
| 3 | Local commit p50 <= 100 us and p99 <= 1 ms at that load | 91 to 129 us, and 1.3 to 71 ms | Missed. The same run met it. |
| 4 | Host CPU <= 1.25 times that of SQLite on `:memory:` | 1.07 to 1.11 times; on own connections 1.17 to 1.22. Machine A, not pinned: 1.19 to 1.26, and 1.26 to 1.38. | Met; borderline on machine A |
| 4 | For each commit and replica: 3 us of CPU, 300 wire bytes, 900 disk bytes | 3.8 us, 131 and 173 bytes over ten minutes; 2.5 to 3.4 us in 20 s | CPU missed; bytes met |
| 5 | A stall of 5 s: no refusal, no ticket over 6 s, target 2 again after 3 s | Backlog 720 of 1,024 MiB; 5.8 s; 94 ms after 3 s, and the earlier level of 48 ms after 4 s | Met, except for target 2 |
| 5 | A stall of 25 s: level RSS, retryable refusals, quiet rooms still commit | RSS level at 3.0 GiB; 12,422 refusals, all retried; none in a quiet room | Met |
| 6 | A node is killed or paused: no failed ticket, p99 of the worst second <= RTT + 10 ms | No failed ticket. Killed: 63 and 88 ms. Paused: 51 and 165 ms. | Latency missed |
| 7 | First durable commit after a move: p99 <= 4 RTT + 10 ms (110 ms) | 108 to 110 ms at 5 MiB; 112 to 116 ms at 60 MiB | Met at 5 MiB; missed by up to 6 ms at 60 |
| 7 | The old owner's waiters fail within one RTT | 26 ms after the new owner's call, on `c94a56a` | Met |
| 7 | 2,000 rooms of a lost host commit within 3 s | 1.0 to 1.2 s at 1 MiB each; 3.5 s [with 100 hosts](fleet-of-0.1.0.md#faults-with-100-hosts) | Met on one machine; missed in the fleet |
| 8 | Host RSS <= 4 GiB at peak | 1.3 GiB with databases of 1 or 5 MiB; 3.0 GiB in a long stall | Met; larger databases were not run at peak load |
| 8 | An idle database: <= 128 KiB, no CPU | 68 KiB; 0.2 to 0.5 ms of CPU per second for all 2,000, on own connections | Met with glibc's allocator, once every database is idle |
| 9 | 100 hosts within 10% of one host | Equal throughput; p99 42 ms, against 33 to 48 ms for one ([scale.md](../docs/scale.md)) | Met with affine placement; 127 ms without |
| 10 | Repair starts within 60 s, uses all survivors, p99 <= RTT + 10 ms | 35 s; 49 receivers but about four sources; 42 ms, as before the fault | Latency missed |
| 11 | Other shapes: cost in proportion to the bytes changed | [Wire bytes](#moves-and-other-shapes) hardly grow with the database | Met |
| 11 | Other shapes: neighbours of heavy work keep target 2 | p99 27 to 29 ms and p99.9 29 to 32 ms | Met at 1,700 commits/s, with the heavy actors on threads of their own |

**Why targets 2, 3 and 6 are missed.** The steps of a ticket add up to 2.4 ms beyond the round trip on average, and the median is 2 to 8 ms beyond it. The
host is 80 to 85% busy, so a thread needs about five times as long to recover from a pause as the pause lasted. These virtual machines pause threads for
milliseconds, and the three replicas share one disk; while a node is down, every ticket waits for the slower of the other two.
[connection-pool.md](connection-pool.md), [host-cpu.md](host-cpu.md) and [tail-latency.md](tail-latency.md) have the profiles,
the rooflines and what was tried.

## Setup

Commit `ed49ee0`, on an otherwise idle virtual machine with 32 AMD EPYC cores, 126 GiB and one virtual disk, which held the host and all three nodes.
The host and its load generator had 16 cores. Settings are the defaults, with mutual TLS. Every database was verified, and no ticket of pagegate failed.
Machine A is another of the same kind, with the same product code. Figures are from this command, unless they say otherwise:

```sh
cargo build --release -p pagegate-bench
target/release/pagegate-bench run workloads/peak.toml --latency 25ms --max-size-mib 1 --host-cores 16 --pin-threads --duration 20s
```

- **Overrides.** The databases have 1 MiB, not the workload's 5 to 60 MiB, which need 150 GB of disk. Most runs are shorter than its 60 s.
- **Steal** is the CPU time in seconds that the hypervisor withheld during a run, seeding and verification included.

Latency counts from the scheduled arrival. [The benchmark's README](../crates/bench/README.md) defines each figure.

## Against the baseline

The tag [`baseline`](baseline.md) and the next four rows ran in turn, three times. Each cell lists the runs in order. The baseline has no
`--host-cores`, so `taskset` divided the cores. A rate above 600,000/s includes commits that were left over from the warm-up.

| Version | Thousand durable/s | Ticket p50 ms | Ticket p99 ms | Commit p50 / p99 us | Host CPU us | Replica CPU us | Steal |
|---|---|---|---|---|---|---|---|
| Baseline | 566, 646, 600 | 1,719, 652, 61 | 4,600, 1,874, 317 | | 27.5, 24.0, 24.1 | 3.4, 3.2, 3.5 | 34, 6, 2 |
| Pooled, pinned | 600, 600, 600 | 33, 28, 30 | 106, 34, 38 | 129 / 71,359, 91 / 1,348, 103 / 2,241 | 21.3, 20.1, 20.6 | 3.4, 3.4, 3.3 | 107, 26, 88 |
| Pooled, not pinned | 600, 600, 600 | 28, 27, 33 | 41, 30, 47 | 108 / 10,823, 96 / 1,290, 250 / 9,031 | 20.7, 20.0, 20.8 | 3.3, 2.9, 3.0 | 6, 3, 126 |
| `--own-connections`, not pinned | 600, 600, 600 | 29, 29, 33 | 44, 35, 63 | 179 / 12,967, 142 / 4,659, 374 / 30,047 | 23.3, 22.4, 22.7 | 3.3, 3.1, 3.1 | 11, 25, 96 |
| `--engine sqlite-memory`, not pinned, 10 s | 600, 600, 600 | 0.1, 0.1, 0.1 | 4.2, 0.3, 2.5 | 87 / 4,159, 79 / 282, 86 / 2,489 | 19.9, 18.5, 18.6 | | 1, 1, 8 |
| Machine A: pooled, not pinned | 600, 600, 600 | 32, 35, 29 | 112, 451, 34 | | 22.5, 22.3, 22.7 | 2.7, 2.5, 2.7 | 28, 45, 2 |
| Machine A: `--own-connections`, not pinned | 608, 600, 606 | 37, 36, 31 | 452, 184, 266 | | 23.0, 24.4, 24.3 | 2.5, 2.6, 2.6 | 81, 8, 16 |
| Machine A: `--engine sqlite-memory`, not pinned, 10 s | 600, 600, 600 | 0.1 | 0.3, 0.2, 0.3 | 79 / 312, 76 / 200, 83 / 330 | 18.2, 17.7, 19.0 | | 0, 0, 1 |

An overloaded run uses less CPU for each commit than it otherwise would, because it runs and merges several commits of a database at once.

## Latency against load

![Ticket latency against offered load, for pagegate and SlateDB](plots/latency-by-load.png)

The lower rates use `--rate-scale`, `--warmup 4s` and `--duration 15s`. Each ran twice; the first runs fell into a period of heavy steal.

| Commits/s | Ticket p50 / p99 / p99.9 ms | Commit p50 / p99 us | Host / replica CPU us | Steal |
|---|---|---|---|---|
| 60,000 | 27.4 / 30.3 / 33.0 | 87 / 567 | 77 / 15.7 | 87 |
| | 26.8 / 27.7 / 28.4 | 70 / 217 | 73 / 15.7 | 1 |
| 150,000 | 29.9 / 36.1 / 39.2 | 164 / 1,501 | 44 / 8.1 | 161 |
| | 26.9 / 27.8 / 28.9 | 72 / 224 | 44 / 7.9 | 2 |
| 300,000 | 37.9 / 62.3 / 78.1 | 363 / 9,599 | 30 / 4.7 | 280 |
| | 27.1 / 29.0 / 30.7 | 73 / 359 | 29 / 5.1 | 7 |
| 450,000 | 44.9 / 86.5 / 109.3 | 842 / 31,423 | 23 / 3.4 | 314 |
| | 32.1 / 48.4 / 55.9 | 118 / 4,875 | 24 / 4.1 | 106 |
| 600,000, `--latency 15ms..40ms` | 40.3 / 47.9 / 66.1 | 97 / 2,075 | 21 / 2.8 | 34 |
| 600,000, `--max-size-mib 5` | 27.3 / 29.6 / 36.5 | 83 / 414 | 20 / 3.7 | 3 |

## Ten minutes

`--duration 600s --period-s 60 --fault kill-node@599s+1s`: 402 checkpoints, 920 s of steal, and 21.6 us of host CPU for each commit. Ticket p50,
p99, p99.9 and maximum were 29.5, 52, 91 and 258 ms. The local commit's p50 and p99 were 109 us and 10 ms.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Ticket p99, ms | 71 | 50 | 43 | 48 | 53 | 47 | 39 | 33 | 36 | 57 |
| p99 of the worst second, ms | 160 | 82 | 149 | 76 | 112 | 236 | 59 | 43 | 46 | 127 |
| Peak WAL of the three nodes, GiB | 2.7 | 3.6 | 2.8 | 2.8 | 2.8 | 2.9 | 2.7 | 2.7 | 2.7 | 2.7 |

Host RSS stayed between 1,290 and 1,308 MiB. The node that was killed at the end replayed 826 MiB of WAL, voted after 4.5 s and had caught up after 7.2 s.

## Faults

Peak load. The fault is shaded, and the dotted line is 30 ms. Latency is plotted at the second of arrival, so it rises before a stall begins. The plot shows
the worse run of each fault.

![Ticket p99 and durable commits per second during four faults](plots/fault-timelines.png)

| `--fault` | Worst second's p99 | Longest ticket | Peak backlog / RSS, MiB | Steal |
|---|---|---|---|---|
| `kill-node@2s+5s` | 63 ms, at the restart; at most 35 ms while the node was down | 76 ms | 60 / 1,315 | 83 |
| | 88 ms, in the last second; 60 ms before that | 98 ms | 90 / 1,358 | 135 |
| `pause-node@2s+5s` | 165 ms, in the last second; 67 ms before that | 203 ms | 161 / 1,438 | 175 |
| | 51 ms | 81 ms | 161 / 1,424 | 114 |
| `stall@2s+5s` | 5.6 s | 5.8 s | 720 / 2,201 | 139 |
| `stall@2s+25s` | 26.7 s | 26.9 s | 970 / 3,106 | 216 |

The killed node replayed 584 and 877 MiB of WAL under load, voted after 4.2 and 4.6 s, and had caught up after 10.8 and 11.5 s. The last second of a run is often slow,
with or without a fault: once arrivals end, the load threads park, and each remaining ticket costs a flusher a system call.

The long stall adds `--duration 40s --actors 2100 --quiet-actors 100 --host-option backlog_policy=refuse`. The quiet rooms' local commit had a p50 of 351 us and a
p99 of 4.2 s; they share load threads with the busy rooms, whose waiting arrivals had not drained 13 s after the stall.

## Peers

Two runs each on the same 16 cores, not pinned, with `--engine NAME --data-dir /dev/shm --warmup 4s --duration 10s --drain-timeout 3s`. Each series followed one of
pagegate's, whose rows are the runs above, on disk.

| System | Copies | Offered commits/s | Ticket p99 ms | CPU us per commit | Thousand commits/s per core |
|---|---|---|---|---|---|
| `sqlite-wal`, `synchronous = NORMAL`, no latency | A local file | 600,000 | timeout, 2,361 | 31.7, 26.7 | 32, 38 |
| `slatedb` 0.18 | An object store in the same process | 150,000 | 57, 55 | 45.8, 47.6 | 22, 21 |
| | | 300,000 | 64, 55 | 32.5, 35.3 | 31, 28 |
| | | 600,000 | 1,306, 918 | 24.7, 25.8 | 40, 39 |
| pagegate, host and replicas | Three, fsynced, over TLS | 150,000 | 36, 28 | 68.7, 68.0 | 15, 15 |
| | | 300,000 | 62, 29 | 43.5, 43.9 | 23, 23 |
| | | 600,000 | 106, 34, 38 | 31.4, 30.3, 30.5 | 32, 33, 33 |

Neither peer held 600,000/s here; on machine A they did, with a p99 of 478 ms for `sqlite-wal` and 280 ms for SlateDB.
SlateDB runs no SQL: a transaction is a batch of key writes with the mean size of its changes. Its actors share 16 databases that start empty, with no fence for
each actor; [peers.md](peers.md) has its tuning. pagegate has the lower p99 at every rate. **The goal of twice its commits per core is missed**:
pagegate reaches 0.7 to 0.8 times, and SQLite alone needs three quarters of SlateDB's CPU.

## Moves and other shapes

On tmpfs, three seeds each, with `--latency 25ms --warmup 1s --duration 8s --host-threads 4`. [moves.md](moves.md) and
[workload-shapes.md](workload-shapes.md) have the options that were compared.

| Figure | Arguments |
|---|---|
| Moves at 5 MiB | `room-moves.toml --actors 100 --max-size-mib 5` |
| Moves at 60 MiB | The same file with `size_mib.min = 60`, and `--actors 16` |
| A lost host | `lost-host.toml --actors 2200 --heavy-actors 2000 --max-size-mib 1 --warmup 5s --duration 4s` |
| Neighbours of heavy work | `bulk-changes.toml --actors 24 --rate-scale 3 --heavy-actors 4`, and a `--heavy-transaction` for each of `migrate_schema`, `start_season` and `vacuum` |

The rest of this section is from commit `90d54a5`, on a busy machine.
A first transaction costs one round trip for each page that it needs in turn and that is not hot. Moves of `many-indexes.toml` had a p99 of 382 ms in one run.

| Wire bytes for each commit and replica | Usual database size | Ten times that |
|---|---|---|
| `large-values.toml` | 10,101 to 10,687 | 10,464 to 10,615 |
| `many-indexes.toml` | 775 to 795 | 896 to 939 |
| `cold-scans.toml` | 74 to 76 | 72 to 77 |

| Seconds, on four cores | 1 MiB | 60 MiB | 600 MiB |
|---|---|---|---|
| `pagegate import` | 0.17 to 0.18 | 1.0 to 1.1 | 9.9 to 11.6 |
| `pagegate export` | 0.12 to 0.13 | 0.24 to 0.28 | 1.1 to 3.7 |
| `pagegate sql`, one row | 0.12 | 0.15 | 0.22 to 0.23 |
| `pagegate sql`, a full scan | 0.17 to 0.20 | 0.54 to 0.56 | 7.8 to 8.3 |

The [Node.js package](node-event-loop-cost.md) and the [extension](extension-tokens.md#cpu) have their own figures.

[measurements.json](plots/measurements.json) has the data of the plots.
