# Orphaned files kept a recovery from finishing

**Found by** the [review of disk damage](../disk-damage-review.md).

**How it showed.** After the loss of both catalogs on a disk that was 74% full, the copy from the peers stopped until an operator deleted
`orphan-*`.

**Cause.** The node never deleted them.

**Fix.** It applies the manual's rule itself. It deletes them once something waits for disk space, it has a cluster map, and each of its
shards is complete or is copying from its peers. While any shard waits for a peer or an operator, or lacks an intact copy, they stay.

**Cost.** On such a disk they are no longer available for examination. They go before the peers' copies have proved intact, because only their space allows those copies.
That matters only if both peers' copies of one database are damaged too, which exceeds the failure model.

**Test.** `orphans_give_way_to_a_recovery_only_if_the_peers_have_every_shard`.
