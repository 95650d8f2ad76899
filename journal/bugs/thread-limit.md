# After one limit on threads, a host never connected again

**Found by** the model tester of the `host` report, find 2.

**How it showed.** With a limit of 256 threads, 300 cold rooms missed a page during a stall. None became durable, and a minute later every open
failed on a healthy cluster. With numeric addresses, idle pages stayed in memory instead.

**Cause.** tokio's `spawn_blocking` panics if it can start no thread while its pool is empty. The panic ended a link's task in `lookup_host`, the idle tracker, or a close.

**Fix.** `build_runtime` gives a pool one thread at its start and ends none, so tokio queues the task instead. Hosts and nodes use it. Lookups and logs start
their own threads, where a failure is a value: a lookup then uses the previous addresses, and an event waits for the next one.

**Cost.** The pool's threads stay once they were needed: up to 16 on a host, and 8 for its cache disk.

**Test.** `host_that_can_start_no_thread_reconnects_trims_logs_and_closes` replaces `pthread_create`, because root is exempt from `RLIMIT_NPROC`. It also
covers a slow call's event that gets no thread, whose earlier fix had no test.

**Open.** A call that waits for a page still holds a thread. `calls_that_wait_for_pages_hold_no_thread` is expected to fail. No fix keeps the promises of `transaction`, because a miss occurs inside a closure that has started:

| The closure | Why not |
|---|---|
| Is unwound, and runs again | It runs at most once. That form is `repeatable_transaction`. |
| Is suspended as a coroutine, and resumes on any thread | Unsound: its stack can hold values that are not `Send`, such as lock guards and references to thread-local data. |
| Is suspended, and stays on its thread | It may hold a lock that the thread's next closure needs, which then never lets it resume. `closure_may_hold_a_lock_while_it_waits_for_a_page` is such a program. |
| Does not start while many others wait | Nobody knows which pages it needs, so one database's miss would delay another's local call. The limit of 4,096 threads is this rule, as late as possible. |
| Does not start before every page is local | A one-row call downloads its whole database. [That was tried](private-connection-fetches-everything.md), and rooms evicted one another. |

The last two were then built together: once 8 calls ran on databases with absent pages, a further one fetched its whole database first, without a thread. With 40 one-row calls on rooms of 8 MB in a stall of 5 s, the host
added 21 threads instead of 40, but fetched 63,026 pages instead of 640, and a call whose own pages were all local took 4.3 s instead of 0.4 ms (one run each). It was not kept.
