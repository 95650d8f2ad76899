# Patches instead of writes to the local files

## Problem

At peak load about one commit in 17 evicts a changed page, and each such page was a random write of 4 KiB: about 35,000 in a second for a host. The kernel absorbs
them until it writes back. A cloud disk of 3,000 operations/s then cannot follow, and the writers are throttled. Most of those pages differ from their local copy in one counter.

## Options

| Option | |
|---|---|
| A larger page cache | It helps only while the databases nearly fit memory. Not measured. |
| Append evicted pages to a log | Sequential, but the same 140 MB/s, and it needs compaction. Not built. |
| Track each page's changed bytes in every commit | No read at the eviction, but work on the commit path. Not built. |
| **At the eviction, compare the page with its local copy, and keep a patch of up to 512 bytes in memory** | Built. It costs one read from the kernel's cache, and the page is written if that would wait. |

The old copy need not be trusted: the hash of the patched page verifies each read, as before. The patches have an eighth of `page_cache_mib`. An idle or closed
database writes its patched pages, so that it holds none of that memory.

## Measured

`peak.toml --actors 50 --host-option page_cache_mib=26 --duration 310s`, a fortieth of the peak and of the default cache. The figures are the bytes that the host's threads
other than its flushers wrote, in pages/s. They are counts, so the busy machine does not affect them. One verified run each.

| Databases | Without patches | With patches, first minute | Once their memory is full |
|---|--:|--:|--:|
| 5 MiB | 856 to 899 | 89 | 213 to 239 |
| 5 to 60 MiB | 908 to 946 | 82 | 324 to 347 |

Writes fall by a factor of 2.7 to 3.8 in the steady state. Its effect on CPU and latency was not measured alone.

## A wrong guess

I began this because tickets had a p99 of 113 to 166 ms while local commits had 8 to 10, and suspected that the write-back of these files delayed the nodes' fsyncs on the shared
disk. It did not: that machine writes dirty pages back only after 600 s, and the disk's traffic was the same in a run without any eviction.

## The disk writer's lock

Before this, each eviction started the writer's thread under the lock that reads also need. Starting it outside of the lock, keeping it for 8 ms, and reading stored
pages without the lock gave these figures. They are alternating, verified runs of `peak.toml --max-size-mib 5 --host-cores 16 --latency 25ms --warmup 5s --duration 20s` on a
quiet machine with 32 AMD EPYC cores, with at most 0.6% steal.

| | Local commit p99, ms | Ticket p50, ms | Ticket p99, ms | Host CPU, us |
|---|--:|--:|--:|--:|
| `fcdbd0b` | 294, 1,215, 54 | 52, 243, 36 | 334, 1,251, 90 | 23.1, 22.6, 23.3 |
| `721e771` | 7.9, 10.1, 9.2 | 34, 41, 40 | 166, 137, 113 | 23.2, 23.8, 23.0 |

The local commit's gain is clear. The ticket's is within the old range, because the acknowledgement then set the tail.
