# The archive and its consistent points

## Problem

The only backup was an export of each database at another time. Restoring it lost payments between rooms, and nothing could be rolled back.
A point must have every ticket that resolved before one instant and no later commit, must cost at most 20% of the nodes' CPU and 2 ms of p99 at peak
load, and must be at most two minutes old.

## The instant

Records carry no time. In a model, host timestamps gave no consistent point even with exact clocks, because a replica does not know the last durable
head. So the controller's leader pauses the nodes: each starts no group commit, and saves its heads. `replication/src/points.rs` has the argument.

- **Saving heads costs one comparison.** A log saves its head at its first mutable borrow after a pause. The hook was first planned for
  `Database::write`. It is in the map of databases instead, where no new way to change a log can miss it. The same stamp says which logs have
  changed since an earlier pause, so a member lists only those.
- **A pause is named by the node, not by the leader.** With the leader's token, a repeated `Pause` that arrived after the decision would save later heads
  under the same name, and `Resume` would count them. Each pause has a new number, and `Resume` and every listing name it.
- **The timeouts come from a rehearsal.** The leader first sends the same request without a pause, and waits three times as long as that took to reach
  every quorum: at least 50 ms, and at most 200 ms unless the network itself is slower. A node resumes by itself after twice that. A failed pause is
  repeated up to three times with longer timeouts. The rehearsal also tells when a retry is of no use, because a shard has no quorum at all.

`pagegate-simulation --points` runs these rules, the pins and the page store under the random faults and moves. Each of the model's eleven mutations is
a deliberate bug there, which 400 random seeds find between 2 and 276 times. Counting an unrecovered member needs a scenario. 20,000 seeds without a bug, of 155 simulated hours, passed.

## Pins instead of a limit on folds

The plan was that replicas fold no further than a saved head for up to 20 s. At 600,000 commits/s a checkpoint starts about every 4 s and the WAL holds
three, so that limit would either skip every point or slow the hosts. It was not built. A *pin* holds a log's layers and its unfolded patches, and
delays only the release of memory and files. From the pause on, a log is pinned just before its fold. The archiver then reserves each head on itself if it
has it by then, which is nearly always, and releases the rest. So changes rarely cross the network, and one member holds each pin.

## Objects

| Choice | Alternative | Reason |
|---|---|---|
| A point is a sequence number from the bucket and 48 random bits | Raft's term and a counter | `reset-controller` can lower the term. Random keys need no conditional write, which some S3 servers ignore, and two leaders cannot damage each other's points. |
| The manifest lists each shard's whole chain | Each layer names its parent | A reader fetches all indexes at once, a merge replaces a prefix, and the collector reads only manifests. It costs about 33 bytes for each layer. |
| The leader rereads the newest manifest for each point | State in Raft | A new leader, an emptied bucket and a failed write need no case of their own. |
| Parts of 8 MiB, each an object | Multipart uploads | An abandoned upload is invisible to a listing, and would keep deleted data. |
| Hourly and daily layers are merged from the bucket | Reading the changes of an hour from the nodes | That read takes minutes at full size, and pins would last as long. |
| A digest of all page checksums in each entry | Page checksums alone | A missed change leaves a page that is intact and old. |
| The listing cursors are in the archiver's memory | In each layer | A new archiver lists everything once, and an unchanged shard needs no object. |

An entry has its durable changes and its undeclared records apart, and only the first are built upon. The first rule took a log again only at a higher
head. An idle database would then have kept its last commit as an undeclared delta for good, and with it the bytes that this commit had deleted. It is now
taken once more when that head becomes durable.

A probe object is written before each pause. It gives the bucket's clock, keeps a bucket that is down from costing a pause, and lets each archiver see
that its directory is the leader's. Without it, `--archive /some/path` on separate machines gave complete points that nobody could read.

The default archive of `cluster up` shares the nodes' disk, so a full archive would have made them refuse commits. A directory therefore leaves a
tenth of its file system free.

