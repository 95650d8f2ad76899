# Chaos runs and the history checker

The checker's author (a model) did not write the system, and worked from the brief, the design rules, the interface and
the library's doc comments.

## Promises

`crates/bench/src/chaos/checker/report.rs` has the 33 checks.

| Source | Checks |
|---|---|
| Brief: a resolved ticket survives | Durability |
| Brief: recovery gives exactly a prefix | CommitPrefix, ExactContents |
| Brief: reads see own commits; rules 1 and 2 | ReadOwnWrites, TicketSequence, RollbackLeavesNoTrace |
| Brief: one writer, explicit failure; rule 3 | SingleWriter, GenerationOrder, TicketOrder, PermanentStop, WaitersAnswered |
| Brief: nothing silently dropped; rule 5 | RefusalLeavesNoTrace, BoundedBacklog, LargeTransaction |
| Rule 4, `get_outcome` | SurvivedOutcome, LostOutcome |
| Rule 12 | ExactContents on hosts with a 1 MiB cache, PrefetchedContents, FreshExport, DurableExport, JustifiedFence |
| Queued calls and shared connections | ReportedViolation, NotAppliedOutcome, QueueOrder, RequiredCall, SingleRun, ConnectionSetting |
| Interface and doc comments | StaleEpoch, ConfirmOwnership, FreshCatalog, Delete, AtomicImport, ExpectedErrors, Progress |

Observable but not checked here: promises about time (a commit does no I/O, a stop comes after `durability_timeout`, busy
databases do not starve quiet ones), memory returning to the budget, Rust's `OutputGate`, `drain` and `execute_blocking`.
Outside of a burst of queued calls, the calls on one handle are sequential, so threads that share a generation of the extension are not covered. The backlog bound is the library's own statistic, not RSS. Expiry of outcomes is an error only with
fewer than 4 intervening opens, a limit from when one open that retried could use several of the 16 entries.

## Design

- **States, not a linearizability search.** Each write stores a random identifier, and its rows are a function of that
  identifier. Writes form a tree, generations are totally ordered, and the first read of each generation says where it
  started. A model without SQLite predicts the hash of every row.
- **No clocks across machines.** Two timestamps are compared only if they come from one monotonic clock. The kernel's boot
  identifier was rejected as the clock's name, since machines cloned from a snapshot can share it; a parent passes a random
  identifier to its children, and any other process has its own.
- **Deletes** report no generation, so the opens around one bound it. Each explains one empty generation at most, and only
  every fourth database is ever deleted.
- **CI** runs until every fault and promise has a case, and not for a fixed time, so a slow machine does not fail on coverage.

## Results at commit 5d56338

One shared 32-core machine, 3 hosts, 240 s of faults each; about 170 faults a run, 25 to 28 of them to a disk.

| Seed | Nodes | Tickets | Recoveries compared | Violations |
|---|---|---|---|---|
| 2 | 3 | 106,794 | 2,384 | 1 (Durability) |
| 3 | 3 | 103,716 | 2,431 | 0 |
| 4 | 5 | 117,750 | 2,608 | 0 |

**The violation: one delete removed two databases.** The delete's start record reached a replica. A rival
`open_or_create` adopted it, found the database empty, and made a commit durable. The delete was rejected, retried with a
higher generation, deleted the new database too, and returned success once. A checker that lets a pending delete excuse any
loss would have passed this. It happened once in about 200 deletes. The cause is the retry in `Opener::adopt_log`; it was
fixed later, in cb43b10.

Five virtual machines of 2 cores (3 nodes, 2 with two hosts each), about 6 minutes: power loss on one node 6 times, on all
nodes 4 times, on one host machine 10 times and on all five machines 4 times; 16 partitions, 5 of them one-way; one node
replaced by an empty machine; one host machine destroyed after its history was copied. 239,678 tickets, 6,103 recoveries
compared, every promise exercised, no violation.

## Membership changes

A second checker (a model that wrote none of the system) extended the nemesis. The history checker is unchanged, and the
deliberate bugs of membership were not run against it.

- Each round adds, removes or destroys a node. A destroyed node is that round's one lost disk. The next round starts only when
  every node has the newest map, no shard is incomplete, no former member keeps logs, and no voter is recovering.
- `failure_timeout` is 1.5 s, so ordinary outages start replacements too. A kill or a disk fault waits up to 2 s for its target
  to be in a joint configuration, and a run fails if none ever was. An old disk can be from any earlier round, with its old map.
- A node that restarts while a peer is destroyed waits for an operator, as documented. So half of the destroying rounds restart
  no node and permit no operator. The others issue `declare-intact`, only for a node that reports waiting for the destroyed one.

