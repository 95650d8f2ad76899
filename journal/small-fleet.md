# A tenth of the fleet, on separate machines

## Questions

One machine leaves these open, and the smallest cluster that answers them has a tenth of the full size, with the same load on each machine.

1. On one machine the ticket's tail follows the disk that all nodes share. How far is it from the probe when each node has its own?
2. `fcdbd0b` could not seed nodes of two cores with default settings. Do credits end that, with real steal and a slow network?
3. What do a capped disk and a zone's loss cost there? `disk_operations_per_s` has never met a capped disk.
4. Do `--time-table` and its monitors work across machines? A full-size run costs too much to find that out.

## The run

`6b0ab66` with default settings: 10 hosts of 4 cores, 18 nodes of 2, 512 shards, 25 ms injected, and 20,000 databases of 5 MiB under `fleet.toml` with arbitrary
placement. The virtual machines sent their traffic through user-space tunnels on their own cores. This is **one run with 8 to 10% steal** on the median machine, so it
shows where to look, and decides no latency. It cost 12.5 core-hours. The commands are in [the benchmark's README](../crates/bench/README.md#separate-machines).

It carried 203,000 commits/s for 270 s. None of the 54.8 million tickets failed, and all databases passed verification.

| Seconds | Fault | Ticket p50, ms | p99 | Median host's p99 | Probe p50 | Probe p99 |
|---|---|--:|--:|--:|--:|--:|
| 0 to 20 | None; hosts had up to 63% steal in the warm-up before | 31 to 32 | 68 to 353 | 43 to 47 | 28 to 29 | 47 to 101 |
| 20 to 60 | None | 31 to 32 | 47 to 54 | 41 to 50 | 28 to 29 | 36 to 40 |
| 60 to 90 | One disk has 50 operations/s and 4 MiB/s for 25 s | 31 | 45 to 49 | 43 to 46 | 28 | 36 to 39 |
| 120 to 160 | A zone is without power for 30 s, and returns | 32 to 33 | 57 to 65 | 54 to 56 | 28 to 29 | 41 to 45 |
| 160 to 210 | None | 31 | 41 to 50 | 39 to 41 | 28 | 33 to 37 |
| 210 to 220 | All nodes lose power, and start 1 s later | 34 | 3,508 | 3,502 | 28 | 36 |

Ranges are over periods of 10 s. The zone's loss had a worst second of 101 ms. The data was on a volume that keeps unsynced writes, so the power losses did not test `fsync`.

| Phase | Half / 90% / last machine, s | Limit, s | Why the last was last |
|---|--:|--:|---|
| Seeding | 100 / 104 / 104 | 69: the nodes' cores | No tail |
| Replication | 0 / 4 / 25 | 2 | Two nodes were still receiving moved shards |
| Opening | 5.4 / 5.8 / 7.3 | 2 | A host with 48% steal |
| Verification | 70 / 77 / 78 | 62: the hosts' cores | No tail |

| Median machine under load | Computing / stolen / disk / idle, % | The process, cores | Packets/s | CPU per commit, us |
|---|--:|--:|--:|---|
| Host | 49 / 8 / 0 / 43 | 1.12 of 4 | 26,700 | 55.6: library threads 19.4, flusher 14.3, tokio 12.6, load generator 4.6 |
| Node | 61 / 10 / 3 / 24 | 0.46 of 2 | 20,600 | 12.9 for each replica: commit thread 6.9, WAL 3.6 |

## Answers

1. With a disk for each node, tickets take 1.1 times the probe at the p50, and the median host's p99 is 1.0 to 1.5 times the probe's in periods without a fault or a burst of steal.
   The rest is the cost of small groups: at 34,000 appends/s a node made 1,230 fsyncs and 4,500 device operations a second, and a host handled 1.3 packets for each
   commit. The tunnels and the kernel used more of a node's cores than its process did.
2. Seeding completes with default settings. **It also made the planner move shards for no lasting reason.** It called four of a zone's six nodes lagging, and left the
   two others with 116 shards instead of 85, and with 1.3 and 1.6 GiB of free disk instead of 7. They stayed so. No run on one machine had shown that.
3. The capped disk did not show in the fleet's p99, and its node had caught up within 10 s. The zone's loss raised the p99 by about as much as the probe's.
4. They work. A tunnel passes received bytes on through a local interface, so `Sent MiB/s` is never less than `Received MiB/s` on such machines.
