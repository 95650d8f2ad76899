# A paced merge stopped the checkpoints, and so all tickets

**Found by** the model tester of the `storage` report, find 2.

**How it showed.** A database of 500 MB shrank while its layers were being merged. The WALs of all nodes reached their limit, and an
unrelated ticket failed after 30 s.

**Cause.** A job's pace was fixed at its start, down to 16 MiB/s. The shrink turned the layers into debt, for which checkpoints wait, and
the sleeping merge held them.

**Fix.** All paced jobs but the scrub share a flag. While a checkpoint waits for a merge, is overdue, or space is scarce, they do not sleep.
Paced folds, commits and removals had the same fixed pace, and follow the flag too.

**Cost.** In those states the disk sees an unpaced job. A checkpoint still waits for the merge, at the speed of the disk.

**Test.** `a_merge_stops_sleeping_once_a_checkpoint_waits_for_it`. In the original case the longest wait for a ticket fell from 30 s to
below 0.1 s.
