# An `accept-loss` for two disks gave up the third

**Found by** the model tester of the `operator5` report (find 1).

**How it showed.** After `accept-loss`, and before the copies had ended, the survivor started once without its mount. The shards continued empty, and
the survivor erased its intact disk when that returned.

**Cause.** A node stored that a loss was accepted, but not whose.

**Fix.** It stores the members that its status named, and the acceptance applies only while no other member has lost state. Of three lost members, one
that has not received the command announces no incarnation, so that its own disk is still the newest when it returns.

**Cost.** If three disks are lost, each node needs the command, which it gets unless `--node` is given.

**Test.** `an_acceptance_for_two_disks_does_not_give_up_the_third` unmounts the survivor at 92 times after the command.
