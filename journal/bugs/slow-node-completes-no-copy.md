# A node with a slow fsync never completed a copy

**Found by** the model tester of the `core9` report, find 3.

**How it showed.** Under light load, a node whose fsync took 250 ms stayed `catching up` for as long as the load lasted. As a spare, it never replaced a dead node.

**Cause.** A request waits for up to two of the sender's own fsyncs. The 300 ms after which a source counts as silent ran from the time of queueing. The copy moved between the
peers for ever, and each reply had an outdated token.

**Fix** (`replication/src/replica/pulls.rs`). Each further move of a copy that has received nothing waits twice as long. Timing the ping from its sending would have
covered only this cause of a late reply, and not a long round trip.

**Cost.** If two sources fall silent in turn during one copy, the second move comes after 600 ms instead of 400.

**Test.** `a_copy_outlasts_requests_that_this_node_is_slow_to_send`. Both of the tester's scripts pass.
