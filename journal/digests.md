# Digests of a shard's logs

## Problem

Each start listed every log of every shard from both peers, listed them again every 5 s until the shard had recovered, and then compared each with both peers once more.
The cost followed the number of names, of which nearly all sleep. It also required every entry in memory.

## Definition

- A shard's range of identifiers is divided into 256 equal **leaves** (`Leaves` in `protocol/src/digest.rs`).
- A log's hash is the XXH3-128 of its identifier, promise, head and durable index (`LogSummary::compute_digest`). That is all that a start merges or a comparison spreads.
  The head's hash is chained over all records, so it covers whatever `LogState` holds. A log without a promise or a record has the hash 0, like an absent one. No fold or restart changes a hash.
- The **digest** of a set of logs is the sum of their hashes modulo 2^128.

**Entries on disk.** An index of idle entries keeps one sum for each leaf, 4 KiB for each shard. It adds a hash when an entry leaves the memory, and subtracts it when the entry returns.
`Databases::compute_digests` adds those sums, and reads no entry. Entries must be loaded for the identifiers that a peer's first page lists, and for the leaves of a `SummaryPage::Leaves`.
An idle entry has no undecided tail, so the scan after a merge needs only the leaves that differed. With 10,000,000 names in 256 shards a leaf has about 150.

The hash is not cryptographic. A writer chooses generations, but to hide another database's difference it would have to know that database's heads on two nodes.

## Exchange

| Option | Outcome |
|---|---|
| Digests of all logs of each leaf | Rejected. With 100,000 active of 10,000,000 names, 78% of the 65,536 leaves have an active log, and differ after any downtime. |
| A tree, descended where it differs | Rejected. It finds the same active logs, with a round trip for each level. |
| Digests that each commit maintains | Rejected. It adds work to the commit path to save a scan of the logs in memory at a start. |
| List the logs on which the members have not agreed, and digest the others | Kept. The peer already has that list, and after a downtime it is exactly what the node has missed. |

The starting node leaves the same logs out of its own sums. It asks for the whole of each leaf that still differs, as after a rollback, on an empty disk, or when the peer has restarted too and lost its list.
A shard with at most 16 logs is listed at once. After the merge, only the listed logs, the leaves that differed and the undecided tails enter the periodic comparison.

A recovering shard merges again only to lower a rank that no peer has any more. With over 16 logs to copy it now does so only after a copy has failed.

## A collapse on the way

An emptied node beside 1,000,000 databases, with about 15% of a core, had received 4.2 GB of summaries after 84 s and had merged none. Each shard repeated its request every 250 ms, and one round of
pages is 77 MB, so the next page always waited behind ever more duplicates. The repetition is older than the digests. A node now repeats no such request while large pages keep arriving, for up to 30 s.
A repaired log on which both peers had agreed no longer enters the comparison either. The two changes were measured only [together](copy-stream.md#results).

## Checks

The model check's scenario `digests` and two directed simulations find the deliberate bugs `DigestWithoutPromise` and `DigestWithoutHead`. A third of the simulator's seeds list no log in the first page.
A node that restarts beside 1,500 unchanged logs in one shard receives under 20 bytes for each, and that is at most 5 KiB for each shard and peer.
