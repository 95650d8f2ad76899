# The benchmark's deploy test lost its warm-up

**Found by** CI, in which `a_deploy_hands_every_actor_to_the_successor` failed once. `fc43268` removed its warm-up for a cause that was [only inferred](../flaky-tests.md). A model reviewer checked that change.

**The cause is confirmed.** The reviewer paused both hosts for 1.5 s at the start of the load. With the warm-up of 0.5 s, two of three runs reported 0 opens for 6 actors: each actor reached its successor with an arrival of the warm-up,
which the report omits. Without the warm-up, all three reported 6. No transaction was affected, so the test was wrong.

**Verdict.** Its assertions are unchanged and now see every open. But no test ran a deploy after a warm-up any more.

**Test.** `a_deploy_starts_after_the_warmup` does, without counting opens. It fails if the coordinator omits the warm-up from the time of the deploy.
