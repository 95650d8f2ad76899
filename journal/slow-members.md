# Who judges a slow member, and which peer a copy comes from

## Problems

1. A member with 4% of a core was relieved for 75 s, and then a zone failed. The longest ticket took 0.6 s in one run and 4.0 s in another, against a goal of 2 s.
2. On [separate machines](small-fleet.md), imports made the planner move shards for no lasting reason.
3. A joint epoch that began just after a staying member had become slow delayed tickets for 1.3 s.

The guess for the first was that merged copies hide a marginal member. A sweep over the member's speed in the simulator showed that, and two worse causes.

## The member's own reports

The planner judged a member by the lag that it reported itself. It learns of that lag from its peers' comparisons, which wait in the same queues as the
hosts' records. So **the slower it was, the less it reported**. With 3% of a core, its reports fell from 107 databases to 10 while it lost ground, which counted as a gain.

| Option | Result |
|---|---|
| Hosts report the nodes for which they queue or withhold records | Rejected. A host's credential must not move shards. |
| The node counts records that arrive already durable | Rejected. That needs a connection's whole credit to be in use: 0.25 s of queue with one host, and by calculation 2.5 s with a hundred. |
| A peer compares the member's head with its own durable index | Rejected. The threshold would depend on each room's commit rate. |
| **A peer reports a member that answers a comparison 0.5 s later than the other member** | Chosen, beside the member's own reports. The reporter's own slowness and the network's latency cancel out. Two reporters are needed, since one link may be at fault. |

The member's own report after 0.5 s instead of 1 s was tried and undone: a lagging log waits 1 s for its host before it copies, so `status` would report every abandoned tail. If a member falls behind again before it has got shards back, its relief continues at once, instead of after another
`failure_timeout`; that is the case of the merged copies. After a step back it has 5 s. In the planner's model, a node that can carry 20 of 32 shards is overloaded for 75 s of four hours instead of 267.

The longest ticket after the zone's loss, simulated with 128 shards. The member runs for this many milliseconds of each 200:

| Version | 4 | 6 | 8 | 10 | 12 to 32 |
|---|--:|--:|--:|--:|--:|
| Before | 25 s, never relieved | 25 s, never relieved | 25 s | 16 s | 0.1 s |
| With the peers' reports | 0.12 s | 0.12 s | 25 s | 0.08 s | 0.1 s |
| Also with the leaving member as the last source | 0.13 s | 0.09 s | 0.09 s | 0.08 s | 0.1 s |

**It overshoots more.** In each of these runs the member now gives up all 64 shards, where it kept 8, because its queue of old records outlasts the moves. It gets them back in steps.

## Imports

Imports take whatever a quorum gives, so the slowest member of each shard stays behind for as long as they last, and no move changes that. A node now reports how many of its
lagging databases lack over half of their file. While those are the majority, its lag counts only after 20 times `failure_timeout`. In the simulator, three minutes of imports beside
a node of half the speed moved shards before, and move none now. The price: a member that is too slow for a workload of short-lived rooms keeps its shards for ten minutes.

## On 180 busy nodes

The code before these changes ran on 180 nodes of two cores, all near their limit, with 10 to 60% steal. Seeding moved about 2,000 shards although nothing had failed, and the moves took longer than the seeding.
Under load, the same three nodes lagged again and again as they got their shards back, and a dead node's shards went to one of them. These changes followed. They ran in the planner's model only.

| Change | Reason |
|---|---|
| If most nodes that lag do so in imports, no lag counts | The load also slows nodes that have no import left to copy. |
| A general overload begins at an eighth of a zone, not a quarter | 43 of 180 nodes were called lagging, and at most 8 of a zone's 60 at once. |
| One node in 64 is relieved at a time, the one that has been behind the longest | Each copy loads three more nodes. |
| After a second lag, the first step back waits for the backoff too | A node with varying steal lags at any load. One that is fast in every other minute now gets at most 32 shards back in half an hour. One of constant speed carries 17 of its possible 20, not 19. |
| A repair takes a slow node last | It has the fewest shards, so it was the first choice. |

