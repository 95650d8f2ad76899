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

- **Two copies.** With one, a bad sector would expose an older entry whose files are gone. With two, the scrub repairs it.
- **The archive** lists the logs that changed since a pause. Each run remembers the pause at which it was written, and older runs are skipped.
- **Compaction and the erasure** see only entries in memory. A search of the index loads those in sparse files, once that frees more than it reads, or the disk or the erasure needs it.
- **Below 32,768 databases** a node writes no index. One that has an index evicts from 1,024 on.

## A start without the entries

The first version read every entry at each start, so that nothing stored could disagree with them. That took 1.1 us a name: 11 to 16 s for 4,255,686 on shared cores.
A start needs only sums: the digest of each leaf, the count, the live bytes of each file, and the wake times.

| Where the sums are stored | For | Against |
|---|---|---|
| Nowhere, with the scan on several threads | No new format | It still reads 1.5 GB, which takes 12 s on a cloud disk |
| In the catalog | A start looks nothing up | A snapshot under the node's lock at each rewrite, and parts of format 2 have no such field |
| In each run, computed again by each merge | An error heals | Each merge looks every entry up in the older runs |
| **In each run, as the difference that it makes** | A merge adds the differences, and looks up only its new entries. One of all runs computes them again. | A start looks up each entry of the catalog, to subtract what that hides |

Only the last was built. The simulator compares the sums with a scan after every start. A catalog that an eviction has left nearly empty is now rewritten: it was 40 to 92 MiB after a burst.

## A lost block

It used to cost the whole directory. A block now ends with its shard, so its loss names that shard. The node leaves the file `verify-index`, and starts again within its process. That start rewrites the index
without the block, and without the older entries that pass the block's filter, which the block may have replaced. One write of the root switches the runs and records the shards. The digests then find what is missing.

Stopping only that shard in the running node was rejected: the lookup that fails is in the middle of a change, whose replies, jobs and results would all have to be withdrawn. The restart needs both peers for every shard, as any does.
A lost footer still costs the directory, since nothing else says which shards its run had.

## Checks

`pagegate-simulation --idle-logs` evicts every idle log, and aims half of the faults of other files at the index. It catches four planted bugs. Its first 1,000 seeds found that nothing scrubbed the
blocks of names. My first audit also called a copy damaged when a misdirected write had put the other copy's equal bytes there; it now asks the scrub of a recovered disk.

The chaos run evicts every idle log, damages one or both copies, and checks twelve rooms that sleep in the index as the promise `IdleDatabase`. Before, its 24 databases never reached an index.
One seed in about 8,000 found that a changed log of a shard that the node had left was never compared again, and so never evicted.

## The memory after a burst

A million creations left 445 MiB, against 122 after a restart. There were two causes.

- **Idle threads.** mimalloc returns a page only when its owner allocates or collects, and a node has 70 threads. Calling `mi_collect` in each of them from a debugger took one node from 151 MB to 28. Each thread now does so every two seconds.
  Turning off the reclaim of pages on a free gave 327 MiB, but from a lower peak, and changes the commit path.
- **Survivors.** The eviction stopped at 32,768 logs, and those of the last minute waited for a checkpoint. It now continues to 1,024, and a checkpoint starts once most logs in memory have ended.
  A restart 70 s after 150,000 to 220,000 deletes had 543 bytes for each name with only the first of these, and 52 with both.

## The memory budget

Records may take 3/8 of `memory_mib`, logs 5/16, replies 1/8, and records behind gaps and the layers' indexes 1/16 each. Admission counts logs and not the RSS, which fragmentation could keep high for ever.
Refusing opens at that limit is safe only if nothing else holds logs in memory. Three things did, and yield from half of it on:

| What held logs | Now |
|---|---|
| A peer that is down or behind, until it agrees | The log's leaf is remembered, and compared again once the peer answers. Until then that peer does not know that it lags. |
| A start, for every log in a leaf that differs | Listed logs that equal the index's are dropped, and shards with long listings take turns |
| The archive's last pause, until the next | Its heads are discarded after 30 s, or after 3 s at the limit |

The turns first had a share of the limit for each ten seconds, on the guess that copied logs leave memory in that time. That held for 300,000 names in 256 MiB, with a peak of 136. With ten million the eviction fell
behind, and the node took **6,110 MiB of a budget of 4,096**. A listing visits each log in memory, so it then took 21 to 53 s. The turns now wait for the eviction. A debug build then repaired a million names in 224 s with 190 MiB of 512. Ten million were not repeated.

## Result

`examples/measure_idle` fills three nodes. A fifth of the names are sleeping databases with one page, and of those a tenth have a wake time and a tenth were never closed. It restarts one node three times with its
files cached and three times without, checks 2,000 databases, and lists prefixes of 500 names and the due names. Each row is one run, without injected latency.

| Names | `memory_mib` | Until ready, s | RSS after a restart, MiB | A prefix, ms | With a node down, ms | RSS in the burst, and after it, MiB |
|---|--:|--:|--:|--:|--:|--:|
| 1,000,000, first version, on three shared cores | | 1.1 to 1.3 | 119 | 66 to 75, as a command | | 655, 434 |
| 1,000,000, on eight cores | 512 | 0.14 to 0.38 | 45 to 46 | 58 to 79 | 181 to 369 | 348, 112 |
| 10,000,000, on three shared cores, before threads collected | 4,096 | 0.73 to 0.94 | 84 to 90 | 69 to 147 | 146 to 678 | 1,367, 562 |

With a node down, each quorum includes the node whose files had just been removed from the kernel's cache. The index of ten million takes 3,113 MiB.

A name costs a node 62 to 79 us, with its promise, so creation is no cheaper than it was. The profile is flat: the filters of the runs take 11%, and the table of logs 8%, nearly all in cache misses.

## What remains

- Wake times stay in memory, at about 100 bytes, and a start reads them. It also opens each file of pages, and reads 2.5 bytes of filters for each name.
- The chunks of an unfinished commit are not bounded. Refusing them could deadlock, with each node admitting another database's.
- 400 databases that write 250 kB at once took a node to 287 to 316 MiB with `checkpoint_wal_mib = 32`, and to 215 with a `memory_mib` of 128. Group commits, jobs and freed memory are not in the budget.
- A repair of the index needs free space of the index's size.
