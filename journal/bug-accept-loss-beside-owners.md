# `accept-loss` failed although it had worked

**Found by** the model tester of the `operator9` report (an observation), and with default settings by that of the `operator13` report (find 4). With `durability_timeout = "40s"`, the command ended with "that is not enough", and every shard recovered.

**Cause.** The owner of a database whose creation was given up gets no acknowledgement, so it reports every member as silent until its timeout. `status` then counts the shards as unavailable, and the command allowed that for 30 s.

**Fix.** The command keeps waiting, for up to 10 minutes, while a shard has two voting replicas on sound disks and only a host's report stands against it. Ignoring the reports was rejected: the command would succeed while no host reaches the nodes.

**Cost.** If hosts are really cut off, `accept-loss` and `declare-intact` fail after 10 minutes instead of 30 s.

**Test.** `accept_loss_waits_for_the_owner_of_the_lost_commits_to_stop`.

**Failed attempt.** Requiring two complete replicas passed that test, and failed the script: the members of busy owners also report that they are catching up, on records that no node has.
