# Unused WAL segments blocked a recovery, and exceeded their bound

**Found by** the model testers of the `storage` report, finds 5 and 7, and of the `history` report, find 7.

**How it showed.** An emptied node stopped its recovery with a nearly full disk and 421 MiB of unused `wal-*`. With `checkpoint_wal_mib =
16`, copies left up to 361 MiB of them.

**Cause.** Free segments were limited by their count, although the copy of a database is one frame of any length. They were removed only
below `reserved_disk_mib`, while a copy needs twice its size. The open segment was never freed.

**Fix.** Free segments are a cache. All go as soon as a record, a copy or a cleanup waits for space. Otherwise their bytes are bounded, and
one of over twice the usual length is removed. A full open segment that a checkpoint covers is freed too.

**Cost.** The WAL thread removes a large file after each large copy, and writes to new files while space is awaited, which is slower than
overwriting.

**Test.** `unused_wal_segments_give_way_to_a_copy` and `a_checkpoint_frees_the_space_of_frames_that_exceed_a_segment`.
