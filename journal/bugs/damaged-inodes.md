# A damaged inode ended the node at every start

**Found by** the [review of disk damage](../disk-damage-review.md).

**How it showed.** With a damaged ext4 inode for `controller`, both roots or both catalogs, each start exited with `EUCLEAN`.

**Cause.** Such a name can be neither opened, renamed, replaced nor removed, and a failed rename was fatal.

**Fix.** If a rename fails and the file is listed but cannot be opened, the node leaves it. A root or the controller state then goes to
`NAME.spare`, which also takes precedence once an `fsck` has restored the old file. Catalogs and segments get new numbers anyway.

**Cost.** A listing of the directory at each write of the controller state. Release `f4ccd7a` ignores spares, and would treat their contents
as lost or old. The test injects the errors through a preloaded library; no real ext4 was damaged for it.

**Test.** `a_node_recovers_from_damaged_inodes_and_from_their_return`.
