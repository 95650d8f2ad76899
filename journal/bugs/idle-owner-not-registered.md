# After a restart of the nodes, a move did not stop an idle owner

**Found by** the model tester of the `core13` report (find 1). It was a regression of [the founding markers](second-founding.md).

**How it showed.** After a rolling restart, an open on another host or a delete did not stop an idle owner. It answered reads with old values until its next write.

**Cause.** An idle owner sends one `Sync` when it reconnects, which tells the node where to send a fence notice and new maps. A shard that did not vote yet dropped that request.

**Fix** (`replica/requests.rs`). The shard keeps the highest generation of each database and connection, and checks its fence and registers it once it votes. That equals a late
delivery of the request, and serves hosts of earlier releases too.

**Cost.** About 50 bytes for each open database while its shard does not vote.

**Tests.** `an_idle_owner_that_reconnects_before_the_shard_votes_is_told_of_its_fence` fails without the fix. The tester's script passes.
