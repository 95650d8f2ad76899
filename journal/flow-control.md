# Flow control between hosts and nodes

## Problem

A host sent every record at once, dropped frames when a node's queue was full, and repaired that for each database: a probe after 250 ms,
and then the whole window again. Each repair added load to a node that was already behind. In 0.1.0:

- 20,000 databases at 50,000 commits/s did not recover from a stall of 15 s, although the nodes had carried that rate before it.
- With one node slow and another dead, tickets failed while a quorum was running.
- 160 imports on nodes with 5% of a core failed 48 to 51 times, and the nodes received the data 2.1 to 2.6 times.

The simulator reproduced all three once it charged CPU time and bandwidth (`simulation/tests/simulation/collapses.rs`).

## Design

One numbered request, `GetCredit`, does both jobs. A node answers it after everything that precedes it on the connection, so the answer
returns the credit of those bytes and proves that each earlier request was answered or lost. Nothing is sent twice before that proof.
[Architecture](../docs/internals/architecture.md#flow-control-and-loss) lists the resulting rules.

| Option | Outcome |
|---|---|
| A number on every frame, echoed by every reply frame | Not built. Frames belong to the transport, which the simulator does not run, and replies leave a node in the order of its fsyncs. A request in the same stream needs neither change. |
| The node grants bytes for each class | Reduced to an initial share. A node does not know the round trip, so a grant that fills a path of 100 ms would queue for seconds on a throttled node nearby. The sender measures the rate of the answers instead. |
| A limit that follows the delay | Kept. From 2 to 2,000 MB/s at 25 ms, the unit test's sender uses over 90% of the node's rate, and the round trip stays below 350 ms, or 75 ms from 200 MB/s. |
| A connection for each class | Not built. The records of one database change class, and must stay in order. Opens wait behind the bulk data in flight, which is about one more round trip. |
| A credit class for opens and reads | Not built. An open has one request in flight, and reads have their own window and connection. |
| Tell a slow node which shards it missed | One `Sync` for each database instead. A notice for a shard would start a comparison of all of its logs, which is the work of the repair stream. |
| Credit between nodes | Not built. A receiver already admits copies by size, and a source reads a slice only when the connection has taken the last. |

## Failures on the way

- **Periodic requests are load too.** With credit for records in place, the simulated imports still failed. One node had received 2,599
  `GetMap` and 618 `GetCredit` for 83 `Append`: each stalled host asked for the map twice a second, and its open queued behind those.
  Gating the map requests alone moved the queue to the reports of silent nodes (6,923 of them). Both now wait while a node has an old
  request unanswered, which left 371 and none.
- A caller that awaited a request of the same instant as the last `GetCredit` sent a second one. Waiting for the first answer cut them from
  7,101 to 4,773 for 3,500 records. The 160 simulated imports then end after 131 s with 1.06 times the data; 8 at a time take 111 s.
- A wait for credit first counted towards `durability_timeout`, so a node that made steady progress stopped databases at the end of the line.
- That exemption first covered only a record's first send. On a busy machine, some tickets of 20,000 databases still failed 30 s after a stall
  began. A simulated reconnection with a long exchange of heads failed 12,978 of 13,632 tickets, and none once that wait was exempt too.
- A replica that copied on every `Sync` fetched records that were still on their way from the host. It now copies only durable ones.
- Those exemptions had no bound. Each later record that waited for a refusing node's credit excused the whole stall again. Once a node has refused or lost a record, or lags, they now add at most one `durability_timeout`.
  That bound for every node failed the tickets of the long exchange above.
- A restarting node told a host once that it could not vote, and left later requests for its head unanswered. The host reported it as silent, and `status` counted all of its
  shards as unavailable. Each `Sync` is now refused, and a refusal counts as an answer.
- The chunks of a large commit shared its buffer, so one chunk in the queue of a silent node kept all of it, uncharged. Each is now copied once. Copying when a link becomes silent
  would miss the frame that is being written. The cost of that copy is not measured.
- A query was repeated every second to a node that had not answered. It now waits for the same proof as the requests for the map.

The deliberate bugs `SendWithoutCredit`, `ExchangeBeforeSettlement`, `IgnoreLostReply` and `WithholdFromQuorum` each remove one rule, and
the simulator finds each.

## Measured

These are real processes on a machine with a load of 60 to 190 on 32 cores, one run each, so only large differences mean anything.

| Case | 0.1.0 | With credit |
|---|---|---|
| 20,000 databases at 50,000 commits/s, after a stall of 15 s | No commit resolved for 20 s, and 6,485 tickets failed | Drained within 5 s; no failure |
| One node at 4 to 7% of a core, and then another killed | Over a million tickets failed | None failed; they waited up to 36 s for the slow node's copies |
| 160 imports on nodes with 5% of a core | 130 failed | None failed, with [ordered handshakes](overdue-copies.md#handshakes); 122 s |
| One database, 500 values of 256 KiB per second offered, 25 ms | 274 per second, p99 2,369 ms | 464 per second, p99 162 ms |

In three earlier runs of the first case the host got about one of its three cores, and did not keep up with the load. In the last case the
old limit was a window of 2 MiB for each round trip. The run also includes two changes whose own gain is unmeasured: a large payload is
shared by the three frames instead of copied, and frames from 96 KiB on are encrypted by the background threads. That takes the largest
cost off a flusher thread without moving databases between threads, which would have to keep their records in order across connections.
