# An interrupted import keeps its space

**Found by** [the review of disk damage](../disk-damage-review.md), and listed as K52. Its chunks stay on three disks and in memory until the name is opened or deleted, and `list` omits the name.

**Cause.** Only a later generation ends an unfinished batch, and nothing starts one.

**Tried.** Each node dropped the chunks at the end of a log at its next checkpoint. That stands for any timeout, since a host or a peer can pause for longer. Of 1,500 simulator seeds, 66 failed, 25 of them with
a lost durable write: the node has acknowledged those chunks, and hosts and peers rely on them.

**Fix** (`replication/src/unfinished_batches.rs`). A node cannot tell a dead importer from a paused one, so it fences it. Once a log has ended in the same chunk for five minutes, the node
asks a quorum whether the batch has advanced. If not, it opens and closes the database as a client, as it does for an export. It scans 1,024 logs a second for that, since a hook in the checkpoint would miss the logs of a restart.

| Option | Result |
|---|---|
| Only once the owner's connection has closed | Rejected. A cancelled import leaves its host's connection open. |
| Without the query | Rejected. A node that was cut off within a large commit would fence a running host on its return. |

**Cost.** An import whose source delivers nothing for five minutes fails as fenced.

**Tests.** `an_interrupted_import_frees_its_space_by_itself` and `a_node_that_is_cut_off_within_a_large_commit_does_not_fence_its_host`. A fifth of the simulator's seeds use a timeout of 1 s. A simulated
host stands in for the node's client there.
