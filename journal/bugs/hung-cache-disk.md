# A hung cache disk blocked calls and `drain`

**Found by** the model tester of the `host` report, finds 9 and 12b. `EIO` from that disk was one of its leads.

**How it showed.** With the cache's file system frozen, neither a read nor `drain(2 s)` had a result after 20 s. After a second of a full disk, a background copy never resumed.

**Cause.** File I/O ran under a database's lock. A failed write ended the copy for good.

**Fix** (`host/src/cache/disk.rs`). No thread with that lock makes a system call that can wait for the disk. Writes enter a bounded queue, where reads find them
until they have succeeded, so a page that counts as saved is still readable if its write fails later. Reads use `RWF_NOWAIT`, and otherwise another
thread. A caller waits one second for a disk without progress, and later callers share that second. The background copy is queued again every 5 s while the disk fails.

Waiting for each write on another thread would be simpler, but costs two context switches for each evicted page. It was not built.

**Cost.** 8 MiB of memory, up to 8 threads, and a copy of each written page. [It first cost intact pages too](cache-disk-regressions.md). On a file
system without `RWF_NOWAIT`, except tmpfs, each read changes threads. The effect on speed was not measured.

**Tests.** `hung_cache_disk_blocks_no_call_and_no_drain` and `background_copy_resumes_once_the_cache_disk_has_space`. `io_errors_of_the_cache_disk_change_no_result`
passed before the fix too, so that lead is no bug.
