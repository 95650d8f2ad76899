# Silent connections and silent peers

## Problem

After a partition, a connection with unacknowledged data stays silent until TCP's next retransmission, whose interval has doubled all along.
Separately, a copy from a peer that had gone silent waited for a timeout that had doubled with unrelated failures, up to 16 s.

## Connections

| Option | Result |
|---|---|
| A short `TCP_USER_TIMEOUT` | Not built. It also ends the connection to a node that is paused or does not read, and misses a proxy that stops forwarding. |
| Heartbeats at a fixed rate | Not built. A node with 4,000 connections would send 40,000 frames/s while idle. |
| Close after 500 ms of silence | Not built. Under congestion each reconnect would add a message for every open database. |
| Heartbeats only while a reply is owed; after 500 ms of silence, race a new connection against the old one | Kept. |

The dialer sends a new SYN every 250 ms, because a SYN has the same backoff. That also covers a name whose first address drops packets. A
TLS handshake that hangs is repeated only every 5 s: the kernel of a paused node accepts every connection, and the node would have to
answer them all when it resumes. The queue is dropped at the silence, so a paused node does not get it later and catches up from its peers.

Seconds from the end of a partition to the waiting ticket, with 25 ms between two network namespaces, one run each:

| Partition | 15 s | 7 s | 4 s |
|---|---|---|---|
| Release 0.1.0 | 12.72 | 2.04 | 6.54 |
| Now | 0.25 | 0.07 | 0.09 |

## Repeated silences

With 100 hosts, a node that was slow for half a second was declared silent by all of them, and their handshakes, gaps and catch-up kept it
slow. So a replacement waits if silences repeat: 250 ms, doubling to 8 s. That also delayed the end of a repeated partition, and no test saw it.

| Option | Result |
|---|---|
| No delay | The overload above. |
| A delay after every repeated silence | Commits resumed after 0.1 to 0.3 s for five partitions, and after 0.7, 3.1 and 3.0 s for the next three. |
| End the delay while `TCP_INFO` shows retransmissions | Not built. It misses a request that was acknowledged and whose reply was lost, and a congested path retransmits too. |
| Each link probes with a SYN | Not built. A node with 1,600 connections would receive 6,400 probes/s while it is overloaded. |
| **One probe for each host and address. The delay ends when a SYN is answered after one was not.** | 0.13 to 0.31 s for all eight partitions. |

These are from `experiments/link-faults`, `partitions`: 4 s without a route in every 8 s, at 1,200 commits/s and 25 ms, one run each. The kernel of a
slow node answers every SYN, so its delay stays. In `pauses`, ten hosts commit while one node stops for 1 s in every 2 s. From the third pause to the twelfth
it made 2 handshakes, with and without the probe. The probe has not run with 100 hosts.

A node starts 500 handshakes per second after the first 128. By calculation, a partition that cuts every node from more than about 450 connections
therefore takes over 1 s to end for the last of them.

## Copies

Heartbeats do not show a peer whose disk hangs, and a large copy may take long to start. So a node that waits for a copy asks that peer for
its map version every 100 ms, which passes through the peer's commit loop. After 300 ms without any reply the copy moves, without a backoff,
but only if another member is not silent too. This was also the cause of slow opens beside a silent node: the lagging replica had asked it.

In `second-member`, a node returns after 10 s at 45,000 commits/s, and another is paused as soon as `status` shows the catch-up. Every ticket of a
lagging database then waits for its copy from the survivor. The longest waited 984, 750 and 540 ms in three runs, at load averages of 60 to 110 on 32
cores, and none failed. Release 0.1.0 took 13.8 s when a zone lost power during a catch-up on separate machines.

## Frame rate

A node measures its total frame rate every 100 ms and scales the interval that it advertises, towards 20,000 frames/s. That target comes from
a fleet of 100 hosts in which 19,000 to 21,000 packets/s on a node were healthy and 42,000 were not. Dividing by the number of connections
would be simpler, but would delay a few busy hosts for many idle ones. The controller is tested alone and on one connection, and has not
run in a fleet.
