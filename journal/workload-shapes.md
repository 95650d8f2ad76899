# Other workload shapes

All runs are on a shared machine, with tmpfs and 25 ms. Until "The neighbours' tail" it was overloaded, as in [moves.md](moves.md).

## Measuring the neighbours

The load generator ran a heavy statement on a thread that other actors share, so their latency showed the application's scheduling.
`--heavy-actors` gives such actors their own threads and histogram. The first attempt used `vacuum` and sent 90 bytes per commit: a VACUUM
of a compact database changes almost no bytes. `migrate_schema` writes a new copy of the table.

## Bulk work on a flusher thread

Whatever a flusher thread does in one iteration delays all of its databases. The longest iteration, in thread CPU time, depends much less on the
machine's load than a latency does. Three runs each, in ms, with one change undone at a time:

| | A commit of 60 MiB | A cold scan of 60 MiB |
|---|---|---|
| Final | 0.9, 2.2, 3.1 | 0.3, 0.4, 0.7 |
| The commit is copied into the flusher's buffer | 8.0, 10.8, 234 | |
| The window of 2 MiB is sent at once, not 64 KiB per iteration | 5.4, 6.7, 9.3 | |
| Bulk connections decrypt and decode on the flusher thread | | 10, 18, 43 |
| All three undone | 10, 13, 14 | 6, 12, 13 |

Chunks are also hashed as they are sent and not all at once. That has no switch, so the last row understates the old cost. The flusher thread's total for
the scan fell from 35-73 ms to 8-10 ms. Pages are still checksummed on the flusher thread, within the 0.7 ms.

The cost: a commit above 256 KiB is never merged with others during a stall, and one database sends at most 64 KiB per iteration or
acknowledgement. At 25 ms the window is the tighter limit, and the 60 MiB commit took about 1 s either way.

Neighbours' ticket p99 in ms, while four rooms run `migrate_schema`, in alternating runs:

| Load average | Before | After |
|---|---|---|
| 69 to 143, 24 rooms | 51, 40, 168 | 69, 32, 37 |
| 87 to 123, 40 rooms | 40, 33, 50 | 41, 76, 61 |

The noise exceeds the effect. The target of 30 ms was not shown.

## The neighbours' tail

Their p99.9 was 119 and 197 ms in two of three runs. The same seeds gave the same slow seconds again, and the *local* commit was slow in them. Timing each poll showed
a single one of 90 or 314 ms, all CPU, on an ordinary load thread. Only `migrate_schema` had been given to the heavy actors, so the others still ran `start_season`
and `vacuum`. That part was the benchmark's command.

With all three named, tickets of 50 to 390 ms remained, with fast local commits. That part was the product's, and had two causes.

- Each acknowledgement allowed another 64 KiB, and acknowledgements arrive in groups. A database now sends at most 128 KiB between two flushes.
- A database's window was not 2 MiB, as stated above, but 6 MiB: the host derived it from `host_backlog_mib`. A node keeps records in memory until a checkpoint, and
  on this virtual machine fresh memory is slow; half of the samples of the nodes' connection threads were the kernel zeroing pages. The whole window then queues
  ahead of the neighbours. It is now 2 MiB.

Alternating runs of `bulk-changes.toml --actors 14 --rate-scale 5` with four heavy actors, on a busy machine:

| | Before | After |
|---|---|---|
| Pacing: the flusher's longest iteration above 4 ms of wall time, in ms of CPU | 19, 4, 28, 12, 10, 4, 13 | 0, 4, 1, 0, 0, 1, 1 |
| Pacing: neighbours' p99.9 in those runs, ms | 69, 91, 380, 71, 98, 67, 96 | 62, 76, 296, 69, 159, 56, 121 |
| Pacing: import of 60 MiB without injected latency, s | 0.33, 0.34, 0.96 | 0.46, 0.43, 0.93 |
| Window, on top of pacing: neighbours' p99.9, ms, two seeds | 121, 29 | 48, 32 |
| Window: import of 60 MiB at 25 ms, s, not alternating | 0.55, 0.56, 0.70 | 1.06, 1.07, 1.03 |