One shared 32-core machine under other load, 3 hosts. The first four runs are on 3275e2a, the others have the fix below.

| Seed | Initial nodes | Seconds | Added, removed, destroyed | Kills, disk faults in a change | Tickets | Recoveries | Violations |
|---|---|---|---|---|---|---|---|
| 2, fixed membership | 3 | 240 | | | 92,930 | 2,342 | 0 |
| 2 | 3 | 180 | 8, 4, 4 | 12, 8 | 90,635 | 2,088 | 0 |
| 3 | 4 | 180 | 8, 4, 4 | 18, 6 | 93,907 | 2,150 | 6 (SurvivedOutcome, LostOutcome) |
| 4 | 5 | 180 | 8, 4, 4 | 21, 11 | 87,675 | 1,919 | 0 |
| 2 | 3 | 240 | 12, 5, 5 | 22, 13 | 137,887 | 2,806 | 0 |
| 3 | 4 | 240 | 11, 6, 5 | 25, 13 | 132,840 | 2,570 | 0 |
| 6 | 5 | 240 | 12, 6, 6 | 24, 14 | 144,580 | 2,926 | 0 |
| 7 | 3 | 240 | 10, 5, 4 | 18, 10 | 141,355 | 2,848 | 0 |
| 8, 12 databases | 4 | 240 | 12, 6, 5 | 33, 14 | 97,276 | 6,969 | 0 |

**The violation: outcomes expired after 4 opens instead of 16.** Four opens competed for one database while every node dropped
acknowledgements for 2 s. Each retry appended a start record, and each start record took one of the log's 16 history entries. No
data was lost, and membership played no part. Now an attempt replaces the entry of an earlier attempt of the same open, which
never returned and so has no tickets. Omitting every generation without commits would be wrong: an open that returned may have
lost all of its commits, and must hear `Lost`. The first entry is never replaced and the list never shrinks, because a retried
delete reads the creation from it. The simulation's oracle had counted attempts too, and now counts opens. A seed does not fix
the timing, so the evidence for the fix is `crates/protocol/tests/history.rs`, not the second run of seed 3.

**Port collisions.** Concurrent local clusters failed with "Address already in use". A retry with new ports would not cover a
node's restart, and a reserving socket would not cover `add-node` or a stopped cluster. Each cluster now has a random address in
127.0.0.0/8. The check for a free port no longer listens, since a child forked at that moment would inherit the listener.

## The check of Rust clients, at commits b0b91f2 and d422819

Release builds from clean exports. d422819 adds one fix to the store's restart, which landed during the first run, so a shorter
check was repeated on it. No promise was violated, and each completed run exercised all 25.

| Commit | Run | Tickets | Recoveries compared |
|---|---|---|---|
| b0b91f2 | 8 virtual machines, about 6 minutes | 226,997 | 15,470 |
| b0b91f2 | One machine, seed 9, 4 nodes, 300 s: 14 added, 7 removed, 7 destroyed | 193,939 | 3,399 |
| b0b91f2 | One machine, seed 2, fixed membership, 300 s | 138,652 | 3,086 |
| d422819 | The 6 remaining virtual machines, with their data, 85 s | 53,694 | 1,789 |
| d422819 | One machine, seed 11, 4 nodes, 150 s: 8 added, 4 removed, 3 destroyed | 101,260 | 1,913 |

The machines had 2 cores: 5 nodes, and 3 with two hosts each; `failure_timeout` was 3 s and `repair_mib_per_s` 2. The fifth node
was added under load, and the hosts' `cluster.toml` never listed it. Power loss hit one node 6 times, all nodes twice, one host
machine 7 times and every machine 3 times, among 12 partitions, 4 of them one-way. Then the controller's leader was destroyed:
status showed no under-replicated shard 32 s later, without an operator, and the node was removed. One host machine was destroyed
after its history was copied. The map reached version 106. The second run had 6 power losses (2 each on one node, all nodes and
every machine) and 2 partitions.

Seed 10 on d422819 ended early with an error of the nemesis: it paused a node that was just added, and copied a data directory
that did not exist yet. A missing directory now counts as an empty disk, and seed 10 then passed a 60 s run.

## Can it fail?

`tests/chaos_checker.rs` has 46 mutations of a correct history, at least one for each check. In addition, a build outside
the repository enabled the deliberate bugs in real processes, for one run each:

