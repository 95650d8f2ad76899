# Peak load, before and after queued calls

## Question

Release 0.1.0 (`3c25492`) reached 600,000 commits/s with pooled transactions on the benchmark's private executor. The default `transaction`
now [queues its closure](call-executor.md), and the benchmark is an ordinary tokio program. The goal was no more host CPU than that pooled path.

## Measurements

`peak.toml --max-size-mib 5 --host-cores 16 --latency 25ms --warmup 5s`, on idle virtual machines with 32 AMD EPYC cores and one disk. The two
versions of a series ran alternately on one machine.

The first queued version, with `--duration 15s`. Steal is that of the whole run, seeding and verification included.

| Version | Run | Host CPU, us | Ticket p50, ms | Ticket p99, ms | Steal, s |
|---|---|---|---|---|---|
| `3c25492` | 1 | 23.07 | 36.6 | 367 | 150 |
| | 2 | 22.76 | 51.3 | 263 | 187 |
| | 3 | 22.45 | 34.2 | 95 | 0.6 |
| `c235676` | 1 | 24.13 | 623 | 1,281 | 56 |
| | 2 | 24.46 | 38.0 | 54.6 | 7 |
| | 3 | 24.62 | 35.6 | 45.8 | 0.5 |

With prefetching and huge pages, and `--duration 12s`. All six runs sustained the load and passed verification. The CPU wait is the time for which the
machine's cores waited for the hypervisor in the whole run; the benchmark of `3c25492` does not report steal.

| Version | Run | Host CPU, us | Replica CPU, us | Host and three replicas, us | Commit p50 / p99, ms | Ticket p50 / p99, ms | CPU wait, s |
|---|---|---|---|---|---|---|---|
| `3c25492` | 1 | 23.35 | 3.09 | 32.6 | 0.16 / 6.5 | 30.4 / 39 | 7.8 |
| | 2 | 23.57 | 3.18 | 33.1 | 0.19 / 17.1 | 37.2 / 149 | 3.4 |
| | 3 | 23.63 | 2.65 | 31.6 | 0.18 / 3.7 | 36.4 / 312 | 4.7 |
| `70862f1` | 1 | 25.38 | 2.08 | 31.6 | 4.5 / 21.8 | 39.7 / 66 | 3.2 |
| | 2 | 24.88 | 1.84 | 30.4 | 3.1 / 12.7 | 36.9 / 120 | 1.2 |
| | 3 | 24.24 | 1.79 | 29.6 | 2.2 / 8.4 | 37.2 / 89 | 0.3 |

## Result

- **The goal is missed.** The host costs 5.5% more at the median, and the ranges do not overlap. In the first series it cost 7.5% more.
- A replica costs 40% less, so the host and its three replicas together cost 7% less.
- The median local commit takes 2 to 4.5 ms instead of 0.2 ms. Three runs do not rank the two versions' ticket p99.

[host-latency.md](host-latency.md) continues from here.

## Ten minutes

The ten-minute run and the node failure of [Performance](../docs/performance.md) are of `2c1754b`, and its short runs are those of `70862f1` above.

The short runs hide a cost. For five minutes the p99 of each minute was 48 to 57 ms, while a node's disk use grew from 11.0 to 15.0 GiB. It peaked
at 15.8 GiB in the sixth minute, and from that minute on the p99 was 130 to 299 ms. No second had a p99 of 35 ms or less, and 407 of 600 had 50 ms or
less. Steal was 2.5 s in all, so it is not the cause. Compaction on the shared disk is the hypothesis; the next experiment is one disk for each node.

[Release 0.1.0](figures-of-0.1.0.md#ten-minutes) had a p99 of 52 ms over ten minutes, but with databases of 1 MiB and pinned threads.
