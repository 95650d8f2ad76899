# An idle host missed `set-address`

**Found by** the model tester of the `replication` report (find 13).

**How it showed.** All three nodes moved within 30 s while a host's database was idle. The host then knew no working address, and
its next commit stopped the generation.

**Cause.** A node sent a new map to the owners of its databases only if a shard's configuration had changed.

**Fix.** It also does so if an address has changed. The cost is one map for each connection.

**Test.** `an_idle_host_follows_the_moves_of_every_node`.
