# Health by progress

## Problem

Every report asked each node about itself. A node with a hung fsync, or one that hosts or peers could not reach, was `up`. So `wait-ready`
succeeded, and the next restart of the manual's procedure stopped generations. Two full disks gave `0 unavailable`.

## Options for a node that only hosts cannot reach

| Option | Result |
|---|---|
| `status` probes with a host's credential | It tests the operator's network, not the hosts'. |
| A node notices that it keeps copying records from its peers | About 10 s to tell this from one late record, and blind to acknowledgements that are lost on their way back. |
| **The host reports a member that owed an acknowledgement for a second and sent none** | One set lookup for each reply, and one pass over the active sessions each second. It covers every cause, since it measures the effect. |

These were compared by argument. A host's report changes `status` and never the placement: the fault may be the host's, and a host's
credential must not move shards. An idle cluster has no such report, so it shows nothing until a host writes.

## Peers and disks

A peer counts as silent by its replies and not by its connection, because a reply waits for the pending fsync, and a refused connection
flaps between up and down. Silence is counted in probe intervals, so a paused node blames nobody when it resumes. A node with a hung disk sends
no probe, so its own list is ignored.

The controller treats a node as down if more than half of its peers report it. With "two peers", a broken link between two of three zones would
mark both zones as down. A WAL write of 1 s is a problem for `status`, but only one of 5 s is for the controller, which is the time that a paused
node gets. A lower limit would abort a learner whose own copy slows its disk.

## What the runs found

- A generation stopped for disk space while every node was `up`. Chunks of a large commit are refused before small commits are, and each
  checkpoint freed enough to pass the test again. A node that has refused a record now reports a full disk until 1.5 times the reserve is free.
- [On separate machines](learners.md#on-separate-machines), a learner reported a full disk for 22 s with 7 GiB free, and the controller began to
  replace it. Its deferred copies kept their mark until they had succeeded, and they were waiting for the repair rate.
- `status` advised `add-node` while a suitable node was only waiting out its backoff.

After a power loss of all five of those machines during a move, with one staying down, 26 of 40 shards were unavailable.
`pagegate cluster declare-intact` took 0.7 s to make all of them available.

## Complete means fsynced

A test repairs one node, waits until the cluster is ready, kills all three nodes and empties a second disk. In 7 of 600 runs a shard then waited for an operator, because two
members had lost state. Status replies bypass the WAL, so that a hung disk can be reported, and they called a replica complete once its copies were in memory. The record that ends
its lost state followed at the next tick, up to 50 ms later. On a slow disk the gap has no bound, and an operator who replaces the next disk in it risks the only durable copy.

A shard now stays incomplete until its recovery has ended, and that record and every copy are fsynced. The unchanged test then passed 1,000 of 1,000 runs. Two simulation scenarios had
asserted the wrong status on their way to another check, and the simulation's waits advance by 5 ms, which is longer than its fsync.
