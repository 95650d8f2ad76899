# Host options

Every prototype is a switch in [experiments/host-options](../experiments/host-options/README.md), and every run verified its databases. They ran
against `820e214`, before prefetching and copy operations, on tmpfs with `--latency 25ms`. Each cell lists three rounds, in which the options alternated.

| Setting | Machine | Arguments |
|---|---|---|
| Peak | An otherwise idle one with 32 cores. Its hypervisor withheld much CPU in round 3, and the first run of round 1 was catching up. | `peak.toml --max-size-mib 1 --warmup 3s --duration 3s` |
| Small | Four reserved cores of a busy machine, for the host and three nodes. CPU time repeats within about 10%, p99 only within 10 ms. | `peak.toml --actors 100 --max-size-mib 2 --host-threads 2 --warmup 3s --duration 3s` |

A first series, at a load average of 70 to 114, gave CPU times that varied twofold and decided nothing.

## Deltas and pipelining

Small setting, 30,000 commits/s.

| | Wire bytes | Ticket p50, ms | Ticket p99, ms | Host CPU, us | Replica CPU, us |
|---|---|---|---|---|---|
| Deltas, pipelined (chosen) | 330, 329, 327 | 27, 27, 27 | 29, 31, 36 | 46, 46, 42 | 14, 14, 14 |
| Deltas, `max_records_in_flight=1` | 287, 290, 283 | 43, 42, 42 | 61, 56, 59 | 40, 41, 40 | 2.5, 2.2, 3.8 |
| Whole pages, pipelined | 4,593, 5,131, 2,955 | 32, 28, 1,188 | 448, 99, 1,828 | 46, 49, 41 | 18, 18, 32 |
| Whole pages, one in flight: the plain output gate | 4,104, 4,590, 4,489 | 109, 107, 94 | 394, 222, 256 | 51, 55, 50 | 17, 14, 17 |

Deltas send 15 times fewer bytes. Whole pages saturate the four cores at this rate, and merge commits when they fall behind. One batch in flight
doubles p99, and saves a tenth of the host's CPU and four fifths of a replica's, because a node wakes less often. Latency is the first goal, so it stays
an option. The last row is unfair to that design: our limit counts chunks of 64 KiB, so a large batch takes several round trips.

## Page size

This is SQLite's page size, in the small setting. The unit of the cache and of patches stayed 4,096.

| | Wire bytes | Host CPU, us |
|---|---|---|
| 1,024 | 196, 195, 197 | 47, 48, 44 |
| 4,096 (chosen) | 330, 329, 327 | 46, 46, 42 |
| 8,192 | 427, 423, 425 | 49, 49, 50 |

Small pages shift fewer bytes when a row grows, which [copy operations](copy-operations.md) now handle at any size. The default stays SQLite's:
imported files have it, the hot set and the read-ahead recognize b-tree pages only at that size, and large values would need four times as many
overflow pages.

## One cache or two

The prototype installs a cache through `SQLITE_CONFIG_PCACHE2` that holds the only copy of a page in memory. A commit is compared with the rollback
journal's copies, and a changed page goes to the local files when it is evicted. Each database gets 768 KiB, the sum of its shares of today's caches.

| Peak setting, 2,000 databases | Host CPU, us | RSS, MiB |
|---|---|---|
| SQLite's cache of 256 KiB beside ours (chosen) | 26.5, 28.7, 33.6 | 1,914, 1,880, 1,883 |
| The same with 2,048 KiB | 29.2, 29.6, 33.7 | 2,375, 2,370, 2,371 |
| Our `PCACHE2` beside ours, without sharing | 28.7, 28.4, 37.4 | 2,024, 2,024, 2,023 |
| One shared cache | 29.1, 27.1, 31.3 | 1,718, 1,715, 1,730 |

Only round 2 is clean, so the pair ran again on four cores with `--actors 400 --rate-scale 0.4 --max-size-mib 1`: 37.3, 38.4 and 33.7 us with two caches,
and 34.3, 35.8 and 31.4 us with one. Sharing thus saves 6 to 8% of the CPU and 9 to 18% of the RSS. The gain is not in SQLite's hash table, as the third row
shows; it is the cold second copy, whose misses [prefetching](host-cpu.md) now overlaps. The two were not measured together.

Two caches stay. `PCACHE2` replaces the cache of every connection in the process and must precede SQLite's initialization, so the loadable extension could
not use it. And SQLite's cache is not always the committed state: a freed page is changed without being written, and an I/O error drops the cache. The
prototype ignores both.

In the small setting, `sqlite_cache_kib` of 0, 256 and 2,048 cost 44, 42, 43 us; 46, 46, 42 us; and 48, 48, 45 us. A larger cache only adds cold memory.
256 stays, so that a scan or a transaction of some dozen pages does not spill.

## A page miss

