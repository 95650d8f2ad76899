# Idle databases on disk

## Problem

Every name that a node had ever stored took about 1.5 KB of its memory. With a million, a node needed 1.6 GiB, a restart 13 s, and the listing of one prefix 4.6 s.
The goal was ten million in 512 MiB, with a restart of 5 s and a listing of 100 ms.

The risk is one wrong answer: a replica that takes an entry on disk for an absent one forgets a promise, or revives a deleted database.

## Who knows that an entry is on disk

| Option | For | Against |
|---|---|---|
| Hold each message until its entries are loaded, and assert that in the replica | No read under the node's lock, ever | About 60 places use a log. Five were added while this was built, and each that is missed stops the node. |
| Load and evict whole ranges of identifiers | Few states | 25,000 active databases would keep a tenth to a third of all ranges in memory |
| Keep a packed entry in memory | No I/O | Over 1 GB for ten million |
| **The map of databases reads the index by itself, and the server only prefetches** | No caller can be wrong. One that is missed is slow. | A missed prefetch reads the disk under the lock. A lookup cannot return an error. |

A shared borrow decodes the entry and leaves it on disk, and a mutable one loads it. The scans that need only owners, copies or dirty logs ask for the databases in memory by name.
A lookup that fails sets a flag, and the guard of the node's lock panics before its holder can use any result.

Opens, queries, exports, listings, comparisons, copies and summaries are prefetched on other threads. These still read under the lock, usually from the kernel's cache: the names of due
databases, the archive's list of heads, the usage of a namespace, the leaves that differ after a restart, and the deletion of a shard.

## The structure

[`measure_btree.py`](../experiments/idle-index/measure_btree.py) stores the same entries and names in SQLite, in batches of 32,768, as an embedded B-tree would. One run each.
The runs' written bytes are calculated from their measured size and the merge rule.

| Bytes for each entry | Stored | Written, up to 1,000,000 | Up to 4,000,000 |
|---|--:|--:|--:|
| SQLite, one copy | 178 | 4,387 | 8,556 |
| **Sorted runs, two copies** | 304 | 790 | 1,090 |

Identifiers are hashes, so each entry of a batch changes a page of its own, and a B-tree writes that page twice. It would also need its own recovery, beside the root's, and the simulator's disk
could not reach it. An embedded LSM tree was not measured; it has the second problem too.

A run has blocks of up to 100 entries, each with a Bloom filter in memory, and blocks of names for each shard. A new run absorbs the newest ones until the next is twice as large, so ten
million entries are in at most eight. The index has no cache of its own.

- **Two copies.** With one, a bad sector would expose an older entry whose files are gone, and the node would have to record which block it had dropped. With two, the scrub repairs it, and the
  loss of both is the loss of the catalog: the files become orphans, and every shard recovers from both peers.
- **A start reads every entry.** The digests, the wake times and each file's live bytes then need no stored form that could disagree with the entries. The restart therefore still grows with the names.
- **The archive** lists the logs that changed since a pause. Each run remembers the pause at which it was written, and older runs are skipped.
- **Compaction and the erasure** see only entries in memory. A search of the index loads those in sparse files, once that frees more than it reads, or the disk or the erasure needs it.
- **Below 32,768 databases** a node writes no index.

## Checks

`pagegate-simulation --idle-logs` evicts every idle log, and aims half of the faults of other files at the index. It catches four planted bugs. Its first 1,000 seeds found that nothing scrubbed the
blocks of names. My first audit also called a copy damaged when a misdirected write had put the other copy's equal bytes there; it now asks the scrub of a recovered disk.

## Result

`examples/measure_idle` fills three nodes on tmpfs. A fifth of the names are sleeping databases with one page, and of those a tenth have a wake time and a tenth were never closed. It then kills and
restarts one node three times, checks 2,000 databases, and lists three prefixes of 500 names. The machine had other load.

| Names | RSS after a restart, MiB | Until ready, s | `pagegate list PREFIX`, ms | A query, p50 / p99, ms | RSS 95 s after the last was created, MiB |
|---|--:|--:|--:|--:|--:|
| 1,000,000, on three cores | 172 | 1.0, 1.3, 1.2 | 56, 47, 50 | 0.31 / 0.45 | 496 |
| 4,255,686, on three cores that other work shared | 93 to 130 | 11 to 16, with 4.3 to 5.7 of CPU | 94 to 162 | | |

The second row is the directory that a run for ten million had written when I ended it after 440 s. Its nodes were started by hand, six restarts were timed, and no sample was checked. While names were
created at about 10,000 a second, a node's RSS was 430 MiB and had peaked at 646, and each name cost it about 65 us.

**Memory no longer follows the names, but ten million were not run, and would miss the restart of 5 s:** a start takes about 1.1 us of CPU for each name, on one thread. The RSS that remains after a burst of
creations is near the goal's limit, and I have not isolated its cause.

## What remains

- A node that is repaired from an empty disk holds every log of a shard in memory until it has copied and compared it. While a peer is down, a changed log stays in memory too.
- A wake time stays in memory, at about 100 bytes, and so does each file of pages, at about 70.
- A start could decode the index on several threads, or store each run's totals.

## The memory budget

`[storage] memory_mib` defaults to half of the container's limit. Records may take three eighths of it, replies an eighth, and the layers' indexes and idle logs a sixteenth each. From 4 GiB on
the limits are those that were fixed before. It sizes these parts and enforces no total: open databases, the chunks of an unfinished import, group commits and copies between nodes are not counted.