| Bug | Run | Durability violations |
|---|---|---|
| AcknowledgeBeforeFsync | Separate machines, 4 power losses on all nodes | 34 |
| SkipFence | Seed 5, 60 s | 29 |
| DropTailAtCheckpoint | Seed 5, 60 s | 27 |
| ResolveAtOneAck | Seed 5, 60 s | 4 |
| VoteBeforeCatchUp | Seed 5, 60 s | **0: missed** |

These small databases are copied within milliseconds of a restart, and an open must fall into that interval. Two schedules
tried to widen it. Both first let one node lag, then kill the hosts (which would resend its missing records) and wipe a second node.

| Schedule | Durability violations with VoteBeforeCatchUp; seeds 5, 6 and 7 |
|---|---|
| The third node has a round trip of 200 to 400 ms, and hosts cannot reach it | 0, 0, 2 |
| The same until the wiped node's status shows that it has the summaries; then the third node is cut off for 3 s | 9, 14, 37 |

The second is the fault `WipeWithLostSource`. On 45740f5 it caught the bug again (seed 5: 17, and 3 of DurableExport). One run
with ExportUnconfirmedTail **missed** that bug in 171 exports: it needs an export between a commit that reached one replica and
its loss. `export_omits_a_commit_that_only_one_replica_holds` and the simulation cover it.

## Node.js and the extension

A third checker (a model that wrote none of the system) added them.

- **Drivers, not clients of their own.** Separate clients would need the actor, the row generator and the recorder in three
  languages. Instead a host sends SQL to a driver process and records what comes back, as a player would. The pipe only widens
  each call's interval, which can hide a real-time violation but cannot add one. A driver returns each blob's CRC-32, which both
  languages have built in.
- **Node.js** answers half of its commits through the output gate, and exits if the gate reorders, repeats or releases a message
  of a rolled-back body. The error of a rolled-back body counts as a resolved ticket, because it is documented as gated.
- **The extension** alternates between two connections, so a stale SQLite cache would violate ReadOwnWrites. Its ticket is a
  separate statement, so a commit can succeed and get no ticket; the history has `Unticketed` for that. With one busy timeout of
  200 ms it was almost never refused, so connections now draw 1 ms, 200 ms or 5 s.
- **Shifted bytes.** Patches gained copy operations, so each write also splices 1 to 4 rows of up to 12.8 KB, half of them runs or
  two-symbol text, in which an encoder finds several plausible sources.
- **Can it fail?** `scripts/test-chaos.sh` runs both drivers with `--skip-wait`: 197 Durability violations in Node.js and 62 in the
  extension in its first run.

Two local runs failed on errors of the extension that its page did not describe. No data was wrong in either. Both reproduce
with a stalled store, and the page now describes them.

| Run | Violation | Cause | Change to the driver |
|---|---|---|---|
| Seed 1 | ExpectedErrors | SQLite reduces the codes of `VACUUM`'s nested statements to `SQLITE_IOERR` | For `VACUUM` only, it asks whether the generation stopped, and otherwise reports Unavailable |
| Seed 14, 696ea31 | ExactContents, with four correct digests | `integrity_check` returned a timed-out read as a row, followed by "never used" pages | It repeats the pragma on that exact error code |

Eleven other local runs of 75 s or more, on commits from 34a74d9 to c5a5a6c, had no violation.

## The final check, at commits 45740f5 to 416a98a

Release builds. No promise was violated, and each completed run exercised all 26. The check was repeated because the simulation
found a liveness bug in quorums (fixed in ef6ace1), which no chaos run had shown. 416a98a adds only a getter to the product.

| Commit | Run | Tickets: Rust | Node.js | Extension | Recoveries compared |
|---|---|---|---|---|---|
| 45740f5 | 7 virtual machines, 9 minutes | 278,572 | 236,972 | 212,586 | 15,809 |
| 45740f5 | One machine, seed 21, 4 nodes, 240 s: 9 added, 4 removed, 5 destroyed | 68,865 | 36,130 | 32,119 | 10,583 |
| 45740f5 | One machine, seed 22, fixed membership, 200 s | 42,697 | 25,694 | 21,100 | 6,410 |
| 2aa140e | 7 virtual machines, 6 minutes, none replaced or destroyed | 158,464 | 142,625 | 119,968 | 10,298 |
| 2aa140e | One machine, seed 23, 4 nodes, 240 s: 10 added, 5 removed, 5 destroyed | 76,263 | 42,709 | 36,082 | 11,633 |
| 2aa140e | One machine, seed 24, fixed membership, 240 s | 53,714 | 30,503 | 27,914 | 8,320 |
| 416a98a | 7 virtual machines, 8 minutes | 211,411 | 186,680 | 162,657 | 12,714 |
| 416a98a | One machine, seed 25, 4 nodes, 240 s: 11 added, 6 removed, 5 destroyed | 77,788 | 47,602 | 38,684 | 12,377 |

