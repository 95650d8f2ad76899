# Restore and recovery

**Order.** `restore` downloads and verifies all files, fences all databases, takes the undo point, and only then replaces. So a bad archive stops no owner, the undo point has every commit that is
overwritten, and a restored room never trades with one that is not restored yet: a lock keeps each closed from its fence to its replacement.

**The lock.** At first only [the replacement's lease](replacement.md) did that. It is in memory, so a restart of the nodes, or the death of the command, let an unrestored room trade with a restored one.
Two restores at once left some databases at each point. All three had one cause: nothing durable said that a restore was running.

| Option | Verdict |
|---|---|
| The selected names in the cluster map | A `Prepare` has no name, only an id, and 200,000 ids would add 3 MB to every map. |
| A flag in the map that makes every lease permanent | A node with an older map would not hold it. |
| A lock in the log alone | Nothing excludes a second restore, and a cancellation must find every locked log. |
| **The restore's number in the start record, and one record in the map** | A quorum has the lock once the database is fenced. A replica holds a lock whose number its map does not know yet, so an old map only delays. One change of the map releases all. |

A repeated command takes the locks over with a higher number, and the quorum that promises to it then refuses its predecessor. So no heartbeat must tell whether that one is alive. It also
deletes the names of the predecessor's point, which that one may still be creating. The price is that rooms stay closed after a crash until an operator acts, where they used to open with wrong
contents. The rounds in which the command took further undo points are gone. A single name takes no lock, since its replacement is atomic.

A point that was taken while a restore replaced databases was listed as consistent, although its gold did not add up, and `cluster recover` could have chosen it. From the undo point to the
end of the restore, points are now not consistent. That also makes `ArchiveStale` report an interrupted restore.

A database that did not exist at the point is deleted. Keeping it would keep gold that was paid into it, while the payer has it again.

**Deliveries in flight.** A receiver's host waits for its locked room with a delivery in hand, and applied it right after the restore. The seller was paid although the buyer had its gold again, and the
inbox then skipped the buyer's earlier pending messages. The tests had missed it, because their transport ended with the sender. Now a receiver that was ever replaced accepts only a delivery that names its present
timeline, and otherwise replies with that. The sender must commit the timeline before its next delivery, which a fenced sender cannot. That costs one more exchange for each pair of rooms after a restore, and nothing for other
rooms. Comparing map versions was rejected: a fenced sender can have a new map. So was asking the nodes for the sender's timeline, which adds a round trip to every delivery.

`pagegate-bench chaos --messages` checks this. With the receiver's check disabled, it reported 90 of 96 pairs of restored rooms and 81 of 342 at points; with it, none. Its rooms change owners several times a second. With changes of
membership on a saturated machine, three runs then found nodes that stayed `lagging`, which was fixed. A fourth violated no promise, but twice waited almost two minutes for an instant at which every shard was complete, and so
did not reach three kinds of fault. The load is therefore an option, and CI runs it with a fixed membership.

**Recovery** imports every database of a point into an empty cluster. The controller records the point, and the nodes refuse all hosts while that record exists. Otherwise a room that opens with `create`
would start empty before its import. The record also makes the command resumable: a second run uses the same point and skips the names that exist. Refusing for each shard would let early rooms
start sooner, but they would then send to rooms that cannot answer.

Credentials and scheduler epochs are not recovered, except for the revocation of `host`.

**Timings.** `scripts/measure-restore.py`, release build, three nodes on one machine, 25 ms of latency, single runs. A recovery uses the admin credential, which is exempt from that latency.

| Rooms | Setup | `import` | Point | `restore` | `export --at` | `cluster recover` |
|---|---|--:|--:|--:|--:|--:|
| 500 of 5 MiB | MinIO, in memory, eight quiet cores | 9.0 s | 3.2 s | 15.6 s | 3.7 s | 11.7 s |
| The same | A directory | 9.0 s | 1.3 s | 11.1 s | 1.9 s | Interrupted by the run's timeout |
| 1,500 of 50 KiB | A directory | 12.5 s | 0.3 s | 2.8 s; 4.3 s with `--jobs 16` | 0.4 s | 1.1 s; 1.2 s |
| 150 of 5 MiB | MinIO and all nodes on one disk, three shared cores | 5.8 s | 3.2 s | 18.1 s | 3.8 s | 9.7 s |

The disk took 8.1 s before and 9.5 s afterwards for `dd` of three copies of the last row's rooms, so the recovery ran at about 84% of its rate. In memory it reaches 31% of the bucket's rate and 77% of an import's: the nodes' ingestion on the same cores limits it, not the
archive. The first row's recovered rooms were not all compared before its timeout. One command sends every replica itself, so a large cluster needs `--part` on several machines, which was not timed.

An audit of the gold in 20 rooms that paid each other through the extension found live exports off by 0, -61 and -6 gold, three points by 0, and the cluster that was killed under that load and recovered from MinIO by 0.

**Bugs that an independent check found.** Each was reproduced with the commands alone, and has a test in `restore/`.

| Symptom | Cause | Fix |
|---|---|---|
| After a successful restore, the undo failed with "the archive is damaged", and the overwritten commits were gone | The undo point builds on earlier layers, and only its index was checked | Before the fence, the command takes a point and reads each changed database from it. That can double the download. Reading the undo point itself would have kept the rooms stopped meanwhile. Layers that are damaged after this read still lose the undo |
| Rooms that were created and paid during the download survived a recursive restore | The prefix was listed only before the download | It is listed again after the fence, up to three times |
| A repeated restore failed with "does not exist, and did not" | The first run had deleted a name, which then looked misspelled | A name that the archive has as deleted is accepted |
| The revoked key of `host` worked again after `cluster create` and `cluster recover` with the same authority | Every cluster admits that identity until its table lists it | The recovery repeats that revocation from the newest point. The archive does not identify the authority, so it does so with a new one too |

**Tests.** `recover_s3.rs` destroys a cluster under payments and recovers it from MinIO with its exact gold. `restore/exclusion.rs` kills the command and all nodes, and runs two restores at once. `restore/rollbacks.rs` restores rooms that trade and reopen meanwhile. The chaos run restores rooms under faults,
and `chaos_checker/operator.rs` plants a violation of each of its promises.
