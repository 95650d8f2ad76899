# Replacing a database

**Problem.** A restore was a delete and an import. A room that reopened between them started empty, and the import then failed. An import held its whole file in memory.

**One commit.** A replacement is a generation whose start record says so, followed by chunks and one batch with every page. The batch starts a timeline. Until it is durable
the previous database is intact, and any later start record cancels the chunks. The host reads 1 MiB at a time and sends it as chunks, so the backlog bounds its memory but not the file.

**At most once.** After a fence, the upload opens again and compares the log with what it found at first.

| The new generation finds | The upload |
|---|---|
| The timeline that its own batch starts | Has succeeded, and keeps the commits that followed. |
| The timeline that it found at first, or no new commit | Writes again. |
| Any other | Fails, and does not write. |

An import uses the same rule, which ended [the imports that a `NotFound` stopped](bugs/not-found-fences-creator.md).

**The lease.** With retries alone, rooms that reopen as soon as they are fenced won every round: none of 12 was restored in 10 rounds. A replacement's `Prepare` now takes a lease of 5 s
in each replica's memory, which its traffic renews. Other opens are refused meanwhile, and retry. A refusal is no different from a lost request, so safety does not depend on the lease or on clocks.
A replacement that dies delays the next open by at most 5 s. A delete or another replacement does not wait. When replacements did, the simulator found a livelock (seed 366): each rival held the lease of one replica,
and renewed it with every retry.

**Rejected.** Importing under another name and renaming needs a transaction between two shards. A durable lock would need an operator to remove it after a crash.

**Tests.** `host_api/replacements.rs`. One in eight simulator seeds replaces databases, and the oracle checks the timelines.