Four nodes had 2 cores each. Three machines of 4 cores each ran one host of every binding, so that each binding had each of the
three sets of limits, on 64 databases. The three runs shared one schedule. Power loss hit one node 6 times, all nodes 4 times,
one host machine 3 times and every machine 3 times, among 12 pauses (7 of all nodes) and 15 partitions (4 one-way). In the first
and the last run, one node was then destroyed, was replaced by the controller, and returned with an empty disk; the controller's
leader was swapped for an empty machine; and one host machine was destroyed after its history was copied. The nodes' logs, read
after the schedule and at the end, reported no damage, so repairs did not conceal a wrongly applied patch.

A first run of seed 22 ended early without a violation: the shell that had started it in the background exited while the nodes
were paused, and the kernel sent SIGHUP to the orphaned process group.

## An export that could not be decided

One local run of `every_promise_holds_under_every_fault` on 416a98a violated *Progress*, and no other promise. After the faults, each export of one
database failed with "the next open of the database decides that". The test was right: a backup that fails until someone opens the database is a
defect. [export.md](export.md) has the fix.

## The check at commit e5c76ad

A fourth checker (a model that wrote none of the system) repeated the check after pooled transactions, the export's recovery and the extension's
record of each thread's last transaction. Release builds, one run each. No promise was violated, and both runs exercised all 26.

| Run | Tickets: Rust | Node.js | Extension | Recoveries compared |
|---|---|---|---|---|
| 7 virtual machines, seed 26, 9 minutes | 266,869 | 226,878 | 207,737 | 15,570 |
| One machine, seed 26, 4 nodes, 240 s: 10 added, 5 removed, 5 destroyed | 76,979 | 45,249 | 35,493 | 11,589 |

The machines and the replacements were as at 416a98a, and the schedule was drawn at random. Power loss hit one node 8 times, all nodes twice, one host
machine 7 times and every machine 5 times, among 12 pauses (3 of all nodes) and 15 partitions (5 one-way). The nodes' logs reported no damage.

**The driver's edit in 474130e weakens no earlier check.** It repeats the ticket after an open once, on the new error's text only. That ticket only names the
generation. On a transaction's ticket, or twice in a row, the same error still violates ExpectedErrors. The driver does accept the error without asking whether
a commit was lost, so the local run used a copy that required `pagegate_status` of the named commit to be `lost` or `expired`: 206 were lost, 30 had expired,
and none was durable.

**What the runs cannot show.**

- That the new error is never missing. The driver takes each ticket on the transaction's connection; `test_thread_history.py`, since replaced by `test_losses.py`, covered the other case.
- That an export fences no owner. JustifiedFence accepts any earlier failed open as the cause, and an abandoned open is one. The history also does not
  record whether an export made an open. `an_export_does_not_fence_an_open_in_progress` and the simulation cover both.

## The check after the rewrite, at commits 38b7a03 and 342c486

A fifth checker (a model that wrote none of the system) repeated the check after the host library, the storage engine, the wire format and
membership changes were rewritten. It found no defect in the product, and one in the checker's model of a Node.js burst. Each run exercised all 32 checks.

Four nodes had 2 cores each, and the host machines 4. Round trips were 15 to 25 ms, with 128 shards, 64 databases and seed 27. The nodes' `checkpoint_interval`
was 1, 3, 7 and 60 s, so that power losses met both checkpoints and long WALs. `failure_timeout` was 5 s, so ordinary faults moved shards: the map reached version
378 in run 1 and 769 in run 2. Histories were on a disk that kept unsynced writes.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Build | Nodes and addon: 38b7a03, release. Rust hosts and extension: builds from a few minutes earlier. | 342c486, debug | The same, with a narrower workload |
| Load | 400 s, 9 hosts on 3 machines | 320 s, 9 hosts on 3 machines | 100 s, 12 hosts on 2 machines |
| Power losses: every machine, all nodes, one node, one host machine | 10, 3, 2, 3 | 5, 3, 1, 1 | 5, 0, 0, 7 |
| Pauses (of all nodes) | 7 (3) | 3 (1) | |
| Partitions (one-way) | 8 (4) | 4 (2) | |
| Slow disks | One node at 20 operations per second, 3 times | That once, and all nodes at 60 twice, each time ending in a power loss of every machine | |
| Full disks | One node, 4 times | One node once, and all nodes once, with a power loss while they were full | |
| Lost machines | | A node, back with an empty disk 45 s later; a host machine, frozen and destroyed after its history was copied | |
| Violations as reported | 176 of ExactContents, in two databases | 13 of ExactContents, in one database | 0 |

