# A stalled log reader stopped tickets and the controller

**Found by** the model tester of the `platform` report, finds 3 and 4.

**How it showed.** With a full pipe, one room's move stopped the tickets of its flusher thread, and no timeout fired. A controller's leader replaced no dead node,
and a node did not exit at SIGTERM.

**Cause.** Events were written on the thread that emitted them.

**Fix** (`transport/src/log_queue.rs`). The library passes every event to a bounded queue with its own thread. The program writes standard error, panics
included, through another. There a caller waits for its line, so that a crash loses none, but only until the queue has been busy for 50 ms. That time is not
renewed for each caller.

The first version started a thread for each burst of lines, so a node at its limit on threads logged nothing, not even why it failed to start (the model tester of the
`core3` report, find 4). The program's queues now have permanent threads, and without one the caller writes. The library keeps none, because it must survive a fork.

**Cost.** Two threads in the program. Beyond 4,096 waiting events, further ones are dropped and counted. An exit waits up to a second for the library's events;
at first it did not, and lost them (`exit_waits_for_a_queued_event_but_not_for_a_blocked_one`).

**Tests.** `log_entries_run_while_no_thread_can_start`, `blocked_subscriber_delays_no_ticket`, `node_with_a_full_log_pipe_serves_and_exits_at_sigterm` and `blocked_entry_blocks_no_caller_and_bounds_the_queue`.
