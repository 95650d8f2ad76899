# CPU per commit on the host

## Roofline and first profile

`peak.toml`, 2,000 actors, 600,000 arrivals/s, 16 load threads, 32-core virtual machine. The load generator is included in both rows.

| | us per commit |
|---|---|
| Stock SQLite on `:memory:`, 1 and 2 MiB databases | 15.2 and 17.2 |
| The target, 1.25 times that | 19.0 and 21.5 |
| pagegate, same sizes | 25.2 to 27.0 |

A commit is bound by memory latency, not by instructions. A database runs once in 3.3 ms, and 2,000 of them do not fit the 32 MiB of L3,
so nearly every line that SQLite touches is a miss. Shares of a sampled profile, scaled to 25 us:

| Part | us |
|---|---|
| SQLite, rusqlite and the load generator, sleeps included | about 16 |
| Comparing 1.67 pages with their cached copies (`compare_pages`) | 1.5 to 1.7 |
| Finding those copies, encoding and checksums | 1.3 to 1.6 |
| Locks, backlog, inbox and tickets on the committing thread | about 2 |
| Flusher threads: sealing, three acknowledgements, TLS, system calls, waking | 3.4 to 4.5 |

TLS itself is about 0.2 us. The unavoidable additions are a second read of each dirty page (0.7 us at 10 GB/s) and about 1 us of sockets
and acknowledgements, so the roofline is near 1.12 times SQLite, and that version was at 1.55 to 1.7.

## Tried first

| Change | Result | Kept |
|---|---|---|
| Write the local file in 32 KiB pieces | `ext4_block_write_begin`, 2.1% of all samples, left the profile. An import's 1 MiB write had made large folios, and each later page write walked all their buffer heads. | Yes |
| Frame delay 250 to 500 us | Not measured alone | Yes |
| Frame delay 1 ms and three flusher threads | 25.2 against 26.5 and 27.0 us; ticket p50 about the same, 28.8 against 27.9 and 29.2 ms | No: one run, and latency is the first goal |
| SQLite's memory from mimalloc, with huge pages | 26.5 against 26.2; in another pair 28.7 against 29.1 | No; `experiments/sqlite-allocator` |
| The same without lookaside | 27.0 | No |

I expected huge pages to be the largest gain, because the profile looks like TLB misses. The guest did obtain them. A possible reason
for no gain is that the hypervisor maps its memory in small pages; the machine has no performance counters to tell. It is worth
repeating on bare metal.

## Prefetching

The roofline above takes SQLite's own cost as fixed, which was wrong. Its misses are serial, about 100 ns each, because each structure leads
to the next. Their addresses do not change between commits, so the library can request them together. A prefetch cannot fault or change a
result, so the addresses need not even be right.

Whole runs differed by 3 us from one minute to the next, more than any of these changes. So each database of one run got its own variant, and
the time of its calls was summed ([experiments/prefetching](../experiments/prefetching/README.md)). 500 databases, 150,000 commits/s, four
load threads, busy machine; one run for each table unless it has two figures.

| Each by itself | us per call | Kept |
|---|---|---|
| None | 19.65 | |
| The session, ticket state, budget, `sqlite3` handle and pager, at the start of the call | 18.01 | Yes |
| The host's copy of a page, when SQLite writes that page | 19.09 | Yes |
| SQLite's buffers of the pages that at least a quarter of recent commits wrote | 18.71 | Yes |
| No lookaside pool, so that temporary allocations come from the thread's warm cache | 19.42 | Yes |
| All four | 16.39 | |

| Each on top of those four | us per call | Kept |
|---|---|---|
| Nothing more | 16.16 | |
| The headers of page 1 and of interior root pages | 15.51 | Yes |
| The table entries that lead to the host's copy of the predicted pages | 15.86 | Yes |
| The same, and that whole copy at the start of the call | 15.90 | No |
| That copy from the commit hook | 16.22 | No |
| Predicted pages into L2 instead of L1 | 16.53 | No |
| The flusher's inbox | 16.07 | No |

| Each on top of the root pages | us per call | Kept |
|---|---|---|
| Nothing more | 15.72, 16.61 | |
| The table entries, for all four recently written pages | 15.31, 16.08 | Yes |
| The headers of those pages | 15.60, 16.38 | Yes |
| The structures of recent statements | 15.52, 16.29 | No: a table of statements for 1% |
| A statement's program and registers, when it starts | 14.91, 15.67 | No: it reads SQLite's private `Vdbe` structure |

The earlier test of lookaside showed a loss of 0.8 us, which was noise.

## Flusher threads

| Change | Result |
|---|---|
| Sessions in a hash table; commits and replies in groups of 32, whose state is prefetched; progress delivered after each group; no clone of a record's patches | Samples in 3 s at 187,000 commits/s: 4,848 to 3,999. `handle_ack` fell from 461 to 82. Not measured separately. |
| The loop as a tokio task, not as the future of `block_on` | Waking the latter writes to an eventfd. One `epoll_wait` for each iteration instead of two. CPU not measured alone. |
| One, two or four threads at peak load | One cannot keep up (p99 521 ms). Two cost 24.5 to 24.8 us per commit in all, and four 26.0, in a run with much steal. The default stays one for eight cores. |
| `frame_delay` 250 us, 500 us, 1 ms | Host 24.9, 24.8, 24.0 us; replica 2.8, 2.6, 2.3 us; ticket p50 27.2, 27.5, 28.2 ms; p99 31.1, 31.5, 32.6 ms (tmpfs, one run each). 500 us stays. |

At 10,000 commits/s a flusher's cost is fixed per iteration: three writes, three reads and a sleep. A third of its samples are interrupts that wake the
nodes over loopback, and its own wake-up.

## What remains

[figures-of-0.1.0.md](figures-of-0.1.0.md) has the figures of that release. A profile at 187,000 commits/s, before the last table's changes:

| Part | us |
|---|---|
| `sqlite3VdbeExec`, mostly misses in the statement's program and registers | 3.0 |
| Copies of pages: SQLite's to its journal, and ours to the staging buffer | 1.4 |
| Finding and loading the host's copy | 1.2 |
| rusqlite's statement cache | 1.1 |
| Issuing prefetches | 1.1 |
| `pcache1Fetch` | 1.0 |
| Comparison, search for shifts and checksum | 0.9 |
| The rest of SQLite, of the library and of the load generator, none above 0.7 | 11.3 |
| Flusher threads (about 2.2 at peak load) | 3.0 |

Three known gains are left: the statement's program (0.85 us), one cache shared with SQLite ([host-options.md](host-options.md); at most the
1.2 us above), and an arena for records' patches (0.2 us). Each needs private structures, a second capture path, or memory outside the backlog's count.
[Pooled connections](connection-pool.md) later obtained the first two in another way.