No node exited by itself or logged damage, and no operator command was needed. The logs of the replaced node's first machine were not read after run 2.
The cases of each check, over all bindings:

| Check | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Tickets | 448,760 | 349,050 | 83,958 |
| Durability | 12,481 | 9,367 | 5,010 |
| CommitPrefix | 12,491 | 9,378 | 5,023 |
| ExactContents | 57,612 | 44,830 | 13,267 |
| ReadOwnWrites | 427,006 | 334,943 | 75,931 |
| TicketSequence | 453,931 | 355,195 | 86,358 |
| TicketOrder | 2,753 | 3,924 | 843 |
| PermanentStop | 27,614 | 20,992 | 14,216 |
| WaitersAnswered | 110,051 | 85,487 | 35,193 |
| SingleWriter | 6,437 | 4,920 | 2,253 |
| GenerationOrder | 16,571 | 12,119 | 7,442 |
| StaleEpoch | 3,718 | 2,490 | 1,816 |
| JustifiedFence | 6,256 | 4,398 | 4,127 |
| ConfirmOwnership | 2,084 | 1,556 | 803 |
| SurvivedOutcome | 39,708 | 31,073 | 9,611 |
| LostOutcome | 1,516 | 1,459 | 1,099 |
| RefusalLeavesNoTrace | 4,952 | 3,544 | 1,735 |
| RollbackLeavesNoTrace | 38,110 | 29,528 | 7,063 |
| ReportedViolation | 16,665 | 12,919 | 3,063 |
| NotAppliedOutcome | 1,153 | 905 | 287 |
| QueueOrder | 3,022 | 2,362 | 552 |
| RequiredCall | 8,540 | 6,609 | 2,199 |
| SingleRun | 288,042 | 223,802 | 58,251 |
| ConnectionSetting | 58,807 | 46,024 | 7,171 |
| BoundedBacklog | 4,503 | 3,467 | 1,474 |
| LargeTransaction | 780 | 570 | 138 |
| FreshExport | 735 | 602 | 225 |
| DurableExport | 911 | 730 | 256 |
| FreshCatalog | 803 | 661 | 154 |
| Delete | 267 | 190 | 48 |
| AtomicImport | 329 | 275 | 121 |
| ExpectedErrors | 58,835 | 46,012 | 28,873 |
| Progress | 250 | 214 | 149 |

### Calls that the history could not show

In each of the three databases, reads had wrong digests from one point on, in later generations too, which looked like a hole in the commits. That point
was always a burst of calls that were not required, on the Node.js host with a 1 MiB cache and no local files, which lost power before the burst returned.

That host rejects a `synchronousTransaction` whose database does not fit, as documented, and the next call of the burst still commits. The driver reports a burst's results
together at its end. Without them, the checker assumes that a prefix of the calls committed, and so replays the rejected ones. The driver already avoided synchronous
calls whose results it drops, for this reason, but a power loss drops all results.

The alternative was a commit that got its sequence number and was then lost from the middle. The sequence numbers rule that out, and they fix how many calls made no commit.
A search over the subsets of that size then had to match the digests:

| Run | Calls up to the recovered one | Commits | Subsets searched | The only subset that matches every later read | Violations without it, with it |
|---|---|---|---|---|---|
| 1 | 15 | 14 | 14 | Call 6 | 111, 0 |
| 1 | 33 | 28 | 201,376 | Calls 0, 4, 16, 22, 26 | 65, 0 |
| 2 | 47 | 44 | 15,180 | Calls 1, 2, 15 | 13, 0 |

With those calls removed from the histories, the unchanged checker reports no violation in either run. That the calls were rejected with an error is an inference, since no record of
their results exists; the same host recorded that rejection for calls just before each burst.

For run 3, the driver made no synchronous call in a burst that is not required (`97e9c5f`). That run gave four Node.js hosts those limits and cut their
power 12 times, without the other faults. The change was then reverted: it removed the failing case from the workload, and the defect is in the checker's
model. The options for the checker:

| Option | Result |
|---|---|
| Record each result as it arrives | Only narrows the window: a later call can be durable before the line is on the disk. |
| Search all subsets of the burst | Exponential. The second case above had 201,376. |
| Record which calls were synchronous, and search only those | About 12 of 48 calls, but each subset needs a replay of all later generations, because a read covers only some tables. |
| **Record which calls were synchronous, and let each call set its bit in a row of the database** | Chosen. Every read returns that row, so no search is needed. |

