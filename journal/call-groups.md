# Queued calls as a group, and quiet rooms in an overload

## Problem

A host that has fallen behind should need less CPU for each commit. Its library threads needed as much as ever, 7.3 us against 7.0 on one machine: a database's queued
calls ran one after the other, but each returned its connection and its pages, and took them again. A quiet room also waited for a whole round of the busy ones.

## What a group shares

| Option | Saves, estimated from a profile | |
|---|---|---|
| One SQLite transaction | | `OR ROLLBACK` undoes the earlier calls, so each call's pages would have to be captured anyway |
| Own transactions, and one patch for the group | 10% | Not built: results wait for the group's end, and one refusal concerns several calls |
| **Own transactions and commits, on one bound connection** | 5% | Built |

When a call starts and another is queued behind it, the executor admits that *successor* for up to 100 us in a row. After the commit the connection stays bound, with SQLite's
cache and the lent pages. That happens only if the call has left nothing but unchanged lent pages. A rollback, a miss, a refusal, a new page or a pragma releases the connection as before,
so no failure has a second implementation. The group's commits share a record and a wake-up, as they did. Each has its own sequence number and ticket.

The host's count of queued calls was one counter for all threads. A database now takes it in granules of 64.

At 1,200,000 commits/s a commit cost 15.5 to 17.5 us before, and 12.5 to 13.3 us now ([the runs](host-wake-ups.md#result)). That includes every change of that file. **No run
isolates the group or the granules.**

## Quiet rooms

A lane has two classes. A database with at most 31 calls/s is in the first, as is the task that releases a handler's replies. After 16 tasks of the first class one of the second runs,
so neither starves.

One run, on two idle host cores: 500 rooms get 80,000 commits/s, then 320,000 for 10 s, which is 1.4 times the capacity.

| Seconds of the burst | Admitted calls' p99, ms | Quiet rooms' p50 / p99, ms |
|---|--:|--:|
| 1 and 2 | 360 | 29 / 34 |
| 3 and 4 | 557 | 30 / 47 |
| 5 and 6 | 601 | 35 / 100 |
| 7 to 10 | 256, 253 | 41 / 101, 32 / 49 |
| From 2 s after it | 29 | 28 / 29 |

[The earlier run](queue-delay.md#measured), at 1.2 times the capacity of another machine, had 560 ms, and 81 to 261 ms for quiet rooms. The goal of 500 ms is still missed. At 1.7 times the capacity
of two disturbed cores all rooms had 1 to 1.8 s. There the application's one submitting thread probably fell behind, which admission cannot see.

## A flusher that falls behind

Beyond its capacity a host with 16 cores withheld tickets until the overload ended. At 1,440,000 commits/s for 5 s, four of six runs fell to 550,000 to 770,000 durable commits/s, with a p99 of 3.6 to 6.5 s.
One of three runs did so at 1,200,000/s. The tickets resolved in a burst afterwards.

I blamed connections that a successor holds while its thread has lost its lane, and gave such a task priority. That was wrong: three alternating runs opened 57 to 85 connections without the change and
42 to 49 with it, and both fell behind. The change stays, because it bounds those connections.

A time table of the state, on 12 shared cores, points to the flushers. Each ran for 0.24 of the time and waited for a core for 0.6, beside 27 library threads. The acknowledgement's p99 was 6.9 s
while the nodes were mostly idle, and the flushers' profile had commits but hardly any acknowledgements. A round takes all waiting commits and then reads the sockets once, so a flusher that is
behind stays behind. Nothing slowed the lanes before the backlog's limit.

A lane now sleeps for 1 ms between two tasks while its shard of the inbox is long. That leaves a core to the flusher and bounds its round. The excess waits in the databases' queues, where admission sees it.
`peak.toml --actors 500 --burst 2000@0s+4s --host-threads 12 --host-cores 6` shows the state on a small machine. These runs offered 1,000,000 commits/s on a busy one, whose speed varied by half:

| Pause above | Durable commits/s, thousands | The acknowledgement's p99, ms | Peak backlog, MiB |
|---|---|---|---|
| Never (an earlier commit) | 121, 185, 810, 101 | 6,271, 5,104, 275, 5,583 | 349, 295, 73, 407 |
| 256 commits | 495, 567, 545, 480, 455 | 47, 45, 78, 36, 30 | 4 to 16 |
| **1,024 commits** | 654, 600, 537 | 45, 58, 77 | 8 to 15 |

The pause leaves cores idle, and the one run without it that did not fall behind was the fastest. The large machine has not run it, so its effect at 1,200,000 commits/s is unknown. At 600,000/s a round
finds about 30 commits in a shard. Tickets still took 2 to 3 s in these runs, mostly before their calls, because the benchmark's actors were behind their schedule.

The pause failed on the large machine, and [has been replaced](flusher-rounds.md#tickets-that-wait-until-the-load-ends).
