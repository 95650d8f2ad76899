# `wait-ready` succeeded while a replica lacked closed databases

**Found by** the model tester of the `operator9` report (find 1). Just after a node's pause or partition, `wait-ready` and `/readyz` reported three complete replicas, and that node had 18 of 300 databases. `f4ccd7a` did the same.

**Cause.** A running node learns of a closed database that it has missed only from a peer's next comparison, up to 5 s later, and reports it after another second. `wait-ready` needed one second without a report.

**Fix.** `wait-ready` lasts until every member has been reachable for 8 s, whatever made it lag. A probe cannot wait, so a node also reports for 9 s that a peer was silent, and `/readyz` fails meanwhile. The report is an
entry of `copied_shards` that `f4ccd7a` ignores. `/readyz` thus speaks of the commits before the last 10 s or so; the third replica may always lack the latest ones.

**Rejected.** A comparison at each peer's return, as suggested, misses a lag whose fault no peer has seen, and would change the replicas' messages for the sake of a report.

**Cost.** `wait-ready` takes at least 8 s instead of 1 s, so a rolling restart takes up to 8 s more for each node.

**Test.** The script passes, as does `cluster_is_ready_only_once_a_returned_node_has_the_databases_that_it_missed`.

**A regression.** The model tester of the `operator10` report (find 2) showed that a replaced node with a hung disk kept that report for ever, and that `wait-ready` then ignored its timeout. Only members count now,
and the timeout is extended by at most 16 s: `only_a_member_delays_readiness_by_a_comparison`.

**A variant.** The model tester of the `operator13` report (find 1) showed that a replaced node that is cut from its peers made `status` blame the healthy members, and `wait-ready` fail. `f4ccd7a` did the same. The last fix had
filtered one kind of report. Now the list of reports is built once, from the nodes of the map's shards: `reports_of_a_node_without_shards_are_ignored`. The script passes.
