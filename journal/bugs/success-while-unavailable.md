# `status` and `declare-intact` reported success while databases were unavailable

**Found by** the model testers of the `replication` report (finds 7 and 12) and the `operator` report (finds 8 and 17). The misleading
`no reply reaches a host` was seen in a chaos run (`chaos.md`).

**How it showed.** A node was lost after it had sent its summary, or just after an upgrade. `declare-intact` printed `every shard is available`, opens failed, and `status`
advised emptying the two good disks. `status NAME` exited with 0 for a database that was damaged on every member. After a copy took over a node's address,
a host kept its connection to the original, and the next failure stopped its generation.

**Causes.** `declare-intact` skipped a shard that already voted on some databases. A member without an intact copy counted as voting. The peers drop the
announcements of a process that has lost its address, so it never learned that its votes no longer counted.

**Fix.**
- `declare-intact` also applies to a recovering shard, and to one with unconfirmed pages. An intact disk has forgotten no vote.
- A member that lacks a log or a digest while a peer is unreachable reports that it waits for that peer, so `status` names `declare-intact`.
- A member without an intact copy does not count towards a shard's availability. No message advises erasing a disk.
- `declare-intact` and `accept-loss` return only once each shard has had two complete replicas.
- Every 2 s a node probes the peers of one shard. If they know a higher incarnation, it closes its accepted connections, and their clients reach the address's process.
- A host's report about a node that is catching up says that the catch-up may explain it.

**Cost.** The recovery commands last as long as the copies. One database that is damaged on two members makes its shard count as unavailable, also in the metric; `status NAME` then asks the members for a copy of that database.
No message changed its encoding.

**A member that is still copying.** `status` showed `catching up` and exited with 0 while a database waited for a restarted member's copy. A new condition would make the
previous release discard the status during a rolling upgrade, so a node lists such a shard among its copied ones with epoch 0, which that release ignores. The shard counts as unavailable
unless two other members are complete, and `status NAME` asks the members about that database. Two members that copy different databases count too.
The test is `a_shard_is_unavailable_while_its_second_member_copies_a_database`.

The recovery commands waited for ever for a copy that made no progress, and now fail after 10 minutes in which no member's condition changes. `accept-loss` failed at once
beside a node of the previous release, which reports the loss until the other lost member has recovered, and now allows 8 s for that; a longer copy needs a second command. It also waits up to 3 s for members that have only just started,
which would miss the command. The first has the test `wait_for_availability_fails_if_no_copy_makes_progress`. Without the limit, that test's hung disk meets the timeout for unavailable shards; `wait_for_availability_fails_if_a_voter_never_catches_up` shows the endless wait.

The model tester of the `core3` report (find 3) showed that nothing called the check of one database, so `status NAME` failed for the intact ones of that shard: `status_fails_for_a_database_that_no_member_has_intact`.

The model tester of the `core3` report (find 7) found that `declare-intact` skips a joining node whose move then completes. The command failed, and a second run succeeded. A joining node now
keeps the declaration, which takes effect once it is a member. The test is `a_declaration_covers_a_joining_node_whose_move_then_completes`.

A restart that had to repeat, because its only peer had missed its last start, dropped the declaration (`core7`, find 2). It now keeps it:
`a_declaration_holds_although_the_only_peer_has_missed_the_last_start`.

**Tests.** `a_disk_that_is_declared_intact_gives_up_a_record_of_a_peer_that_was_lost_after_its_summary`,
`migrated_pages_wait_for_a_peer_that_is_down_until_the_disk_is_declared_intact`, `status_fails_for_a_database_that_no_member_has_intact` and
`host_leaves_a_running_process_whose_address_leads_to_a_copy`. `shard_is_unavailable_only_if_two_replicas_do_not_vote` had required the wrong answer for two members without a copy.

The scripts pass. That of operator 8 took an unavailable shard for a failure of its harness. Its adapted copy requires that report, and still fails on the previous release.

`accept_loss_waits_for_members_that_do_not_know_of_their_loss_yet` and `the_wait_after_accept_loss_outlasts_an_announcement_interval` cover `accept-loss` just after a start and
beside a survivor of the previous release. The first fails without the wait, and the second with the former timeout of 3 s. CI has no earlier release, so the second checks only the length of the wait.
