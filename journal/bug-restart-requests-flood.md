# With 65,536 shards, a start could outlast its timeout

**Found by** a developer who followed a model tester's lead.

**How it showed.** Four nodes of a development build, on a heavily loaded machine, were not ready after 60 s (one run). A release build of `f4ccd7a` took 5 to 14 s.

**Cause.** By reading: each waiting shard repeated its requests every 250 ms, which is about 400,000 a second from one node, while the earlier ones were still queued.

**Fix.** That interval is at least 50 us for each shard of the node. The same build then recovered from an empty disk in 20 s, and from a restart of all nodes in 23 s (one run).

**Cost.** Above 5,000 shards on a node, a lost request waits longer: 3.3 s at most.

**Test.** `a_restart_with_many_shards_repeats_its_requests_at_a_bounded_rate`.
