# Journal

Each file records one decision or investigation, with its options, figures and failures. A file describes the code of its time;
the [manual](../README.md) describes the current product.

- [The cost of acknowledgements on a host](acknowledgements.md)
- [Background disk work and the WAL's fsync](background-io.md)
- [Bad input, damaged disks and full disks](bad-input.md)
- [Baseline](baseline.md)
- [The stall while a host's page cache grows](cache-growth.md)
- [Where a closure runs](call-executor.md)
- [A node's return](catch-up.md)
- [Chaos runs and the history checker](chaos.md)
- [The cost of checkpoints and catch-up](checkpoints.md)
- [Summaries, and the comparison of logs](comparison.md)
- [One connection for many databases](connection-pool.md)
- [The controller](controller.md)
- [Copy operations in patches, and short WAL entries](copy-operations.md)
- [Review of the storage engine under disk damage](disk-damage-review.md)
- [An export after an abandoned open](export.md)
- [The extension's tickets fail closed](extension-tickets.md)
- [Review of the queued-call API for false results](false-results-review.md)
- [Checks for results that are false](false-results.md)
- [The shape of the fenced log](fenced-log.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [The figures of format 2](figures-of-format-2.md)
- [Rare failures of the tests](flaky-tests.md)
- [Handing rooms over](handover.md)
- [Health by progress](health.md)
- [Bounding the backlog, send queues included](host-backlog.md)
- [Capturing commits in a VFS](host-commit-capture.md)
- [CPU per commit on the host](host-cpu.md)
- [The host's share of a ticket's latency](host-latency.md)
- [Host options](host-options.md)
- [The page cache and the local files](host-page-cache.md)
- [Learners](learners.md)
- [The load generator](load-generator.md)
- [Membership change](membership.md)
- [Migrating format 1](migration.md)
- [Model check of the production state machines](model-check.md)
- [Moves](moves.md)
- [The Node.js binding](node-binding.md)
- [Transactions in Node.js](node-transactions.md)
- [Failures that a Node.js program never sees](node-unseen-failures.md)
- [Metrics, readiness and certificates](operations.md)
- [Outcomes across clean closes](outcomes.md)
- [Page reads under overload](page-reads.md)
- [The page store: layers in shared segments](page-store-layout.md)
- [The pager's cost on a shared connection](pager-cost.md)
- [Peak load, before and after queued calls](peak-load.md)
- [Measuring SlateDB](peers.md)
- [Placement](placement.md)
- [Prior art, compared with the code](prior-art.md)
- [Reviews of the code outside the simulation](review.md)
- [One history, and one process for each node](running-copies.md)
- [Scale runs](scale.md)
- [Silent connections and silent peers](silent-connections.md)
- [One million seeds](simulation-million.md)
- [Deterministic simulation](simulation.md)
- [Explaining a slow call](slow-calls.md)
- [The `sql` shell: when a row may be printed](sql-shell.md)
- [Checking the capture against stock SQLite](sqlite-capture.md)
- [The loadable SQLite extension](sqlite-extension.md)
- [The storage engine](storage-engine.md)
- [Threads of the storage node](store-threads.md)
- [Tail latency at peak load](tail-latency.md)
- [Transport: TLS framing, injected latency and TCP timeouts](transport.md)
- [The WAL of format 2](wal.md)
- [Bytes on the wire](wire-bytes.md)
- [Other workload shapes](workload-shapes.md)
