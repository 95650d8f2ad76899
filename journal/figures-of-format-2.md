# The figures of format 2

Every run behind the performance page of format 2, on otherwise idle virtual machines with 32 AMD EPYC cores, 125 GiB and one disk with ext4. Each commit ran on a different machine of that kind, and so did the moves of 60 MiB.
All runs use `pagegate-bench run` with `--host-cores 16 --latency 25ms`. Every run passed verification and had no failed ticket.

## Against release 0.1.0, and ten minutes

`peak.toml --max-size-mib 5 --warmup 5s --duration 12s`, alternately:

| Commit | Host CPU us | Replica CPU us | Ticket p50 / p99 ms |
|---|---|---|---|
| `3c25492` | 23.04, 23.18, 23.16 | 2.81, 3.08, 2.87 | 38.7 / 53.7, 42.7 / 296.7, 40.0 / 54.8 |
| `4b88964` | 22.36, 23.32, 23.50 | 1.99, 2.10, 1.99 | 34.1 / 45.7, 34.8 / 44.6, 34.2 / 44.3 |

The same without `--warmup` and `--duration`, so for 60 s, alternately on another machine:

| Commit | Host CPU us | Replica CPU us | Ticket p50 ms | Ticket p99 ms | Worst second | Local commit p50 / p99 ms |
|---|---|---|---|---|---|---|
| `3c25492` | 23.30, 23.25, 22.23 | 3.04, 2.92, 2.60 | 30.2, 29.8, 45.3 | 60.4, 39.7, 1,014 | 113, 108, 1,331 | 0.16 / 5.9, 0.16 / 5.8, 1.2 / 41 |
| `9b1990c` | 22.12, 22.48, 22.64 | 1.93, 1.83, 1.88 | 32.6, 33.3, 33.2 | 40.2, 52.5, 42.4 | 44, 153, 52 | 1.7 / 7.0, 1.8 / 7.7, 1.9 / 7.7 |

