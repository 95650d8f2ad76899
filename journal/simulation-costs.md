# Work takes time in the simulator

## Problem

A million seeds passed while real clusters collapsed beside a running quorum: after a stall of 15 s, beside a slow node that had lagged, and in
imports to slow nodes. The simulator could not see any of it. A message cost no time, a link had no bandwidth and no queue, every node had a zone
of its own, and progress was checked only after all faults and all load had ended.

## Options

| Option | Result |
|---|---|
| Charge the measured CPU time or instructions of each call | Not built. It would find quadratic scans, but a seed would depend on the compiler and the machine. |
| Add costs to every seed | Not built. Each recorded seed would become another run, and TCP never reorders or duplicates, which the safety seeds need. |
| Simulate the real rates | Not built. One case has 3.75 million commits, and the oracle keeps a page for each. |
| **A cost model that a profile selects, on machines with `1 / scale` of the throughput** | Chosen. Timeouts and round trips are real. Rates, buffers and settings in bytes are divided, so the same share of each resource is used. |

Without a cost model the simulator is unchanged: seeds 0 to 299 had the digest `6827f35f621cb60b` before and after.

Production code runs at the start of its interval, and its CPU is then busy for a time that follows from frames, messages and bytes. The constants
are rounded from profiles of real runs: 1.35 us for a node's message, 3.5 us for a commit on a flusher thread, 600 MB/s for a core.

## What it shows

At `721e771`. Each scenario has a control that passes, and takes 0.3 to 4 s of CPU in the `test` profile.

| Case | Real cluster | Simulated | Control |
|---|---|---|---|
| A stall of 15 s at 50,000 commits/s | Recovers with 10,000 rooms, collapses with 20,000 | Recovers with 30,000 after 10 s; with 40,000 no new ticket resolves in the next 18 s | 10,000 rooms |
| A slow node has lagged, and a second dies | p50 of 5 to 6.5 s after 70 s | p50 of 2.9 s after 30 s, and not falling | Without the lag: p50 0.12 s (real: 0.3 s) |
| A second failure during a catch-up | 10.6 s with 20,000 rooms | 1.7 s with 6,000, which are not scaled | 200 rooms: 27 ms |
| A starved node copies its databases | Incomplete, with 5 to 6 times the traffic | Incomplete after 120 s, with 2.2 times | 1.01 times, in 5.0 s (real: 1.01, 5.3 s) |
| 160 imports into slow nodes | 48 to 51 fail at `open_timeout` | An open fails at `open_timeout` | 8 at a time: 103 s (real: 70 s) |
| A lagging member, and then a zone's loss | Tickets wait 18 to 22 s | Tickets wait for all of the 15 s that the run lasts | Relieved: at most 0.23 s |

The collapse after a stall needs two to four times the real number of rooms, so a resend probably costs more than the model's 0.4 us. The model
decides whether a design can collapse, and not where.

## Wrong guesses

- **A stall of the WAL in place of a stall of requests.** The nodes then still read their sockets, no queue overflows, and nothing is resent.
- **Replies that leave as soon as they exist.** 24 imports then passed. In a real node one task reads and writes each connection, so an
  acknowledgement or a heartbeat waits for a round of all connections. The processor now serves connections in turn, and the scenario has all 160.
  Both were changed together, with a slower throttle.
- **Scaling the number of rooms.** A limit such as 64 copies for each round trip does not scale. That scenario keeps 6,000 rooms, and took 42 s
  until the checks that visit every database ran on a sample of the events; it then took 3 s.
- One of the first 500 seeds under load never healed. The stand-in for the transport dropped a silent connection's queue, and did not replace the
  connection as the real one did.

## The planner

The random controller stays in the safety seeds, because safety must hold for any sequence of replacements, and it makes far more of them than the
planner would. The seeds of `--load` and the scenarios of `gray_nodes.rs` run the production planner in one node's ticks, with polls that take the
time of links and CPUs. Raft is reduced to one history of maps and an election after 1.2 s.

A seed under load has one fault: a slow CPU, disk or link, a lossy link, a one-way partition or firewall, a pause, a stall, a crash, a power loss or
an emptied disk, on a node or a zone, often during a move. No ticket may fail or wait over 1 s, and the p99 must return to within 10 ms of the earlier
one under the same load. Such a seed costs five times as much as a safety seed.

These seeds are gentle: with one fault, the other two members hide most defects. Of 100, the deliberate bug `JointBeforeLearnerCopy` fails 17, and
`WithholdFromQuorum` and `ResolveAtOneAck` none. The directed scenarios, which add a second failure, are the stronger check of recovery.

## Fresh seeds

104,000 safety seeds and 7,800 under load ran on four builds between `635718e` and `ea9c697`. None lost a commit or failed a ticket, and four failed a check.

| Seed | Cause | State |
|---|---|---|
| 3033536 and 3071520 | A host sealed a record for which no node was ready, so the oracle never saw it. The second has the same message, and was not traced. | Fixed by `cde7a94` |
| 3039277 at `635718e` | A dead process's announcement arrived after its rolled-back node had recovered. That node then counted as lost beside a second rollback, and the shard waited for an operator. | [Fixed](bugs/late-announcement.md) |
| 51704 with `--load` at `ea9c697` | A joint epoch began just after a staying member had become slow. The joining node's log followed that member's, so the new set had no quorum, and tickets waited 1.3 s. | [Fixed](slow-members.md#sources) |

## Not modelled

The cost of one call beyond its messages and bytes, so a quadratic status or checkpoint is free. A node's second core, its partitions' locks, and the
competition of jobs with commits for a core or a disk. The pacing of copies in the server, a host's second connection, TLS handshakes and memory.
