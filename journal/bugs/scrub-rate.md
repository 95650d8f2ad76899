# The scrub exceeded its rate on a large database

**Found by** the model tester of the `storage` report, find 8.

**How it showed.** With `scrub_mib_per_s = 1`, a node read 140 MiB in 10 s.

**Cause.** No paced job went below 16 MiB/s, and a job took a whole database.

**Fix.** The scrub has no minimum rate. A running job delays the removal of every file, so a database that takes over 16 s is checked in
slices of pages. A database that is known to be damaged is checked whole, at `repair_mib_per_s` if that is higher, since only a whole check
ends damage.

**Cost.** Each slice reads the layers' indexes again.

**Test.** `the_scrub_keeps_a_low_rate_and_reads_a_large_database_in_several_jobs`. The original case reads 10 MiB in 10 s.
