# A restore over a slow link failed for a third of its databases

**Found by** the model tester of the `operator5` report (find 2).

**How it showed.** Without a fault, `import DIR` of 16 files of 8 MB over 20 Mbit/s failed for 4 to 6 of them with a timeout. `f4ccd7a` did the same.

**Cause.** Eight imports run at once. The query and the open of the next one wait on the connections behind the others' pages, and have a fixed timeout.

**Fix.** A directory's import or export repeats each database that timed out, alone, after the others. The first timeout of such an attempt ends the repetitions.

**Rejected.** A fixed bound on the bytes in flight only moves the limit to a slower link, and serializes large files on a fast one. A bound by the measured rate would put every import behind one that waits for an unavailable shard.

**Cost.** An unavailable store takes one more timeout to report. A program that runs many imports at once must still repeat those that fail with `Unavailable`.

**Tests.** `transfer_that_times_out_beside_others_is_repeated_alone` and `unavailable_store_costs_one_repetition`.
