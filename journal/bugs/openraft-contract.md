# Three mismatches with the contract of `openraft`

**Found by** the model tester of the `platform` report, by reading. None was seen on a running cluster.

| Cause | Possible effect | Fix | Test |
|---|---|---|---|
| The current snapshot is the live state machine. | A deposed leader sends one of a later term, and its receiver fails an assertion. | It is not sent. | `deposed_leader_sends_no_snapshot_of_a_later_term` |
| A snapshot was installed unconditionally. | The worker of a stopped instance rolls the state machine back. | A snapshot that is not ahead has no effect. | `older_snapshot_does_not_replace_the_state_machine` |
| `ensure_linearizable` had no timeout. | An operator's request holds the planner's lock while an entry is not applied. | A timeout of 5 s. | `leader_whose_write_of_an_applied_map_hangs_is_replaced` |

The fixes have no cost.
