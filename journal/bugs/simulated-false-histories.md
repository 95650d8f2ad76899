# A reused incarnation number made a node misjudge its disk's history

**Found by** the simulator, in seeds 290425 and 594113, and in seed 246772 of its test of first starts. None was repeated on real processes.
Seed 471956 of the same run had [another cause](commit-removes-log-early.md).

**How it showed.** In the first two, a node took an old copy of its disk for that of another history, and waited for the operator while its peers served.
In the third, an intact node without records reported lost state.

**Cause.** A start uses an incarnation number again if no peer has learned it. The disk and the peers can then have one number with two nonces.
A rollback or a damaged WAL returned the disk to the earlier process, after both peers had restarted. Under the marker of an earlier release, that is
exactly what a disk of [another founding](second-founding.md) shows. In seed 246772 the disk had the later process, and looked like one that had taken another's place.

**Fix** (`replica/nonces.rs`). A process adds a random increment below 2^40 to the highest nonce on its disk. Two nonces thus tell whether their processes
ran on one directory, and in which order. Peers treat a nonce as opaque, so no format changed.
- If the peers know a later process, the disk is an old copy, and is erased beside two intact members like any other.
- If they know an earlier one with a lower number, the disk may be intact.
- Otherwise it waits for the operator. That also closes a loss: a disk of another founding with exactly one start more than the current one was taken for an intact one.

**Rejected.** Erasing or trusting every disk with an equal number would do the same to a disk of another founding. Raising a reused number once the peers have it leaves
the window of seed 594113.

**Cost.** Two processes of one disk have the same nonce with a probability of 2^-40 instead of 2^-64, and independent nonces look ordered with one of 2^-20.
Under the marker of an earlier release, some disks wait for `accept-loss`, because nothing tells them from a foreign one. Each has stored an incarnation that no peer learned, and both peers have restarted since.
They are an intact disk whose last process was of `f4ccd7a`, a copy of a directory that was emptied afterwards, and a disk whose peers know an earlier process with its own number.
The expected failure is `an_intact_disk_whose_peers_know_another_process_with_its_number_recovers`.

**A regression of the first version,** found by the model tester of the `core14` report (find 3). That last disk counted as intact. But after a restore of all nodes from copies, the disk from before
the restore looks the same in half of the cases, and voted with a forked log. That part is undone. `a_disk_from_before_a_restore_of_all_nodes_does_not_vote_under_an_earlier_marker` failed with `durable write lost` before.

**Open.** Under a founding marker, such a disk votes, as it does on `f4ccd7a`: both histories have the marker, and no process can know that all disks were restored. The rule for earlier markers would cover only the case in which
it has no higher incarnation and both peers have restarted. It would also erase restored copies and stop intact disks in every cluster, so it was not extended. The expected failure is `a_disk_from_before_a_restore_of_all_nodes_does_not_vote`.

**Tests,** in `histories.rs`, each of which fails without the fix: `a_copy_from_before_a_reused_incarnation_recovers_without_the_operator`,
`a_disk_that_has_restarted_under_two_markers_reports_no_lost_state`, and with `durable write lost`,
`a_disk_of_another_founding_with_the_incarnations_of_a_current_one_waits_for_the_operator`. The three seeds were expected failures, and are ordinary tests.
