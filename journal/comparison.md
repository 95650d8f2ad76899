# Summaries, and the comparison of logs

A restart now begins with [digests](digests.md), and lists pages only of the logs that differ.

## Problem

A summary listed every name that a shard had ever had, in one message. At 320,000 deleted names it exceeded the frame limit, was dropped,
and the shard never restarted. The same message went to each peer every 5 s. Separately, a host declares its last commits durable a
second after them, so those of a host that died were never folded.

## Restart: pages

| Option | Result |
|---|---|
| One snapshot, sent as many frames | The retry every 250 ms would rebuild about 20 MB under the node's lock. |
| Pages of 2,048 logs, each requested after the last | Kept. A retry costs one page. |

Pages are not one snapshot, and need not be: the argument for a restart is about each log, as of any time after the announcement's fsync.
All pages must agree in everything else, or the summary begins again. A test with 50 ms for each message restarts a shard of 320,000 deleted
names and repairs an empty disk in under 50 s. That also needed a tick that no longer visits every lagging log, and a smaller estimate for
the copy of a log without pages: at 2 MiB each, only 64 were in flight.

On real processes, release 0.1.0 created and deleted 320,000 names in one shard, beside one live database, and was restarted. The second
run used the development profile, at a load average above 100 on 32 cores:

| | 256 shards, when the pages were written | 1 shard, with the new storage engine and learners |
|---|---|---|
| Release 0.1.0, 20 s after its restart | 1 shard unavailable | 1 shard unavailable |
| Upgrade, until `wait-ready` succeeds | 7.1 s | 12.8 s |
| Restart of all three nodes | 4.3 s | 14.8 s |
| Repair of a node from an empty directory | 21.1 s | 55.5 s |

With paced copies, in the release profile, on 256 shards and at load averages of 70 to 110, the upgrade took 10.2 s, a restart of all nodes 6.2 s and a
repair 57.3 s. A cluster that had created the names itself restarted in 10.9 s, and was repaired in 29.3 s.

Each time the live database kept its row, and every node ended with 320,001 logs.

## Comparison: only what has changed

| Option | Result |
|---|---|
| A digest of the shard, or of ranges | Under load a busy log differs at every instant, so every range with one differs. It also scans all logs. |
| Only logs that have gone idle | A replica that is cut off from a busy host would lag without a bound, and without a report. |
| The logs that have changed since all members last agreed on them | Kept. An idle shard sends no log, and a busy one only its busy logs. |

## Idle tails

The same messages decide them. A request leaves after its sender's fsync, so it is a vote, like the reply. If a quorum's promises and last
records are all of one generation, its lowest head is durable; exports already used that test, and now share its code. The sender uses its
state as of the request and not its current one, which may not be fsynced. A tail under a later promise stays until an open decides it.

The simulator's oracle now takes each replica's durable index as a claim. That caught the deliberate bug that folds undeclared records as a
lost write, earlier than the wrong read that used to reveal it. A page read may now show a commit that is durable although its host does not
know it yet; the host already discards a page that it has written since the request.

My first version exploded the model check: its small scenarios had not finished after ten minutes. It created its schedule at the first tick,
which doubled the states for each node, and each timeout sent both the old and the new exchange.
