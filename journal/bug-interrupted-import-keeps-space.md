# An interrupted import keeps its space

**Found by** [the review of disk damage](disk-damage-review.md), and listed as K52. Its chunks stay on three disks and in memory until the name is opened or deleted, and `list` omits the name.

**Cause.** Only a later generation ends an unfinished batch, and nothing starts one.

**Open.** No fix was tried. A node cannot tell a dead importer from a paused one, so a fix needs something that opens such names after a timeout.

**Test.** `an_interrupted_import_frees_its_space_by_itself` is expected to fail.
