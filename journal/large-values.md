# Large values

## Problem

`value-stream.toml` offers 1 GiB/s of values of 256 KiB. A host and three nodes on one machine completed 200 to 400 MiB/s with cores idle, and tickets then waited for seconds:
the backlog of 1 GiB is 2.5 s of work at that rate, and a wait for it was no reason to refuse a call.

## Where the time went

One run at `706faa0`, with 128 rooms of 5 MiB that fit the page cache, on tmpfs. It completed 1,564 of 2,070 commits/s. At 1 GiB/s a stage with one thread has 244 us for a commit.

| Stage | CPU for a commit, us | Threads | Mostly |
|---|--:|---|---|
| Host: SQL and patches | 607 | Any number | Copies: into SQLite, its journal, the staging, the patch and the cache |
| Host: flusher | 284 | One for eight cores | Wake-ups, a copy of each chunk, the hash |
| Host: TLS and sockets | 271 for each replica | One for each connection | The kernel's TCP, then AES and rustls's copy |
| Node: receiving | 339 | One for each connection | AES, copies, the hash |
| Node: WAL | 123 | One | Two copies |
| Node: checkpoints and compaction | 706 | Three and **one** | tmpfs: allocating, filling and freeing pages |

My first guess was the flusher thread. The limit was the cleanup, which ran one job at a time: its debt held the checkpoints back, and those slowed the host.

## The roofline

A node writes each byte to its WAL and to a layer. It rewrites a database once half of its size is superseded, which is two more writes for each byte under random overwrites. A run with scaled-down checkpoints
measured **4.15 bytes written for each byte received**, and 2.1 ms of a node's CPU for a commit on saturated cores. So 1 GiB/s needs 4 GiB/s from each of three disks, or 18 to 25 cores for the nodes on tmpfs, and 7 to 9 for the host.
A cluster reaches that rate by spreading it over more nodes.

## Changes

| Change | Why |
|---|---|
| A page that keeps under an eighth of its base gets a reset patch | Its patch had the same size, but a merge had to read every older version, apply them and verify the result. It now copies the newest. |
| Up to four merges at once from three quarters of the allowed debt, if the disk has space for all | The serial stage above |
| A patch list is reserved at once, and commits up to 512 KiB share their memory with their chunks | One copy less on the SQL thread, and one on the flusher |
| A host's credit may reach 64 MiB instead of 32 | 32 MiB in a round trip of 30 ms is just 1 GiB/s |
| The writer of the local files wakes one caller for 32 pages | See below |
| No patch is attempted for an evicted page that was reset | It read the old page and compared it, for nothing |

Their gains were not separated.

## A collapse on the host

The first full-size run of the first four changes completed **51 to 68 commits/s**, against 1,721 before, with the nodes idle. Its 4.5 GiB exceed the page cache, so each commit evicts 64 pages to the local files. A thread that
waits for their queue loses its lane to a new thread, until all 512 rooms had one, and the writer woke every waiter after each page. The faster store had only let the host reach that state sooner:
the old code had 141 threads in its one complete run, and did not finish the other two within 70 s. My local runs had fitted the cache.

## Shedding

| Option | |
|---|---|
| Refuse a call once its database's oldest commit is late | It refuses a bulk load that awaits each local commit, which needs only to be slowed. |
| Let a late database keep one commit in flight | The delay still grows with the number of rooms: 2,000 of 256 KiB are 512 MiB. |
| Lower the backlog's limit | A stall needs all of it, and each waiting commit has already used its CPU and memory. |
| **Defer the start of calls with large commits while the backlog exceeds what the store flushes in a round trip plus `max_queue_delay`** | Built. A deferred call counts as waiting for a thread, so the [existing rule](queue-delay.md) refuses only callers whose queue keeps growing. |

A first design compared the whole backlog with that limit. One stalled shard would then have stopped every large writer, and so would one `VACUUM`. The flushers therefore report the backlog of stalled databases,
and each database's beyond 4 MiB, and neither counts. Small commits are never deferred for this reason: they merge in the backlog, which makes an overloaded store faster.

## Results

Three runs on a quiet machine, before the fix of the collapse: 200 rooms with values of 64 KiB, four cores for the host and two for each node, and 6,000 commits/s offered.

| Last 5 s | Durable/s | Ticket p99, ms | Quiet rooms' p99, ms | Backlog, MiB |
|---|--:|--:|--:|--:|
| Run 1, whose virtual cores waited 21 s for real ones | 3,065 | 2,086 | 100 | 43 |
| Run 2 | 5,259 | 701 | 86 | 82 |
| Run 3 | 5,480 | 640 | 75 | 72 |

The rest was refused. The nodes used 1.7 to 1.8 of their two cores, so that is 330 to 340 MiB/s, hardly more than the 310 to 335 before: the gain is the latency. `value-stream.toml` was not repeated at full size after the fix.
One run each of 300 rooms on a busy machine had 309 threads, 10.6 ms of host CPU for a commit and 192 commits/s before it, and 70 threads, 2.8 ms and 692 commits/s in a development build with it.
On eight quiet cores, which the load saturated, neither collapsed: 734 and 689 commits/s.

## Not built

- Layers that refer to the WAL's blocks would save one write of four, but its segments could no longer be reused in place.
- Three times as much superseded data would save about one more, by calculation, for 2.5 instead of 1.5 times the disk space.

## Two bugs that only a fast machine showed

Both tests had passed on three cores, and failed on 32.

- The limit took a slow store for a stalled one, because the backlog shrinks only when a whole batch is durable, and that took longer than the stall's 350 ms. The backlog then grew to 170 MiB
  instead of 17. A stall now also needs a database whose own records make no progress.
- Small commits were deferred only once a task had queued for the host's backlog. 200 calls finished before the first of those tasks ran. A denied request now counts at once.

Deferred calls are refused after about 3.5 s instead of 1.1 s in that test. Inferred: the executor's clock stands still while it has no work.
