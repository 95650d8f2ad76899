# The fleet at full size

## Questions

[A tenth of the fleet](small-fleet.md) had a tenth of the connections, and no archive. Only the full size answers these.

1. With 100 senders for each node and 180 connections for each host, how far are tickets from the bare probe, with each placement? Where does the rest go?
2. Does seeding complete with default settings, without needless moves, beside the archive's first copy?
3. What do a slow node, a destroyed node, ten destroyed hosts, a zone's loss and a power loss of all nodes cost? [`fcdbd0b`](time-table-fcdbd0b.md) stopped for 34 s in the zone's loss.
4. Do 180 nodes complete a consistent point each minute, when one pause has to reach all of them?
5. Which rate do these machines hold, and what saturates first?

## The run

`706faa0` with default settings: 100 hosts of 4 cores, 180 nodes of 2, 4,096 shards, 25 ms injected, and 200,000 databases of 5 MiB under `fleet.toml`. The bucket was
a distributed MinIO without parity on 48 more machines of 2 cores. All traffic went through user-space tunnels on the machines' own cores. This is **one run, with 15% steal
on the median node and up to 55%**, so it shows where to look and decides no latency. It cost 450 core-hours.

**None of 1.12 billion tickets failed, and all 200,000 databases passed verification.** 229,970 calls were refused and retried, in and outside of the overload at the end.
The data was on a volume that keeps unsynced writes, so the power losses did not test `fsync`.

Latencies are in ms, and ranges are over periods of 10 s. Placement is arbitrary, at 2.03 million commits/s.

| Seconds | Event | Ticket p50 | p99 | Median host's p99 | Probe p50 | Probe p99 |
|---|---|--:|--:|--:|--:|--:|
| 0 to 80 | None; one point, and moves that the planner started | 71 to 93 | 335 to 1,094 | 167 to 622 | 32 to 33 | 75 to 95 |
| 80 to 120 | One disk has 50 operations/s and 4 MiB/s for 25 s | 74 to 81 | 312 to 399 | 244 to 332 | 33 | 79 to 90 |
| 140 to 250 | That node is destroyed, and repaired | 67 to 82 | 235 to 641 | 197 to 526 | 31 to 32 | 70 to 94 |
| 250 to 290 | Ten hosts are destroyed | 71 to 106 | 222 to 587 | 176 to 419 | 32 to 37 | 71 to 86 |
| 300 to 330 | A zone is without power | 81 to 93 | 643 to 845 | 569 to 834 | 34 to 35 | 137 to 153 |
| 330 to 350 | It returns | 78 to 133 | 819 to 1,717 | 775 to 1,678 | 32 | 77 to 80 |
| 350 to 390 | None, and no moves | 65 to 72 | 186 to 278 | 135 to 188 | 32 | 67 to 75 |
| 390 to 410 | All nodes lose power, and start again at once | 75 to 2,259 | 7,594 to 9,003 | 7,586 to 8,946 | 30 to 33 | 62 to 68 |
| 450 to 470 | 3.1 million commits/s | 85 to 87 | 678 to 766 | 498 to 563 | 33 | 65 to 67 |
| 470 to 490 | 4.4, then 5.5 million offered; 4.3 and 5.0 completed | 113 to 193 | 16,261 to 21,463 | 305 to 8,471 | 32 to 34 | 70 to 74 |
| Second run, 40 s | **Affine**, 90 hosts, 1.82 million/s, 1% checked | 30 to 31 | 56 to 76 | 38 to 46 | 28 | 38 to 43 |

The slowest ticket took 62.7 s, before any fault, on a host that was behind with its calls.

| A ticket's phase, affine; arbitrary in seconds 360 to 370 | p50, affine | p99, affine | p99, arbitrary |
|---|--:|--:|--:|
| Arrival to call | 0.3 | 4.8 | 10.7 |
| Queue | 0.4 | 6.8 | 17.1 |
| Until written to sockets | 0.8 | 5.3 | 44.2 |
| Acknowledgement | 28.9 | 51.8 | 144 |
| All tickets | 30.3 | 64.0 | 196 |
| The limit: the bare probe | 27.9 | 40.8 | 69.1 |

| Phase | Half / 90% / last machine, s | Limit, s | Why the last was last |
|---|--:|--:|---|
| Seeding | 123 / 127 / 153 | 87: the nodes' cores | A host with 35% steal |
| Replication | 0 / 74 / over 120 | 26 | Nodes that were receiving moved shards |
| Opening | 6.4 / 7.8 / 10.5 | 3.3 | Hosts with 53 to 59% steal |
| The archive's first copy | 570 in all | Not measured | A bucket that refused requests, then a few slow nodes |
| Verification, 90 hosts | 99 / 117 / 141 | 87: the hosts' cores | Slower hosts, with 7 to 15% idle |

| Median machine under load | Computing / stolen / disk / idle, % | The process, cores | Packets/s | Its busiest thread: running + in the run queue |
|---|--:|--:|--:|---|
| Host, arbitrary | 63 / 5 / 0 / 29 | 1.48 of 4 | 33,300 | Flusher: 0.49 + 0.34 |
| Host, affine | 46 / 6 / 0 / 46 | 1.20 of 4 | 15,100 | Flusher: 0.29 + 0.18 |
| Node, arbitrary | 71 / 15 / 1 / 12 | 0.50 of 2 | 25,900 | Commit thread: 0.27 + 0.59 |
| Node, affine | 45 / 6 / 4 / 41 | 0.41 of 2 | 9,200 | Commit thread: 0.22 + 0.25 |

## Answers

1. Affine tickets take 1.09 times the probe at the p50, and the median host's p99 is 1.3 times its probe's. **Arbitrary tickets take 2.1 to 2.2 times the probe, no better than with `fcdbd0b`.**
   The tunnels took about 0.9 of a node's two cores, at a higher priority, and the commit thread waited for the rest. A fixed target of 10,000 frames/s was too many for such a node;
   see [frame pacing](frame-pacing.md). Checkpoints and the archive competed with that thread as equals, and raised the p50 to 93 ms while they ran.
2. It completes. **But the planner called 41 nodes lagging and raised the map's version by 5,976**, which took longer to settle than the seeding. It went on under load, with the same few nodes.
3. No ticket failed. The node was declared dead after 32 s, and its repair took about 85 s. The rooms of the lost hosts were open 1.4 to 2.5 s after the benchmark's detection.
   The zone's loss had a worst second with a p99 of 3.1 s, and its return one of 2.5 s; single tickets took 8 s. The target is 1 s. After the power loss, commits resumed in 3 to 7 s.
4. **No: one of eight points under load was consistent, and the newest became 482 s old.** The pause was not the problem. In each point 15 to 101 shards failed, because a member was
   moving, lagging or too slow for the 45 s, and a point needs all 4,096.
5. 3.1 million commits/s. Above that, some hosts fell 20 s behind while a fifth of their cores was idle. Inferred: their one flusher thread was saturated, and paused their calls.

## What went wrong in the method

- MinIO divides `MINIO_API_REQUESTS_MAX` among its servers, so 200 allowed each of 48 about four requests. A rehearsal with two servers had not shown that. It was restarted with 20,000
  during the first copy. That, the moves and the wait for a first consistent point kept the machines waiting for seven minutes, a quarter of the run's cost.
- `pagegate status` and `pagegate history` ran every 20 s beside the load.
