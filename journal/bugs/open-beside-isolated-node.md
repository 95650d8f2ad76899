# One node that its peers could not copy from blocked opens and exports

**Found by** the model testers of the `history` report (find 1), the `storage` report (find 3) and the `operator` report (find 13). The starved
open was seen in a chaos run (`chaos.md`).

**How it showed.** The hosts' nearest node lost its links to its peers, and had a few more records than they did. Every open timed out, although the other two were
healthy. Two full disks had the same effect, since they could not take the third node's records. An export asked one unreadable replica until its timeout.

**Cause.** Each attempt adopted the best log of the first quorum, or copied from the first candidate, and kept nothing of the failed attempt.

**Fix.**
- After a start record times out, the next attempt has a new generation, and for 1 s does not adopt a log that only the previous source holds. Any quorum is safe.
- The export's own open has one attempt, so it avoids such a log at once. A directed test then still hung: the abandoned start record on the isolated node made the export
  believe that the open had finished. It now counts an open as unfinished if any quorum lacks its start record.
- An export tries the shard's other nodes for the chosen head, and verifies their copy as before.
- An open that backed off returned with a counter below the clock of every rival that had opened meanwhile, and was refused again. It now adds its backoff to the counter.
  With only that, seed 386 ended in a livelock of eight opens, because the outdated counters had also thinned out the attempts. The backoff now grows from 0.25 s to 3 s.

**Cost.** An open beside such a node takes 3 s. An export's open takes 1 s longer if two logs differ and the third node is down. An open that is replaced again
and again waits up to 3 s between attempts.

**Still open.** Rivals that open more often than every two round trips can starve an open until its timeout. A lead of 5 s for its counter did not help: a rival learns the promise and exceeds it before the start record arrives.
Only a promise that refuses rivals for some time would end that, and it would delay every takeover from a host that has died. The expected failure is `an_open_succeeds_beside_rivals_that_open_faster_than_its_round_trips`.

**Not fixed.** Two full nodes that restart before any open has decided such a log wait for space to copy it, and refuse to open, list or delete that database.
Letting them vote below their required rank was rejected: a review showed that a delete then returns `NotFound` for a database that exists, and that a
listing omits it. Letting such a copy spend the whole reserve passed the test's commit of 14 pages, and failed again at 120; it would also take the space that
the deletes of other databases need. Taking the third node's state without its pages would allow the delete, but gives up two intact copies of the confirmed commits.
Nor can the nodes drop the record: their disks equal those of a confirmed commit with one member restored from a copy and the other lagging. `declare-intact` ends the wait. The expected failure is `two_full_nodes_that_restart_can_delete_a_database_whose_last_commit_they_refused`.

**Tests.** Every simulation now ends with an open beside an isolated node that has an extra record; before, liveness was checked only without faults or with one node stopped.
The deliberate bug `RetryOpenWithSameSource` fails it. Also `an_export_decides_the_last_commit_although_the_nearest_node_is_cut_off_from_its_peers`,
`an_export_leaves_a_node_that_cannot_open_its_segments` and `an_open_that_backs_off_is_not_starved_by_a_series_of_rival_opens`. The three scripts pass.
