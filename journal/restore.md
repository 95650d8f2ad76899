# Restore and recovery

**Order.** `restore` downloads and verifies all files, fences all databases, takes the undo point, and only then replaces. So a bad archive stops no owner, the undo point has every commit that is
overwritten, and a restored room never trades with one that is not restored yet: [the lease](replacement.md) keeps each closed from its fence to its replacement. If a lease is lost and another owner commits,
the command takes and prints a further point before it overwrites that.

A database that did not exist at the point is deleted. Keeping it would keep gold that was paid into it, while the payer has it again.

**Recovery** imports every database of a point into an empty cluster. The controller records the point, and the nodes refuse all hosts while that record exists. Otherwise a room that opens with `create`
would start empty before its import. The record also makes the command resumable: a second run uses the same point and skips the names that exist. Refusing for each shard would let early rooms
start sooner, but they would then send to rooms that cannot answer.

Credentials and scheduler epochs are not in the archive, so they are not recovered.

**Tests.** `recover_s3.rs` destroys a cluster under payments and recovers it from MinIO with its exact gold. `restore/rollbacks.rs` restores rooms that trade and reopen meanwhile. The chaos run restores rooms under faults,
and `chaos_checker/operator.rs` plants a violation of each of its promises.
