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
