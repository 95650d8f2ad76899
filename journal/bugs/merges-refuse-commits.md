# A node's own merges made it refuse commits

**Found by** the model tester of the `storage6` report, find 3. It came with the [earlier compaction](superseded-pages-fill-the-disk.md) of a nearly full disk.

**How it showed.** With 1.6 times the reserve free and another node down, 200 rooms of 1 MiB were unavailable for 10 s on a disk of 20 MB/s, and for 35 s at 5 MB/s.

**Causes.**

1. Early merges could take the space down to exactly the level at which a node refuses chunks. The next WAL frame crossed it, and that state let merges use the reserve.
2. A cleanup moved layers out of all sparse segments, in the order of their databases. It ran out of space with each of them half emptied, and had freed none.

**Fix.** `store/src/engine/space_limits.rs` has one invariant: until a node refuses records, a merge leaves their space and a sixteenth of the reserve.
The exceptions are a base that frees a fifth of a database larger than an eighth of the reserve, which would fit ever less, and one cleanup for each 20 s in which the node reports a full disk.
A cleanup empties only as many segments as fit, the sparsest first, and new bases in shared segments leave the space for that.
The largest base, which decides how early merges start, is now measured again by each cleanup. It never fell before, even after a delete.

**Failed attempts.**

- The invariant alone passed the tester's script, which runs for 60 s. At 5 MB/s the nodes refused commits after 100 s instead, for the second cause.
- Ending the use of the reserve as soon as one commit fits left an idle node just above the reserve, where no merge fit. It now lasts until chunks fit, or the cleanup has nothing left.
- The first fix had only the first exception, from half of the reserve on. A node with 170 MiB free then never compacted rooms of 59 MiB, never copied a missed one, and stayed `dead`, although it recovered
  with 120 MiB (the model tester of the `operator10` report, find 1). Rooms just below that size were merged only at a refusal, which stalled tickets for up to 2.8 s in that tester's load.
  The test is `a_node_that_keeps_reporting_a_full_disk_uses_its_reserve_to_free_space`, and the script passes in both modes.
- Not counting a merge's output against commits was not built. Dead bytes in segments that stay 90% live are never repaid, so it only lowers the reserve.

**Result.** In 200 s of the script at 5 MB/s, no ticket took over 0.02 s, and both nodes stayed `up`. `f4ccd7a` reported unavailable shards after 145 s of that run.
With the load of the third test below, at three disk speeds and nine seeds, a node reported a full disk in 23 of 27 runs before, in 18 with the invariant alone, and in none now.

**Cost.** Near the reserve a node may rewrite as fast as its disk allows: in that script it wrote 1,100 MiB, and `f4ccd7a` 400.
A node that refuses commits for 30 s during one of the exceptions still counts as `dead`, and may be evacuated.

**Tests.** `early_bases_of_small_databases_leave_the_reserve`, `merges_take_no_space_that_commits_or_chunks_need`, `slow_merges_of_shared_segments_keep_up_without_the_reserve`
and `a_large_database_that_has_shrunk_no_longer_makes_merges_early` fail without the fix.

**A changed test.** `merges_that_free_nothing_leave_the_space_for_a_delete` required a merge of a segment that could not be emptied. None runs now, so that case asserts the opposite, and a second
case writes new bases. The model tester of the `operator10` report found that no case then moved a segment. `moves_out_of_a_sparse_segment_leave_the_space_for_a_delete` does so on 25 disk sizes, with the
same limit, and fails if merges may take all of the held space.

With the two exceptions, `merges_take_no_space_that_commits_or_chunks_need` lost its databases of 256 pages and its 200 s on a full disk, as the model tester of the `core11` report noted. Each is an expected failure now:
`merges_of_large_databases_take_no_space_that_commits_or_chunks_need` and `merges_on_a_disk_that_stays_full_take_no_space_that_commits_need`.

## The exceptions became a loan

A merge that exceeds its limit under either exception now *borrows* the excess, up to half of the reserve (`engine/src/engine/space_loan.rs`). The node counts the loan as free space when it admits
records, and each removed segment repays it. That differs from the option above that was not built: only those two cases borrow, and they borrow to free more. Both tests pass unchanged.

The first version let any large base exceed the loan. Two bases in a row, before the first one's layers were removed, then caused a refusal. Now only a base that is larger than half of the reserve may. Its
database could otherwise never be compacted, so commits can still wait for it.
