# Metrics, readiness and certificates

The figures are from release builds on a shared 32-core AMD EPYC with a load average of 55 to 90: three nodes on
loopback with 15 to 40 ms of latency, and `peak.toml` with `--actors 300 --max-size-mib 1 --rate-scale 0.5` (45,000
commits/s). Nothing here was measured at 600,000 commits/s.

## Host metrics off the commit path

Committing threads record nothing. A flusher thread counts commits in a plain integer, and reads the clock for a random 1 in 64.
The gap counts commits rather than time: one outstanding sample for each database would give a 5 s stall the weight of a
single commit. Being random, it cannot alias with a round-robin workload.

In 35,000 `perf` samples of the host process, the sampler's symbols had 0.03% (`sample_commit`, `draw_sample_gap` and the
histogram, 0.01% each). Inlined parts are not in that figure, and the machine was too noisy for a comparison of two builds.

For the age of the oldest unflushed commit, three sources were considered:

| Source | Problem |
|---|---|
| The flusher's `last_progress` | It is the time since the last acknowledgement. With slow progress it stays small while the backlog ages. |
| A time in each queued record | Exact, but it grows the hot path's records and the model check's state. |
| Every 200 ms, a list of each active session's latest commit (chosen) | Up to 250 ms too low. Idle sessions are not visited. |

The scrape computes the age from those lists, so it keeps growing if the flusher thread hangs afterwards.

## What "ready" means

A restarted node needs both other members before it votes, so a rolling restart that goes on too early stops shards. "This
node is complete" does not suffice: the next node may share a shard with a third one that is down. `/readyz` therefore polls
every node that has a shard, with the function behind `pagegate status`. The costs:

- One failed node makes every node unready, so the endpoint must not drive routing or restarts.
- Each scrape opens a TLS connection to every node. With 100 nodes and a 15 s interval that computes to 7 handshakes a
  second on each node; it was not measured. In return, "ready" also shows that the certificates are still accepted.
- No result is cached, because a stale "ready" is the one harmful answer. Concurrent requests share a poll.

Under load, the periodic comparison with a peer marks a log as catching up while its latest record is in flight. One
node's raw status showed that in 3 of 300 scrapes; the first 30 scrapes had shown none. A status with that condition is
now read again after 250 ms, and only shards in both count. With that, 0 of the same 300 scrapes were unready.

A restart of all three nodes in turn, each down for 1 s, failed none of 3,151,456 transactions, and every database
verified. `wait-ready` returned 3.1, 1.9 and 1.9 s after the starts, its own second of stability included. The worst 1 s
window had a ticket p99 of 60.6 ms.

## Certificates

Credentials last three years. The authority does not expire: its key is the cluster's identity, so its expiry would be an
outage without a remedy.

- **Reloading.** Each handshake reads the file and compares its bytes. A signal does not suit a library inside another
  program, and a file watcher needs a thread and misses changes on some mounts.
- **A bad replacement** (half-written, wrong role, wrong cluster, expired) is ignored. Otherwise a mistake in a renewal
  would break new connections at once, instead of at the old certificate's expiry.
- **Expiry** leaves open connections alone, so commits continue until something reconnects.
- **`--days`, not a duration.** `3m` parses as three minutes, and an operator who meant months would expire the cluster.

Not built: revocation, rotation of the authority, and a node-side warning about a host's certificate. A host without a
`tracing` subscriber or a scrape gets no warning about its own.

## A mistake

`[host] metrics_listen` is in the file that every client reads. The first benchmark run failed because its verifier, a
second host, tried to bind the same port. The `pagegate` command and the workload runner now ignore the file's key.
