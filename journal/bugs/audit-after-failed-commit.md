# The simulator counted a node as repaired after a failed commit

**Found by** the simulator, in seed 208130.

**How it showed.** `unexplained damage`: a node could not open a segment that the simulator had removed earlier.

**Cause.** The checker was wrong. The commit of the catalog had failed for lack of space, so only the running node referred to that segment. A copy of its disk
passed the audit, which then ended the injected damage. The node reported the missing segment correctly.

**Fix.** `Node::has_committed_pages`, which only the audit uses, is false until the catalog has been rewritten after a failed commit.

**Test.** `a_node_with_a_failed_commit_does_not_count_as_repaired` has the scenario.
