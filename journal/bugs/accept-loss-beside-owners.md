# `accept-loss` failed although it had worked

**Found by** the model tester of the `operator9` report (an observation), and with default settings by that of the `operator13` report (find 4). With `durability_timeout = "40s"`, the command ended with "that is not enough", and every shard recovered.

**Cause.** The owner of a database whose creation was given up gets no acknowledgement, so it reports every member as silent until its timeout. `status` then counts the shards as unavailable, and the command allowed that for 30 s.

**Fix.** A host reports no member for a session that all three have answered with a gap in the last second: its records follow no log, which is no fault of a node. Counting every gap as an answer was rejected,
because it would hide a member that never catches up. So was ignoring the reports in the command, which would then succeed while no host reaches the nodes.

**Cost.** None measured. A host of `f4ccd7a` still sends the reports.

**Test.** `accept_loss_succeeds_beside_the_owner_of_the_lost_commits`. Both testers' scripts pass, and `status` succeeds.

**A regression.** At first a gap counted until the node's next acknowledgement. The model tester of the `core15` report (find 4) showed that the gaps of a reconnect then hid the loss of every acknowledgement:
`gaps_of_a_reconnect_do_not_hide_that_no_acknowledgement_arrives`.

**Failed attempt.** The command at first waited up to 10 minutes for such owners to stop. That left `status` and the alerts wrong, and delayed the error for hosts that are really cut off, so it was undone.

**Later.** A member that waits for a peer or for the operator now answers with a refusal, and is no longer reported. The test waited for that report, and so failed every time.
It now causes the report with a partition of the hosts, and ends the partition just before the command.
