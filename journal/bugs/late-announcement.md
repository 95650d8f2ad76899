# A late announcement of a missing mount excluded the intact disk

**Found by** the simulator, in seed 3039277 at `635718e`.

**How it showed.** A node started on an empty directory, and then on its disk again. It recovered, and later reported lost state. Beside a second loss, the shard waited for an operator.

**Cause.** A member that had lost state [skipped an incarnation number](../cluster-identity.md#model-check), so that a disk with an unannounced number would look old afterwards.
That broke the invariant that no announcement in flight exceeds the number of a later process. The model check had no property for it: an excluded member loses no commit.

| Option | Result |
|---|---|
| An announcement names the number that its sender saw, and a peer refuses it once it knows a higher one | Not built. A dead process's number also travels in its answers to probes and in its summaries, which would each need the same condition. |
| Skip the number in a second round, once both peers have the first | Not built. It adds a round trip and a phase to every repair. |
| Any nonce other than the disk's, with an equal number, is a rollback | Rejected. A disk that crashes twice uses one number for two processes, and its peers can know the first. |
| **The same, but the disk lists the processes that took its current number** | Chosen. Every start takes the next number again, and no message changes. |

**Model check.** The new property `IntactDiskStaysIntact` was written first, and failed on the old code.

| Check | Result |
|---|---|
| `missing-mount`, with the skipped number | The late announcement, as in the seed |
| `missing-mount` and `crash-loop` | Complete, without a violation |
| The identity check of missing mounts, with neither the skip nor the nonces | A lost commit, the one that the skip was added for |

**The first version lost a commit**, which only the larger bounds of `--identity` found: four starts and two power losses. The old disk answered a peer's probe with its
unannounced number. That peer saw two nonces for one number, stored neither, and lost power before the old disk had read its answer. When the other peer's disk was then lost too,
nothing showed the old disk's age. A node's report of its own number now changes no nonce that another node knows: `unannounced_number_of_an_old_disk_keeps_the_nonce_that_a_peer_knows`.

**Cost.** A shard's record has a list of at most 16 nonces, which is empty unless a start crashed before its announcement.

**Tests.** `a_late_announcement_of_a_missing_mount_does_not_exclude_the_intact_disk` and `an_old_disk_with_the_number_of_a_later_process_is_detected`. The simulator's audit excused
such lost state in every seed. It now does so only beyond the failure model, or after `declare-intact`.
