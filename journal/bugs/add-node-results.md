# `add-node` returned too early, or kept another node's file

**Found by** the model tester of the `operator9` report (finds 4 and 6). `--wait` returned with no shard on the new node. After a reset without any voter's state, a reused id kept the removed node's file.

**Cause.** The controller is idle while it postpones the moves of a member that was recently down. Any existing file counted as that of an earlier attempt.

**Fix.** `--wait` lasts while a node with shards is `unstable` or `suspect`. A file with another address is refused, and the command can be repeated once it is removed.

**Tests.** `add_node_waits_for_its_share_although_a_member_was_recently_down` and `add_node_refuses_the_file_of_another_node_with_its_id`. The script of find 4 passes, and that of find 6 ends at the refusal.
