# Background threads on a node with two cores

## Problem

In [the fleet at full size](full-fleet.md) a node's commit thread ran for 0.27 of the time and waited for a core for 0.59. During a point or a checkpoint the tickets' p50 rose from 70 to 93 ms, and
their p99 threefold, although those threads ran at nice 10. A nice value only limits a share. The kernel still takes their core for busy, so it wakes the commit thread behind the network's
threads on the other one, and a background thread that has been picked keeps its core for milliseconds.

## Options

[`compare_scheduling.py`](../experiments/small-groups/compare_scheduling.py): one node on two cores, 100 connections and 34,000 appends a second. Two processes stand for the network's threads and take 0.8 cores,
and three for background work that wants 1.5. Two runs of 3 s, on Linux 7.3. The machine's other cores and its disk were busy, which probably caused the three p99 above 80 ms.

| Background; the commit path's slice | Acknowledgement p50, ms | p99 | Background's cores |
|---|---|---|---|
| None | 1.9, 2.2 | 3.8, 4.2 | |
| None; 100 us | 2.1, 2.2 | 85, 4.7 | |
| Nice 10, as before | 3.0, 4.8 | 17, 25 | 0.8 |
| Nice 10; 100 us | 2.6, 2.4 | 14, 13 | 0.8 |
| **Nice 10 and `SCHED_BATCH`; 100 us** | 2.3, 2.0 | 20, 6.2 | 0.8 |
| Nice 10, `sched_yield` every 200 us | 2.6, 3.3 | 9.7, 19 | 0.8 |
| The same; 100 us | 2.4, 2.3 | 12, 96 | 0.8 |
| Nice 19 | 2.7, 3.8 | 13, 94 | 0.85 |
| Nice 19; 100 us | 2.1, 2.4 | 9.9, 13 | 0.85 |
| `SCHED_IDLE` | 1.8, 2.0 | 3.6, 8.7 | 0.6 |
| **`SCHED_IDLE`; 100 us** | 2.0, 1.8 | 3.5, 3.2 | 0.6 |

Only `SCHED_IDLE` hides the background work. I had expected nice 19 to come close.

## Starvation

Beside one busy thread, `SCHED_IDLE` gets 0.3% of a core, so a fold of 50 ms would take 17 s while the WAL fills. A job cannot move to another thread, and a thread can leave that policy only with
`RLIMIT_NICE` or `CAP_SYS_NICE`.

- A node that has either uses `SCHED_IDLE`. The systemd unit sets `LimitNICE=+0`. Any other node uses the first bold row.
- A monitor reads the threads' states every 250 ms. If one stays runnable and all together got less than 8% of a core, they run at nice 10 for a second. That also bounds the time for which one can hold a lock.
- `SCHED_IDLE` implies the idle I/O class, which `mq-deadline` serves only when nothing else is in flight, or after 10 s. The threads state their class.
- The archive's threads could start a thread of the general runtime, which inherited nice 10 and could later hold the node's lock. The general runtime now starts it.

## Result

| | With | Without `SCHED_IDLE` and slices |
|---|---|---|
| `peak.toml` with 16 cores for three nodes: ticket p99, ms | 41.9, 33.6, 40.1 | 41.3, 42.4, 40.3 |

That shows neither a gain nor a loss where cores are idle: the p99 followed the disk. On separate machines, one run with this change and the [replies on the WAL's thread](small-groups.md) had the same p50 as before,
because the frame rate decides that. Its effect on the fleet's p99 during a checkpoint was not isolated.

A node still has 60 threads, nearly all asleep, and its general runtime adds one for each task that waits over 0.5 ms for the node's lock. One node of the fleet had 450. That is unchanged.
