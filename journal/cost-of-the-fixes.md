# What the fixes after format 2 cost at peak load

`pagegate-bench run workloads/peak.toml --max-size-mib 5 --host-cores 16 --latency 25ms --duration 60s`, on an otherwise idle AMD EPYC with 32 cores. The two commits ran alternately, three times each.
Every run held 600,000 commits/s, refused and failed none, and verified 2,000 of 2,000 databases.

| | `f4ccd7a` | `4ff32e5` |
|---|---|---|
| Ticket p50, ms | 32.2, 32.6, 33.2 | 35.7, 42.5, 34.5 |
| Ticket p99, ms | 40, 45, 51 | 121, 232, 179 |
| Local commit p99, ms | 6.7, 7.0, 7.1 | 86, 196, 143 |
| Host CPU per commit, us | 21.6, 22.0, 22.2 | 23.1, 22.8, 23.0 |
| Host RSS, MiB | 1,427, 1,402, 1,474 | 1,517, 1,499, 1,491 |

The tail is about four times as long, and it arises before the local commit. The host was already over 80% busy, so 1 us more for each commit may explain it. Which fix adds it was not isolated. The
candidates are the library's checks of each call, the queue of the cache disk, and the backlog's smaller granule and shared counter.

## After the later fixes

The same command and method, with `89545fb`. Every run again held the rate, refused and failed none, and verified 2,000 of 2,000 databases.

| | `f4ccd7a` | `89545fb` |
|---|---|---|
| Ticket p50, ms | 32.6, 32.1, 32.6 | 41.6, 39.7, 36.6 |
| Ticket p99, ms | 41, 39, 40 | 392, 312, 138 |
| Local commit p99, ms | 7.5, 6.4, 7.2 | 357, 276, 102 |
| Host CPU per commit, us | 22.4, 21.5, 22.4 | 23.0, 23.0, 23.2 |
| Host RSS, MiB | 1,452, 1,417, 1,416 | 1,506, 1,531, 1,491 |

The median p99 is 7.8 times that of `f4ccd7a`. The cause is still not isolated.

## With `ac8e85a`

The same command and method, and again no commit was refused or failed, and every database verified.

| | `f4ccd7a` | `ac8e85a` |
|---|---|---|
| Ticket p50, ms | 32.7, 32.8, 32.6 | 34.7, 33.6, 35.6 |
| Ticket p99, ms | 70, 53, 42 | 101, 57, 107 |
| Local commit p99, ms | 7.2, 7.0, 7.1 | 58, 14, 37 |
| Host CPU per commit, us | 22.0, 21.7, 22.1 | 23.2, 22.9, 23.2 |
| Host RSS, MiB | 1,402, 1,452, 1,437 | 1,535, 1,524, 1,551 |

No change aimed at the tail, so its fall since `89545fb` may be the variation between machines.

## With `f81583b`

The same command and method. No commit was refused or failed, and every database verified. The machine was noisier: the two worse runs of `f4ccd7a` had the longest waits for a virtual CPU.

| | `f4ccd7a` | `f81583b` |
|---|---|---|
| Ticket p50, ms | 36.5, 34.4, 35.9 | 38.6, 48.1, 35.7 |
| Ticket p99, ms | 100, 46, 143 | 270, 456, 175 |
| Local commit p99, ms | 11.0, 8.0, 10.3 | 127, 420, 132 |
| Host CPU per commit, us | 23.7, 23.0, 23.4 | 23.2, 23.2, 23.2 |
| Host RSS, MiB | 1,571, 1,435, 1,456 | 1,584, 1,512, 1,507 |

The tail is longer at equal CPU time, so the guess that 1 us more for each commit explains it is not supported. The cause is not isolated.
