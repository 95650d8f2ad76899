# A rejected import is wrong, or fences the owner

**Found by** the model tester of the `history` report, finds 2 and 4. An import got `AlreadyExists` for a database that then did not exist. Another got it rightly, and had fenced the owner.

**Cause.** The answer came from the latest log of a quorum, whose last record may be lost. That query also preceded a wait of up to 5 s, and the open then took its counter from the clock, and retried above any rival.

**Fix.** `AlreadyExists` needs a durable head, as an export finds it. The import queries after its wait, opens with the lowest generation above the promises that it saw, and queries again if it is
rejected, so a rival's create outranks it. Letting the open decide, as suggested, would fence a busy owner. A conditional `Prepare` would change the wire and leave the race.

**A regression.** The model tester of the `operator2` report (find 6) showed that an abandoned promise on the slowest replica then fenced every import, since the query saw only two replies. The wait for the
members now collects all promises: `import_outranks_an_abandoned_promise_of_the_slowest_replica`. 
Its find 7 showed that 144 of 400 races still fenced the creator, whose promise the import had seen before its start record. The import now gives such an open 1 s to finish, and 0 of 400 do (`import_beside_a_create_in_flight_leaves_its_owner_running`). A slower one could still be fenced.
It now waits for the rival attempt's own timeout, 3 s for a first one, after which that cannot become an owner, and takes the counter that the rival's retry skips:
`import_waits_for_as_long_as_a_promised_open_can_complete`.

**Cost.** One more round trip for each import, and 3 to 26 s after an abandoned open of its name. While the last record of an earlier import is undecided, an import waits, or fails as unavailable.

**Tests.** `import_that_reached_one_replica_does_not_make_its_name_exist` and `import_that_loses_to_a_create_leaves_its_owner_running`. Both scripts pass.
