# Superseded pages filled disks on which the databases fit

**Found by** the model tester of the `core4` report, find 2, and without a repair by that of the `core5` report, find 1.

**How it showed.** After the replacement of a dead node, three disks of 350 MiB held 250 MiB each. Overwrites of constant size then stopped all commits for good.

**Cause.** A database kept superseded pages up to between 1.125 and 1.875 times its size, however full the disk was. The repair only brought the disks to that level; growth does so too.

**Fix** (`store/src/engine/compaction.rs`). That allowance shrinks with the free space, from where that is a quarter of the stored bytes plus the largest database, to none near the reserve.
Shared segments are likewise rewritten at up to 90% live instead of 50%.
Meanwhile merges are not paced, and checkpoints wait for them in proportion, which slows the hosts. A cleanup starts without a commit when space becomes scarce, or a merge that it skipped fits.

**Failed attempts.** Each failed some test.

1. The smaller allowance alone. A merge could take only a quarter of the free space, and was estimated at twice the database.
2. With those corrected, a fast writer used up the space of a large merge, apparently while the cleanup waited for its pace. Hence the waiting checkpoints.
3. A node that had refused commits then copied them from its peers into half of its reserve, where no merge fit. That may be the tester's node with 0 MiB free. Copies now leave the reserve while merges run or replaced files await removal.
4. Early merges of small databases used up the free space, and freed none, because other databases kept their segments. They now leave half of the reserve for moving those.
5. Commits took the space that a running merge still needed, and it failed with `ENOSPC`. A merge now claims its output at its start, and folds and WAL frames count before the next `statvfs`. Without the frames,
   a node once accepted more copies than it could fold (inferred from its files).
6. That claim made a node with 280 MiB free refuse commits during each early merge of a 200 MiB database (the model tester of the `storage5` report, find 2). A base now takes the space of commits
   only if it is due on any disk, frees a fifth of its layers, or the node refuses records already. Test: `no_commit_is_refused_for_a_base_that_frees_little`.
7. With 1.4 times the reserve free, each changed database was rewritten every second. One refusal meanwhile left the node `dead`, because only 1.5 times the reserve cleared it (that report, find 3).
   The allowance now ends only at 1.25 times the reserve, and above that a refusal counts for 5 s. Test: `a_node_that_refused_a_record_is_healthy_again_without_further_space`.

The report suggested admitting a repair's copies by their later size. That would leave shards with two replicas on disks that can hold them.

Attempts 4, 6 and 7 still let [merges make a node refuse commits](merges-refuse-commits.md).

**Cost.** Above about 80% a node writes up to 16 times as much for compaction, and more near the reserve. Speed was not measured. A database that is larger than the free space still cannot be compacted.

**Tests.** `superseded_pages_give_way_to_commits`, `overwrites_of_databases_that_share_segments_never_fill_the_disk`,
`large_database_is_compacted_while_its_new_base_still_fits` and `an_idle_node_frees_superseded_pages_once_its_disk_is_nearly_full`.
