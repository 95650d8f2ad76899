# One failed read left a node with a disk error for ever

**Found by** the model tester of the `core1` report, find 3.

**How it showed.** After `EMFILE` on one page read, the node kept its `disk error`, was declared dead, and lost its shards.

**Cause.** Only a later successful read cleared the error, and nothing retried.

**Fix.** The node reads the indexes of that database again each second, until that succeeds or finds damage. A failed merge had a similar
delay on an idle node, of up to `scrub_interval`; it now starts a checkpoint after a second, whose cleanup retries it.

**Cost.** One small read each second while the error lasts.

**Test.** `the_error_of_a_read_ends_although_no_host_reads_again`. For the merge, `an_idle_node_repeats_a_merge_that_failed`.