`status` also showed up to 178 shards as unavailable while their tickets resolved. It took two members that were each silent for *some* host as a lost quorum. A host now reports the shards in which a commit has waited 2 s, and only those count.

## Under frequent takeovers

Three chaos runs on a saturated machine ended without a violation, but were not repaired within 120 s. I observed the third; the last status of the others fits the same causes.

- A member stopped counting as lagging only after 8 s without any lag. Under constant takeovers each member lacks some tail a tenth to a fifth of the time, so all three stayed lagging. Three quarters of the timeout without lag now suffice.
- A lagging node took no shards, so **a dead node's repair waited about 100 s for the only possible target**. It is now the last choice for a dead or draining node's replicas.
- With both changes, members that were behind in 6% of the polls were still called lagging every half minute. They had been relieved once, so any two polls renewed that. A relapse now needs 2 s without interruption.

My first reading blamed the time for which a log waits for its host before it copies. That estimate did count a next owner's record as a delayed one, which is fixed, but the next run failed again.

**This is not resolved.** On a saturated machine, nodes are still called lagging in turn, and a repair has waited up to 119 s.

## The recovery cases

One run each at `002e492`, with default settings, on tmpfs and with a round trip of 25 ms. Each meets its own conditions.

| Case | Result | Before |
|---|---|---|
| A slow member, then a zone's loss | 32 ms | 0.6 s and 4.0 s |
| A second failure during a catch-up | p99 of 1.8 s, against a goal of 1 s | 0.73 s |
| A quorum that needs a lagging member | At worst 10 s | 5.1 s |
| Resends after a stall | p99 of 38 ms within 10 s | |
| The repair of a million names, on shared cores | 37 s | |

The second and third are worse than before, and I have not found why. With 100,000 active rooms at 50,000 commits/s, the one host was behind before any fault, so that run
did not find the node's limit. No ticket failed, and the returning node was complete in 9.6 s.

## A third of the nodes slow

Nine nodes in three zones, 2,000 rooms, 20,000 commits/s of 512 bytes, one run each at `93c9e01`. No ticket failed and no shard moved.

| Slow nodes | Their share of a core | Worst second's p99 |
|---|---|--:|
| One whole zone | 4%, then 2% | 48 ms |
| One in each zone, which share their shards | 10% | 0.38 s |
| | 4% | 7 s |
| | 2% | 21 s, and rising; 29 ms within 8 s of the end |

A shard with two slow members cannot be helped: a learner needs both staying members to be complete. That is the limit.

## Sources

A learner copied from the leaving member as readily as from the others, so the moves that were to relieve it waited 25 s for it. That member is now the last choice.

The wait in the joint epoch had the same form. The joining node had missed a few records, and asked the slow staying member for them. A source was left only if a ping
went unanswered for about twice *its own* round trip, and a slow source answers pings. A copy for which a host waits now moves once its source has delivered nothing for the timeout
of *another* peer that answers. That happens once for each request, and the source is then the last choice for 5 s, so two slow sources do not alternate.

| Version | Runs over 1 s, with a staying member's link at 4 kB/s from one of 80 moments of a move |
|---|---|
| Only requests of the lane for awaited copies move | Not counted; 1.9 s in one of 24. A learner's request could be from its paced repair. |
| Any request with a log that a host awaits | 9, up to 4.5 s. Bytes that trickle in counted as progress of the copy. |
| Only delivered parts count | None, and none with a slow CPU or disk. The longest took 0.33 s. |

In one of 7,000 seeds under load on the earlier code, the learner had been 490 records behind for half a minute when the joint epoch began, and tickets waited 23 s. That epoch now also
waits while two of its three final members are behind.

## Late replies to comparisons

A reply that arrived after the next page was discarded, so members that were over 5 s apart never agreed, and never folded a dead host's last commit. A late reply now still shows
lag and agreement. A tail needs the votes of its own page, so each shard keeps its oldest unanswered page for a minute.
