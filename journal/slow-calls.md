# Explaining a slow call

In release 0.1.0 a stall, dropped acknowledgements, added latency and a partition left no event on a host, and three of them changed
none of its metrics. `ticket_latency_seconds` also started at the local commit, so it missed the queue, pages and the backlog.

## Design

- **One event when the call ends**, in its caller's span. Only then is the division of its time known. The cost is that a stall has no
  event while it lasts; `oldest_unflushed_commit_age_seconds` and `ack_timeouts_total` show it meanwhile.
- **At most 20 events a second.** A stall makes every call slow, which is 600,000 a second at peak. `slow_calls_total` counts them all.
- **One timed record at a time for each node**, so the cost of `ack_latency_seconds` does not grow with the load.
- **Another thread emits the events**, because a subscriber may block and the flusher thread must not. It first came from tokio's
  `spawn_blocking`, which panics if the kernel refuses a thread. When [1,000 hosts](scale.md#what-grows-with-the-hosts) exhausted the machine's process ids,
  a slow call thus ended its flusher thread. The event is now dropped and counted as suppressed. `host_that_can_start_no_thread_reconnects_trims_logs_and_closes` tests it.

No alternative was built, and the CPU cost of the timing was not measured by itself.

## Check

A Node.js host with default settings made 300 calls in about 3 s, on three nodes with 25 ms injected. Each fault was injected with
`pagegate fault`, at the start, and lasted 2 s; the latency lasted throughout. One run each, of a debug build.

| Fault | Events | Their cause and late nodes | `slow_calls_total` | Highest oldest age, s | Mean `ack_latency_seconds` of nodes 0, 1, 2, ms | `ack_timeouts_total` |
|---|--:|---|--:|--:|---|---|
| None | 0 | | 0 | 0.01 | 28, 28, 27 | 0, 0, 0 |
| Nodes 1 and 2 stall | 20 | replication; 1, 2 | 160 | 1.8 | 28, 51, 28 | 0, 1, 2 |
| They drop acknowledgements | 20 | replication; 1, 2 | 172 | 2.0 | 27, 28, 28 | 0, 2, 2 |
| They are partitioned from hosts | 20 | replication; 1, 2 | 190 | 2.1 | 29, 39, 35 | 0, 2, 2 |
| Their round trip is 400 ms | 80 | replication; 1, 2 | 300 | 0.4 | 26, 359, 359 | 0, 0, 0 |
| Their round trip is 100 ms | 0 | | 0 | 0.1 | 28, 100, 99 | 0, 0, 0 |
| Node 2 alone stalls | 0 | | 0 | 0.01 | 28, 28, 28 | 0, 0, 2 |

The last two make no call slower than `slow_call_threshold`, so they show only in the metrics. Only the partition also raises
`connection_errors_total`, by 37. A host cannot tell a stall from dropped acknowledgements.

A record that is unanswered for a second is replaced as the timed one, so a long fault raises `ack_timeouts_total` and hardly the histogram.
A dashboard needs both. `crates/cli/tests/operations/slow_calls.rs` has a test for each of the four faults.
