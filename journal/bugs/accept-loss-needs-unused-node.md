# `accept-loss` failed beside a dead node without shards

**Found by** the model tester of the `operator9` report (find 3). The command exited with 1, without its wait, although every shard recovered.

**Cause.** It called every node of the map, and any error ended it.

**Fix.** It calls the nodes that answer, and the members of the unavailable shards.

**Test.** The script passes, as does `accept_loss_needs_no_node_without_shards`.
