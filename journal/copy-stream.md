# Copies between nodes

## Problem

A restart, a catch-up, a repair and a move each pulled one database at a time. A pull's size was unknown, so it counted as at least 2 MiB of a
budget of 128 MiB, and 64 were in flight. Three limits followed, each from one run at `6b0ab66` with a round trip of 25 ms:

| Case | Result | Limit |
|---|---|---|
| 20,000 rooms at 50,000 commits/s. A node returns after 30 s, and another dies 2 s later | Tickets waited 6.8 s. The two nodes used 0.40 and 0.46 of a core | Round trips: 64 in 25 ms are 2,560 copies/s |
| 2,000 rooms. A node with 4% of a core lags for 25 s at 70,000 commits/s, gets 7%, and another dies | Tickets waited 20 s | The slow node's CPU: it verified and appended each of about 1,500,000 missed records |
| An emptied node, with 1,000,000 databases of 8 KiB | See [the results](#results) | Round trips |

A large copy was also whole in memory before it was installed, and a closed connection discarded it.

## Design

**The receiver asks, and the source keeps no state.** A request names up to 256 logs, what the receiver has of each, and the bytes that it may be
answered with. Those bytes are the credit. Each piece of the answer says where it belongs, so the receiver needs the request only to return its credit.

| Option | Outcome |
|---|---|
| The source pushes a pinned view of each shard, as an export does for one database | Rejected. It needs a second message for credit, a timeout for the pin, and a cancellation. A change of source starts again. |
| Raise the number of pulls in flight | Rejected. It unbounds the memory, and leaves one lock, one job and one read for each database. |
| One request for each shard | Rejected. With 4,096 shards most requests would have one log. Shards take turns in filling the requests of their source instead. |
| Stateless requests with explicit credit | Kept. Suspended copies, their cancellation and the estimates of sizes that bounded the memory are gone. |

**Resumption.** A snapshot's patches have no copy operations, so they apply to any state between its two indexes. A pass over the pages may therefore
mix durable states, if the source has folded or another member has taken over. The next pass fetches what has changed since the earliest of them, until
one pass is of one state. That converges while the copy is faster than the database changes distinct pages; otherwise no copy could end the lag either.

**Merging.** More than 16 missing durable records arrive as a snapshot at the source's durable index, on the receiver's durable index. [An earlier trial](catch-up.md#merged-pages-instead-of-records)
found no gain, on rooms of 1 MiB whose changes hardly overlapped, and with the source's rate as the limit. The gain is the receiver's CPU, which no longer follows the number of commits.

**Prefixes.** Records beyond the credit arrive later, and each prefix is installed as soon as its rank is higher. That is the log which its generation's host would have
produced. A prefix that ends before the start record which made it durable declares nothing durable, since a replica would then report a conflict to a generation that is only fenced.

**Order.** Logs that a host writes go first and have a window of their own; the others keep one request while that window is in use. Copies that have begun precede new ones, which
bounds how many are incomplete. The repair rate counts the bytes that arrive, not file sizes.

## Staging

A copy of 1 MiB or more goes to a segment of its own as it arrives, and one WAL entry installs it. It is thus written once, and needs its own size on the disk and a few MiB of memory.

| Question | Decision |
|---|---|
| One layer for each job, or one that continues | It continues. A layer for each 4 MiB would be merged again at once, which needs the second copy of the space that staging is to save. |
| What a copy of changes applies on | The node's stored layers at the installation. Its first job adds the node's own unfolded changes, without copy operations. Pinning the layers from the start would hold back every removal of a file for as long as a source stalls. |
| What the WAL entry names | All layers of the database, by their checksums. The durable catalog may have older ones than the copy needs. If a checkpoint changes the layers during the last job, that job is repeated, because its fsync of the directory may have missed a name. |
| Verification | A full copy is read back and each page is built, since it may replace damaged pages. A copy of changes is not: that would read the whole database while a quorum waits. |
| A restart of the receiver | Loses the staged pages. Keeping them would need a second kind of catalog entry. |

## The host's queue

With the copies merged, tickets beside the slow node still waited 14 s. A profile showed 55% of that node's time in its commit thread: the host was sending it 120 MiB of records that
already had their quorum, and the records that needed its vote came after those. The host now drops that queue once a commit has waited 0.5 s for it, one member has failed, and another has the records.
Bounding the queue by age instead would have turned each pause of a second into copies, also while a quorum is running.

## Checks

The model check has a scenario in which each request gets one page while the sources fold, and finds the deliberate bug `SkipLaterCopyPass`. So do the simulator's seeds, which use requests of
1, 3 and 1,024 pages. Only the simulator runs the staging, with the bugs `InstallUnsyncedCopy` and `StageWithoutOwnChanges`. The first version failed four directed scenarios, for three reasons: a repair was no longer paced once a prefix was installed, a copy that waited for its turn kept reporting
a full disk, and a low repair rate divided small databases into single pages.

## Results

These are single runs of real processes on tmpfs, with a round trip of 25 ms and default settings. Other work shared the machine, so only large differences mean anything.
No comparison alternated the versions.

| Longest second's p99 | `6b0ab66` | Requests with credit, and merging | Also the host's queue |
|---|--:|--:|--:|
| 20,000 rooms, and a second failure 2 s after a restart | 6.8 s | 0.73 s | Not run |
| The returning node is complete after | 9.9 s | 3.3 s | |
| A node at 7% of a core that has lagged joins the quorum | 20.2 s | 14.1 s | 5.1 s |

In the last case the node has about 60 MiB of pages to take in, with 0.35 s of CPU in those 5 s. No ticket failed. One of its two full runs ended with a p99 of 1.5 s, a minute after the catch-up;
I infer a checkpoint of the slow node.

| With staging and digests | Result |
|---|---|
| An emptied node beside 1,000,000 databases of 8 KiB, on a core that it shares | Complete after 21.9 s, with 14.9 s of CPU and 1.7 GiB. Release 0.1.0 copied 770 a second; `6b0ab66` was not run. |
| Its restart on an intact disk | It answers after 8.1 s, and is complete after 14.9 s. |
| 20,000 rooms after a stall of 15 s | No failure, and the earlier latency returns. |
| A node beside 100 busy loops copies 300 MiB | Complete after 23 s, with 1.18 times the data. Pulls took 54 s, with 1.06, in [an earlier run](overdue-copies.md). |
| 160 imports on nodes with 5% of a core | None failed, with 1.23 times the data. |
| A member with 4% of a core lags for 75 s, and then a zone fails | The longest ticket took 4.0 s in one run and 0.6 s in another; the goal is 2 s. The member had kept 26 and 13 of its 128 shards. |

**Merging hides a marginal member.** It catches up more cheaply than it could take each commit, so the planner stops relieving it at a load that a quorum cannot always put on it. The simulator confirmed that, and [two worse causes](slow-members.md).
Neither staging nor the digests has a timing of its own.

## The next limit

With 100,000 active rooms on one host, at 25,000 commits/s and on three cores for everything, tickets waited up to 8.6 s after the second failure, none failed, and the node was complete after 15 s.
At 50,000 commits/s the host was behind before any fault, and never recovered: tickets took 40 s and more while the nodes used 0.15 of a core. Its one flusher thread spent over half of its time in ticks,
each of which visits every active session. Once a tick outlasted its interval, every round of the thread ran one, and few replies were handled between them.

Ticks now start at least five of their durations apart, up to 0.5 s. In one run with that, and with the other changes to the host since, the same load recovered: tickets waited up to 2.5 s after the
second failure, none failed, and the node was complete after 7.3 s. The host still began behind, refused 268,000 calls in the next 30 s, and had a p99 of 19 s then.
