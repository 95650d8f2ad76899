# Prior art, compared with the code

## What was read, and when

The prior art was meant to be read before the protocol was written. At that point its author had read only search excerpts of
workerd's `io-gate.h`, Neon's RFC 035 and BookKeeper's fencing page, and the abstract of Michael et al. The comparison below was
made afterwards, by a model that did not write the protocol. It is a reading of the code, not a test.

| Source | Read |
|---|---|
| `cloudflare/workerd`, `src/workerd/io/io-gate.h` (0f48fbf) | All |
| `rivet-dev/rivet`, `docs-internal/engine/sqlite/deferred-commits/SPEC.md` (a03f90d) | Sections 1 to 5.6 |
| `denoland/celld`, `docs/guarantees.md` (10cb130) | All. `docs/fencing.md` was not available. |
| `neondatabase/neon`, `docs/safekeeper-protocol.md` (2190ffd) | All |
| `neondatabase/neon`, `docs/rfcs/035-safekeeper-dynamic-membership-change.md` (12cfabe) | The algorithm; the start of the implementation |
| `apache/bookkeeper` issues 2614, 1067 and 208, pull request 2616, and the wiki's fencing page | Search excerpts |
| `Vanlightly/bookkeeper-tlaplus`, `recovery-reads-without-fencing.txt` (3980c4a) and `LIMBO_README.md` (02e572a) | All |
| Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage", DISC 2017 | The abstract only; the search tools returned no more |

## Output gates: workerd, Rivet and celld

| Lesson | Our code | Verdict |
|---|---|---|
| A wait covers earlier writes only; later ones never extend it (workerd, Rivet). | A ticket holds the sequence number at its creation. | Same |
| A failed, cancelled or timed-out flush breaks the gate for good (workerd, Rivet). | `Progress::stop` is permanent. Dropping a flusher thread's `Worker` stops its sessions. `durability_timeout`. | Same |
| Reads and error responses wait too (celld). | Every closure's result is `Gated`. | Same |
| SQLite serves reads from its own cache, so a dead VFS does not stop them (Rivet). | `run_once` calls `check_running` first, and a ticket issued after a stop always fails. | Same |
| A late acknowledgement must not overtake a break (Rivet). | `advance` and `stop` take one lock. | Same |
| A close must not commit spilled pages (Rivet). | Only `COMMIT_PHASETWO` publishes; a drop discards the staging. | Same |
| A fetched page must not replace a newer local one (Rivet). | Discarded if rewritten: `late_page_fetch_does_not_replace_a_rewritten_page`. | Same |
| Without a commit identity, a lost acknowledgement restarts the actor (Rivet). | The chained hash is that identity, so the generation continues. | Stronger |
| Backpressure blocks after the commit is published (Rivet). | Space is reserved before it, so a commit can be refused. | Different by design |
| After a break, a wait for a flushed sequence also fails (Rivet). | A durable ticket stays durable; only new tickets fail. | Different; that answer is still true |
| A wait for a sequence above `committed` is an error (Rivet). | `get_outcome` returns `InvalidTicket`. `NonblockingDatabase::get_ticket` clamps the sequence instead, so its ticket resolves for a commit that does not exist. | **Mismatch 1** |
| Nothing outside may observe an unconfirmed write (workerd, celld). | True of a generation's results. `export`, `list` and `status` read the better of two logs, whose tail may be on one replica and later be lost. | **Mismatch 2** |
| The runtime gates all output, and resets the actor after a break (workerd). | A library can do neither. The manual says to gate derived messages and to discard derived state. | Left to the application |
| A lease ends a partitioned owner's reads (celld). | No clock is trusted. An idle, partitioned owner reads stale data until `confirm_ownership` or a commit. | Different by design; documented |

## Fenced logs: BookKeeper and Neon

| Lesson | Our code | Verdict |
|---|---|---|
| Issue 2614: recovery fenced one pair of replicas and took "no such entry" from another. The unfenced replica then completed the old writer's quorum. | The head is part of `Reply::Promise`, so only a fenced replica's log is adopted. A replica also promises on any record. `a_batch_that_races_a_partial_fence_fails_or_survives`. | Same as the fix |
| The same, for any negative answer. | `NotFound` is the one answer from replicas that have not promised. It writes nothing, and is refused if a later generation was promised. That condition is the fix of bug 3 in `simulation.md`. | Fixed earlier |
| A replica that lost its disk must answer "unknown", not "absent", and must not lose its fence (limbo). | It refuses every vote until it has merged both peers' promises and heads. | Same |
| One hung replica must not block recovery (issue 1067). | Any quorum completes an open, and a start record times out after 3 s. | Same |
| A fence must succeed on a full disk (issue 208). | Promises and start records pass while commits are refused. | Same |
| Compare logs by (epoch, length), and count an old tail only with a record of the new epoch (Neon). | `Head::get_rank`, and the start record. | Same |
| Keeping records until all replicas have them can exhaust the writer's memory (Neon). | The host frees a record at two acknowledgements, and replicas copy from each other. | Stronger |

## Membership: Neon's RFC 035

| Lesson | Our code | Verdict |
|---|---|---|
| ABC to ABD needs a joint configuration, since AC and BD do not intersect. | `QuorumRule::list_quorums`. | Same |
| Configurations need one linearized history. | The controller's Raft log; a proposal names its base version. | Same |
| The position to copy is taken after an old majority has adopted the joint configuration. | Both staying members answer only in the joint epoch. | Same |
| The new set must also get the highest term. | The joining node merges the promises; the deliberate bug `CopyWithoutPromises` omits that. | Same |
| A copy left by an earlier attempt proves nothing. | Readiness names the joint epoch, and a node that rejoins is a new member. | Same |
| Replicas refuse every message of a lower configuration. | Records of a stale host are appended, but acknowledged only in the current epoch, which that host does not count. | Different; safe |
| Any majority of each set suffices for progress. | The copy needs both staying members, because ours may lose a disk and Neon's is restored by other means. | Weaker liveness; see `membership.md` |

## Michael et al.

The abstract says that a write to a quorum may not persist if members crash and recover between their replies, and that crash
vectors identify the quorums in which none did. `Incarnations` is such a vector, and `Votes::get_current` excludes the stale reply.
The paper's algorithm and proof were not read, so our restart is not claimed to be theirs. Its evidence is the model check, in which
`IgnoreIncarnations`, `ReuseIncarnation` and `CatchUpFromOnePeer` each lose a write.

## Result

No mismatch loses a durable commit.

1. The only caller of `get_ticket` passes a committed sequence, so no wrong result is reachable through the bindings. The method is
   public, and should fail for a later sequence.
2. An export is one commit prefix with every resolved ticket, as specified, and `docs/guarantees.md` states that it may hold more.
   Restoring such a file can bring back a commit that `get_outcome` reported as lost.
