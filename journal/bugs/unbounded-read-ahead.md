# With a slow cache disk, fetched pages were outside every memory limit

**Found by** the model tester of the `host` report, find 11.

**How it showed.** 40 scans with `page_cache_mib = 32` reached an RSS of 670 MiB.

**Cause.** A reply freed the read window on arrival, and then waited to be installed. Each miss could request 16 MiB.

**Fix** (`host/src/read_ahead_budget.rs`). Read-ahead and bursts take a share of 64 MiB until their pages are stored. Nothing waits for that budget: a miss
without a share fetches 16 pages. Freeing the window at installation, as the report suggests, would let one future that nobody polls block every other read.

**Cost.** While many scans wait, others need more round trips.

**Test.** `requested_pages_that_are_not_installed_are_bounded`: 200,000 pages without the fix.
