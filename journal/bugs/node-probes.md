# A node's readiness followed another's failure, and an alert missed a partition

**Found by** the model tester of the `operator` report (finds 11 and 16).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After one node failed, `/readyz/node` answered 503 on every healthy one. | It counted the shards that the node was only joining. | Only shards of which it is a member count. | `node_stays_ready_while_it_joins_the_shards_of_a_failed_one` |
| `PagegateNodeSilent` did not fire for a node that no peer reached. | A node counted only the silent nodes that answered it, so each side took the other for stopped. | A node that reaches no majority of the nodes counts itself. Every partition has such a side. | `node_that_no_peer_reaches_reports_itself_as_silent` |

**Rejected.** An alert on each node's own silent peers, which the report suggested, would also fire for every stopped node.

**Cost.** The alert also fires while half of the nodes are down, which a node cannot tell from a partition.
