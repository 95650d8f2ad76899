# The cost of checkpoints and catch-up

## Problem

After [copy operations](copy-operations.md) a commit of `peak.toml` takes about 110 bytes of WAL, and a short run shows about 40 more
for checkpoints. A short run flatters: no page has reached its limit of pieces, and no image has been compacted. Checkpoints also sync
each changed file, on a disk that three WALs share.

## Bytes in a long run

`experiments/patch-encodings`: 180,000 commits, or ten minutes, of each of four databases, with a checkpoint every 1,000 commits. The counts
are exact; they vary with the moment of the last compaction. Each row includes the ones above it.

| Checkpoint bytes per commit | 1 MiB | 4 MiB |
|---|---|---|
| The merged patches alone | 35 | 34 |
| At eight pieces, store the whole page | 112 to 113 | 142 to 143 |
| At eight pieces, merge them into one on the last whole page, unless that is half as long as the page's piece | 83 to 90 | 100 to 128 |
| Compact at 1.5 to 2 times the size, not at 1.25 to 1.75 (chosen) | 72 to 78 | 72 to 100 |

Compaction multiplies every appended byte by about 3 before the last row and by 2.3 after it, for a tenth more disk space. The total in a long
run is therefore about 190 bytes, above my goal of 170. Compacting at 2.5 times the size should get there; I kept the bound on disk space.
A longer interval hardly helps: the merged patches are 35 bytes per commit at 1,000 and at 1,500 commits, since half of them are new rows.

## Fsyncs

`experiments/checkpoint-syncs` on the virtual disk (ext4 without a journal), on a machine at a load average of 43, twice each. Each node
appends 50 KB to each of 2,000 files in 3.7 s. The figure is the p99 of the wait for two WAL fsyncs.

| Images | p99, ms |
|---|---|
| None | 1.9, 1.7 |
| Four files in a job, back to back, which takes 2.3 to 2.5 s | 4.0, 2.3 |
| The same, spread over 2.7 s (chosen) | 4.3, 4.5 |
| One file in a job | 13.7, 12.2 |
| Four files, with `sync_file_range` before the fsyncs | 3.6, 3.2 |
| Sixteen files, with `sync_file_range` | 5.6, 5.5 |
| Sixteen files and one `syncfs` | 15.4, 13.9 |
| One shared file for all layers | 2.8, 3.4 |

- I expected the 1,600 fsyncs a second to dominate. A shared file saves about 1.3 ms of p99, and needs garbage collection across databases, so it
  was not built. With 20,000 active databases on a node it would matter more.
- `sync_file_range` needs `unsafe` in the store, for less than the spread between runs. `posix_fadvise(DONTNEED)` also starts the writes, but evicts pages.
- I cannot explain why one file in a job is so much worse.
- At peak load the fsyncs alone take two thirds of the interval, so pacing gains nothing here, and the replicas cannot take turns. It is kept for
  lower loads, where a checkpoint was a burst, and because memory is then freed about as fast as it is taken. Neither gain was measured by itself.
- A long write is synced every 512 KiB, not every 2 MiB, which is 4 ms of this disk. That too is by calculation.

## A long WAL after imports

Six seconds into a run at peak load, the nodes stopped reading requests for 1 to 2 s. Seeding had left the WAL near its limit. From the code, logs with an
unfinished import had been deferred and held the WAL back, and the next checkpoint still waited for its own threshold. A WAL of 1.5 times the
threshold now starts an unpaced checkpoint at once, and a checkpoint must end within half of the space below the limit. A simulation test has
the case.

## Catch-up

A node that returns after 5 s at peak load lacks three million records of 2,000 databases. It asked for 64 copies at once. A peer clones each
copy's records under its lock, and the receiver's WAL groups can reach 16 MiB, while every ticket depends on those two peers and on the shared disk.
Copies now start at 256 MiB/s of their estimated size, which is about one each millisecond. [figures-of-0.1.0.md](figures-of-0.1.0.md) has the
timeline of a killed node.
