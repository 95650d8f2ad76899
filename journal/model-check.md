# Model check of the production state machines

## Problem

The design's abstract models covered neither page reads nor compaction, and were not the code that runs.
`crates/model-check` runs the real `Client` and `Replica` under stateright. The difficulty is the number of states.

## What is explored

One database on three nodes. A scenario has a scripted initial state, a plan for each host (mode, commits, one read,
open retries, reachable nodes) and a budget of restarts, rollbacks, folds, timeouts and duplicates.
`pagegate-model-check --list [--large]` prints the bounds, and `src/catalog/` has the scripts. Within them the network is
fully asynchronous: any order, any delay, any loss. Time is frozen between budgeted timeouts. A disk is the persisted
`Change`s replayed on the last written checkpoint. A second node may roll back as soon as the first votes again.

The properties are in `src/properties.rs`. Each scenario also has `sometimes` goals, mostly production branch counters.

Not explored: liveness; the storage engine, page images (`replace_image`) and damaged WALs; the host library; operator
commands; membership changes; scheduler epochs; imports; ownership confirmations; transfers of several parts; a file that
shrinks other than by a delete; several databases; any combination of faults that no scenario lists. A host exits once it
has all its results, and a `Fenced` reply that would only end a session is not delivered, so resolving after a stop is not
checked here. stateright compares 64-bit fingerprints; a collision among 25 million states has a probability near 2e-5.

## Options

States of a takeover with one commit in flight, then with one more commit by the new owner. Each row adds to the one above.

| Step | Open only | With a commit |
|---|--:|--:|
| Asynchronous network; replies to old attempts removed | 420,675 | not run |
| No-op steps skipped; an internal step is followed by the same process | 238,403 | 3,188,867 |
| Final `Fenced` replies removed; a finished host exits | 59,645 | 559,856 |
| Messages between hosts and nodes stay in flight after delivery | 15,854 | 53,978 |

The last row adds unlimited duplicates and is still smaller, because states no longer differ in what was consumed. With a
rollback it is larger (33,374 against 14,936), so it is a switch of each scenario. Keeping the peers' messages too cost
558,711 states there.

Two further choices were in place from the start, so their gains were not measured alone. Process states and messages are
interned and each local transition runs once. And instead of spending a generation on a final open, every state checks
what an open from each pair of voting replicas would adopt.

Wrong guesses:
- I expected a delay-bounded network (one delayed message, the others delivered at once or lost) to be the smaller search.
  For one rollback it had 54,738 states against 20,524 for the fully asynchronous one: each loss is a branch, whereas a message
  that is never delivered costs nothing. It was removed.
- Keeping only requests in flight made the search infinite, since each delivery added another reply.
- The first check of `NotFound` only required that some delete had begun. It would have missed the bug that the simulation
  found, where an open reported `NotFound` and a later generation restored the database. `NotFoundIsFinal` and
  `contested-delete` were added afterwards; with that fix (e668a85) reverted they find it after 56,623 states.

## Results

Every search in the two tables is complete, found no violation and reached its goals. The model found no new system bug.

`cargo test -p pagegate-model-check`: 23 s on two cores of a loaded machine, without the build.

| Scenario | States | Transitions |
|---|--:|--:|
| `takeover` | 55,958 | 136,848 |
| `rival-creates` | 318,398 | 751,905 |
| `rival-opens` | 44,263 | 91,838 |
| `abandoned-tail` | 62,928 | 134,102 |
| `delete` | 280,779 | 568,476 |
| `contested-delete` | 1,523,353 | 3,620,972 |
| `recreate` | 29,834 | 78,768 |
| `chunks` | 327,978 | 691,553 |
| `reads` | 206,003 | 701,283 |
| `takeover-reads` | 112,614 | 251,823 |
| `retries` | 721,910 | 2,658,498 |
| `rollback` | 289,306 | 703,731 |
| `rollback-takeover` | 1,227,838 | 2,815,183 |
| `two-rollbacks` | 328,874 | 625,969 |
| `overlapping-restarts` | 1,055,087 | 2,268,622 |
| `two-restarts` | 192,792 | 444,185 |
| `fold-takeover` | 91,904 | 183,251 |
| `fold-reads` | 112,331 | 240,424 |
| `partial-snapshot` | 85,764 | 178,725 |
| `full-snapshot` | 18,450 | 31,100 |
| `page-damage` | 259,673 | 631,919 |
| Total | 7,346,037 | 17,809,175 |

