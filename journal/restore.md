# Restore and recovery

**Order.** `restore` downloads and verifies all files, fences all databases, takes the undo point, and only then replaces. So a bad archive stops no owner, the undo point has every commit that is
overwritten, and a restored room never trades with one that is not restored yet: [the lease](replacement.md) keeps each closed from its fence to its replacement. If a lease is lost and another owner commits,
the command takes and prints a further point before it overwrites that.

A database that did not exist at the point is deleted. Keeping it would keep gold that was paid into it, while the payer has it again.

**Recovery** imports every database of a point into an empty cluster. The controller records the point, and the nodes refuse all hosts while that record exists. Otherwise a room that opens with `create`
would start empty before its import. The record also makes the command resumable: a second run uses the same point and skips the names that exist. Refusing for each shard would let early rooms
start sooner, but they would then send to rooms that cannot answer.

Credentials and scheduler epochs are not recovered, except for the revocation of `host`.

**Bugs that an independent check found.** Each was reproduced with the commands alone, and has a test in `restore/`.

| Symptom | Cause | Fix |
|---|---|---|
| After a successful restore, the undo failed with "the archive is damaged", and the overwritten commits were gone | The undo point builds on earlier layers, and only its index was checked | Before the fence, the command takes a point and reads each changed database from it. That can double the download. Reading the undo point itself would have kept the rooms stopped meanwhile. Layers that are damaged after this read still lose the undo |
| Rooms that were created and paid during the download survived a recursive restore | The prefix was listed only before the download | It is listed again after the fence, up to three times |
| A repeated restore failed with "does not exist, and did not" | The first run had deleted a name, which then looked misspelled | A name that the archive has as deleted is accepted |
| The revoked key of `host` worked again after `cluster create` and `cluster recover` with the same authority | Every cluster admits that identity until its table lists it | The recovery repeats that revocation from the newest point. The archive does not identify the authority, so it does so with a new one too |

**Tests.** `recover_s3.rs` destroys a cluster under payments and recovers it from MinIO with its exact gold. `restore/rollbacks.rs` restores rooms that trade and reopen meanwhile. The chaos run restores rooms under faults,
and `chaos_checker/operator.rs` plants a violation of each of its promises.
