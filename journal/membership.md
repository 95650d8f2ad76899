# Membership change

## Problem

A shard must replace a member while hosts write, without a leader, and with any one disk able to return old or empty.
The controller supplies one history of maps. It may be down, and its maps reach nodes and hosts late and in any order.

## Protocol

This is the protocol of release 0.1.0. [A learner epoch](learners.md) now precedes the joint one.

Old set {A, B, C}, new set {A, B, D}. Each change of a shard increments its configuration epoch:
stable -> joint -> stable, with the new set (complete) or the old one (abort).

1. A replica fsyncs a map before it sends anything that depends on it, and stamps each vote with its epoch.
2. A host counts only votes of the epoch in its own map. A joint quorum has two of each set: {A, B}, {A, C, D} or {B, C, D}.
3. Every start, and every join, probes and announces to the other two nodes of **each set that contains the node**, all in
   one epoch. A needs B, C and D; C and D each need A and B. A peer in another epoch causes an exchange of maps instead.
4. D accepts only summaries of members that are recovered, and only a pair in which neither knows a newer incarnation of
   the other's sender. It merges their promises and incarnations, and votes on a database once it has their best rank.
5. D reports its copy after the fsync of all of it. Only that report allows `complete_replacement`. Abort is always allowed.
6. Incarnations belong to (node, epoch in which it joined). They move with the node between slots, and restart at a rejoin.
7. A node that has left keeps its logs until all three current members report a complete replica. If it rejoins first,
   they count as a lagging copy.

## Why it is safe

The invariant: a record or promise that any quorum of any epoch has voted for, even if its host has yet to count the votes,
is held by two members of each later stable configuration, apart from the one lost disk, which does not vote.

- **Up to the next completion** every quorum contains two members of the same old set, through any number of aborts. The
  argument for fixed membership applies unchanged.
- **A vote before the joint epoch** comes from a pair that contains A or B. That member voted before it adopted the joint
  epoch, and summarized afterwards. If it lost its disk in between, it recovered the vote first (4). So D has it too.
- **No such vote follows the summaries.** A and B have both adopted the joint epoch, and C alone is no quorum. To vote in the
  old epoch again, A must roll back and find B there. B's later summary then knows A's new incarnation, and D rejects the pair (4).
- **A vote in the joint epoch** is on two of the new set by (2).
- **A restart finds every vote of its earlier incarnations.** Each had a partner in one of the node's sets. A vote in a later
  epoch than the restart's means that some node of those sets has left that epoch too: the partner itself, or after a
  further completion a staying member. That node refuses the probe and sends its map.
- **Promises and records of different epochs combine**, so an open may collect promises in one epoch and write its start
  record in another. Only the votes of one quorum need one epoch.

Assumptions: the maps form one history, and the limit of one lost disk applies to each configuration that a process may
still hold, former ones included. If all three initial members of a shard are wiped while they are cut off from every other
node, they form an empty shard again, and a host that is equally cut off and has never seen a later map can use it.

## Options

| Question | Options | Choice |
|---|---|---|
| Whose summaries D needs | Any two old members; both staying members | Both. With B and C only, a D that rolls back from the next epoch misses what it acknowledged with A. A provisional vote for D's first incarnation would close the gap, at the price of a second kind of vote. The cost of "both": if A dies before the copy is done, the shard waits for the controller's abort. |
| Records from a host with a stale map | Drop them; append them | Append, and acknowledge in the new epoch only. The request's epoch plays no part in safety, and the host resends nothing. `Prepare`, `Confirm`, `Query` and `List` are refused. |
| How a host learns of a change | Only from refusals; pushed | Both. A node sends the map to the owners in a changed shard, and then repeats its acknowledgements. A refusal carries only the version. A host that waits 500 ms asks the nodes that it knows, eight at a time, and an idle one asks every 30 s. |
| A host's first map | Computed from its node list; fetched | Fetched. A list with one more node computes a different version 1 with the same epochs. Hosts and added nodes start from version 0, in which nothing votes. |
| Where the epoch goes | A field in every reply; inside `Incarnations` | Inside: slots have a meaning only in one epoch. An `Append` grows by 1 byte and an `Ack` by 2 (the epoch and the fourth slot), up to epoch 127. |
| Pacing | Every copy; full copies for repair | Only full copies of a joining, empty or damaged replica, at `repair_mib_per_s` (64) for each receiver, and not while a required peer is down. The limit is a mean: one database still travels and is written in one piece. |

## Checks

Half of the simulation's seeds have spare nodes and a random controller that acts on old statuses and tells a random subset
of the nodes. After each of its steps, two current members must hold the durable head. Each of those seeds ends by replacing
a stopped node everywhere and cutting the power of all the others. The model check lets any process adopt any newer map at
any time.

| Deliberate bug | Of 4,000 seeds | Directed scenario | Model check |
|---|---|---|---|
| `CompleteBeforeCopy` | 114 | | `rollback-during-copy` |
| `QuorumOfOldSetOnly` | 89 | | `joint-quorums` |
| `QuorumOfNewSetOnly` | 245 | | `abort` |
| `CopyWithoutPromises` | 14 | yes | `copied-promise` |
| `CopyFromUnrecoveredMember` | 3 | yes | `rollback-during-copy` |
| `CopyBeforeJointEpoch` | 0 | yes | `replacement` |
| `CombineConfigEpochs` | 0 | yes | `stale-host` |
| `RestartCoversOneSet` | 0 | yes | `rollback-after-copy` |
| `CopyFromOldIncarnation` | 0 | yes | not run: it needs two rollbacks |
| `ReportCopyBeforeFsync` | 0 | yes | outside the model |

Without a deliberate bug, seeds 0 to 199,999 pass, with 418,000 completed and 216,000 aborted replacements.
Random seeds missed five of the ten, so a clean run of seeds says little about those rules.

## Bugs and wrong guesses

- **An unbounded WAL** (4 of 60,000 seeds). A full WAL stops requests, but maps also arrive as replies and from the
  controller, and each wrote a frame. An overloaded node now keeps the newest map in memory and adopts it later.
- The changed manifest layout let a fixed seed of the bad-input test reach an overflow in the scrub's delay.
- A peer's probed incarnations were merged into a default value of epoch 0. An assertion caught it in every seed.
- I expected `CompleteBeforeCopy` to lose a write by itself. The model check found no violation: in the new epoch D makes an
  ordinary restart and copies from A and B. The loss needs A's disk to fail as well, which the model allows.
- I expected one rollback to defeat D's pair of summaries. It does not, because both members adopt the joint epoch to answer
  the probe, before either summarizes. It takes two rollbacks in sequence.
- The first model had the polls of former members, and hosts that adopted both maps at any time. Seven of eight scenarios were
  truncated at 10 to 15 million states. Without those polls, with messages of past epochs removed and with the first
  adoption in the setup, the ones that the tests run have 27,000 to 1.9 million. Only `stale-host` includes deletion.
  The largest, `rollback-to-old-epoch`, is exhaustive at 114 million states (153 s on 6 threads).

## A node's address

`cluster set-address` changes the map, and no epoch. When I ran the manual's procedure under load, `wait-ready` timed out after 20 s with
`no reply reaches a host`: a host that still has a quorum asked for the map only every 30 s. It now asks whenever it reports a silent member.
`wait-ready` then took 5.2 s after a move with the disk and 4.7 s after one without it, and the longest of 30,070 tickets took 51 ms.

An address in a file overrides the map's, so a process that starts with an old file cannot reach a moved node. Trying both addresses was not built: a
peer accepts a start only from the process at the one address that it has. The override is also what lets a cluster start after all addresses have changed.
