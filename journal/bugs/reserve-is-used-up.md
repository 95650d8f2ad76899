# A nearly full node used up its reserve, and deletes then failed

**Found by** the model tester of the `core5` report, finds 2 to 4.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `reserved_disk_mib = 32`, opens took nodes to 0 B free. | The WAL's open segment was freed only when full, at 64 MiB. | On a low disk a checkpoint ends it from a sixteenth of the reserve on. | `checkpoints_free_the_open_wal_segment_of_a_nearly_full_disk` |
| With a reserve of 16 MiB, merges did so. | Each could take a quarter of what was free, as of the last tick, and none frees anything until a whole shared segment is unused. | Merges leave half of the held space, and their output counts at once. | `merges_that_free_nothing_leave_the_space_for_a_delete` |

**Cost.** A nearly full node creates WAL segments more often, and stops keeping unused ones at 1.5 times the reserve instead of 1.25.

**Open.** A copy is written to the WAL and then to a segment, so it needs twice its size free. Admitting it with once its size free was tried: the download succeeded, but its checkpoint then failed with `ENOSPC`
for good, and kept 197 MiB of WAL. A fix has to write copies past the WAL, which changes what a crash can leave; it was not built. `a_copy_needs_only_the_space_of_its_database` is the expected failure.
