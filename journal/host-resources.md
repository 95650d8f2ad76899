# A host's memory and its idle links

Each figure is one run of release builds on a busy machine, before and after the change.

| Problem | Cause | Change | Before | After |
|---|---|---|---|---|
| 300 databases are written and closed in Python while one stays in use | `malloc_trim` ran only while no database was in use | It runs whenever the databases in use have fallen by half, and by 64 | 306 MiB remain | 22 MiB |
| Memory grows again after 190 of 200 databases were closed | `khugepaged` refills a chunk whose pages the cache has released one by one | A chunk gets `MADV_NOHUGEPAGE` once its huge page is resident | 168 to 191 MiB within 14 s | 145 MiB for 80 s |
| An open of 20 MiB after an idle second, on a link of 40 ms with Reno | Slow start after idle | A node selects BBR for the connections on which hosts read pages | 291 ms | 131 ms |
| A commit of 128 kB on that link | The same | [BBR between bursts](#the-window-of-an-idle-connection) | 167 ms | 50 ms |
| The default limits ignore a container | Constants of 1 GiB | An eighth of the cgroup's limit each, at most 1 GiB | | |

A trim locks each arena of glibc, so a timer would put its pauses into the tail of a steady load. A halving cannot occur under one.

Heartbeats would not keep TCP's window: the same kernel setting also shrinks a window that the application does not use. The first version selected BBR for every socket, with the same 131 ms. A review objected that BBR
cuts its window to four segments for 200 ms in every 10 s, which could be inside the p99 of commits on a real link. That was not measured, so commits and peers keep the
system's algorithm. Where a process may not select BBR, the call fails; `net.ipv4.tcp_slow_start_after_idle = 0` helps in both cases.

## The CPU of a wake

`crates/cli/examples/measure_wake.rs` opens a room with local pages, commits once and closes it. With 1,024 rooms at a time that costs 151 us of host
CPU, because an open borrows a pooled connection. No function has over a tenth of it, so nothing was changed. With one room at a time it costs 1,771 us. That was not profiled:
a pool ends with its last database, so each wake builds a connection, and every step wakes a parked thread.

## The window of an idle connection

A Python client on a link of 40 ms with Reno sent one message after each 0.7 s, and small ones in between. One run each, in ms:

| The socket uses BBR | 10 kB | 128 kB, from the second message on |
|---|--:|--:|
| Never | 41 | 163 |
| Only during the first write after an idle period | 44 to 49 | 89, 82, then 47 |
| **From that write on, as a new instance each time** | 43 to 45 | 45 to 52 |

A new instance never reaches its pause to measure the round trip, if a busy connection returns to the system's algorithm after 2 s. I expected that return to end the pacing too. It does not: under Reno again, 10 kB took
48 ms instead of 41, and 128 kB 50 instead of 41. So a connection starts to switch only after a short burst of 64 KiB between idle periods. An import or a mass open is such a burst, and a steady load on that connection is paced afterwards.
Its cost for small commits on a real link was not measured.

## One budget

With 32 MiB for the backlog and for the cache, 400 databases that each write 250 kB four times took 413 MiB in Node.js. The goal is 192: the derived budget of 128, and 64 for Node.js. I took the commits that wait for the backlog
for the whole cause. They were one of three. Each row adds to the previous one; single runs of development builds, on 3 or 8 cores:

| Change | Peak, MiB | Threads |
|---|--:|--:|
| A waiting commit keeps only its patches, and calls are deferred while those fill their share | 328, 706 | Up to 309 |
| Calls are also deferred while threads that wait for the local files fill a share. Each such thread had lost its lane to a new one. | 336, 464 | 91, 157 |
| Both allocators are trimmed while the process exceeds the budget. They held 215 and 100 MiB, of which about 50 were in use. | 191, 193 | |
| A thread keeps no staging above 256 KiB: no gain | 196, 198, 212 | |

So the goal is still missed. mimalloc keeps 90 to 110 MiB, probably in the partly used pages of each thread. The deferral has to come before a call starts, when its size is unknown, so at the limit it stops quiet databases too. With only their patches, waiting small commits take about 2 KiB each, and the default share holds 100,000.
A review found that my first version let one large commit fill the share, and so stop the whole host while it waited for its own database's limit. A commit now counts as at most a quarter of it, and databases
without large commits are deferred only while the host's backlog is full.

SQLite's memory statistics need a global mutex, so each connection samples its own heap, after its calls 1, 2, 4 and so on. The budget does not bound running transactions, the threads that wait for pages, the index of the
local files, or the extension's SQLite. An idle open database of 45 kB takes 5.3 KiB, as the difference between 2,000 and 8,000 of them.
