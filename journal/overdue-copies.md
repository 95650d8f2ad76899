# Overdue copies and derived timeouts

[Requests with credit](copy-stream.md) have since replaced the suspended copies and their cancellation. The rules for silence remain.

## Problem

A node that shared its core with 100 busy loops received 5.1 to 6.0 times the bytes of the 60 databases that it copied, and was incomplete
after 75 s. It read its sockets late, took the sources for silent after 400 ms, asked other peers, and dropped the parts that then arrived.
Links had the same flaw: 500 ms of silence dropped the queue of a connection that was still working.

## Options

| Option | Outcome |
|---|---|
| Longer timeouts | Rejected. Any constant is too short for some node, and a dead source then delays every repair. |
| Never leave a source while its connection is open | Rejected. A paused source would hold its copies for as long as the pause lasts. |
| Ask another peer, but keep the parts | Kept. If the first source continues, the copy with more parts goes on and the other is cancelled. |
| Count unread input as progress | Kept. Before each tick the node asks each link whether bytes wait in the socket, so its own pauses make no peer silent. |
| Leave a source only while another peer answers | Kept. If all peers seem silent, the cause is probably local. |
| Derive the timeouts from round trips | Kept, in one type, `RoundTrip`: for a link's silence, the pings of sources and requests for credit. A sample counts as at most twice the timeout, so one pause changes little. |

In the simulator, the slow node now receives 1.02 times the data, and is complete after 59 s. The real node received 1.06 times the data and was
complete after 54 s, where 0.1.0 received 4.7 times the data on the same machine (one run each). The deliberate bug `DiscardOverdueCopy`
restores the old behaviour.

## Opens

An attempt of an open cannot outlive the timeout that its generation encodes, because exports rely on it. A late promise therefore cannot
count. Instead, an attempt whose `Prepare` two connected nodes have not reached is followed by one of 24 s, without those of 6 and 12 s. Once its
promises arrive, the start record gets four times their duration, and at least 3 s. A log that cannot be copied is thus left as early as
before if the nodes were only paused.

## Handshakes

With credit in place, 14 of 160 real imports on throttled nodes still failed, in each of two runs. Ten of the second run's errors named a reset
connection: the node refused a handshake that had waited 3 s, and the client went to the end of the queue. Connected hosts also kept
that queue full, I infer, by replacing connections that were only slow. The node now lets a handshake wait for as long as any client does, and a
handshake of over 500 ms delays the first replacement by four times its duration. The next run had no failure, and 1.12 times the
data in traffic. I did not measure the two changes separately.

## A side effect

The planner took a lagging member for one that gains whenever the highest remaining work of the last two intervals was below that of the
earlier ones. With fewer discarded copies that number hovered between 55 and 78, and chance delayed the detection to 76 s. A gain must now
exceed the work that those intervals added.

## What remains

The reads of pages, the reports of silent nodes and the comparison of logs keep timeouts of their own.
