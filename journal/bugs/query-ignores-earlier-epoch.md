# Queries counted no quorum of an earlier configuration epoch

**Found by** the model tester of the `core13` report, find 4.

**How it showed.** During a shard's move, a partition separated its two staying members from the other nodes. The controller aborted the move, and gave the hosts the new map. Commits went on, but an open with an epoch,
an export and a listing failed with `Unavailable` while the partition lasted. For that open it was a regression, since it [now queries first](rejected-open.md).

**Cause.** Only sessions [moved to the epoch in which two nodes vote](../learners.md). The new test showed a second cause: each flusher thread remembered only the maps that it had installed, and an idle one skips maps.

**Fix.** The host records the earlier configurations once, for its queries and all its threads. A query without a quorum after 300 ms also counts the replies in each of those epochs, apart from each other.

**Cost.** Each query takes those 300 ms while the partition lasts. A flusher thread copies the earlier configurations at each change of the map.

**Test.** `queries_count_a_quorum_of_an_earlier_epoch`.

**Open.** A host that starts meanwhile and gets the new map has never seen the earlier epoch, so it cannot use that shard, as in release `f4ccd7a`. Nor can a running host that has skipped that map (the model tester of the `host14` report, find 4). It would have to fetch an older map from the nodes that vote in an unknown epoch, and trust it.
That was not built. `new_host_counts_a_quorum_of_an_earlier_epoch` is expected to fail.
