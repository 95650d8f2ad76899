# A cache disk that could not be read was filled again at each miss

**Found by** [following the manual's procedures](../recovery-procedures.md), with `EIO` on the reads of a host's cache disk, while its writes succeeded. A buffered write
succeeds once the kernel has it, so a failing device can behave like that.

**How it showed.** A scan of 16 MiB had no result after 5 minutes. With `EIO` on writes, or a hung disk, it took 2 to 11 s. In the test, two scans of 3,000 pages fetched
2,050,819. No result was wrong.

**Cause.** Only a failed write marked the disk as failing. A failed read discarded the database's local pages and restarted the background copy. That stored the scan's next
pages before the scan reached them, so nearly every page failed again and restarted the copy. The earlier test of `EIO` failed reads and writes together, which hid it.

**Fix** (`host/src/cache/local_files.rs`). An extent remembers that damage has cleared it. If it is damaged again, the disk counts as failing, as after a failed write, and no page
is fetched in order to be stored for 5 s. That also covers a disk that returns wrong bytes without an error.

Marking the disk at the first damage was rejected without a measurement: one bad sector would stop the copies of every database on the host for 5 s.

**Test.** `unreadable_cache_disk_is_not_filled_again_at_each_miss`.