Pacing alone shortened the iterations but not the tail. Never purging the allocator (`MIMALLOC_PURGE_DELAY=-1`) did not remove it either. With both changes, on 16 shared
cores at a load average of 13 to 22, p99 was 28.8, 32.3 and 30.5 ms, and p99.9 34, 37 and 36 ms. On four cores, where the host and the nodes compete, p99.9 was 40, 53 and 58 ms.

A window that follows the measured queueing delay would give imports their speed back. It was not built: it has to tell a queue from a round trip that varies between
15 and 40 ms, and must not slow the drain after a stall.

## Cost against size

Wire bytes for each commit and replica, with seeds 51 to 53 and copy operations. The usual size has 16 to 40 databases. Ten times that has two or four, with `size_mib` multiplied
by ten.

| Workload | Usual size | Ten times | Host RSS, MiB |
|---|---|---|---|
| `large-values`; 15% of arrivals write a mean of 64 KiB, or 9,830 bytes each | 10,101, 10,435, 10,687 | 10,615, 10,584, 10,464 | 310 to 573; 182 to 185 |
| `many-indexes` | 794, 775, 795 | 905, 896, 939 | 199 to 204; 187 to 189 |
| `cold-scans`, with a cache of 64 MiB | 76, 76, 74 | 72, 77, 74 | 179 to 340; 121 to 123 |

Bulk changes of a database at ten times the size took up to 6.3 s, with a peak backlog of 110 MiB and an RSS of 680 MiB. A transaction is held in memory as staged
pages and as patches, so the RSS grows with the largest transaction, though not with the databases.

## Idle databases

The earlier 75 KB for each idle database was live heap. RSS was 425 KiB, with 2,000 databases of 0.5 MiB, because glibc keeps the free pages
between live allocations. The idle tracker now calls `malloc_trim` when the last database becomes idle: 102 and 105 KiB. The whole process uses 50
to 100 us of CPU per second. The call locks each arena, so it is not made while a database is in use, and the free memory then serves the
active ones. It does not reach pages that another global allocator holds: with mimalloc, RSS was 516 KiB before this change and was not
measured after it.

Repeated after SQLite's lookaside was turned off, 45 s after the last use: 68, 68 and 69 KiB, and 200 to 460 us of CPU per second for the whole process.

## Commands

Seconds, three runs each, with the command and three nodes on four cores. Each export equalled the imported file.

| | 1 MiB | 60 MiB | 600 MiB |
|---|---|---|---|
| `import` | 0.17 to 0.18 | 1.0 to 1.1 | 9.9 to 11.6 |
| `export` | 0.12 to 0.13 | 0.24 to 0.28 | 1.1 to 3.7 |
| `sql`, one row | 0.12 | 0.15 | 0.22 to 0.23 |
| `sql`, full scan | 0.17 to 0.20 | 0.54 to 0.56 | 7.8 to 8.3 |

100,000 single-row commits through `sql` took 0.6 to 0.7 s. A large import is bound by one database's window, 2 MiB per round trip, and holds
twice the file in memory.

## Databases with statistics of their own

`task-board.toml` runs `ANALYZE` on data that differs between databases, so none shares a connection. One run each, with five cores for the host and databases of 1 MiB:

| Workload | Commits/s | Host CPU, us | SQLite on `:memory:`, us |
|---|--:|--:|--:|
| `task-board`, 1,000 databases | 57,000 | 84 | 64 |
| `synchronized-ticks`, 500 | 25,000 | 53 | 46 |
| `text-search`, 500 | 25,000 | 82 | 78 |

The first is the worst gap, and its profile is flat: the library's threads alone take what stock SQLite does, as they lose the warm connection that pays for replication elsewhere. Sharing would make a plan depend on another
database's statistics. Nothing was changed.
