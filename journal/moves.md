# Moves

The budget of 4 RTT + 10 ms is: prepare, start record with hot pages, one miss, commit. A second miss breaks it.

All figures are from a shared 32-core machine at a load average of 60 to 230, with data on tmpfs and 25 ms injected. Counts of
round trips are exact. Tail latencies mostly show the scheduler. The switches are in
[experiments/host-options](../experiments/host-options/README.md).

## Read-ahead along the b-tree

The first read-ahead took the next 16 absent pages of the file and doubled. That suits a table that was appended in key order, such as
those of `fleet.toml`, and nothing else. Misses of the first transaction, on an 80,000-row table inserted in scattered key order,
with a freelist and no background copy:

| Transaction | Forward, doubling | Siblings, freelist trunk, fourfold |
|---|---|---|
| Grow one row, which rebalances its leaf (12 keys) | 3 each | 1 each |
| Read 100 rows backwards (12 keys) | 4 to 6 | 1; twice 2 |
| Scan the table | 9 | 5 |

A miss now also requests the freelist trunk, the page's siblings from its parent in memory, and a few earlier pages. The first request
is still 16 pages. The three changes were measured only together.

The alternative was a larger hot set, with the trunk and the edge leaves. It was not built: every open would pay for it, the store would
have to parse SQLite's format, and it cannot know which leaf's siblings are needed. The hot set is unchanged.

A transaction that needs leaves of several b-trees still misses once for each, until the read-ahead has covered them. The first write of
`many-indexes.toml` after a move therefore exceeds the budget: one run with 5 to 40 MiB had a p50 of 216 ms and a p99 of 382 ms. That of
`large-values.toml` had 82 and 141 ms. Each miss hides the next, so only a guess at pages, or a much larger hot set, could shorten it.

## Reads avoid nodes that are down or silent

A read went to a replica that had acknowledged this database's head, which says nothing about now, and waited 250 ms. The flusher thread knows more,
because all of its databases share its connections: a node is unresponsive if a connection is down, or if its log connection has been
unanswered for 50 ms. A read prefers another node, and one in flight moves at the next tick. An open stops waiting for such a node's hot
pages. The answer is only a preference, so the simulator gives arbitrary ones.

| Nine cold reads, ms | Before | After |
|---|---|---|
| A node is paused | 26 to 32; three of 308 to 315 | 26 to 29 |
| A node is killed | 26 to 30; 92, 208, 292 | 28 to 36 |

A host that has sent nothing on its log connections since a node paused still waits 250 ms for a read that goes there.

## Results

`open_ms` of `room-moves.toml`, which has the transactions of `fleet.toml`, p50 / p99 of three alternating runs. The target is 110.

| Size | Before | After |
|---|---|---|
| 5 MiB | 81 / 115, 81 / 124, 86 / 136 | 86 / 139, 80 / 121, 82 / 122 |
| 60 MiB | 83 / 136, 88 / 140, 81 / 122 | 83 / 138, 85 / 146, 80 / 108 |

There is no gain here. The guess that these transactions often missed twice was wrong: the two runs of the old code with the least noise
had maxima of 105 and 110 ms. The median is three round trips. Later runs of the new code, at a load average of 61 to 79, had a p99
of 132, 131 and 121 ms at 5 MiB, and of 180, 147 and 117 ms at 60 MiB. These runs do not count misses, so they cannot tell scheduling delay from a
fifth round trip.

At a load average of 11 to 17, with seeds 61 to 63, p99 was 109, 107 and 108 ms at 5 MiB, and 113, 118 and 118 ms at 60 MiB.
The median is 80 and 83 ms, so the larger hot set costs 3 ms. The background copy is not the cause: two seeds had 111 and 110 ms with it, and 112 and 109 ms
with `prefetch_mib_per_s=0`.

The old owner stopped 26 ms after the rival's call, in both runs: one round trip.

2,000 opens at once beside 200 running rooms (`lost-host.toml`), with databases of 1 MiB. Their hot set is about as large as that of bigger
ones, but the background copy is much shorter.

| | Last first commit, s | Running rooms' p99, ms | Load average |
|---|---|---|---|
| Before | 2.2, 0.6, 1.0 | 1,059, 144, 367 | 138, 135, 79 |
| After, alternating with those | 0.6, 1.5, 0.7 | 40, 65, 44 | 106, 92, 65 |
| After, further runs | 0.6, 3.2, 1.8 | 33, 899, 51 | 72, 234, 158 |

The running rooms gain because pages are no longer decrypted on their flusher thread; see [workload-shapes.md](workload-shapes.md). Their p99 stayed above
RTT + 5 ms in every run.

## Many opens at once

300 opens at one instant take 308 ms or more at p99, against a goal of 110. Each is charged 512 KiB of hot pages against a host's read window of 32 MiB, so the window alone needs five round trips.
Three alternating runs of `mass-moves.toml --max-size-mib 5 --actors 600` at `89cdf29`, with the nodes on 8 cores and tmpfs. `*` marks steal above 2%.

| Window | Open p50, ms | p99 |
|---|---|---|
| **32 MiB** | 208, 197, 214\* | 407, 368, 373\* |
| 256 MiB | 224\*, 230, 216\* | 292\*, 274, 297\* |

The larger window shortens the tail, lengthens the median, and is still far from the goal. It was not kept: 32 MiB in each round trip is already 10 Gbit/s, and the window is what bounds
[the obsolete reads after a stall](page-reads.md). Only a smaller hot set can go further.
