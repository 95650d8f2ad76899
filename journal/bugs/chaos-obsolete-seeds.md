# The chaos run destroyed the only node that a starting host knew

**Found by** a model reviewer, in [the review of false results](../false-results-review.md): `pagegate-bench chaos --seed 880413 --hosts 6` violated Progress in four of six overloaded runs. Another model reviewer reproduced it.

**Cause: the run, not the product.** Hosts start from a `cluster.toml` that the run replaces only when its last node goes. This seed retires nodes 1 and 2, kills all hosts, restarts them, and destroys node 0.
In one passing run, 0.2 s lay between the first host's start and that kill. A host that has read the old file and has not reached node 0 by then knows no node that exists. The manual excludes that case: a host that starts
must reach a node that its file lists. Its opens fail with `Unavailable`, and name the three addresses.

**Reproduction.** Send SIGSTOP to node 0 when `faults.log` shows the second `DestroyNode for`, so that the hosts lose the race.

| Program | Result on three shared cores |
|---|---|
| `f4ccd7a`, without the signal (two cores) | Passed in 142 s |
| `f4ccd7a` | Hosts 1 to 5 never opened a database, and violated Progress and nothing else. Host 0, which the schedule restarted with the new file, opened 134. The run took 277 s. |
| With the fix, two runs | The run restarted exactly hosts 1 to 5, and passed in 158 and 165 s |

A third run with the fix drew another schedule, destroyed node 3 and passed. A seed does not fix the schedule, because one draw depends on which nodes are changing.

**Fix.** At the end of the round that replaced the file, the run restarts each host that started before the replacement and none of whose calls the store has answered, as an operator would. Any other host had the map, and must
still follow the change by itself. The faults, their timing and the checker are unchanged. The first version restarted every host without a successful open. The model tester of the `clients4` report showed that this also excused a host whose exports or `NotFound` replies proved that it had the map.

**Rejected.** Replacing the file a round earlier, or restarting every host, would stop testing hosts whose file has one live node or none. Waiting for the hosts before the kill would change the timing of the faults.

**Test.** `only_an_earlier_process_without_its_own_reply_is_listed` covers the choice of hosts. The reproduction above takes minutes and is not in CI.

## The run that had not ended after 280 s

Its histories are lost, so its cause cannot be established. But 280 s does not indicate a hang. A run injects faults for 60 s, continues for up to 180 s until every fault and promise has a case, finishes its round, and
then verifies every database once for each node. Passing runs of the seed above took 138 to 165 s on two or three shared cores. A host without a live node adds 120 s of probes, which gave the 277 s above.
Each wait for a repair, a change, a host or a probe has a timeout that fails the run and keeps its histories.
