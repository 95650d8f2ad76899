# Scale runs

These are the first runs, with arbitrary placement; [placement](placement.md) continues from them.
The builds were 4315668 (the first runs and the full-size run) and a4ce821
(the others), each with the benchmark's changes. From the 60 s runs on, the start timeout also doubled.

## Verifying the databases of a lost host

A lost host takes its record of outcomes with it.

- A record of every ticket, sent before the next one is counted, would add a message for each transaction. Chaos runs do that
  at low rates.
- The commit count at the next open does not identify the last surviving arrival: a write that changes no byte is no commit.
- Chosen: hosts report each actor's latest durable arrival once a second. Verification searches the prefixes of the later
  arrivals, and starts at the one that the commit count suggests. A wrong count costs time and changes no result.

Tickets of the last second before the loss are therefore not required to survive.

## What failed

- The first run of 10 hosts on 15 nodes had a p99 of 2.7 s, and 3 of 1,948 opens failed after 30 s. The start record had a
  fixed timeout of 3 s, so an open never completed while replies took longer. It now doubles. No ticket failed.
- The first seeding of 100 hosts ended after 50 s, when two nodes did not answer a promise within 30 s. 3,200 imports ran at
  once, and one of those nodes had no idle CPU in the next attempt. Later runs used timeouts of 180 s. Nothing slows imports
  down for a saturated node's other requests, which share the connection with them.

## Wrong guesses

- Nodes in proportion were expected to keep one host's latency. They do not: one host alone has a p99 of 34 ms on 3 nodes and
  47 ms on 30, because its frames shrink.
- A tenth of the rate was expected to leave 144 nodes mostly idle. Two sampled nodes were 70% and 80% busy. A transaction cost
  104 us per replica, against 14.5 us with 10 hosts at the full rate and `frame_delay = "4ms"`.

## Results

Nodes had 2 cores. Ticket latency in milliseconds, at the full rate:

| Hosts | Nodes | `frame_delay` | p50 | p99 | p99.9 |
|--:|--:|--:|--:|--:|--:|
| 1 | 3 | 500 us | 28.8 | 34.3 | 42.5 |
| 1 | 30 | 500 us | 32.3 | 46.7 | 58.0 |
| 10 | 15 | 500 us | 50.2 | 135.7 | 331.0 |
| 10 | 15 | 4 ms | 32.9 | 46.2 | 58.4 |
| 10 | 30 | 500 us | 36.7 | 59.2 | 72.7 |
| 100 | 150 | 30 ms | 85.6 | 145.2 | 171.3 |

## Format 2 with 100 hosts

Two runs of 100 hosts on separate machines were started. The reports of both were lost before they were copied, so what follows was seen while they ran, and there is no latency figure.

- At `597c554` the fleet collapsed. A node that was slow for 0.5 s was declared silent by all its hosts. Their reconnects, the gaps from their dropped queues and the catch-up of those gaps
  overloaded it further, and the overload did not end.
- With `1ec2aaa` the fleet was stable. That commit [delays the replacement of a connection after repeated silences](silent-connections.md), limits a node's handshakes, halves its target
  frame rate to 10,000/s, and lengthens a sender's frame interval when TCP's round trip grows. The changes have no separate figures. The repair of a lost node with 25,000 databases began about 33 s
  after the loss, and took about 35 s.

The wrong guess was that racing a new connection against a silent one is always harmless. It is for one host.

## What grows with the hosts

`experiments/fleet/measure_growth.py target/release HOST_COUNT arbitrary` runs 12 nodes on 16 cores and the hosts on the other 16, with 24 tiny rooms
and 6 commits/s for each host, and 25 ms injected. The machine was shared with other work. One run each; the figures are those of the median node unless
stated. No ticket failed, and every database was verified.

| | 10 hosts | 100 hosts | 500 hosts |
|---|--:|--:|--:|
| Keys | P-384 | P-384 | P-256 |
| Steady: connections | 56 | 415 | 2,009 |
| Steady: RSS, MiB | 29 | 60 | 171 |
| Steady: CPU, cores | 0.04 | 0.15 | 0.42 |
| Steady: CPU of the controller's leader, cores | 0.05 | 0.16 | 0.43 |
| Steady: frames/s | 46 | 296 | 1,350 |
| Steady: network, KB/s | 14 | 82 | 368 |
| A zone returns: seconds until `wait-ready` | 5.1 | 6.1 | 9.1 |
| A zone returns: handshakes of the busiest node | 83 | 449 | 2,049 |
| A zone returns: CPU of the busiest node, s | 0.8 | 2.9 | 6.8 |
| A node is added, in 154 versions of the map: network, MB | 1.1 | 3.0 | 11.5 |
| Ticket p99 of the run, ms | 38 | 39 | 87 |
| Ticket p99 of the 5 s in which the zone returns, ms | 70 | 93 | 859 |

No resource grows faster than the load. A node has four connections for each host, two for each flusher thread, and a returning node makes one handshake
for each. **The latency at a zone's return does grow**, and is not fixed. Its cause was not isolated: the 8,000 handshakes ran on the cores of the surviving nodes,
and of the hosts.

### 1,000 hosts collapsed on P-384

The first run of 1,000 hosts ended while seeding, because no quorum answered within `open_timeout`. With timeouts of 120 s it had not recovered after 100 s.
The nodes had accepted 520,000 connections where 48,000 were needed, and did not answer `/metrics`. About half of their CPU was P-384 arithmetic: that is the default of
`rcgen`'s `KeyPair::generate`. The limit of 500 handshakes per second protects a node only if it can compute that many, and these nodes had 1.3 cores each.

New credentials have P-256 keys. With them the same start completed within 26 s, in which the sampled node made 4,313 handshakes for 4,021 connections and used
14 s of CPU, seeding included. The run then ended at the machine's limit of 32,768 process ids, which the hosts' threads exhausted while they opened their rooms.
So there is no steady figure for 1,000 hosts.

The limit is still a fixed rate. A node with a P-384 authority, or with far less than a core, can collapse in the same way. Admitting handshakes by their measured
CPU time was not built.
