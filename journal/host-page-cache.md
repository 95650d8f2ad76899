# The page cache and the local files

## Unnamed shared files instead of a file for each database

Design rule 6 describes a file for each database, trusted after a durable clean-close mark. 2,000
databases must fit `ulimit -n 1024`, and clearing a mark puts an fsync before the first write. The
host instead uses 16 unnamed files with extents of 1 MiB, and keeps the extent map and the page
checksums in memory. A crash leaves nothing to clean up or to distrust. The price is that local pages
are reused only within one process: after a restart every database is fetched again.

## One number decides whether a fetched page is current

The plan was to track the requested pages of each fetch and strike out those that a commit writes,
which is work on the commit path. A rewritten page can be mistaken for an absent one only if it was
also evicted without a local copy. The cache therefore records the commit sequence at its latest
such eviction. A fetch waits until that commit is flushed, and its reply is discarded if the number
has passed the sequence at which the fetch was requested.

## Misses run the closure again

Read-ahead starts at 16 pages and grows up to 4,096 ([moves.md](moves.md)), limited to what memory or the local files can
keep. While a call is being retried its cache may exceed its share, up to 16 MiB, if the local files
are full. If pages are lost even so, the call blocks in the VFS, which needs one page at a time.
Coroutines and thread hand-off were not built or measured.

## A full, absent or damaged cache disk

Pinned pages had no total, so 100 waiting rooms held 1,580 MiB under a limit of 64 MiB. They now count against the limit, and one cache
at a time may exceed it. `cargo test --test host_api cache_disk` opens 100 rooms of 1.2 MiB with `page_cache_mib = 1`; each scans its table
and commits. The bound is 3.8 MiB: the limit, 4 pages for each room, and one room's overdraft. Development profile, no added latency, on a
busy machine, two runs:

| Call | Local files | Highest use that a closure saw | Pages fetched, of about 30,000 | All durable after |
|---|---|---|---|---|
| `transaction` | None | 1.6 MiB | 69,600 | 3.6 s, 1.1 s |
| `transaction` | Full | 1.6 MiB | 69,400 | 3.4 s, 1.3 s |
| `repeatable_transaction` | None | 2.7 MiB | 65,700 | 14.0 s, 7.1 s |
| `repeatable_transaction` | Full | 3.0 MiB | 67,300 | 10.8 s, 13.4 s |

A repeatable call without the overdraft loses its pages, and after three such runs it blocks its caller's thread, of which the test has
four. Waiting for the overdraft instead was not built: it helps only a call that reads under 16 MiB, and puts every room behind one holder.

For damage, the test truncates the local files under a room of 5 MiB, which then scans its table:

| A damaged page removes | Runs of a repeatable closure | Pages fetched on a blocked thread |
|---|---|---|
| Its extent | 6 | 231 |
| Its extent, and each other extent whose first stored page is damaged. Kept. | 5 | 0 |
| Every local page of the database | Not built: one bad sector would fetch 60 MiB each time that it is read. | |

I expected the first to be enough. But each extent was found by a run of its own, each such run counted as one that lost pages, and the
third made the call block. The background copy also never started again, so the database stayed remote until it was read whole. Its position
now lives in the cache, where damage resets it, and the fetch that follows the damage queues the job unless one exists.

## Measured

Development profile, 1,000 databases of 1 MiB, each imported, opened and given one transaction, then
idle for 10 s: 74,970 bytes of live heap for each database (`mallinfo2`), and 0 us of CPU in 3 s for
the whole process. The 1,000 concurrent imports took 4.7 s on a shared machine without latency.
