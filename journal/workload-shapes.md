# Other workload shapes

The conditions are those of [moves.md](moves.md): an overloaded shared machine, tmpfs, 25 ms.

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

## Cost against size

Wire bytes for each commit and replica, with fresh seeds. The rows at ten times the size are single runs of six databases, with `size_mib` multiplied by ten; the largest had 390 MiB.

| Workload | Usual size | Ten times | Host RSS, MiB |
|---|---|---|---|
| `large-values`; 15% of arrivals write a mean of 64 KiB, or 9,830 bytes each | 10,565, 10,748, 10,548 | 10,622 | 402 to 838; 258 |
| `many-indexes` | 2,172, 2,201, 2,159 | 2,309 | 462 to 478; 477 |
| `cold-scans`, with a cache of 64 MiB | 95, 80, 85 | 67 | 220 to 400; 185 |

A migration at ten times the size took 10.8 s, with a peak backlog of 253 MiB and an RSS of 970 MiB. A transaction is held in memory as staged
pages and as patches, so the RSS grows with the largest transaction, though not with the databases.

## Idle databases

The earlier 75 KB for each idle database was live heap. RSS was 425 KiB, with 2,000 databases of 0.5 MiB, because glibc keeps the free pages
between live allocations. The idle tracker now calls `malloc_trim` when the last database becomes idle: 102 and 105 KiB. The whole process uses 50
to 100 us of CPU per second. The call locks each arena, so it is not made while a database is in use, and the free memory then serves the
active ones. It does not reach pages that another global allocator holds: with mimalloc, RSS was 516 KiB before this change and was not
measured after it.

## Commands

Seconds, three runs each, at a load average of about 100.

| | 1 MiB | 60 MiB | 600 MiB |
|---|---|---|---|
| `import` | 0.6 to 1.5 | 1.3 to 2.3 | 10.4 to 14.3 |
| `export` | 0.2 to 0.6 | 0.4 to 0.6 | 1.3 to 4.7 |
| `sql`, one row | 0.5 to 0.7 | 0.2 | 0.2 |
| `sql`, full scan | 0.4 to 0.8 | 0.5 to 1.0 | 5.3 to 10.4 |

100,000 single-row commits through `sql` took 1.0 to 2.0 s. A large import is bound by one database's window, 2 MiB per round trip, and holds
twice the file in memory. The window stays, because on a slow link all of it queues ahead of the neighbours' commits.
