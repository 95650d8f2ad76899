# An interrupted import keeps its space

**Found by** [the review of disk damage](disk-damage-review.md), and listed as K52. Its chunks stay on three disks and in memory until the name is opened or deleted, and `list` omits the name.

**Cause.** Only a later generation ends an unfinished batch, and nothing starts one.

**Tried.** Each node dropped the chunks at the end of a log at its next checkpoint. That stands for any timeout, since a host or a peer can pause for longer. Of 1,500 simulator seeds, 66 failed, 25 of them with
a lost durable write: the node has acknowledged those chunks, and hosts and peers rely on them.

**Open.** A node cannot tell a dead importer from a paused one, so a fix needs something that opens such names after a timeout. A node can now do that as a client
(`store/src/server/tail_decisions.rs`). What is missing is a timer for logs that end in a chunk, and a simulation of that client, which the simulator does not run.

**Test.** `an_interrupted_import_frees_its_space_by_itself` is expected to fail.
