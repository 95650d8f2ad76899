# The cost of acknowledgements on a host

## Problem

The flusher took 2.7 us for each commit, and a profile blamed the protocol for 2.0. The proposal was one cumulative acknowledgement for each
frame, estimated to save 0.7 to 1 us.

## Where the time was

`cargo run --release -p pagegate-replication --example measure_client` runs the client alone. Nanoseconds for each commit, as the medians of five
alternating runs on a busy machine, with their ranges:

| | Seal and encode | Acknowledgements |
|---|---|---|
| Three, through the generic decoder | 172 (169-181) | 552 (521-568) |
| Three, decoded directly into a small struct. Kept. | 182 (169-224) | 262 (254-393) |
| Only two of them, to price one that advances nothing | 166 (162-233) | 185 (170-303) |

Half of the cost was decoding and moving `Reply`, which is as large as its largest variant. The direct decoder reads the same bytes, so the wire
did not change.

## One acknowledgement for each frame: not built

An acknowledgement that advances nothing now costs about 80 ns, so removing two of three would save at most 160 ns on the host, about 100 ns on a node,
and 25 bytes. In exchange the host would no longer check the hash of the record that a node holds, of which a short append carries only 16 bits. It
would also have to number its messages across dropped frames, in a layer that neither the simulator nor the model check runs. If the bytes ever
matter, that is the reason to build it.

## Reading replies when they arrive

Under load the flusher slept for the rest of each `frame_delay`, and read replies only afterwards. It now waits on a timerfd and its sockets.
`peak.toml` at 75,000 commits/s, 1 MiB databases, 25 ms and one flusher, in three alternating pairs on a machine at load 40 to 64:

| | Flusher, us for each commit | Ticket p50, ms | p99 |
|---|---|---|---|
| Sleeping | 5.5, 5.1, 5.7 | 30.5, 30.6, 28.3 | 38.8, 40.5, 31.8 |
| Woken by replies. Kept. | 6.2, 6.9, 6.4 | 29.5, 28.6, 27.9 | 36.4, 38.1, 30.7 |

It costs 400 to 600 more wake-ups in each second, or 5 to 13% of a core. The latency gain is within this machine's noise: the sleep can explain only 0.5 ms
of it. A saturated flusher never waits, so it pays nothing. Three earlier pairs, at loads of 80 to 190, showed only the load.
