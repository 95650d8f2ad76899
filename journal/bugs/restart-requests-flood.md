# With 65,536 shards, a start could outlast its timeout

**Found by** a developer who followed a model tester's lead.

**How it showed.** Four nodes of a development build, on a heavily loaded machine, were not ready after 60 s (one run). A release build of `f4ccd7a` took 5 to 14 s.

**Cause.** By reading: each waiting shard repeated its requests every 250 ms, which is about 400,000 a second from one node, while the earlier ones were still queued.

**Fix.** That interval is at least 50 us for each shard of the node. The same build then recovered from an empty disk in 20 s, and from a restart of all nodes in 23 s (one run).

**Cost.** Above 5,000 shards on a node, a lost request waits longer: 3.3 s at most.

**Test.** `a_restart_with_many_shards_repeats_its_requests_at_a_bounded_rate`.

## The first start, and the status

**Found by** the model tester of the `operator9` report, as observations: a first start was several times slower than on `f4ccd7a`, and `/metrics` took 13 s while every shard was lost.

**Causes.** The founding marker adds a round of probes for each shard. A node passed its lock on after each message of a peer, which took 40% of its CPU time, and each tick held that lock
to visit every shard. On a busy machine the requests were then repeated faster than they were answered. The health of each shard scanned the statuses' lists of shards.

**Fix.** One lock serves a peer's messages for 1/512 of the shards, and ticks are at least 3 us apart for each shard of the node. The lists are searched by bisection.

Release builds, three clusters of three nodes side by side, on 32 cores with a load average of about 100, two runs:

| Code | Until `wait-ready` succeeds |
|---|---|
| `f4ccd7a` | 21 and 12 s |
| Before the fix | Over 90 s, and 41 s |
| After it | 31 and 14 s |

With every shard lost, `/metrics` now takes 0.5 s.

**Cost.** Nothing changes below 1,024 shards. Above 16,666 shards on a node, its timers are coarser: 200 ms at most.

**Tests.** `condition_of_each_of_many_shards_is_found` checks the bisection's results. No test asserts its speed; the same work took 16 s of CPU time without it. `nodes_with_thousands_of_shards_start_and_restore_an_empty_disk` runs the batches,
but also passes without them. A bound on its context switches was tried and dropped, since their number depends on the machine's load.
