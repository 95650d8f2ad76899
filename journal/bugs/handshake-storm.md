# A node admitted more handshakes than it could compute, and queued few connections

**Found by** the run of 1,000 hosts in `scale.md`, and by the model tester of the `platform` report, find 7.

**How it showed.** Nodes with P-384 credentials did not recover from the start of 1,000 hosts. On an IPv4 address, only 129 of 400 clients were queued during a pause.

**Cause.** The limit was a fixed 500 handshakes per second. `TcpListener::bind` has a backlog of 128, and only `[::]` got 4,096.

**Fix.** The interval between handshakes is twice their mean time on a thread, which includes throttling, between 2 and 50 ms. Every address gets the same backlog.
The run of 1,000 hosts was not repeated.

**Cost.** A node with slow handshakes admits a storm more slowly, even if it has idle cores.

**Tests.** `handshakes_beyond_the_burst_are_paced_by_their_cost_and_a_closed_client_is_refused` and `ipv4_listener_queues_more_than_128_connections`.
