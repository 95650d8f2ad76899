# Rare failures of the tests

One test failed about once in a hundred runs, because [a status preceded its fsync](health.md#complete-means-fsynced). To find others, 543 Rust tests ran about 20 times in random order, and the 424 short ones
about 15 times more, at a load average of 65 to 80 on 32 cores. The bindings' suites and the chaos script passed 31 runs beside them. Three tests failed:

| Test | Failures | Cause | Change |
|---|--:|---|---|
| Barriers behind one call | 2 | The product. A caller could see the first barrier's ticket before the last had been set. | They share one flag, which is set after the last. The test now polls, which is stricter. |
| The frame interval | 1 | The test. The send queue had joined two replies, as it may. | It accepts any number of whole replies. |
| The benchmark's deploy | 1 | Probably the test: a late actor opens with an arrival of the warm-up, which the report omits. This was read from the code, and not reproduced. | It has no warm-up. |

A model reviewer checked the three tests' changes. For the barriers, setting them in reverse order would only have moved the race, and waiting for the last could hang in a forked child.

## `changes_that_queue_on_a_slow_link_are_requested_once`

It failed once in a full run and then passed 118 times. The cause was in the product: [polls timed out together](bugs/polls-time-out-together.md).