## Measurements

All on a shared machine with steal, with the data and the archive in memory, and 15 to 40 ms of latency.

| Load | Without the archive | With it |
|---|---|---|
| `peak.toml` at a tenth: 200 databases of 5 MiB, 60,000 commits/s, `checkpoint_wal_mib=52`, one run each | 3.94 µs of node CPU for each commit and replica; p99 47.2 ms; 445 MiB | 4.27 µs (8% more); p99 42.3 ms; 555 MiB. The newest point was at most 64 s old. |
| 150 nodes on 8 cores, 3,000 commits/s, **a point every 2 s**, one run each | p50 32.1 ms, p99 48.9 ms | p50 34.0 ms, p99 97.2 ms. All 20 points were consistent. |
| `fleet.toml` at an eighth, databases of 5 MiB | | 18 to 19 MB for each point, which is 135 bytes for each commit |

Steal differed more between the first two runs than any effect on the p99, so they show only the CPU. At one point in 2 s the pauses cover about 3% of the time, so
that p99 is the delay of a commit that meets one: about 50 ms, or two round trips. At the default interval this is 0.1% of the commits.

In a second run of the first load, without steal, the archive's threads took 1.4 s of the nodes' 40 s of CPU in one minute, and the p99 was 40.8 ms. A point had 303 MB, or
84 bytes for each commit. On those objects `lz4` saved 28% and `zstd -1` 34%. Blocks use LZ4, which needs no C library. The figures above are from before that.
With `many-databases.toml` at 1,200 databases, a point took about 1 ms of CPU for each.

A directory on the nodes' own disk competes with their WAL. Parts of 1 MiB instead of 8 were tried with a bare probe of `fdatasync` beside 60 MB/s of such writes. Its p99
was 7.7 to 20.1 ms against 6.9 to 12.3, and 6.8 to 12.9 without any, so the disk's other users decided, and the size stayed.

## Erasure on the nodes

Compaction keeps superseded bytes where removing them frees little: under a small layer, in a segment that is half live, and in a WAL segment that an idle
node never reuses. The disk records no times, and adding them would change the format for one rare job. So each process begins a pass after an hour, and
then every three days. It writes a new base for each database with several layers, then empties each older file with a dead byte, and replaces the WAL's
segments. Each cleanup takes at most half of `checkpoint_wal_mib` for it, which keeps it below the debt at which checkpoints wait.

The first idea was one cutoff in the file numbers: rewrite whatever is older. Moving a base gives it a new number and keeps its old bytes, and on a large
node some sleeping database has always just woken, so such a pass might never end. The pass instead remembers the databases that it found in its first sweep.

The files `orphan-*` go at that first pass, once the node has every shard again.

## Damage

Damage was known only to the leader's memory, and only once a merge had met it. Until then new points built on it and were listed as consistent, and a snapshot that no merge
rereads could stay damaged for good.

| Choice | Alternative | Reason |
|---|---|---|
| A marker object for each damaged layer | One for each affected point | A point that is being written would miss its marker. With one for each layer, any process that reads damage can record it, and a new leader needs no state. A listing reads manifests only if a marker exists. |
| A scrub of the objects that indexes name | Listing the bucket before each point | A listing finds no changed byte, and takes 24 requests for each shard of `fleet.toml`. |
| The newest point in each pass, earlier ones in every 24th | Everything in each pass | Only the newest can be repaired, and the earlier ones are 30 times as large. |
| `create-point` reads for 3 s | It reads everything | 3.9 TB would take minutes before each deploy. A small archive is read completely. |
| The shard starts a new chain | Only the damaged database is uploaded | A damaged index names no database, and the case is rare. |

A layer that the collector deletes during a pass looks missing. So each is sent with the manifest that will expire last, and is marked only if that one still exists. A paced request counts as
at least 512 KiB, which bounds a node at 16 requests per second.

