# The chunks of a large commit exceed the bound on memory (open)

**Found by** the model tester of the `core1` report, find 4.

**How it showed.** With `checkpoint_wal_mib = 16`, four imports of 100 MiB took each node to an RSS of about 580 MiB.

**Cause.** A checkpoint writes chunks to a tail and releases their WAL, but the log keeps them in memory until their batch is complete.
The throttle counts only the WAL.

**Not fixed.** Counting chunks in the throttle would deadlock: only more chunks complete a batch and free its memory, and one commit may
be larger than the whole bound. A fix has to keep chunks only in the tail, and read them back for folds, reads and copies. That was not tried.

**Tried.** Beyond the bound, a node took chunks only for its largest unfinished batch. The tester's script passed, with 406 MiB instead of 585. It was not kept: it does not bound a single commit,
and by reasoning one large [interrupted import](interrupted-import-keeps-space.md) would then block every other large commit for good, which is worse than the memory.

**Test.** `the_chunks_of_a_large_commit_stay_within_the_memory_bound` is expected to fail.
