# Generations stop while they wait in the host's own queues

**Found by** the model testers of four reports. None needs a fault.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `history` 3 | Commits stopped after 30 s in a backlog that drained steadily. | Only the database's own flush counted as progress. | A waiter keeps its position while any waiter is served or the backlog shrinks. Imports share that wait. |
| `host` 7a, 7b | Cold scans stopped while the link was full. | A read's deadline began at its submission. | It begins when the scheduler first releases the read. What it waits for until then has its own timeout. |
| `host` 7c, `rust` 8 | A commit just under the limit was never admitted, and blocked all busy databases. | Quiet databases pass the waiter, and their bytes counted against its seven eighths. | Grants within a database's share of the reserve no longer count against the seven eighths, nobody borrows beyond its share ahead of the waiter, and the waiter is admitted at the latest when all other grants would fit the reserve. |
| `leads` 8 | 34,000 databases were refused with an almost empty backlog. | Each kept up to two granules of 1/65,536 of the limit. | The granule shrinks with the number of databases. |

**Wrong guesses.** The last rule alone, and then the last two, passed `host` 7c and left `rust` 8 at 23 s. Without the first, a large commit that is admitted beside quiet databases leaves no space for a busy one until it is flushed.

**A regression.** The model tester of the `operator2` report (find 2) showed that in an outage the space of stopped generations counted as progress, so the last waiter failed after 15 timeouts.
A running generation must now have returned space too: `space_of_a_stopped_generation_is_no_progress`.

**Cost.** With default settings, the granule is 8 KiB instead of 16 at 2,000 databases. A commit above thirteen sixteenths of the backlog can take part of the quiet databases' reserve.

**Tests.** `commits_wait_beyond_the_timeout_in_a_backlog_that_drains`, `a_read_that_waits_for_earlier_ones_beyond_the_timeout_succeeds`,
`commit_of_the_largest_size_is_admitted_beside_quiet_databases` and `unused_grants_of_many_databases_leave_the_backlog_free`.
