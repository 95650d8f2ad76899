# A prefetch takes its host's pause for a node's silence

**Found by** a run of CI on an overloaded machine, in which `changes_that_queue_on_a_slow_link_are_requested_once` failed.

**Cause.** A request was repeated once its node had sent no reply for a second of wall time. A host that did not run for that long discarded the replies that were waiting for it. Three pauses of 1.2 s
made the test fail in 2 of 3 runs. That the run of CI had such a pause is inferred.

**Wrong guess.** Late timers in the test's relay: it passed 48 of 48 runs in parallel or on starved cores. A longer stall of the relay [does fail it](polls-time-out-together.md).

**Fix.** Silence is counted in steps of 100 ms, of which a pause adds one. The failing test is unchanged.

**Test.** `pause_of_the_host_is_no_silence_of_a_node`.
