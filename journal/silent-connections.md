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

## Copies

Heartbeats do not show a peer whose disk hangs, and a large copy may take long to start. So a node that waits for a copy asks that peer for
its map version every 100 ms, which passes through the peer's commit loop. After 300 ms without any reply the copy moves, without a backoff,
but only if another member is not silent too. This was also the cause of slow opens beside a silent node: the lagging replica had asked it.

## Frame rate

A node measures its total frame rate every 100 ms and scales the interval that it advertises, towards 20,000 frames/s. That target comes from
a fleet of 100 hosts in which 19,000 to 21,000 packets/s on a node were healthy and 42,000 were not. Dividing by the number of connections
would be simpler, but would delay a few busy hosts for many idle ones. The controller is tested alone and on one connection, and has not
run in a fleet.
