# Checkpoints failed with a low limit of descriptors

**Found by** the review of known bugs, without a script.

**How it showed.** With `RLIMIT_NOFILE` at 48 and 19 hosts, checkpoints failed with "Too many open files".

**Cause.** A node gives half of its descriptors to connections, but an idle one has more than the other 24 open.

**Fix.** A node refuses to run below 128, with an error that names both numbers. No division of 48 leaves room for its peers and its jobs.

**Cost.** Such a node no longer starts.

**Test.** `a_node_refuses_a_descriptor_limit_that_leaves_none_for_checkpoints`;
`more_connections_than_descriptors_leave_checkpoints_running` runs at the minimum.