| Design | On a miss |
|---|---|
| Retry (chosen) | The transaction is rolled back, and its closure runs again after the fetch. |
| Coroutine | Every closure runs on a pooled `corosensei` stack, which is suspended inside `xRead`. |
| Worker | One rollback; the closure then runs again on a pool thread, which blocks. |
| Hand-off | The thread blocks in tokio's `block_in_place`, and another takes over its tasks. It needs the work-stealing runtime. |
| Blocking | The thread waits, and its other actors with it. |

Two workloads ran on four cores with two load threads. *Cold* is `cold-scans.toml --actors 100 --max-size-mib 4 --rate-scale 0.1` with `page_cache_mib=128` and
`local_file_limit_mib=0`: 1,070 arrivals and about 780 misses a second. *Moves* is `room-moves.toml --actors 60 --max-size-mib 5` with `prefetch_mib_per_s=0`:
20 moves and about 12 misses a second.

| | Cold: commit p99, ms | Cold: host CPU, us | Cold: RSS, MiB | Moves: slowest open, ms |
|---|---|---|---|---|
| Retry | 193, 184, 159 | 622, 633, 640 | 299, 313, 304 | 107, 108, 106 |
| Coroutine | 169, 181, 144 | 515, 526, 540 | 340, 314, 300 | 105, 133, 106 |
| Worker | 161, 174, 164 | 605, 714, 789 | 320, 324, 312 | 114, 128, 128 |
| Retry, on the work-stealing runtime | 179, 185, 148 | 663, 671, 530 | 296, 313, 326 | 108, 120, 107 |
| Hand-off, on that runtime | 175, 184, 135 | 643, 515, 483 | 382, 374, 372 | 107, 119, 105 |
| Blocking | Completes 92, 82, 82 a second | | | 186, 163, 145 |

Only blocking loses: two threads cannot wait for more than 80 round trips a second. The others have the same median, 27 ms, and nearly the same number of
misses. A coroutine saves about 100 us for each transaction here, which is the rollback, the reload of the schema and the second run. That is 0.4% of the
round trip. Without misses it costs nothing measurable: 29.1, 28.2 and 34.8 us in the peak setting.

Retry stays. Its price is in the API: a closure must be repeatable. But a suspended coroutine cannot be cancelled without unwinding through SQLite's C frames,
and cannot safely resume on another thread. Hand-off takes a thread for each miss and one particular runtime. Neither can suspend a JavaScript callback.

A wrong first result: the coroutine, the worker and hand-off had a p99 of 2 s and fetched 2.3 times the bytes. Only the retry path pinned the fetched pages until
the call ended, so a scan evicted its own read-ahead. With the pin the difference disappeared. `execute_blocking` has no such pin, which matters only when the
local files are full or disabled.

## Work stealing or fixed threads

The library runs a transaction on its caller's thread, so this is the application's choice. The two tokio rows run the same code, with a task for each actor and
one for its tickets. *Uneven* is `fleet.toml --actors 300 --rate-scale 10 --max-size-mib 1`, 28,000 transactions a second on two load threads.

| | Peak: commit p50, ms | Peak: ticket p99, ms | Peak: CPU, us | Uneven: commit p50, ms | Uneven: ticket p99, ms | Uneven: CPU, us |
|---|---|---|---|---|---|---|
| The benchmark's fixed threads | 281, 0.2, 881 | 609, 87, 1,409 | 26.5, 28.7, 33.6 | 0.15, 0.18, 0.13 | 40, 34, 38 | 48, 49, 47 |
| A tokio runtime for each thread | 1.2, 2.2, 3.2 | 66, 284, 340 | 28.9, 29.7, 29.6 | 1.0, 1.1, 1.0 | 40, 46, 39 | 45, 47, 45 |
| One work-stealing runtime | 5.3, 9.4, 12.5 | 61, 90, 192 | 23.3, 24.1, 23.9 | 1.0, 1.0, 1.0 | 37, 35, 44 | 46, 45, 45 |

Under uneven load there is no difference, except for tokio's timer, whose resolution is 1 ms. At peak, work stealing seems 5 us cheaper, but its arrivals wait
for 5 to 12 ms. An actor then runs several in a row on a warm cache, and they share a record: wire bytes fell from 365 to 327-339. The cause of that wait was not
profiled; the runtime's shared timer is the likely one. The first row's rounds 1 and 3 show the weakness of fixed threads, which fall behind when the machine
withholds CPU, though the tokio runs were not in the same seconds. The benchmark keeps them, because nothing else reached a commit p50 below 1 ms.

## Merging during a stall

A stall of 5 s in a run of 6 s, with a window of 256 records, on commit `331c940`.

| | Wire bytes | Peak backlog, MiB |
|---|---|---|
| Merged (chosen) | 237, 255, 230 | 42, 60, 64 |
| Not merged | 317, 312, 312 | 69, 99, 66 |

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
