# Three tests were relaxed without a record

**Found by** a model reviewer of the commit history. Another, who wrote none of the changes, checked them. None had hidden a bug of the product: each restored test passes.

| Commit | Why it was made | Verdict | Now |
|---|---|---|---|
| `2bb2c5f`: the move test's `failure_timeout` went from 10 minutes to 4 s | A node that returns receives no replica for half of that timeout, so no move was in progress for the second fault | Less strict. The test waits 120 s for commits, so the controller's reaction to a dead member could end a stall that the quorum rules had caused. | That test stays. `commits_continue_without_the_replacement_of_a_faulty_staying_member` runs each of its eight faults on a cluster of its own, with 10 minutes. |
| `ebc4ff8`: the throttle may admit one more batch than in the second before | The test is deterministic and failed with 4,999 and then 5,000: the first batch with a cost waits for the next tick of the test's clock | The old assertion was wrong for that pair. The new one also excused all others, by up to 10% at 10 batches a second. | That pair is asserted exactly, and no later count may rise. |
| `78adc1f`: a scenario reaches the branch "scrub: damage was transient" for the coverage test | Not recorded | Less strict. The random faults could stop reaching the branch unnoticed. | The fixed seeds must reach it again; 8 of the 1,000 do. The scenario remains a test of its own. |

## Four checks that the fixes had dropped

A model reviewer who wrote none of the fixes compared every test with that of `f4ccd7a`. Each restored check passes.

| Test | What it no longer checked | Now |
|---|---|---|
| The simulator's `check_recovery` | It compared the replicas only after the open beside an isolated node, whose writes could repair a replica that does not catch up by itself. | It compares them before that open too. |
| `lost_local_pages_are_fetched_in_few_round_trips` | Its room had been given a shared connection, because a private one blocked the caller. | It runs on both. |
| `import_keeps_the_locks_of_a_connection_in_this_process` | That an import of a closed file leaves no descriptor | Restored |
| `cancellation_during_the_copy_keeps_the_target` | That no temporary file remains when the export returns | Restored |
