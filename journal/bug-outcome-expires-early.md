# A ticket's outcome expired too early

**Found by** the model testers of the `operator` report (find 12) and the `leads` report (find 7).

**A ticket of 0.1.0** went from `lost` to `expired` after one further generation without a commit. Such generations share a history entry, and a ticket without
a timeline matches only the ends of one. The first start record of format 2 now begins a new entry for the last generation of format 1. A database that was already opened since its
conversion keeps its entries. The test is `a_ticket_of_format_1_keeps_its_outcome_among_generations_without_a_commit`, and the script passes.

**Seventeen closes during partitions of 1.5 s** expired a ticket, although each close succeeded. A close waited one second for its record. It now waits as for a commit, up to `durability_timeout`.
Sending the record in the background would not help a process that exits after its close, as the script's do. The script passes.

**Cost.** In an outage, the close of a database without pending commits takes up to `durability_timeout` instead of 1 s, as that of any other does. `drain` keeps its own timeout.

**Tests.** `a_ticket_keeps_its_outcome_across_closes_during_short_outages` was the expected failure. `a_close_without_a_store_succeeds_only_if_its_commits_are_durable` required the timeout of one second, and now allows 31 s in both of its cases.

**Open:** a close that is fenced, or outlasts that timeout, still succeeds. If nothing of it reaches the store, the log equals that of a crash with a lost ticket, so it needs an entry of the bounded history. The only
remaining choice is to fail such a close, which keeps no outcome longer, and reports an error for commits that are all durable, also in an ordinary handover. The answer is `expired`, and never a wrong `survived` or `lost`.
The expected failure is `a_ticket_keeps_its_outcome_across_closes_that_succeed_without_a_store`, with outages of 31 s.
