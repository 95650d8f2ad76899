# The stall while a host's page cache grows

## Problem

`text-search.toml` began with a stall of 2.5 s, and stock SQLite with the same arrivals had a p99 of 15 ms in its first second. The first guess was FTS5's first merge, and the bytes that it sends.
But a profile showed about 3 of the host's 16 cores running SQL, and `/proc/PID/task/*/wchan` showed 27 to 53 library threads in `mmap_read_lock_killable`. `peak.toml` had the same stall, hidden by its warm-up.

## Cause

A page fault in user mode locks only its own mapping. Two of ours took the whole process's `mmap_lock` for reading:

- The thread that prepares the next huge page used `MADV_POPULATE_WRITE`, which takes milliseconds in a virtual machine.
- `pread` copied a local page into memory that had never been touched, so the fault happened in the kernel.

Any `mmap` or `mprotect` then waits for those readers, and all later readers wait behind it. The executor's monitor took the waiting threads for blocked ones and started more, whose stacks need both calls.

## Result

Both now write one byte to the page first. Each cell is the ticket p99 of the run's first second in ms, at `89cdf29` with `--warmup 0s --host-cores 16 --latency 25ms`. The nodes had 8 other cores and tmpfs.
The first and last rows alternated. `*` marks steal above 2%.

| | `peak.toml --max-size-mib 1` | `text-search.toml --max-size-mib 5 --actors 1000 --rate-scale 2` |
|---|---|---|
| Before | 1,322\*, 1,156, 994 | 2,726\*, 2,847, 2,775 |
| Only the preparing thread | Not run | 1,191\*, 1,558 |
| **Both** | 48\*, 72, 67\* | 479, 304, 378 |

The stall had lasted 3 to 5 s. The host's CPU for each commit of `peak.toml` was 18.1 to 18.3 us before and 19.1 to 19.5 after, probably because [a host that is behind is cheaper](host-latency.md#overload); that was not tested.
In what remains of the text search's first second, the largest symbols are page copies and FTS5's merge.
