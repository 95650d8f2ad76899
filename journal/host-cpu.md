# CPU per commit on the host

## Roofline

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
and acknowledgements, so the roofline is near 1.12 times SQLite, and we are at 1.55 to 1.7.

## Tried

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

## Considered, not built

- **The rollback journal's copy as the base of the comparison.** It is already in cache, and would save about 1.2 us. But SQLite's copy
  of a free page can differ from the committed one after a rollback, and a journal through the VFS takes SQLite's global random-number
  mutex in every transaction.
- **One cache shared through `SQLITE_CONFIG_PCACHE2`.** It would save the second copy and part of `pcache1Fetch` (1.3 to 1.6 us). It is
  process-wide and cannot serve the loadable extension, so there would be two capture paths.

Copy operations made patches 64% smaller at about the same host CPU; see [copy-operations.md](copy-operations.md).

The journal's copy and the shared cache together would give about 22.5 us, still above the target. The rest has to come from the flusher threads.