`cargo run --profile simulation -p pagegate-model-check -- --large`: at most 40 s each on three threads.

| Scenario | States | Transitions |
|---|--:|--:|
| `rival-opens-large` | 803,100 | 1,748,273 |
| `takeover-reads-large` | 1,810,423 | 4,405,674 |
| `rival-creates-large` | 4,999,206 | 11,765,926 |
| `rollback-takeover-large` | 6,197,243 | 14,567,445 |
| `chunks-large` | 11,324,129 | 27,497,094 |
| `two-rollbacks-large` | 4,334,857 | 10,102,545 |
| `fold-takeover-large` | 1,042,124 | 2,320,085 |
| `power-loss` | 8,528,575 | 30,245,488 |
| `overlapping-restarts-large` | 18,553,624 | 45,016,840 |
| `partial-snapshot-large` | 25,367,477 | 62,781,580 |
| Total | 82,960,758 | 210,450,950 |

These wider bounds were **truncated** after 40 s without a violation. They prove nothing and are not in the catalog:
`takeover` with two commits of the old owner in flight (23.7 million states), `rollback` with two commits and no duplicate
(31.7 million), and `full-snapshot` with a chunked commit (26.6 million).

Each deliberate bug below has a test in `tests/deliberate_bugs.rs`. The search is breadth first.

| Bug | Scenario | States until found | Violated property |
|---|---|--:|---|
| `AdoptLongestLog` | `abandoned-tail` | 2,805 | `EveryQuorumHasResolvedTickets` |
| `SkipStartRecordQuorum` | `rival-opens` | 2,571 | `EveryQuorumHasResolvedTickets` |
| `FoldUndeclaredRecords` | `fold-takeover` | 8,443 | `NoContradiction` |
| `IgnoreIncarnations` | `rollback` | 171,515 | `EveryQuorumHasResolvedTickets` |
| `CatchUpFromOnePeer` | `rollback` | 232,586 | `EveryQuorumHasResolvedTickets` |
| `ServeReadsAtAnyHead` | `reads` | 3,198 | `ReadReturnsOwnVersion` |
| `PromiseOnlyOnOpen` | `delete` | 47,467 | `EveryQuorumHasResolvedTickets` |
| `ResendDifferentBytes` | `retries` | 17,871 | `ReplicaMatchesHistory` |
| `ResolveAtOneAck` | `takeover` | 3,073 | `EveryQuorumHasResolvedTickets` |
| `SkipFence` | `takeover` | 68,163 | `EveryQuorumHasResolvedTickets` |
| `DropTailAtCheckpoint` | `fold-takeover` | 2,595 | `ReplicaMatchesHistory` |
| `VoteBeforeCatchUp` | `rollback` | 169,610 | `EveryQuorumHasResolvedTickets` |
| `ReuseIncarnation` | `rollback` | 233,138 | `EveryQuorumHasResolvedTickets` |

`PromiseOnlyOnOpen` is shown by a delete that a delayed start record of an older generation replaces. By reading, a batch is
protected a second time: it declares its start record durable, and a replica never replaces a durable record.

## The scenario that does not finish

On `3559c78`, `rollback-to-old-epoch` was stopped after 40 minutes on four threads, at 339 million states, without a violation.
On `002e492` it reached 406 million states and 5.5 GiB in 15 minutes, also without one.

## All large scenarios

On `002e492`, the other 18 large scenarios are exhaustive and have no violation. They take about 30 core-minutes and at most 1.5 GiB. `--identity` was not run.

The first run of `learner-rollback` violated `IntactDiskStaysIntact`. The model took a rolled-back learner for repaired once its log voted, which is one tick before its copy ends. It now
counts the learner's record as damaged until then, and the search completes with 56.7 million states. A second reader accepted that change.
