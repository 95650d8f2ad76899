# Short send queues dropped a database's window, and had no bound on their sum

**Found by** earlier model reviews, in `chaos.md` and `review.md`.

**How it showed.** With a full backlog of 4 MiB, large commits took 0.63 s instead of 0.04 s. By calculation, the queues of 42 slow nodes alone would block all busy databases.

**Cause.** In a full backlog only a short queue takes frames, and there it was 43 KiB. One database may have 32 KiB and a chunk in flight, so a frame was dropped and resent 200 ms later.
Each node had such an allowance, whatever their number.

**Fix** (`flusher_thread/links.rs`). Up to 64 KiB of frames wait for a connection's queue to drain. Once all queues hold three quarters of the backlog, only an empty one counts as short.
A larger short queue was rejected: in a small backlog, one slow node could then take the whole reserve.

**Cost.** Up to 64 KiB for each connection outside of `host_backlog_mib`, while that is full.

**Tests.** `window_that_exceeds_a_short_queue_waits_for_space_instead_of_being_dropped` and `short_queues_of_many_slow_nodes_leave_space_for_busy_databases`.

An open whose read of hot pages is dropped no longer waits 3 s, as `review.md` records for the first release: the read scheduler gives it up after 250 ms.
