# Databases of just over 1 MiB were fetched again without end

**Found by** a model tester: 8,000 databases of 1 MiB on a host with 12 GiB of local files fetched 120 to 220 MB/s without a fault. The cause was inferred to be extents of 1 MiB, of which each database took two.
`9ce4e80` made them 128 KiB, with a unit test of the allocation only.

**The cause is confirmed** at a smaller scale with the same ratio: 40 databases of 1.07 MiB, 60 MiB of local files and real storage nodes. Each database was scanned and changed 21 times.

| Extent | Pages fetched, of 10,920 |
|---|--:|
| 1 MiB | 56,820 |
| 128 KiB | 10,969 |

The run with 8,000 databases was not repeated.

**Tests.** `rooms_of_just_over_one_mebibyte_are_not_fetched_again` is that case, and fails with extents of 1 MiB. `rooms_that_exceed_both_caches_commit_within_the_memory_limit` requires every commit to succeed when the local files are too small.
