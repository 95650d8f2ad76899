# One node on a slow link delayed all prefetches

**Found by** the model tester of the `host4` report, find 6.

**How it showed.** With one of three nodes limited to 8 Mbit/s, 30 prefetches of 8 MiB took 84 and 101 s; 41 and 55 s on `f4ccd7a`.

**Cause.** A download left its replica only if that was silent. All downloads share one window, which the requests to the slow node occupied.

**Fix** (`host/src/handover/replicas.rs`). The host keeps each node's latest latency for 10 s. A download changes to a replica that is over three times and 50 ms faster, or has no
measurement. After a failure it asks the replicas in turn as before. The tester's script takes 5.5 s on a development build.

**Cost.** A slow node still gets a few requests every 10 s.

**Test.** `prefetches_leave_a_slow_node_to_the_other_replicas`.
