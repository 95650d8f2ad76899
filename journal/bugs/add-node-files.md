# `add-node` wrote wrong and incomplete configuration files

**Found by** the model tester of the `operator` report (finds 18 and 20).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `data_directory = "/mnt/nvme"`, the new node got `/mnt/node-3`, outside the volume, and no `start_marker`. | The command took the directory's parent for the root of all nodes. | Both paths are copied, and only a last component `node-i` is renamed. | `added_node_keeps_the_volume_and_the_start_marker_of_the_newest_one` |
| After a node was replaced, the procedure for changing every address left the cluster unavailable. | The older nodes' files had no entry for the added node, so they used its address in the map. | The command lists the node in every node's file beside `cluster.toml`. | `every_address_changes_at_once_after_a_node_was_replaced` |

**Cost.** `add-node` rewrites one file for each node. An initial node's file then describes another first map, which is harmless: it
lists a node with `seeds_only`, so it can found no cluster. The files of nodes that an earlier release added are completed by the next `add-node`.

**A regression.** The model tester of the `core4` report (find 3) showed that `remove-node` left the node in those files, so a later edit that reused its address stopped every node with "listed twice".
It now removes an added node from them (`removed_node_leaves_the_files_of_the_other_nodes`). An initial node stays, because a shorter list would let fewer empty nodes found a cluster.
That tester's script passes.
