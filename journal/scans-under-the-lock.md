# Work that grew with a node's size

## Problem

Three kinds of work grew with something other than their result. The first two ran under the node's lock, so every commit waited for them.

| Work | Grew with | How it showed |
|---|---|---|
| The start of a checkpoint | All logs | 24 ms at 250,000 logs |
| A status, each second and for each scrape | The lagging logs | The repair of a million databases was quadratic |
| A read of a few pages | The unfolded log | A cold scan of 240 MiB took 6.4 CPU seconds, and 0.77 after the checkpoint |

## Dirty logs and lag counts

About thirty places change a log or its catch-up. A counter that each of them maintains would be wrong after the next one is added.
All of them borrow the database from one table, and a borrow ends before the next begins. So the table remembers the last borrowed
database with its earlier counts, and records the difference at the next borrow. A query adds that one pending difference.
With debug assertions, and so in the simulator, every query is compared with a scan.

[`experiments/replica-scans`](../experiments/replica-scans/README.md), 250,000 logs in 1,024 shards, nine calls on a busy machine:

| Median and worst | `034fceb` | Now |
|---|---|---|
| Listing 2,000 dirty logs | 20.5 and 25.4 ms | 0.035 and 0.22 ms |
| One of a status's questions while every log lags | 36.2 and 38.5 ms | 0.074 and 0.090 ms |

My first version listed a log whenever it was borrowed for a change. Its median was 0.068 ms, but its worst 36 ms, because a start borrows every log.

A status still visits every shard and every copy in progress. A rewrite of the catalog still clones a reference to every entry under the lock.

## Reads

| Option | Verdict |
|---|---|
| The lowest and highest page of each record | Helps imports, whose pages ascend, and not a log of small commits |
| An index that each append maintains | Costs every commit, although few logs are read while they are long |
| A checkpoint as soon as a long log is read | Cannot fold a tail that is not declared durable, and lets a reader cause checkpoints |
| A cache in the engine, keyed by a list's address or index | A replaced tail can have the same address, index and length |
| **Groups of patches that the log keeps, each with an index that the first reader builds** | A group is named by chained positions, so a stale one cannot match. Groups merge by size, so there are few. |

A cold scan after an import of 200 MiB, in CPU seconds of three nodes, one run each:

| | Before the checkpoint | After it |
|---|--:|--:|
| Without the index, release build | 3.22 | 0.55 |
| With it, development build | 0.63 | 0.68 |

The index takes 12 bytes for each patch of a log that is read, until the next checkpoint. An open, and each slice of a transfer, still parse the unfolded log.
