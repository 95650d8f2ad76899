# How many frames a node asks for

## Problem

At [full size](full-fleet.md) with arbitrary placement, tickets had a p50 of 70 ms beside a probe of 32. A node asked its hosts for 10,000 frames/s whatever they cost. The process used
half a core, and the tunnel nearly twice that. The commit thread was running or waiting for a core 86% of the time.

## The rig

The question needs the packets of a full-size node, but not 180 such nodes: 12 nodes of 2 cores, and 100 host processes with 133 rooms of 1 MiB each, on 50 machines of one core.
It has no archive, and costs a tenth of the full size. Its hosts are short of CPU, so only the p50 and the median host's p99 say something about the nodes.

## Fixed intervals

One run of 150 s, in which a file changed the interval every 10 s. The nodes had 2 to 14% steal. Latencies are in ms, for two periods of 5 s each.

| Frame interval, ms | Frames/s | Node idle, % | Commit thread: running + in the run queue | Ticket p50 | Median host's p99 | Probe p50 |
|---|--:|--:|--:|--:|--:|--:|
| For 10,000/s: about 6 | 9,200 | 20 | 0.32 + 0.53 | 59, 60 | 107, 111 | 33 |
| 4 | 10,400 | 19 | 0.32 + 0.55 | 64, 62 | 117, 113 | 33 |
| 7 | 8,200 | 19 | 0.30 + 0.54 | 58, 57 | 103, 103 | 33 |
| 10 | 7,100 | 27 | 0.31 + 0.53 | 48, 49 | 86, 80 | 31 |
| 14 | 5,600 | 33 | 0.31 + 0.44 | 44, 42 | 80, 66 | 30 |
| 20 | 4,400 | 41 | 0.29 + 0.30 | 43, 43 | 62, 64 | 29 |
| 28 | 3,300 | 42 | 0.25 + 0.26 | 47, 47 | 69, 68 | 29 |

I had suspected the interval between group commits. With frames 14 ms apart, 0.5 ms gave a p50 of 43 to 44 and 5 ms one of 47 to 49, against 42 to 44 by default. It stays.
I had also suspected TCP's own acknowledgements, but they are under a tenth of the segments that a node receives.

## Options

| Option | Result |
|---|---|
| A lower fixed target | Adds up to 6 ms to the p50 wherever frames are cheap, as on nodes with spare cores |
| A target in proportion to the cores | The same on a small node with a real network, and no help for a large one with steal |
| Hosts follow the delay of their acknowledgements | Not built. It would count a slow fsync and a varying round trip as a queue, and delay a single host too. |
| Send to two replicas promptly and to the third late | Not built. By arithmetic it saves 2.4 ms, and a ticket would wait for the slower of two nodes. |
| **The target follows the reading thread's time in the run queue** | Chosen. It falls from 10,000/s at 15% to 4,000/s at 35%. That time includes the cost outside the process. |

## Result

One run on the rig, in which the fixed and the following target alternated every 15 s, three times each. The figures are those of the last 10 s of each, in periods of 5 s.

| Target | Frames/s | Node idle / steal, % | Ticket p50 | Median host's p99 | Probe p50 |
|---|--:|--:|--:|--:|--:|
| Fixed | 10,100 to 10,200 | 14 to 17 / 15 to 16 | 61 to 64 | 118 to 164 | 35 to 37 |
| Following | 4,600 to 5,100 | 28 to 33 / 6 to 9 | 44 to 47 | 70 to 124 | 31 to 33 |

That is 1.4 times the probe instead of 1.8. No ticket failed. Two hosts shared a machine without idle time, and fell up to 100 s behind with their arrivals under both targets,
so the p99 of all tickets was over 20 s for most of the run.

## The limit

With a frame every 20 ms, a commit waits 10 ms on average for its frame, which is a third of the probe's whole time. So on these machines arbitrary placement cannot come within
1.25 times the probe. That takes fewer senders for each node, which is [affine placement](placement.md), or cheaper packets.