## What stopped points

- An assignment had a timeout of ten minutes, so a database that took longer was never archived. Each request to the bucket or to a member has a timeout of its own, and the leader pings the
  archiver, so that one is gone. Uploading such a database in the background was rejected: the collector would need to know of unfinished layers, and at the limit of 1 GiB the other shards
  wait only once, for 16 s at the default rate.
- A leader without a route to the bucket now delegates the points to a node that can write the probe. Moving Raft's leadership would have served only if a voter had a route.

## The first copy at full size

950 GiB from 180 nodes to 48 MinIO machines took 13 points and ten minutes.

- While MinIO answered 429, each point failed 3,000 to 3,800 of the 4,096 shards. A part had five attempts, which ended after 0.6 to 5 s, and its failure discarded the layer. Transfers now retry for a minute with a
  random backoff, which also lowers the requests in flight. Probes and listings still fail within seconds, so an outage is reported as early as before.
- Then 1,703, 412, 85 and 7 shards were late in consecutive points of 47 s, while most nodes were idle. The shards that are behind are now spread over their members by the weights below. Copying across the boundary
  of a point was not built: the nodes stop for only about 2 of the 47 s.

## Points under load at full size

Only 1 of 8 points was consistent, and the newest became 482 s old. A point needs all 4,096 shards, and 15 to 100 always failed. The simulator had required only that a point is right, and that one succeeds after the faults.

| Cause | Change |
|---|---|
| A pin preceded only a fold. A merged copy on a member that had begun to lag, or an open that discarded its tail, replaced the saved head | Both pin it first, and the first 32,768 reservations are pinned at once |
| A member that left a shard deleted its logs, and refused to list them | It keeps them until the point releases the shard |
| A member counts only in the epoch of the leader's map, and with 60 versions each second some always differed | The controller changes no map from the last rehearsal to the end of the pause |
| A slow archiver gave up after 45 s, and got the same shards again | A shard with a usable parent may take 135 s. A late node's weight falls to a quarter, and rises by 15% with each point |
| A new member has every page as changed by its copy, and uploaded whole databases | It archives a shard only from its second point on |
| Saved heads expired after 30 s, in which a slow node had not always read the chains of new shards | 90 s |

Avoiding a late node for ten minutes was the first idea. With many slow nodes, one would return to its whole share in nearly every point.

`scripts/measure-points.py` has nine nodes with 512 shards, two of which are stopped for 80% of the time, 12,000 commits/s, continuous moves and a point every 10 s. In one run each of release builds on three shared cores, with about 9,500 map versions, 6 of 15 points were consistent before,
with up to 52 s between two, and 12 of 13 afterwards, with up to 18 s. The machine was less busy in the second run. A development build had 11 of 12. The remaining failures, and two more after the counted period, read "no recovered member has answered",
probably because the map reaches the members late when the leader is a slow node. That is not confirmed. The first run showed only the second and third cause; `simulation/pins.rs` reproduces the first two. The changes' own gains were not
separated, and none has been measured at full size.

A dead archiver still costs one point. Another member could finish its shards only if it had pinned every head too, which triples that work under the node's lock. The next point is instead spread over less time, so that the newest
consistent one stays within two intervals. Ordinary points are spread over 40 s, where 40 ms for each database had put them into 10 to 20 s and raised the tickets' p50 from 70 to 93 ms meanwhile.

## Former clusters

The map lists the clusters from which this one was restored or recovered, and their manifests list their own predecessors. Only those expire, and only at the cluster's own URL: a staging
cluster that recovers from production must not delete production's archive. A predecessor that has written its probe within 12 hours still runs, and is left alone.

The first version took the predecessors from the node's map, which lists one from the start of a recovery. A review showed that the source of an interrupted recovery could then be deleted, an hour later, if it was 30 days old.
They now come from a consistent point without a recovery, and the 30 days count from the successor's start.
