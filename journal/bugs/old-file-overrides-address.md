# A process that starts with an old file never reaches a moved node

**Found by** the developer of `set-address`, who recorded it in [membership.md](../membership.md).

**How it shows.** After `set-address`, a node or host that starts with its old file keeps using the old address.

**Cause.** An address in the file overrides the map's, and a process cannot tell an outdated entry from a deliberate one.

**Considered, and not built.** Trying the map's address when the file's fails is unsafe. A copy of a cluster's directories that runs at other
addresses has the original's map and credentials. While one of its nodes is down, its hosts would send their commits to the original's
node. A fix needs the former addresses in the map, which changes the disk and wire formats.

Two narrower rules were rejected too. Falling back only if the file's other entries agree with the map still fails for a copy that is halfway through its `set-address` commands, and bypasses
a deliberate proxy for one node. A stamp in the file, by which a generated entry would differ from an edited one, is an unknown key for the previous release, and existing files lack it.

The first of these was then built for hosts: a failed connection dropped the file's last remaining override. A copy of a cluster ran beside its original, with `set-address` done for two of its three nodes, and its third
node was killed. The copy's host connected to the original's node, and its new database then existed on all three nodes of the original. Without the change it did not. It was not kept.

**Fix.** The map keeps each node's last four addresses. A file that agrees with the map on one node is of the same deployment, so its former addresses are only outdated. A copy at other
addresses has none that is former. A file that agrees on no node keeps every entry, and a return to a former address clears the list, so that all nodes can move back by their files.

**Test.** `a_node_that_starts_with_an_old_file_reaches_a_moved_node`.
