# The storage engine

The layout that this entry chose was replaced; see [page-store-layout.md](page-store-layout.md).

## Problem

A replica may spend 3 us of CPU and 900 bytes of disk on a commit. A tenth of the commits of `peak.toml` change a few bytes of a page
that nothing else touches for seconds. Folding those into whole pages costs a random read and a random write each. Before writing any
code I measured the disk: 3,080 MB/s sequentially in a burst, but 35,000 random 4 KiB writes a second. I estimated that pages in place
would need 20,000 to 40,000 a second for each replica, even with a checkpoint only every 10 to 60 s.

## Options

| Option | Log | Pages |
|---|---|---|
| Layered | Our shared WAL | One append-only file for each database. A checkpoint appends one merged patch for each changed page, with a pointer to the page's previous patch. It reads a page only when that has 8 patches, and rewrites a file at about 1.5 (now 1.75) times its size. |
| In place | `raft-engine` 0.4 | One file for each database, overwritten. Torn pages would need a second write, which is not counted. |
| LSM | `raft-engine` 0.4 | `fjall` 3 with default options and a 256 MiB cache, one key for each page |

I chose the first from the estimate, and built the other two afterwards in `experiments/storage-engines`. It feeds each engine the
same 5.4 million synthetic commits with the page pattern of `peak.toml`, with an fsync every 300 commits and a checkpoint every 1.8
million. One run each, on tmpfs and a heavily loaded machine, so the bytes and calls are exact and the CPU times rough. Per commit:

| Databases | Engine | CPU, us | Bytes written | Writes | Bytes read | Reads |
|---|---|--:|--:|--:|--:|--:|
| 2,000 of 2 MiB | Layered | 0.93 | 307 | 0.004 | 0 | 0 |
| | In place | 1.98 | 536 | 0.081 | 318 | 0.078 |
| | LSM | 5.40 | 1,604 | 0.098 | 1,122 | 0.103 |
| 20,000 of 256 KiB | Layered | 1.90 | 366 | 0.014 | 0 | 0 |
| | In place | 3.79 | 1,012 | 0.197 | 795 | 0.194 |
| | LSM | 12.79 | 3,840 | 0.243 | 3,142 | 0.267 |

At 600,000 commits a second, pages in place are 49,000 random writes and as many reads, and 118,000 with 20,000 databases.

Three checkpoints flatter the layered engine, which has not yet rebuilt a page or compacted a file. Under the real workload it wrote
440 to 510 bytes per commit, before [copy operations](copy-operations.md). The comparison also omits its price: a page read takes up to 9 disk reads, and files hold up to twice
their data. `raft-engine` was used through its key-value calls, and neither library was tuned. RocksDB was not tried.

## Other decisions

| Question | Choice and reason |
|---|---|
| Where a file's valid length is recorded | In one manifest for the node. A start then reads no image, a torn layer is ignored, and a missing file is damage and not absence. A footer in each file would need two fsyncs or a scan. |
| Abandoned tails | Copied into the manifest, so the WAL can be dropped. A tail above 1 MiB is deferred once, since an import is usually about to complete. |
| WAL segment names | Meaningless. Recycling by rename needs a directory fsync on the commit path; recovery sorts the frames instead. |
| The last WAL frame at a start | Written again and synced. After a failed fsync its pages may be clean in the cache and absent from the disk. |
| Checkpoint pacing | One image job at a time, spread over the interval, while the checkpoint keeps up with the WAL's growth; otherwise three. See [checkpoints.md](checkpoints.md). |

## What is still expensive

A checkpoint syncs each changed file. At peak load that is about 650 fsyncs a second for each node, and it grows with the number of
active databases. Keeping short tails in the manifest, or sharing one layer file among quiet databases, would remove most of them;
[checkpoints.md](checkpoints.md) measures what that would gain.
