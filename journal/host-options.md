# Host options

Unless stated otherwise: `peak.toml --actors 100 --max-size-mib 5 --host-threads 3 --latency 25ms`, 30,000 commits/s for 4 s, seeds 1 to 3,
on tmpfs, at a load average of 70 to 114 on 32 cores. Byte counts are reliable. CPU time varied twofold between equal runs and p99 tenfold, so
neither decides anything here. So short a run splits many freshly seeded, full pages, and sends more bytes than a long one. The code is in
[experiments/host-options](../experiments/host-options/README.md).

## Deltas and pipelining

| | Wire bytes per commit and replica | Ticket p50, ms | Store CPU, us |
|---|---|---|---|
| Deltas, pipelined (chosen) | 362, 343, 355 | 29, 68, 32 | 18.5, 7.8, 14.0 |
| Deltas, `max_records_in_flight=1` | 317, 319, 316 | 48, 46, 43 | 4.5, 4.0, 4.5 |
| Whole pages, pipelined | 4,722, 5,203, 4,801 | 715, 29, 203 | 21.8, 24.5, 16.1 |
| Whole pages, one in flight: the plain output gate | 4,032, 3,674, 4,953 | 150, 156, 72 | 12.9, 12.2, 17.9 |

Deltas send 14 times fewer bytes. One batch in flight saves a tenth of the bytes and most of the store's CPU, and adds over half a round trip to
the median. The last row is unfair to that design: our limit counts chunks of 64 KiB, so a large batch takes several round trips.

## Page size

This is SQLite's page size. The unit of the cache and of patches stayed 4,096.

| | Wire bytes | Host CPU, us |
|---|---|---|
| 1,024 | 204, 211, 213 | 34, 40, 42 |
| 4,096 (chosen) | 362, 343, 355 | 45, 29, 37 |
| 8,192 | 486, 492, 494 | 40, 59, 60 |

Small pages shift fewer bytes when a row grows, and save 40%. The default stays SQLite's: imported files have it, the hot set and the read-ahead
recognize b-tree pages only at that size, and large values would need four times as many overflow pages. An application can set
`PRAGMA page_size`.

## SQLite's cache beside ours

Host CPU in us with `sqlite_cache_kib` 0: 24, 55, 35; 256: 45, 29, 37; 2,048: 34, 58, 51. This shows no difference above the noise. 256 stays,
because 2,000 caches of 2 MiB could take the whole 4 GiB budget. For one shared cache, which was not built, see [host-cpu.md](host-cpu.md).

## Merging during a stall

A stall of 5 s in a run of 6 s, with a window of 256 records.

| | Wire bytes | Peak backlog, MiB |
|---|---|---|
| Merged (chosen) | 237, 255, 230 | 42, 60, 64 |
| Not merged | 317, 312, 312 | 69, 99, 66 |

## Retry against blocking on a miss

`room-moves.toml`, with 50 moving rooms on three threads, and the background copy on. The median ticket of those rooms was 32, 30 and 31 ms with
blocking, and 27, 36 and 33 ms with retries; `open_ms` p50 was 79 to 88 ms for both. These rooms make about 40 arrivals a second, so they seldom share a
thread at the wrong moment, and the run does not separate the two. Retry stays, because a blocked thread stops all of its actors for a round trip.
Coroutines and thread hand-off were not built.

## Compression and copy operations

Offline estimates on the patches of 24,046 commits of 8 rooms in 10 s. The mean is 299 bytes and the median 36: most bytes are rows that shift.

| | Bytes per commit | CPU per commit through Python, us |
|---|---|---|
| lz4, each commit | 247 | 1.5 |
| zstd 1, each commit | 230 | 3.3 |
| lz4, frames of 75 commits | 226 | 0.4 |
| zstd 1, frames of 75 commits | 207 | 0.8 |
| Copy operations within a page, greedy | 88 | |

Compression saves at most 31%, since the shifted rows hold random blobs. Copy operations were built later, and compression measured again on top
of them; see [copy-operations.md](copy-operations.md).

## Not built

Work stealing against fixed threads: the library runs a transaction on its caller's thread, so that choice is the application's.
