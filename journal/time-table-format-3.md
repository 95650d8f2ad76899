# Where the time goes: one host at peak load, after the redesigns

`ea9c697` against `fcdbd0b`, alternately, on an idle virtual machine with 32 AMD EPYC cores. Three nodes and the host share one disk. This is one host
at its full size; the fleet of [the previous table](time-table-fcdbd0b.md) has not run again.

```sh
pagegate-bench run workloads/peak.toml --max-size-mib 5 --host-cores 16 --latency 25ms --warmup 10s --duration 60s --time-table
```

`fcdbd0b` has no `--time-table`, so only the new code paid for the probe and the traces. No run refused or failed a ticket. All databases passed verification,
except that the handler's runs checked only a tenth. Those lasted 30 s, and a third was skipped for lack of time.

## Runs, in order

| Code | Steal % | Commits/s | Ticket p50 / p99 / p99.9, ms | Worst second | Probe p50 / p99 | Local p99, ms | Host us | Replica us |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Old | **4.4** | 599,900 | 6,316 / 9,298 / 9,994 | 9,822 | | 9,265 | 20.8 | 1.48 |
| New | 0.04 | 600,100 | 30.4 / 44.0 / 70.0 | 89 | 25.9 / 31.6 | 6.5 | 19.9 | 2.13 |
| New, handler | 0.04 | 600,100 | 32.7 / 177 / 204 | 212 | 26.5 / 133 | 1.8 | 19.3 | 1.96 |
| Old | 0.03 | 600,200 | 34.1 / 58.3 / 94.3 | 116 | | 20.0 | 23.1 | 1.71 |
| New | 0.03 | 600,200 | 30.3 / 96.8 / 203 | 224 | 26.0 / 47.1 | 6.5 | 19.9 | 2.14 |
| New, handler | 0.05 | 600,300 | 31.0 / 53.9 / 178 | 192 | 26.1 / 35.3 | 1.8 | 19.8 | 2.06 |
| Old | **4.1** | 551,400 | 4,788 / 7,885 / 8,970 | 8,921 | | 7,848 | 22.7 | 1.42 |
| New | 0.85 | 600,100 | 31.0 / 40.4 / 45.9 | 47 | 26.0 / 28.7 | 7.3 | 21.3 | 2.24 |

**Two of the three old runs lost over 2% to steal, and decide nothing.** They were not repeated. The new code met no such steal, so these runs do not show that it
would survive it. Against the one valid old run, the p50 is 3 to 4 ms lower, the local commit's p99 a third, and the host's CPU 8 to 14% lower.
**A replica's CPU is 24 to 31% higher, and the p99 shows no gain.** The shorter [group interval](acknowledgements.md) is a likely cause of the former; no run separates it.

The limit is the probe. Tickets take 1.2 times as long at the p50, and 1.4, 2.1 and 1.4 times at the p99.

## A ticket

Milliseconds: p50 / p99, and then the mean among the slowest 1% of tickets.

| Phase | Run 1 | Run 2 | Run 3 | Handler, run 2 |
|---|--:|--:|--:|--:|
| Arrival to call | 0.60 / 4.2; 1.3 | 0.59 / 4.2; 0.8 | 0.68 / 4.3; 2.1 | 0.40 / 1.3; 0.5 |
| Queue | 0.29 / 3.3; 1.0 | 0.27 / 3.2; 0.3 | 0.38 / 4.0; 2.7 | 0.15 / 0.9; 0.2 |
| SQL and commit | 0.007 / 0.05; 0.01 | 0.007 / 0.05; 0.01 | 0.007 / 0.06; 0.01 | 0.007 / 0.05; 0.01 |
| Until written to sockets | 1.2 / 3.7; 1.8 | 1.2 / 3.9; 1.4 | 1.3 / 4.9; 3.4 | 1.2 / 4.3; 2.3 |
| Acknowledgement, with the 25 ms | 27.0 / 38.2; 43.8 | 27.0 / 91.7; 139 | 27.3 / 32.6; 32.0 | 28.3 / 49.8; 108 |
| Delivery | 0.62 / 3.9; 4.1 | 0.60 / 5.8; 9.0 | 0.65 / 3.5; 2.2 | 0.49 / 3.0; 5.5 |
| One `fdatasync` of the probe | 0.58 / 6.7 | 0.61 / 15.5 | 0.65 / 3.8 | 0.76 / 11.3 |

## The run

With one host, half, 90% and all of the hosts finish together. The limit is the time for which the busiest resource was in use.

| Phase | Three runs, s | Limit, s | Run 1: host computing, % | Nodes computing; waiting for the disk, % | Disk busy, % | Written, MiB/s |
|---|--:|--:|--:|--:|--:|--:|
| Seeding | 68, 74, 65 | 66, 72, 63: the disk | 15 | 8; 25 | 97 | 829 |
| Opening | 4.9, 5.0, 5.1 | 0.7, 0.8, 1.1: the disk | 1 | 2; 0 | 14 | 3 |
| Load | 60 | 45, 45, 48: the host's cores | 74 | 24; 4 | 71 | 286 |
| Restart of the nodes | 3.0, 4.0, 4.3 | 1.4, 1.4, 1.6: the disk | 4 | 16; 2 | 44 | 42 |
| Verification | 32, 31, 37 | 25, 23, 29: the host's cores | 77 | 13; 1 | 28 | 85 |

Seeding writes about 55 GiB for 10 GiB of databases. Opening waits: the benchmark has only 32 opens in flight, and each needs about three round trips.
During the load, 209 MiB/s cross the loopback interface.

| CPU per commit, us | Run 3 | Handler, run 2 |
|---|--:|--:|
| Host: library threads | 13.3 | 14.1 |
| Host: tokio | 4.8 | 2.2 |
| Host: flushers | 2.6 | 2.7 |
| Host: all | 21.3 | 19.7 |
| Three nodes: commit threads | 4.0 | 3.9 |
| Three nodes: maintenance | 1.4 | 1.1 |
| Three nodes: WAL | 1.1 | 0.8 |

The handler was expected to save 5 us. Against the run before each, it saved 0.6 and 0.2: the benchmark's work for each reply moved from tokio to the library's threads. It does
cut the local p99 to 1.8 ms.

## What stands in the way

- **The disk, for the tail.** The probe alone missed the goal of 30 ms in four of five runs, and the tickets' p99 rises and falls with it. The system's own writes may be what
  slows that disk; a run with a disk for each node would tell.
- **The host's hand-offs, for the rest.** In run 3 the disk was calm, and the p99 was still 12 ms above the probe's. Four hand-offs each have a p99 of 3.5 to 5 ms,
  on cores that are 80% busy, with four threads waiting for a core on average. The largest at the median is the wait for the flusher, 1.2 ms.
- **The host's CPU.** A commit costs 20 us, and its SQL and page comparison alone need 5.

None of these runs had a failing node. Two single runs on another machine, with 32 Intel cores and light other load, show only the direction:

| Run at 600,000 commits/s | Ticket p99, ms |
|---|---|
| 5 MiB on one disk, 30 s, 1% steal, 5% of the databases verified | 34.9, beside a probe's 28.0. The worst second had 39. |
| 1 MiB on tmpfs, all verified, no failed ticket: seconds without a fault | 30 to 32 |
| The same run: a node is killed for 5 s and catches up | At most 41 in any second |
| A node is paused for 5 s | At most 39 |
| All nodes stall for 5 s | The longest ticket took 5.5 s. The p99 was 32 ms again 2 s after the stall. |
