# A node forgot a copy that did not fit, and reported itself complete

**Found by** the model tester of the `core9` report, find 1.

**How it showed.** A node with 260 MiB free had missed the overwrite of a database of 120 MiB. For 3 s in every 11, `wait-ready` succeeded. A stop of another node then left the database without a quorum.

**Cause.** After six failed copies a node drops its target, because the records may have reached no peer. A copy that arrived and did not fit counted as such a failure.

**Fix** (`replication/src/replica/pulls.rs`). The target stays while the log waits for disk space.

**Cost.** The node now stays `dead` until it has that space, and requests the copy every 1.6 s without the earlier gaps.

**Test.** `a_log_whose_copies_do_not_fit_stays_incomplete`. The tester's script passes.
