# Deterministic simulation

## Problem

The client, the replica and the storage engine had never run under faults. Tests on real processes reach few
interleavings, cannot lose a page cache, and cannot be replayed.

## Design

`crates/simulation` runs the production `Client`, `Node`, `WalWriter` and jobs on one thread, with encoded messages
and a simulated disk. One seed draws a profile (a subset of the faults and actions, and tiny limits) and every later
choice. Directed scenarios use the same simulator and oracle.

- **Oracle.** Comparing commit sequence numbers at each open cannot attribute a delete by an open that later failed.
  So the oracle labels each record that a host sends with the pages that the host wrote, and requires every resolved
  ticket and completed open to lie on one path of that tree. It knows no quorums or ranks.
- **Failure model.** A second disk is damaged only once the first is repaired. The node's status cannot decide that,
  because a flipped bit can be latent. A copy of the disk must recover to the same logs and pass a scrub. The same
  audit is the liveness check for repair, and found bug 2.
- **Checks of one node.** Two good replicas hide a storage bug of the third. So a node without injected damage must
  recover all that it synced, and report no damage.
- **Liveness.** Half of the timeouts are one hour, so that a timeout cannot hide an operation that never ends.

A job is atomic apart from a crash within it, so races between the threads of one node are not simulated. Neither are
the SQLite layer, the transport and the host library's cache and budgets.

## Bugs found

Each has a scenario in `tests/simulation/regressions.rs` that failed without its fix. None lost a resolved ticket.

| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | A counter hint of `u64::MAX` left no higher generation, so no later open of that epoch succeeded. | Review; 188 of 500 seeds without faults | Clamp the hint to half of the range. |
| 2 | An idle node never read or rewrote its manifests, so damage to both copies accumulated. | 12 of 3,000 seeds | A checkpoint at least once per `scrub_interval`. |
| 3 | An open answered `NotFound`, and the database returned. A delete on one replica reached a second by catch-up, after that one had promised a generation that adopted the log before the delete. | Review; 2 of 20,000 seeds | A replica that has promised a later generation makes the opener take the full path. |
| 4 | A manifest recorded the end of a recovery whose logs were not yet in the WAL. A power loss then erased `has_lost_state`. | Review only | Capture the shard records when the checkpoint starts. |
| 5 | One damaged image could block a database for good. The replica refused a peer's copy that ended in an abandoned tail, and the peers needed its pages. | 1 of 100,000 seeds | Use the shared prefix of the copy. |
| 6 | Restarts without an answer kept raising the incarnation. After a wipe, a late announcement exceeded the new one, and the member's votes were excluded until its next restart. | Scenario, from the trace of 7 | Pick one above what the peers know, and reuse a number that none has learned. |
| 7 | The same exclusion after two wipes, where the peer that knew the previous number lost it. | 1 of 100,000 seeds | Adopt a higher number for this member from a peer's summary. |
| 8 | Every start wrote to the WAL even at its limit, so a crash loop with a stalled checkpoint had no bound. | 1 of 1,000,000 seeds (673876) | Ignore the peers' answers to a restart while the WAL is full, and do not record lost state twice. |
| 9 | A duplicated `Pull` had two answers with one token, and the assembler joined their parts. TCP does not duplicate, and a broken chain is refused, but two mixed snapshots would have been noticed only at a read. Its test is `crates/protocol/tests/transfer.rs`. | 1 of 1,000,000 seeds (245440) | Each part carries a hash of its whole transfer. |
| 10 | After 7, the only member that knew the higher number stopped. The host kept its vote, which excluded a vote of the remaining quorum. | 1 of 1,000,000 seeds (301756) | Compare incarnations only within each quorum. |

Wrong guess: 6 was taken for the cause of the seed of 7 without reading the start of its trace. It was a real bug, but
the seed still failed.

The hook `CatchUpFromOnePeer` was first detected for the wrong reason: in 433 of 435 failures the node waited for an
operator, because a member without a summary was given this node's own `has_lost_state`. With that corrected, 116 of
117 failures are lost writes. The test of the hooks therefore names the check that each must violate.

## Checks that were wrong

- The final open was required to stay unfenced. One replica can hold the higher promise of an abandoned open and
  fence it after it completes, which is safe. Now a plain open must complete, and a second one with a higher epoch
  must stay alive.
- The WAL limit allows 16 of the largest frames, but counted a group that the disk had not yet seen. It is now checked
  after every write.

### Second review of both corrections

By a model that wrote neither the simulator nor the corrections. The first versions were never committed, so they were judged
from the descriptions above.

- **The final open: the first check was wrong, and its replacement was not as strict.** One `Fenced` reply stops a generation, and
  the promise behind it may be on one replica only, so a correct run can fence that open. But the replacement accepted *any* end of
  the plain session: a durability timeout, a failed read, or a fence by a generation whose open had completed. The first check
  rejected all three. It now requires that the session is open, or fenced by a session of that database that never opened, and that
  no read failed. Seeds 0 to 29,999 pass, and 30 of them take the exception, so the gap hid no bug in those seeds.
- **The WAL size: as strict.** The change moves the check and keeps its limit. The WAL
  on disk grows only in a write, so a check after each write sees every maximum. With the node's own limit disabled
  (`WAL_LIMIT_FACTOR` = 3000), it fails 21 of 1,000 seeds. It is loose in two ways that the correction does not concern: the largest
  write can be an image or a manifest, and a node that ever had a space limit is exempt.

## Detection of the deliberate bugs

An even mix of faults rarely counts a vote across a disk loss. One seed in five now has one database, frequent disk
losses and a partitioned host.

| Bug | Even mix, of 1,500 seeds | With that profile, of 3,000 |
|---|---|---|
| `VoteBeforeCatchUp` | 5 | 33 |
| `IgnoreIncarnations` | 0 | 1 |
| `ReuseIncarnation` | 0 | 1 |

These three, `CatchUpFromOnePeer` and `SkipFsyncOnRecovery` (1 of 1,500) are tested with scenarios. Each of the other
twelve failed at least 11 of 1,500 seeds.

## Cost

A seed simulates 9.8 s on average, in 8.1 ms of CPU: 100,000 seeds took 42 s on 32 shared cores. The profile is flat.
Without LTO and mimalloc a seed took 10.2 ms; the two were not measured separately. The tests, with 1,000 fixed seeds,
take 8 s on two cores. The longest runs are in [simulation-million.md](simulation-million.md).

## Known limits

- If the images of one database are damaged on two members and the third lags, the database stays unreadable and the
  status says that no peer has an intact copy. `accept_loss` does not apply until both disks are emptied, which is what
  the simulated operator does (8 of 100,000 seeds).
- A retried delete used to delete a database that a rival had created during the call, and the oracle permitted it. The
  retry now keeps a database that is newer than its first delete record. After 16 rival opens the log cannot tell, and
  the delete fails with an unknown outcome.
