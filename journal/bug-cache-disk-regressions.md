# A full or slow cache disk costs intact local pages

**Found by** the model tester of the `host4` report, finds 3, 4 and 6. All three came with the queue that keeps a hung cache disk from blocking calls for ever, which was the worse bug. No page was wrong.

| How it shows | Cause | Expected failure |
|---|---|---|
| On a full disk, a room that needs no new space fetched 430 MiB for its 31, and 19 of 60 synchronous bodies were refused. | A failed write stays at the head of a queue that several files share. | `failed_write_blocks_no_other_file` |
| One read of 1.3 s, or a pause of the host, discards a room's whole local copy. | A timeout counts as damage, and every probe fails while the read is overdue. | `one_slow_read_discards_no_other_local_page` |
| With one node on a slow link, prefetches took 84 and 101 s instead of 41 and 55. | By reading, a download leaves a replica only if it is silent. | None; it is only slow. |

**Open.** No fix was tried.
