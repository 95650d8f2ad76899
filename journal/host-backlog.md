# Bounding the backlog, send queues included

## Problem

The host limit covers commits and send queues. Quiet databases must commit while busy ones have
filled it, and a full backlog must still be sendable, or it never drains.

## First attempt: count the queues afterwards

Admission checked commits only, and each flusher reported its queues after it had filled them. With
a limit of 4,194,304 bytes, 16 databases and a 5 s stall, the peak was 4.7 to 6.07 MB in six of six
runs on two cores. On all cores one run stayed at 3.67 MB, which hid the bug. Resends could also
take the reserve of the quiet databases.

## Chosen: charge a frame before it is queued

| User | May raise the total to |
|---|---|
| Busy databases | 7/8 of the limit |
| Long send queues | 7/8 of the limit, with queues alone at most 1/2 |
| Quiet databases | the limit, with commits alone at most 15/16 |
| Short or empty send queues | the limit |

A frame without budget is dropped, and the protocol resends it. Frames and chunks shrink with small
limits so that they fit the last sixteenth. The same stall test then passed three of three runs on
two cores. The cost is one lock of the host's counter for each frame, not for each commit.

A commit takes only its own database's lock while it fits the granule that the database holds. The
idle tracker returns unused granules, so a database whose backlog is often empty does not touch the
host's counter twice for each commit.

## Who is quiet

A database was quiet while its backlog was within an equal share of the reserve, 32 KiB with 2,000 databases. A stall of 25 s at a tenth of the scale
(`peak.toml --actors 220 --quiet-actors 20`, `host_backlog_mib=102`, `backlog_policy=refuse`) refused one of 20 rooms that commit once a second, while the reserve
was almost unused: the busy databases count in the shares, but never use theirs.

A database may now hold three shares while half of the reserve is free. In the worst case the others are left with about half a share each. The next run refused 747
arrivals of busy rooms and none of quiet ones. Copy operations had also shrunk the patches by then, so that run does not isolate the change; a unit test does.
