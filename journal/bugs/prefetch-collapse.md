# Prefetches saturated the link after a pause, outlasted their timeout, and returned without pages

**Found by** the model testers of the `host` report (finds 5 and 10b) and the `leads` report (find 6).

| How it showed | Cause | Fix (`host/src/handover`) | Test |
|---|---|---|---|
| 90 s after a pause of 10 s, the polls of 200 rooms still filled a link of 16 MiB/s. | Polls had no bound. A reply that queued for over a second was discarded and requested again. | Polls are admitted by their expected size, 4 MiB in all. A request is repeated only if its node has answered no prefetch for the timeout, or after 16 s. Polls avoid such a node for 5 s. | `changes_that_queue_on_a_slow_link_are_requested_once` |
| In an outage, 274 of 300 prefetches were pending after 40 s, with an `open_timeout` of 5 s. | The wait for the window was not counted. | It counts while no prefetch gets a reply. | `prefetches_that_wait_for_each_other_share_one_timeout_in_an_outage` |
| After a `VACUUM` during the download, half of the pages were absent. | The pass looked only at the pages ahead of it. | It repeats until none is absent, and fails after 32 passes. | `prefetch_copies_the_pages_again_that_are_rewritten_during_its_pass` |

Polls do not use the download window: it serves the oldest prefetch first, so they would starve every later download.

**Cost.** A lost request of a busy node delays its copy by 16 s instead of 1 s. A prefetch of a database that is rewritten faster than it is copied now fails.
