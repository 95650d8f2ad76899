# The manual's procedure for two lost machines never restored service

**Found by** the model tester of the `operator5` report (find 3).

**How it showed.** After `reset-controller --lost 0,1`, the manual said to add nodes and remove the lost ones. On three nodes every shard stayed unavailable, and `remove-node` waited for ever.

**Cause.** A shard moves only while its other two members are complete, and `accept-loss` needs every member. The procedure that works, starting the lost ids on empty directories, seemed forbidden by "make sure that
the lost ones cannot run again". Only their disks must not return.

**Fix.** The manual has that procedure. No rule changed.

**Rejected.** A hint in `status`, which cannot tell two lost machines from two that are down, and must not advise emptying a disk.

**Test.** `two_lost_machines_of_three_are_replaced_after_a_reset` follows the manual's steps.
