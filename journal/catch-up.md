# A node's return

## Problem

In release 0.1.0 the worst second of a node's failure was its return: 215 ms on one machine, and 122, 1,078 and 2,519 ms on separate machines after 30 s of downtime. While a node is
behind, every ticket needs both other nodes, and those are also the sources of its copies.

## What the catch-up took from the other two

On separate machines it took their network.

| Observation | Change |
|---|---|
| A copy was built, encoded and queued whole, in front of the acknowledgements. | A job reads at most 1,024 pages, and the next starts when the connection has taken them. |
| Nearly all copies came from one peer, in bursts of 130 MB/s. | The receiver asks the peer that owes it least. Each source spaces the parts of all its catch-up copies at 64 MiB/s, and idle time earns no burst. |
| A node whose link had fallen behind its hosts copied the same records from its peers at each comparison, which kept that link behind. | It does not copy records that are still arriving from their host. |
| The repair of a lost node ran at the priority of commits. | A copy is urgent only if another member of its own shard fails. It then stops waiting at once, also in its middle. |

The figures of the runs between these changes were not recorded, so none has a gain of its own. 64 MiB/s is about what one TCP stream carries on the test machines; no other rate is on record.

## Result

`4119079` on seven machines of 8 cores, at 600,000 commits/s on 2,000 databases of 1 MiB. [The figures of format 2](figures-of-format-2.md#a-nodes-return) have the four runs.
The worst second after a return from about 30 s of downtime is 109 to 123 ms, against 122, 1,078 and 2,519 ms in 0.1.0. The return is no longer worse than the downtime
itself, 114 to 142 ms, in which each ticket waits for the slower of two nodes. Both miss the goal of 37 ms.

The price is a long catch-up, from 26 s to about a minute, and a second failure inside it is expensive. In one run a second node lost power then, and tickets waited for up to 11.2 s.
None failed. The returning node had become part of every quorum while its WAL was near its limit, at 1.27 GiB. It paused its reads, wrote 200 to 285 MiB/s, and its commit threads
were 78% and 35% busy. So the copy's pacing was not the limit; the node's intake was. At 3,000 to 45,000 commits/s the same fault cost 0.5 to 1.0 s. This is not fixed.

## Without the disk

Three bare WAL writers on the test machine's disk (`experiments/disk-interference`, mode `none`) had an fsync p99 of 0.7 ms in one run of 12 s, and of 21 ms a minute later. That disk cannot decide a goal of 10 ms.
So these runs are on tmpfs, at `d58de27`, with `peak.toml --max-size-mib 1 --host-cores 16 --latency 25ms` and the nodes on 12 other cores. One run had the first four rows, with 2.3% of steal, and one the last, with 1.5%.

| Seconds | p99 of each second, ms |
|---|---|
| Before any fault | 33 to 36 |
| A node is down for 5 s; its return | 31 to 34; 31 to 42 |
| A node is paused for 5 s; its return | 31 to 32; 33 to 36 |
| A node is down for 10 s; its return | 32 to 44; 33 to 35 |
| A node is down for 30 s; its return | 33 to 39; 33 to 40 |

A single fault adds little to the host's own queueing there.

## Merged pages instead of records

A copy is a snapshot up to the source's base, and then up to 2,500 records, which the receiver verifies and appends under its lock. I expected those records to be most of the bytes and of the time, since
a busy room changes the same rows again. [A variant](../experiments/merged-catch-up/README.md) sends the snapshot at the durable head. With the setup above and `--fault kill-node@1s+30s`, one run for each cell, at 1.5 to 2.4% of steal:

| | Records | Merged |
|---|---|---|
| From the first vote until the node is complete | 12.2 s | 11.5 s |
| The longest ticket if a second node is paused 6 s after the restart | 3.52 s | 3.47 s |

The guess was wrong, and the variant is not in the product. At the sources' 128 MiB/s, 12 s are about 1.5 GiB, or 50 MiB for each second of downtime, and merging hardly reduces that. This is the roofline of a second
failure: the one survivor must send whatever remains, which takes up to 25 s on a link of 61 MB/s.