The checker omits a call only if the burst has no response, the call was synchronous and not required, and a read shows a later call's bit without its own. Any other missing
call is still replayed, and so is a call whose bit is set. A call whose bit is clear but whose rows are present fails too
(`unanswered_burst_may_skip_only_refusable_calls_that_left_no_trace`). The workload keeps its quarter of synchronous calls.

### An import that was "refused" and then existed

A short run failed AtomicImport and ExpectedErrors. One node was restarting and another was cut off for longer than `durability_timeout`, so an import timed out, correctly.
To name a full disk, the library replaced that timeout with `ImportRefused` whenever some node had recently declined a record, here with "restarted, and waiting for node 2".
The nodes held the import, and it appeared after the fault. So the message was false, and Node.js gave it a generic code. It is now `ImportTimeout`, which says that the
database is complete or absent, and has the code of any other durability timeout. The Rust client of the chaos run classifies it as the Node.js driver does.
The checks are unchanged. Returning the plain timeout and logging the cause was the other option; a program without a log subscriber would then not learn of the full disk.

## The review of three changes to the checker

A sixth checker (a model that wrote neither the system nor these changes) compared each with the test that it replaced. None hid a loss of data.
Each left a gap, which now has a test in `tests/chaos_checker.rs` or, for Node.js, in `waiting.test.ts`.

| Commit | Verdict | Gap | Now |
|---|---|---|---|
| 6c6bb57, an import's timeout | As strict. It corrected a false message of the product, and changed no check. | The product's fix was incomplete. In Node.js the error had no `outcome`, and the manual says that a rejection without `"unknown"` was not applied. The Rust manual's table said "no" for a `Stopped` call. | The error has `outcome: "unknown"`, and both manuals name the case. |
| | | AtomicImport, already before, excused an import after any stop, even a fence that nothing can cause. An import that timed out could also appear and then vanish. | Only a timeout leaves the outcome open, and a database that an export has shown must stay. |
| b4e4c6d, the bits of a burst | **Less strict** in one case. | It trusts the database about which calls were refused. A synchronous call that committed and was then lost from the middle has no bit either, and the old checker reported that. The search by hand had ruled it out with sequence numbers, but the checker required only a sequence at or above the durable one. | CommitPrefix requires every recovery's sequence to equal the number of commits in its prefix, give or take the generation's `VACUUM`s. |
| 7e60c1f, the cause of a refusal | Stricter. Its edit of the fixture only declares the refusal that the correct history already had. | It checked a burst only if its barrier succeeded, so any later stop excused a refusal. | A refusal without a cause is also a violation if a later call of the burst is durable. |

## The check at commits 4b88964 to 4bdc9bf

The same checker repeated the check, with the stricter rules above, after prefetch, sliced transfers, paced disk work and the reconnect backoff. No run violated a check, and each
exercised all 33. The nodes' logs and the failed calls showed two defects that no check reports. Both were fixed before runs D and E.

Release builds, 128 shards, 64 databases and a round trip of 20 ms; one run each. Five node machines had 2 cores, and three host machines 4, with one host of each binding. The fifth
machine added and removed its node in a loop. `repair_mib_per_s` was 8 in run A and otherwise 2. Runs B and E had a `failure_timeout` of 5 s, and a `checkpoint_interval` of 1, 3, 7 and 60 s. Network tunnels took
about half of the nodes' CPU, which reached 96%. Histories were on a disk that kept unsynced writes.

