# A full or slow cache disk cost intact local pages

**Found by** the model tester of the `host4` report, finds 3 and 4. Both came with the queue that keeps a hung cache disk from blocking calls for ever. No page was wrong.

| How it showed | Cause | Fix (`host/src/cache/disk.rs`) |
|---|---|---|
| On a full disk, a room that needs no new space fetched 430 MiB for its 31, and 19 of 60 synchronous bodies were refused. | A failed write stayed at the head of a queue that several files share. | Its pages move aside, where reads find them. While a queue has such pages, each writer waits for its own result, as before the queue existed. |
| One read of 1.3 s discarded a room's whole local copy. | A timeout counted as damage, and every probe failed while the read was overdue. | A timeout removes one extent and probes none. It takes 3 s. |
| A pause of the host did the same. | The timeouts counted the pause. | Waits for reads and writes are measured in steps of 100 ms. |

The tester's three scripts now fetch no page.

**A regression of that fix.** At first reads stopped only while two were overdue at once. With every read at 1.5 or 4 s, a scan of 16 MiB then took 10 to 100 minutes (the model tester of the
`storage5` report, find 1). The host now adds up what waits for the disk take beyond 100 ms, and at 5 s uses the store for 10 s. Counting reads alone failed the test,
`slow_disk_gives_way_to_the_store`, because each eviction then waited for a slow write.
Each fast read then cancelled 100 ms, which hid a disk whose every 20th read took 1.5 s (`storage6`, find 1). It now cancels 10 ms. Test: `fast_reads_do_not_hide_frequent_slow_ones`.

With every fifth read at 135 ms the host still never switched (the model tester of the `core8` report), because only the 35 ms above the limit counted. A slow wait now counts in full.
Test: `frequent_reads_just_above_the_tolerated_wait_suspend_the_disk`, formerly an expected failure. The script of `storage6` 1 scans its room in 10 to 11 s with either disk, and with every read at 4 s.

**A second regression.** The switch to the store discarded intact pages, and could not write them again. A synchronous body needs its whole room, so on a disk that took 200 ms for each call, a room of 16 MiB
fetched 3.2 GiB in 50 s (`storage6`, find 4). During an outage of the store, a read of such a page stopped the generation.

A skipped read now discards nothing (`PageCache::load_page`). The miss fetches the pages around it, which count as saved. If that fetch fails or takes 3 s, the host forgets that the disk was slow.
The script fetches 48 MiB, and 168 MiB with a fault of 120 s. Tests: `room_stays_local_on_a_slow_disk` and `slow_disk_serves_reads_during_an_outage_of_the_store`, which both fail without the fix, and
`slow_cache_disk_changes_no_result`. The first was an expected failure. It now counts what `make_local` fetches, because `pin_if_local` alone reports a slow disk as not local, which keeps asynchronous bodies off the event loop.

That fix made a hung disk worse (the model tester of the `node10` report, finds 5 and 6): its pages still counted as local, so synchronous bodies waited for the store on the event loop without end, and a scan fetched only
32 pages in each round trip. While a read hangs, pages are discarded as before, so such bodies again download their rooms first, and some are refused. The pages that a miss may fetch now grow with the cache's share of memory.
Both scripts pass with a hung disk. Test: `local_room_fetches_no_page_on_a_hung_disk`.

**Open.** On a slow disk a synchronous body waits for the store on the event loop. It could only wait for that disk instead, or download its room first, which was the second regression.
`local_room_fetches_no_page_on_a_slow_disk` is expected to fail.

What remains by design: a disk whose reads all take just under 100 ms is waited for, and changed pages that a slow disk cannot take are fetched again, as on a full one.

**Rejected.** Moving a failed write to the back of its queue: later writes that fail would either grow the queue without a bound, or be refused together with those that would succeed.

**Cost.** A hung disk delays reads by 6 s in total instead of 1 s, and its pages are then fetched an extent at a time. While a disk is full, each eviction waits for another thread.

**Tests.** `failed_write_blocks_no_other_file` and `one_slow_read_discards_no_other_local_page` were the expected failures. New are `reads_find_the_latest_accepted_write_under_any_failures`,
`failed_write_is_repeated_once_the_disk_works` and `pause_of_the_process_is_no_wait_for_the_disk`. `no_space_is_promised_for_a_period_after_a_failed_write` again requires that one failed write
ends all promises of space, and now that every other file stays writable.
