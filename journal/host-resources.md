# A host's memory and its idle links

Each figure is one run of release builds on a busy machine, before and after the change.

| Problem | Cause | Change | Before | After |
|---|---|---|---|---|
| 300 databases are written and closed in Python while one stays in use | `malloc_trim` ran only while no database was in use | It runs whenever the databases in use have fallen by half, and by 64 | 306 MiB remain | 22 MiB |
| Memory grows again after 190 of 200 databases were closed | `khugepaged` refills a chunk whose pages the cache has released one by one | A chunk gets `MADV_NOHUGEPAGE` once its huge page is resident | 168 to 191 MiB within 14 s | 145 MiB for 80 s |
| An open of 20 MiB after an idle second, on a link of 40 ms with Reno | Slow start after idle | A node selects BBR for the connections on which hosts read pages | 291 ms | 131 ms |
| A commit of 128 kB on that link | The same | None. BBR on every socket gave 66 ms. | 167 ms | |
| The default limits ignore a container | Constants of 1 GiB | An eighth of the cgroup's limit each, at most 1 GiB | | |

A trim locks each arena of glibc, so a timer would put its pauses into the tail of a steady load. A halving cannot occur under one.

Heartbeats would not keep TCP's window: the same kernel setting also shrinks a window that the application does not use. The first version selected BBR for every socket, with the same 131 ms. A review objected that BBR
cuts its window to four segments for 200 ms in every 10 s, which could be inside the p99 of commits on a real link. That was not measured, so commits and peers keep the
system's algorithm. Where a process may not select BBR, the call fails; `net.ipv4.tcp_slow_start_after_idle = 0` helps in both cases.

## The CPU of a wake

`crates/cli/examples/measure_wake.rs` opens a room with local pages, commits once and closes it. With 1,024 rooms at a time that costs 151 us of host
CPU, because an open borrows a pooled connection. No function has over a tenth of it, so nothing was changed. With one room at a time it costs 1,771 us. That was not profiled:
a pool ends with its last database, so each wake builds a connection, and every step wakes a parked thread.

## Not built: one budget

With 32 MiB for the backlog and for the cache, 400 databases that each write 250 kB at once take 413 MiB. By reading the code, each commit that waits for the backlog holds its
staged pages and its patches, which is 200 MB here, and nothing bounds the number of such commits. A bound has to keep calls from starting, before their size is
known, without stopping quiet databases in a stall. Until then a key for the whole process would be a limit that does not hold, so there is none.