| Run | Commit | Load | Nodes added, removed | Faults |
|---|---|---|---|---|
| A | 4b88964 | 660 s | 8, 8 | 26 of one node at a time, the last 14 with the fifth machine |
| B | 4b88964 | 640 s | 11, 11 | 26 power losses (10 of every machine, 4 of all nodes, 8 of one, 4 of a host machine), 3 kills, 6 pauses, 6 partitions (2 one-way), 2 periods of lost, reordered and duplicated packets, 4 of full disks, and the leader destroyed and replaced |
| C | 6f8524b | 500 s | 2, 2 | A power loss during another node's catch-up, 6 faults of a joining node, 3 of other nodes, and a node destroyed and replaced |
| D | 4bdc9bf | 480 s | 1, 0 | 13 of one node at a time, each while shards moved |
| E | 4bdc9bf | 600 s | 11, 10 | 18 power losses (8, 6, 2 and 2, as above), and the others that [the manual](../docs/guarantees.md#results-on-separate-machines) lists |

In B and E, every machine also lost power after the replaced node had started with its empty disk. The destroyed machine's log was not read in run C.

| Cases | A | B | C | D and E: Rust | Node.js | Extension |
|---|--:|--:|--:|--:|--:|--:|
| Tickets | 776,214 | 628,012 | 639,243 | 434,941 | 407,937 | 354,471 |
| Durability | 19,582 | 18,431 | 15,570 | 10,088 | 10,115 | 12,216 |
| CommitPrefix | 19,594 | 18,445 | 15,587 | 10,095 | 10,128 | 12,221 |
| ExactContents | 97,842 | 82,867 | 79,922 | 55,215 | 51,725 | 47,001 |
| PrefetchedContents | 23,826 | 19,996 | 18,870 | 17,265 | 16,888 | 0 |
| ReadOwnWrites | 738,737 | 598,166 | 609,972 | 421,491 | 391,146 | 336,062 |
| TicketSequence | 781,302 | 637,775 | 643,655 | 443,857 | 412,858 | 361,816 |
| TicketOrder | 2,365 | 5,771 | 2,047 | 6,564 | 2,735 | 5,946 |
| PermanentStop | 41,289 | 41,136 | 34,482 | 24,619 | 22,950 | 23,444 |
| WaitersAnswered | 1,037,683 | 135,339 | 852,325 | 301,054 | 286,702 | 253,744 |
| SingleWriter | 9,881 | 9,026 | 8,117 | 5,729 | 4,869 | 5,688 |
| GenerationOrder | 24,242 | 23,707 | 19,476 | 13,077 | 13,135 | 14,837 |
| StaleEpoch | 5,141 | 4,982 | 4,923 | 2,467 | 2,645 | 4,406 |
| JustifiedFence | 7,906 | 8,793 | 6,491 | 6,130 | 5,498 | 2,568 |
| ConfirmOwnership | 3,305 | 2,960 | 2,629 | 2,859 | 2,432 | 0 |
| SurvivedOutcome | 76,514 | 59,402 | 59,868 | 30,626 | 33,399 | 49,694 |
| LostOutcome | 2,401 | 2,857 | 2,210 | 2,160 | 1,959 | 1,550 |
| RefusalLeavesNoTrace | 7,580 | 6,851 | 6,664 | 4,005 | 6,208 | 1,266 |
| RollbackLeavesNoTrace | 64,446 | 51,436 | 52,762 | 36,899 | 33,598 | 29,190 |
| ReportedViolation | 27,954 | 22,232 | 23,101 | 16,348 | 14,494 | 12,505 |
| NotAppliedOutcome | 2,615 | 1,923 | 1,992 | 3,737 | 0 | 0 |
| QueueOrder | 5,312 | 4,572 | 4,370 | 4,265 | 3,834 | 0 |
| RequiredCall | 15,419 | 14,677 | 12,265 | 10,922 | 11,661 | 0 |
| SingleRun | 502,690 | 417,392 | 412,217 | 360,516 | 412,858 | 0 |
| ConnectionSetting | 109,642 | 82,723 | 95,214 | 76,230 | 75,221 | 0 |
| BoundedBacklog | 7,859 | 7,366 | 5,974 | 6,299 | 6,265 | 0 |
| LargeTransaction | 1,399 | 1,113 | 1,093 | 640 | 727 | 622 |
| FreshExport | 1,679 | 1,101 | 1,443 | 1,170 | 1,117 | 0 |
| DurableExport | 1,869 | 1,419 | 1,512 | 1,446 | 1,303 | 0 |
| FreshCatalog | 1,595 | 1,005 | 1,324 | 1,795 | 374 | 0 |
| Delete | 385 | 329 | 282 | 400 | 194 | 0 |
| AtomicImport | 774 | 505 | 524 | 713 | 222 | 0 |
| ExpectedErrors | 86,942 | 88,279 | 74,804 | 52,540 | 49,659 | 59,179 |
| Progress | 647 | 336 | 344 | 622 | 6 | 6 |

A local run of 91d60b9 (seed 36, 4 nodes, 150 s, every binding) added wiped, rolled-back and bit-flipped disks, and passed with 98,872 tickets. Its first attempt ended early because the shared machine
could start no thread or process. Its only violations were 19 such errors of the Python driver. In the second attempt the run had at most 569 threads, and the machine 21,610.

The first check of run A reported 11 violated promises. Three histories were missing, because their copy had started before the file server. With all nine it reported none.

### A source that declared its own pages damaged

One node in run B, and one in run C for two databases, logged `pages are damaged ... cannot read segment-4661: failed to fill whole buffer`. Nobody had damaged a disk. Peers repaired the
databases, so no client saw it. The first guess was a partial write, since every disk was full at that moment in run B. Run C had no full disk on that node.

The cause was two changes of the same hour. A transfer keeps its files open between slices, so that they can be removed meanwhile (eb4e15c). A paced removal first
truncates a file in steps (e4abe54), which an open descriptor sees. So a slow copy or export of a database that was compacted meanwhile made its *source* treat an intact replica as damaged, until a repair or the next scrub. That is most likely
while a lost node is being repaired, when only two replicas exist. The simulation missed it because its disk ignored the truncation.

| Option | Result |
|---|---|
| A transfer holds a file guard for all its slices | One slow receiver would delay the removal of every file, which the slices were built to avoid |
| No truncation in steps | Brings back the bursts of discards that delayed the WAL's fsync |
| **`Directory` counts its open files, and truncates only one that nothing has open** | Chosen, in f892b32. The rare open file is freed at once when it closes. |

The simulated disk now truncates. With that alone, the fixed seeds failed with "unexplained damage"; with the fix they pass, as did 3,000 other seeds.
`a_paced_removal_truncates_a_file_only_if_nothing_has_it_open` covers the real file system. Runs D and E repeated the slow repair and logged no damage, which at
three cases in three runs is weak evidence by itself.

### An export that one silent node failed

Three exports in run A failed as unavailable when their source was paused or cut off. An export waited 5 s for a silent source, and those hosts had an `open_timeout` of 4 s, so it never
tried another. The first wait is now at most half of that timeout (6f8524b). No export was unavailable in runs C and D.

### Waits under one fault

A ninth machine ran `peak.toml --actors 160 --max-size-mib 5 --rate-scale 0.0625` with default host settings: 3,000 transactions per second. No ticket failed, and every database verified. Its
steal was 0.5% in run A, and 12% in C and D. Each figure is the longest ticket, in ms, from the fault until the next one. Faults lasted 8 to 10 s.

| Fault | A, a member | A, a member, with the fifth machine | A, the fifth node | C, the joining node | D, during moves |
|---|--:|--:|--:|--:|--:|
| Power loss | 47 | 82 | 75 | | 86, 57 |
| Kill | 44 | 63 | | | 72 |
| Pause | 46 | 93 | | 60 | 60 |
| Partition from all; from hosts | 45 | 79; 131 | | | 103; 70 |
| One-way: its packets lost; those to it | 46; 46 | none; 95 | 212 | 69; 84 | 57; 86 |
| 20% loss | 51 | 71 | 81 | 64 | 60 |
| 800 ms of delay; a link of 2 Mbit/s | 49; 48 | | | | |
| A disk of 10 operations and 1 MiB per second | | 51 | 79 | 56 | 52 |
| A full disk | 150 | 87 | 47 | 46 | 79 |
| A clock a day ahead, and back | | | | | 50 |
| Destroyed; then back with an empty disk | | | | | 72; 145 |

The first column's faults, apart from the link and the full disk, were repeated after the chaos hosts had ended, because this load started late: it waits up to 4 minutes for an idle store. In run C:

- Node 1 was killed for 10 s, and node 2 lost power 1.3 s after node 1's start. The longest ticket took 506 ms. The same faults without chaos hosts, in run A, gave 48 ms.
- The host was cut off from all nodes for 4 s of every 6, eight times. The longest tickets took 4,338 to 4,534 ms, so commits resumed 0.3 to 0.5 s after each heal.
- During moves, a power loss gave 87 ms, a partition from peers 56, a delay of 800 ms 73, and a destroyed node 102.

Small writes on the three chaos hosts with a 1 GiB backlog took at most 0.57 s in these runs.

### Seen, and not changed

- **A backlog of 4 MiB makes large commits slow.** In run A, commits above `database_backlog_mib` took 0.63 s at the median on those hosts, against 0.04 s with 1 GiB. One `VACUUM` took over 7 s, and its generation
  stopped at that host's `durability_timeout` of 2 s while one node's disk was full. It was the only stop by timeout in runs A, C and D. From reading, not from a trace: at a full backlog only a send queue of 43 KiB
  is admitted, which is less than one database's window, so frames are dropped and resent every 200 ms. With the default backlog that queue has several MiB.
- **Rival opens can starve one.** Opens took up to 2.4 s without any fault. In run D one timed out after 4 s, while 20 other opens of its database succeeded. The error is retryable.
- **`status` says `no reply reaches a host` of a node that is catching up** from an empty disk, although its network is intact.
