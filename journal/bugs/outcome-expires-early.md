# A ticket's outcome expired too early

**Found by** the model testers of the `operator` report (find 12) and the `leads` report (find 7).

**A ticket of 0.1.0** went from `lost` to `expired` after one further generation without a commit. Such generations share a history entry, and a ticket without
a timeline matches only the ends of one. The first start record of format 2 now begins a new entry for the last generation of format 1. A database that was already opened since its
conversion keeps its entries. The test is `a_ticket_of_format_1_keeps_its_outcome_among_generations_without_a_commit`, and the script passes.

**Seventeen closes during partitions of 1.5 s** expired a ticket, although each close succeeded. A close waits one second for its record. **This is not fixed.**
- Sending the record in the background does not help a process that exits after its close, as the script's do.
- Waiting for `durability_timeout` was built, and passed the script, but is undone. Every close and exit in an outage took 30 s, and then had the same effect. Two fault tests
  rely on the documented second: `a_close_without_a_store_succeeds_only_if_its_commits_are_durable` had to allow 31 s, and `flusher_panic_fails_blocked_writers_and_new_tickets` hung.
  The model tester of the `storage10` report (finds 2 and 3) showed that it also made an open outlast `open_timeout`, and a Node.js process outlive its `drain`.
- Failing the close would report an error for commits that are all durable, and keep no outcome longer: without the record, the log equals that of a crash with a lost ticket.

The answer is `expired`, and never a wrong `survived` or `lost`. The expected failure is `a_ticket_keeps_its_outcome_across_closes_that_succeed_without_a_store`.

**No fix keeps both the open's timeout and a prompt exit.** A close that returns in bounded time, from a process that then exits, leaves the log of a crash with a lost ticket, and that needs an entry. With a bounded history, enough of them expire an older ticket.
