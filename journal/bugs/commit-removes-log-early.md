# A catalog dropped a log before the WAL had the map that removes it

**Found by** the simulator, in seed 471956. It was not repeated on real processes, and was a regression of
[the learner's discard](second-founding.md).

**How it showed.** A node with an intact disk restarted as a member of a shard, without that shard's log and without reporting lost state. The audit calls
that `synced state lost`. The shard had moved on, and the seed ends at that check, so no lost commit was observed.

**Cause.** The node's WAL could not be written. In memory it left the shard, became its learner, discarded its retired log, and left again. A checkpoint
then removed the log's entry. A commit of the catalog waits until the WAL has synced the `end_lsn` of every entry, but a removed entry has none, so
a commit between checkpoints made the removal durable and deleted the files. After a power loss the node had its old map.

**Fix** (`engine/checkpoint.rs`). A removal raises the inventory's `end_lsn` as an entry does. `install_fold` is the only place that removes an entry, and the
map and the shard records of a commit already wait for the WAL.

**Wrong guess.** The trace has `abandoned log discarded`, so the rules for histories were suspected. The discard was right, but not durable.

**Cost.** The files of a shard that a node has left are removed only once the WAL is synced, as those of a deleted database are.

**Tests.** `a_commit_removes_no_log_before_the_wal_has_synced_the_removal` fails with `synced state lost` without the fix.
