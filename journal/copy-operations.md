# Copy operations in patches, and short WAL entries

## Problem

Three replicas at 600,000 commits/s wrote 810 MB/s to a disk that sustains 470 MiB/s ([store-threads.md](store-threads.md)). The median patch list of
`peak.toml` has 36 bytes and the mean 236: an insert shifts a page's cell pointers, and a row that grows makes SQLite defragment the page.
I had rejected copies because patches would "no longer merge without their page". That was wrong. They merge; they only stop being idempotent.

## Results

`experiments/patch-encodings`, on four databases of each workload. Bytes are exact. Times have both pages in the CPU's cache, and come from
alternating runs on a loaded machine; the new ones include the AVX-512 comparison. An earlier pair of runs had `peak.toml` 2% and 9% slower.

| Per commit | Patch bytes | Merged, 1,500 commits | Encoding, ns |
|---|---|---|---|
| `peak.toml`, before | 236 | 114 | 760; 791; 789 |
| With copies | 85 | 35 | 660; 639; 830 |
| `many-indexes.toml`, before | 3,000 | 1,243 | 10,166; 10,973; 10,078 |
| With copies | 944 | 598 | 6,863; 7,138; 6,867 |
| `large-values.toml`, before | 12,182 | 7,434 | 3,846; 4,386; 3,965 |
| With copies | 11,962 | 7,401 | 3,403; 3,802; 3,553 |

With real nodes, 200 actors of 2 MiB and `checkpoint_wal_mib = 51`, one run of 15 s each, copies and short entries together took the wire from
305 to 132 bytes and the disk from 527 to 184. About 68 of those are padding, which is the same per second at any high rate and so about 7 at
600,000/s. A run of 20 s at that rate wrote 150. With 60 actors, three runs each, `many-indexes.toml` went from 2,204 to 747 wire bytes and
`large-values.toml` from 10,410 to 10,207; host and replica CPU were equal within the 10% between runs.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Layout | One sequence of copies and literals; copies first and literals on top | On top. A copy may then span a few changed bytes, and a patch without copies is parsed as before. The literals come from a second comparison, so the search cannot make a patch wrong. |
| Search | Follow the b-tree's cell pointers; hash the base | Hash, at every eighth offset, and only on a page with 48 changed bytes. It needs no parser, and works at any page size. Before building the index it tries the previous distance, which starts at the width of a cell pointer. |
| Incompressible pages | Search them with a growing step; test one key first | The growing step alone took `large-values.toml` from 3,100 and 3,800 ns to 5,500 and 6,900. An overflow page shifts only as a whole, so one `memmem` for its middle now decides. It saves the same bytes. |
| Merging | Interval lists; a source offset for each byte | For each byte, and only on a page that has a copy. The hottest page has hundreds of ranges and a thousand patches in a checkpoint. |
| Partial snapshots | Whole pages; the copied bytes as literals | Literals. |

## What relied on idempotence

| User | Outcome |
|---|---|
| Partial snapshots | The receiver's version can lie inside a merged piece, so the sender builds the page and replaces the copies. Without that, the simulation finds the deliberate bug `CopiesInSnapshot`. |
| Bytes that shift and shift back | A merge must keep them as a copy onto themselves. Dropping them is right for the base and wrong for every version in between. |
| Image layers, WAL replay | Already exact: a piece names its predecessor, and a record applies only on its previous position. |
| The host's cache and merged commits | Already exact: each patch applies once, in order. |

## Short WAL entries

An entry had about 70 bytes around its patches. A batch on its log's head now has about 20: replay rebuilds the record on that head and compares its hash.

- A dictionary of databases for each frame gains nothing, since a database appears about once in a frame. One across frames would make a frame depend on a
  segment that may be recycled. Four bytes of the identifier and a range lookup need neither.
- The hash keeps 64 bits. After a gap, millions of entries are compared with a wrong head, and 32 bits would accept one in about a thousand such replays.
- Padding stays at 4,096 bytes. The page cache writes whole blocks, and sharing a block would rewrite acknowledged data.
- A record takes about 128 bytes of memory whatever its size, so each entry counts that much towards `checkpoint_wal_mib`. An interval has about 2.3 million
  commits, against 1.8 million before.

## Compression on top

| `peak.toml`, per commit | Bytes | ns |
|---|---|---|
| None | 85 | |
| lz4, each commit | 77 | 286 |
| zstd 1, each commit | 83 | 1,135 |
| lz4, 300 commits together | 74 | 52 |
| zstd 1, 300 commits together | 71 | 117 |

The best case saves 14 of about 190 disk bytes. On `large-values.toml` it saves nothing and costs 3,000 to 3,700 ns a commit, in the WAL
thread that every ticket waits for. It is not in the product. [checkpoints.md](checkpoints.md) has the other half of the disk's bytes.
