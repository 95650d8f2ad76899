# A node whose copies timed out reported complete replicas

**Found by** reading, as a variant of find 1 of the model tester of the `core9` report.

**How it showed.** A node had missed a closed database, and its peers' reads of pages hung while their WALs worked. After 72 s it reported no incomplete shard for about 4 s, until the next
comparison found the lag again. `f4ccd7a` did so after 48 s.

**Cause.** After six failed copies a replica drops its target, since the records that a host mentioned may have reached no peer. A timeout counted as such a failure, although it says nothing about the peer's log.

**Fix.** After a timeout, the target stays until as many copies as the shard has peers have ended with an answer. The sources alternate, so that is one from each connected peer.
In the same case the node now reports its lag for the whole 100 s, and `wait-ready` succeeds 8 s after the reads resume.

**Cost.** While a connected peer answers no request for a copy, a node keeps catching up on a record that may exist nowhere.

**Test.** `a_log_stays_incomplete_until_each_peer_has_answered_that_it_has_nothing`.