The third run of `3c25492` lost about 5% of its core-seconds to steal, and decides nothing; the others lost at most 0.3%. The host's CPU fell by 3 to 5% and a replica's by a third. The p99 does not
differ by more than its spread. **The median ticket is 3 ms worse.** The local commit accounts for 1.6 ms: 0.1.0's pooled path ran on the caller's thread, and a call now waits in a queue.
The [group interval](wal.md#group-interval) accounts for about 1 ms.

`4b88964` with `--duration 10m --period-s 60` needed 21.87 us on the host, with no read pause and 0.04% of steal.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Ticket p99, ms | 120 | 40.1 | 40.2 | 40.5 | 39.7 | 39.6 | 39.1 | 39.8 | 39.4 | 3,457 |
| Node's disk use, MiB | 12,672 | 13,390 | 14,024 | 14,777 | 15,597 | 16,372 | 16,777 | 16,862 | 16,839 | 16,567 |

All tickets stalled for 4.3 s from about second 597, while the host's RSS rose by 460 MiB and a node's by 130. One second of the first minute had a p99 of 276 ms.
An earlier run of ten minutes had a p99 of 48 to 57 ms in the first five minutes, 130 to 299 ms in the others, and 190 ms in all.

`73f91b3` repeated the ten minutes beside the fsync probe of the next section. It had a p50, p99, p99.9 and maximum of 32.4, 54.7, 115 and 161 ms, 21.58 us on the host, 2.32 us on a replica, no read pause and 0.43% of steal.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Ticket p99, ms | 38.4 | 40.3 | 44.3 | 42.7 | 50.6 | 51.0 | 44.0 | 41.6 | 43.4 | 115 |
| Node's disk use, MiB | 12,728 | 13,452 | 14,093 | 14,727 | 15,668 | 16,364 | 16,937 | 17,090 | 17,121 | 16,731 |
| Node's RSS, MiB | 832 | 688 | 663 | 651 | 669 | 681 | 673 | 676 | 668 | 694 |

The only seconds with a p99 above 70 ms were 593 to 599, almost exactly where the first run stalled. The first guess was the scrub, whose interval is 600 s, but that had passed 67 s earlier.
In those seconds the probe took 22 to 44 ms, and the nodes' disk calls fell from 1,500 to 570 a second while the device's operations stayed near 1,800. So another writer had begun. This machine has
`vm.dirty_expire_centisecs = 60000`, and the host had filled its 10 GiB of local files about 610 s before. Their writeback is the likely cause; no run with another setting has tested that.

## Single runs

The default is `peak.toml --warmup 4s --duration 12s --drain-timeout 10s`; the size is `--max-size-mib`. Beside each run, a separate process overwrote 4 KiB
on the same disk and called `fdatasync` every 50 ms. *Probe* is its longest call in the run's worst second.

`fa7d80b`:

| Run | MiB | Durable/s | Ticket p50 / p99 / p99.9 / max ms | Worst second, probe ms | Commit p50 / p99 us | Host / replica CPU us | Wire / disk bytes | Host / node RSS MiB | Steal % |
|---|---|---|---|---|---|---|---|---|---|
| Four faults | 5 | 599916 | 37.1 / 5087 / 5849 / 6173 | 6009, 5 | 2157 / 558591 | 23.12 / 2.10 | 130 / 180 | 2643 / 1674 | 0.41 |
| A stall of 25 s, `refuse` | 5 | 503990 | 10396 / 25788 / 26542 / 27181 | 26804, 20 | 9428991 / 12058623 | 25.89 / 1.34 | 96 / 132 | 3898 / 1243 | 0.01 |
| `--rate-scale 0.1` | 1 | 60117 | 28.0 / 32.1 / 43.0 / 54.7 | 44.8, 12 | 441 / 942 | 36.86 / 6.25 | 199 / 206 | 697 / 822 | 0.01 |
| `--rate-scale 0.25` | 1 | 150151 | 28.3 / 29.9 / 30.6 / 34.1 | 30.4, 1 | 507 / 1207 | 24.72 / 3.84 | 150 / 270 | 983 / 952 | 0.01 |
| `--rate-scale 0.5` | 1 | 300046 | 29.5 / 45.2 / 51.3 / 57.6 | 51.5, 12 | 660 / 2691 | 23.09 / 2.56 | 137 / 202 | 1101 / 930 | 0.03 |
| `--rate-scale 0.75` | 1 | 449807 | 29.9 / 34.7 / 36.9 / 41.7 | 35.7, 4 | 931 / 3271 | 21.02 / 2.28 | 132 / 192 | 1101 / 939 | 0.02 |
| Peak | 1 | 600021 | 32.6 / 40.3 / 45.4 / 55.1 | 45.3, 3 | 1637 / 6915 | 21.70 / 2.03 | 122 / 174 | 1137 / 920 | 0.06 |
| `--actors 2334` | 1 | 704017 | 47.3 / 671 / 748 / 799 | 751, 172 | 4143 / 56095 | 21.37 / 1.63 | 109 / 165 | 1360 / 1178 | 0.21 |
| `--actors 2667` | 1 | 801082 | 57.5 / 696 / 790 / 843 | 795, 169 | 10711 / 123519 | 19.39 / 1.42 | 101 / 154 | 1371 / 1102 | 0.26 |
| `--actors 3334` | 1 | 996115 | 277 / 980 / 1235 / 1747 | 1065, 6 | 236287 / 939519 | 15.78 / 1.22 | 94 / 141 | 1169 / 1107 | 0.04 |
| `--latency 15ms..40ms` | 1 | 600153 | 47.2 / 107 / 176 / 192 | 177, 60 | 1927 / 8115 | 22.29 / 1.82 | 120 / 168 | 1151 / 913 | 0.08 |
| `sqlite-memory`, a quarter of the rate | 5 | 150157 | 0.5 / 2.7 / 3.9 / 8.2 | 3.3 | 480 / 2691 | 15.86 |  | 10821 | 0.00 |
| `sqlite-memory` | 5 | 599904 | 0.5 / 1.2 / 3.7 / 10.7 | 2.0 | 497 / 1193 | 15.75 |  | 10848 | 0.01 |
| `slatedb`, a quarter of the rate |  | 150259 | 40.4 / 54.2 / 56.2 / 62.3 | 54.7 | 498 / 2739 | 21.53 |  | 2305 | 0.00 |
| `slatedb` |  | 433680 | 54.6 / 5231 / 5538 / 5726 | 5534 | 5907 / 5156863 | 25.33 |  | 8631 | 0.00 |
| `fleet`, with 12 opens of p50 111 and p99 143 ms | 5 | 19810 | 27.6 / 29.0 / 29.6 / 143 | 29.2, 2 | 435 / 983 | 69.05 / 14.07 | 249 / 192 | 763 / 1134 | 0.02 |
| `fleet`, `sqlite-memory` | 5 | 19815 | 0.3 / 0.5 / 0.7 / 1.1 | 0.6 | 266 / 512 | 41.08 |  | 10775 | 0.00 |
| `orm` | 5 | 150160 | 28.3 / 32.0 / 34.6 / 39.4 | 34.0, 2 | 915 / 3253 | 78.86 / 3.62 | 164 / 197 | 1455 / 928 | 0.66 |
| `orm`, `sqlite-memory` | 5 | 150149 | 0.4 / 1.0 / 1.3 / 2.7 | 1.1 | 429 / 1037 | 55.11 |  | 14151 | 0.01 |
| `text-search` | 5 | 122513 | 28.6 / 4891 / 5226 / 5313 | 5235, 40 | 662 / 18191 | 53.03 / 4.11 | 375 / 1157 | 2515 / 1398 | 0.02 |

`ad5f768`:

| Run | MiB | Durable/s | Ticket p50 / p99 / p99.9 / max ms | Worst second, probe ms | Commit p50 / p99 us | Host / replica CPU us | Wire / disk bytes | Host / node RSS MiB | Steal % |
|---|---|---|---|---|---|---|---|---|---|
| Peak | 1 | 599824 | 32.9 / 40.2 / 44.3 / 55.9 | 41.3, 1 | 1728 / 7287 | 22.08 / 1.96 | 122 / 166 | 1117 / 913 | 0.04 |
| `--call awaited` | 1 | 564618 | 728 / 1743 / 1969 / 2310 | 1933, 3 | 690687 / 1708031 | 25.12 / 2.24 | 128 / 184 | 1129 / 964 | 0.20 |
| `--actors 600 --rate-scale 3.3333` | 5-60 | 600502 | 31.5 / 92.2 / 125 / 150 | 127, 45 | 1535 / 9247 | 20.24 / 1.50 | 105 / 132 | 2074 / 1438 | 0.95 |
| A stall of 25 s | 1 | 607701 | 6832 / 25264 / 25887 / 26247 | 26083, 8 | 21935 / 9617407 | 19.92 / 1.30 | 83 / 127 | 4053 / 1086 | 0.21 |
| `text-search --actors 1000 --rate-scale 2 --warmup 1s --duration 25s` | 5 | 102294 | 7.0 / 669 / 898 / 1132 | 945, 4 | 611 / 638463 | 60.56 / 4.30 | 437 / 756 | 1751 / 1158 | 0.02 |
| `text-search`, `sqlite-memory` | 5 | 100158 | 0.5 / 4.6 / 7.5 / 35.6 | 5.4 | 535 / 4599 | 48.87 |  | 12494 | 0.00 |
| `synchronized-ticks` | 5 | 102155 | 36.1 / 55.3 / 62.0 / 74.0 | 58.8, 3 | 8239 / 26527 | 53.42 / 3.54 | 134 / 148 | 1579 / 1234 | 0.60 |
| `synchronized-ticks`, `sqlite-memory` | 5 | 102156 | 12.0 / 33.5 / 38.2 / 42.1 | 35.4 | 11983 / 33599 | 31.92 |  | 11029 | 0.01 |
| `bulk-changes --actors 200 --heavy-actors 4`, with 9 heavy transactions of up to 206 ms | 5 | 5065 | 27.4 / 29.6 / 85.1 / 113 | 89.0, 1 | 302 / 1101 | 174.61 / 53.21 | 322 / 630 | 615 / 750 | 0.01 |
| `large-values --actors 250` | 5 | 2106 | 27.1 / 29.2 / 30.4 / 33.9 | 30.0, 2 | 276 / 914 | 334.85 / 164.15 | 10246 / 26798 | 915 / 922 | 0.01 |
| `many-indexes --actors 250` | 5 | 6908 | 27.5 / 29.0 / 29.5 / 30.8 | 29.2, 2 | 462 / 1147 | 169.41 / 35.46 | 695 / 819 | 1333 / 776 | 0.01 |
| `cold-scans --actors 60` | 20-60 | 6409 | 27.0 / 28.9 / 29.4 / 31.6 | 29.0, 1 | 333 / 1253 | 140.56 / 37.53 | 59 / 1476 | 1442 / 1326 | 0.01 |
| `room-moves`, with 290 opens of p50 81 and p99 111 ms | 5 | 1613 | 26.4 / 78.0 / 106 / 146 | 81.4, 1 | 250 / 53759 | 471.64 / 216.54 | 20472 / 2161 | 458 / 808 | 0.00 |
| `room-moves --actors 24`, with 301 opens of p50 81 and p99 108 ms | 60 | 124 | 26.2 / 107 / 112 / 117 | 117, 1 | 324 / 80767 | 2672 / 1475 | 306175 / 4629 | 74 / 993 | 0.00 |
| `mass-moves --actors 600`, with 300 opens of p50 198 and p99 308 ms | 5 | 7838 | 27.5 / 80.6 / 266 / 393 | 283, 1 | 354 / 43423 | 170.63 / 44.86 | 3670 / 250 | 1018 / 1204 | 0.01 |
| `lost-host`, with 2,000 opens of p50 763 and at most 1,524 ms | 5 | 14891 | 28.0 / 1219 / 1423 / 1524 | 1403, 1 | 579 / 1173503 | 142.74 / 35.78 | 5665 / 209 | 1108 / 1337 | 0.01 |

## Faults

The first run has `--warmup 5s --duration 130s`. Its seconds without a fault had a p99 of 39 to 72 ms.

| `--fault` | Worst second's p99 | Probe ms | Afterwards |
|---|---|---|---|
| `kill-node@8s+5s` | 100 ms, during the replay; at most 56 while down | 37 | 674 MiB of WAL; answers after 6.1 s, votes after 6.3, complete after 17.9 |
| `pause-node@33s+5s` | 59 ms | 2 | Complete within 7 s |
| `stall@52s+5s` | 6,009 ms; the longest ticket took 6,173 | 5 | Backlog 702 MiB. Local commit p99 0.4 to 0.9 s for 4 s, then the earlier latency. |
| `kill-node@75s+30s` | 119 ms while down; 93 in the catch-up | 51; 14 | 806 MiB of WAL; answers after 8.0 s, votes after 8.2, complete after 28.8, which is after the load. The disk wrote up to 822 MiB/s. |

The long stalls use `--actors 2100 --quiet-actors 100 --fault stall@2s+25s`.

| Policy | Duration | Refused, of them quiet | Quiet local commit p50 / p99 ms | RSS MiB in and after the stall | Afterwards |
|---|---|---|---|---|---|
| Default, 1 MiB | 55 s | 0, 0 | 3.0 / 310 | 3,834; 4,053 | At least 960,000 commits/s for 17 s; p99 46 ms after 18 s |
| `refuse`, 5 MiB | 60 s | 5,744, 0 | 3.2 / 20 | 3,650; 3,898 | 562,000 to 625,000 commits/s; tickets stay at 10 to 12.6 s |

With `refuse` the benchmark awaits every local commit. That form saturates near 600,000 commits/s without any fault (`--call awaited` above), so it has no capacity to recover.

## Observations

- Slow seconds at peak load mostly coincide with a slow probe, and their p99 exceeds the usual one by one to four times its length. This does not show whether the nodes' own writes make the device slow.
- `text-search.toml` stalls at its start. With 2,000 databases the nodes paused their reads for 13.5 s in total, and the p99 fell from 5,235 ms to 31 in six seconds.
  With 1,000 it was 945 and 223 ms in the first two seconds, and then 29 to 34. The cause was not profiled. With 100 rooms, runs of 5, 10 and 15 s sent 1,853, 1,021 and 755 bytes for
  each commit, which fits a fixed 420 KB for each room, probably FTS5's first merge. For 2,000 rooms that is 840 MB to each replica at once.
- After a mass move or a lost host, the p99 of each second stayed at 54 to 59 ms, about two round trips, for the remaining 5 or 6 s.
- `fleet.toml` on `:memory:` costs 41 us with this load generator, so the goal of 25 us is below the benchmark's floor.
- A first attempt at moves of 60 MiB did not start, because the edited workload's `name` differed from its file name.

## Node.js and the extension

`ad5f768`, `bindings/bench/run.sh --shape small --warmup 2 --seconds 4` with the nodes on tmpfs. Cells list the runs in order. Steal was not recorded.

| Form | Commits/s | `:memory:` CPU us | Total CPU us | Driver's thread us | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| `transaction` | 30,000 | 18.9, 22.7, 19.2 | 40.8, 39.7, 44.2 | 30.9, 29.8, 33.0 | 31.5, 29.4, 51.1 | 180, 507, 1,304 |
| `synchronousTransaction` | 30,000 | The same | 35.4, 35.9, 35.5 | 27.0, 26.8, 25.7 | 32.0, 32.1, 31.3 | 63, 49, 47 |
| `batch` | 30,000 | The same | 47.2, 47.4, 43.7 | 16.1, 16.2, 15.0 | 28.5, 28.6, 28.4 | 30.7, 31.3, 30.4 |
| `batch` | 100,000 | 16.5, 14.6, 14.5 | 33.0, 30.5, 30.0 | 8.9, 8.3, 7.9 | 32.1, 30.3, 29.8 | 53, 39, 36 |
| Extension, Python | 10,000 | 27.1, 28.3 | 48.0, 51.9 | 31.4, 33.8 | | |
| With tickets | 10,000 | The same | 62.0, 63.6 | 45.0, 47.1 | 29.4, 29.6 | 31.7, 32.6 |
| Extension, `better-sqlite3` | 10,000 | 29.0, 27.3 | 53.9, 52.6 | 32.9, 32.5 | | |
| With tickets | 10,000 | The same | 58.0, 62.4 | 38.6, 41.9 | 29.3, 29.3 | 31.7, 31.6 |

Earlier runs of `transaction` at 30,000/s needed 26 to 31 us on the event loop, with a p99 of 36, 52 and 1,071 ms. With `--databases 500 --padding-mib 5` they needed
28 to 41 us, with 96, 2,586 and 3,637 ms. Earlier runs of the extension, three each, at a load average of 50 to 85:

| Driver | Transaction | Databases | Commits/s | `:memory:` CPU | Extension CPU | Ratio | Ratio with tickets | Ticket p99 ms |
|---|---|---|---|---|---|---|---|---|
| Python | small | 2,000 | 10,000 | 35-42 | 50-69 | 1.20-1.99 | 1.82-2.00 | 75-802 |
| Python | small | 1 | 30,000 | 11-12 | 18-25 | 1.63-2.22 | 2.06-2.61 | 38-260 |
| Python | large | 2,000 | 300 | 1,308-1,502 | 1,874-1,941 | 1.25-1.48 | 1.30-1.51 | 44-859 |
| `better-sqlite3` | small | 2,000 | 10,000 | 36-44 | 55-62 | 1.42-1.63 | 1.63-1.69 | 39-334 |
| `better-sqlite3` | small | 1 | 30,000 | 8-10 | 18-21 | 2.04-2.35 | 1.97-3.09 | 34-95 |
| `better-sqlite3` | large | 2,000 | 300 | 998-1,278 | 1,430-1,673 | 1.28-1.57 | 1.38-1.69 | 47-432 |

## Goals and figures

Each row is `peak.toml --max-size-mib 5` with `--warmup 4s --duration 12s` and the arguments shown. Most are single runs, and those with smaller or fewer databases
say so. Every database passed verification, no ticket failed, and steal was below 1%.
The rows of commits up to `f4ccd7a` lack the longer tail at peak load.

| Situation | Goal | Measured | Result | Arguments | Commit |
|---|---|---|---|---|---|
| Peak load | 600,000 commits/s for ten minutes | Held, with no read pause. A node levels at 16.7 GiB of disk and under 700 MiB of RSS. | Met | `--duration 10m` | `73f91b3` |
| Its tickets | p99 30 ms | p50 32 ms, p99 55 ms: 38 to 51 in nine minutes, and 115 in the last. An earlier run stalled for 4.3 s at that point. | **Missed** | The same run | `73f91b3` |
| One minute, three runs | The same | p50 36 to 48 ms; p99 270, 456 and 175 ms. In [alternating runs](cost-of-the-fixes.md), `f4ccd7a` had a p99 of 100, 46 and 143. | **Missed** | `--warmup 10s --duration 60s` | `f81583b` |
| Their local commits | p99 1 ms | 127 to 420 ms | **Missed** | The same runs | `f81583b` |
| Host CPU per commit | 0.65 times SQLite on `:memory:` | 21.6 us against 15.8: 1.4 times | **Missed** | Ten minutes; `--engine sqlite-memory` | `73f91b3`, `fa7d80b` |
| Per commit and replica | 1.5 us; 150 wire bytes | 2.0 us; 122 bytes | CPU **missed** | `--max-size-mib 1` | `ad5f768` |
| Commits per core, nodes included | 2 times SlateDB in memory | 0.6 times at 150,000/s. 0.9 times at 600,000/s, of which SlateDB completes 434,000. | **Missed** | `--max-size-mib 1`; `--engine slatedb` | `fa7d80b` |
| 1,000,000 commits/s | p99 35 ms | 996,000/s with a p99 of 980 ms | **Missed** | `--max-size-mib 1 --actors 3334` | `fa7d80b` |
| A round trip of 15 to 40 ms | p99 45 ms | 107 ms | **Missed** | `--max-size-mib 1 --latency 15ms..40ms` | `fa7d80b` |
| Databases of 5 to 60 MiB | Peak load with an RSS of 4 GiB | 600,500/s on 600 databases; p99 92 ms; 2.0 GiB | Met with 600 of 2,000 | No `--max-size-mib`; `--actors 600 --rate-scale 3.3333` | `ad5f768` |
| A node is killed for 5 s | p99 35 ms in the worst second | 100 ms. It votes 6 s after its restart and has caught up after 18 s. | **Missed** | `--warmup 5s --duration 130s --fault kill-node@8s+5s` | `fa7d80b` |
| A node is paused for 5 s | The same | 59 ms | **Missed** | Also `--fault pause-node@33s+5s` | `fa7d80b` |
| All nodes stall for 5 s | No refusal; no ticket over 6 s; recovery in 3 s | No refusal; 6.2 s; the earlier latency after 4 s | Times **missed** | Also `--fault stall@52s+5s` | `fa7d80b` |
| A node is killed for 30 s | p99 35 ms in the worst second | 119 ms. It votes after 8 s, and was still catching up when the load ended after 25 s. | **Missed** | Also `--fault kill-node@75s+30s` | `fa7d80b` |
| All nodes stall for 25 s | Level RSS; quiet rooms commit | Level at 3.7 GiB, then 4.0; quiet rooms' local p99 310 ms; recovery in 18 s | Met | `--max-size-mib 1 --duration 55s --actors 2100 --quiet-actors 100 --fault stall@2s+25s` | `ad5f768` |
| The same, with refusals | Also retryable refusals, and recovery | All retried, none in a quiet room. Tickets still took 12 s, 30 s after the stall. | Recovery **missed** | 5 MiB, `--duration 60s --host-option backlog_policy=refuse` | `fa7d80b` |
| A room of 5 MiB moves | First durable commit: p99 110 ms | 111 ms | **Missed** by 1 ms | `room-moves.toml --warmup 3s --duration 15s` | `ad5f768` |
| A room of 60 MiB moves | The same | 108 ms | Met | That file with `size_mib.min = 60`, no `--max-size-mib`; `--actors 24 --warmup 2s --duration 20s` | `ad5f768` |
| 300 rooms move at once | The same | 308 ms | **Missed** | `mass-moves.toml --actors 600 --warmup 3s --duration 16s` | `ad5f768` |
| A host is lost | 2,000 rooms commit within 3 s | 1.5 s | Met | `lost-host.toml --warmup 5s --duration 8s` | `ad5f768` |
| A typical host, 20,000/s | Host CPU 25 us | 69 us, and 41 for SQLite on `:memory:`; p99 29 ms | **Missed** | `fleet.toml` | `fa7d80b` |
| An ORM, 150,000/s | The CPU of SQLite on `:memory:`; p99 30 ms | 1.4 times; 32 ms | **Missed** | `orm.toml` | `fa7d80b` |
| Text search, 100,000/s | The same | 1.1 to 1.2 times; 29 to 34 ms after its first seconds | **Missed** | `text-search.toml` | `fa7d80b`, `ad5f768` |
| Rooms that tick together | The same | 1.7 times; 55 ms, and 34 for SQLite on `:memory:` | **Missed** | `synchronized-ticks.toml` | `ad5f768` |
| Neighbours of bulk changes | p99 30 ms, p99.9 40 ms | 29.6 and 85 ms | p99.9 **missed** | [`--heavy-actors 4`](../crates/bench/README.md#figures) on 200 databases | `ad5f768` |
| Large values; many indexes | The same | p99 29.2 and 29.0 ms; p99.9 at most 30.4 | Met, at 2,100 and 6,900/s | `large-values.toml`, `many-indexes.toml`; `--actors 250` | `ad5f768` |
| A working set above the cache | The same | 28.9 and 29.4 ms | Met, at 6,400/s | `cold-scans.toml --actors 60`, no `--max-size-mib` | `ad5f768` |

Two figures are from 24 cores with the nodes on tmpfs. At `476a510`, the first second of `text-search.toml --actors 1000 --rate-scale 2 --warmup 0s --duration 6s` has a p99 of
[300 to 480 ms](cache-growth.md). At `89cdf29`, one node takes [1,550,000 appends/s](store-threads.md) from `measure_node --rate 0 --connections 3`, against a goal of 2,000,000.

## A node's page store

One node in simulated time, with the patches of `peak.toml`, on ext4 in a loop device and with no read from a cache. The WAL and the scrub
are not included. [`experiments/page-store-layout`](../experiments/page-store-layout) has the commands; each row is one run.

| Databases | Commits/s | Device operations/s: mean, worst tenth | MiB/s read, written | Disk use over live data |
|---|---|---|---|---|
| 25,000 of 0.27 MiB | 250,000 | 653, 1,533 | 52, 52 | At most 2.3 |
| 2,000 of 5 MiB | 600,000 | 683, 904 | 65, 68 | At most 1.46 |

An open of a database of 5 to 50 MiB that is in no cache takes about 68 reads and 2.3 MiB.

## On separate machines

Four hosts and three nodes had 8 cores and a disk each, and a round trip of 25 ms injected plus about 2 ms. The commit is `4119079`, and the
databases have 1 MiB. Each row is one run. No ticket failed, every database passed verification, and steal was at most 1.4%.

### Many databases

`many-databases.toml`, with `zeroblob(210)` as each row's value:

| Databases | Commits/s | Disks | Device operations/s of a node (goal: 3,000) | Ticket p99, ms | Arguments |
|---|---|---|---|---|---|
| 25,000 | 250,000 | No cap | 1,170 to 1,460 | 34.6 | `--hosts 4 --actors 6250 --duration 90s` |
| 16,000 | 160,000 | 3,000 IOPS and 125 MiB/s for 120 of the 200 s | 1,170 to 1,510 | 32.0 to 33.4 with the cap, 31.7 to 32.4 without | `--hosts 4 --actors 4000 --duration 200s --period-s 20` |

### A node's return

`peak.toml --hosts 4 --actors 500 --max-size-mib 1` offers 600,000 commits/s, with a p99 of about 39 ms. One node loses power. **Every run misses the
goal** of 10 ms above the round trip.

| Downtime | Worst second's p99 while down, ms | After the restart, ms | Caught up after |
|---|---|---|---|
| 5 s | 57 | 89 | 21 s |
| 28 s | 114 | 109 | 26 s |
| 30 s | 142 | 118 | Over 40 s |
| 30 s | 132 | 123 | 57 s |

If a second node fails during that catch-up, tickets wait for the first: up to 11 s at this load, and 0.5 to 1 s at 3,000 to 45,000 commits/s.
