# An idle host missed `set-address`

**Found by** the model tester of the `replication` report (find 13).

**How it showed.** All three nodes moved within 30 s while a host's database was idle. The host then knew no working address, and
its next commit stopped the generation.

**Cause.** A node sent a new map to the owners of its databases only if a shard's configuration had changed.

**Fix.** It also does so if an address has changed. The cost is one map for each connection.

**Test.** `an_idle_host_follows_the_moves_of_every_node`.

**A variant.** The model testers of the `operator13` report (find 2) and the `core13` report (find 2) showed the same for a host without an open database, also when all nodes were replaced. No node knows such a host, and it
asked for the map every 30 s. It now asks every second, on the connection that it keeps: `host_without_a_database_follows_the_replacement_of_every_node`. The cost is one small request a second for each host. A host that
reaches no node also tries another one each second.

**A stale node.** The model tester of the `operator14` report (find 3) showed that the kept node can be one that is cut from its peers, and has an old map. A random node at each sweep was an earlier design, which opened
two sockets every 30 s and would only shorten the window; it was not tried again. An idle host now keeps two nodes in different zones, at the cost of two more sockets: `an_idle_host_keeps_the_two_nodes_that_it_asks_for_the_map`.
