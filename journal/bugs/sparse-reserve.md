# A copied reserve held no space

**Found by** the model tester of the `core9` report, find 2.

**How it showed.** After a data directory was moved with `rsync -aS`, and another program then filled the disk, opens and deletes failed.

**Cause.** The copy made the files `reserve-*` sparse, and a start checked only their length.

**Fix** (`store/src/disk/reserve.rs`). A start allocates them again, or the first refill that finds space for them. The first fix missed that second case (the model tester of the `storage10` report, find 4).

**Cost.** Eight `fallocate` calls at a start.

**Test.** `a_reserve_that_a_copy_has_made_sparse_is_allocated_again`. Both testers' scripts pass.
