# Journal

Each file records one decision or investigation, with its options, figures and failures. A file describes the code of its time;
the [manual](../README.md#documentation) describes the current product. [Design decisions](#design-decisions) come first, then
[measurements](#measurements), [tests and reviews](#tests-and-reviews) and [bugs](#bugs).

## Design decisions

These shaped everything else:

| Question | Decision |
|---|---|
| How does a commit become durable in one round trip? | [The host writes a fenced log to a quorum](fenced-log.md), without a leader |
| How are a transaction's changes captured? | [In a VFS](host-commit-capture.md), as [patches](copy-operations.md) |
| Where does a transaction run? | [On a library thread](call-executor.md), with [a pooled connection](connection-pool.md) |
| How does a node store many small databases? | [One WAL](wal.md), and [layers in shared segments](page-store-layout.md) |
| What happens when a node is slower than its hosts? | [Hosts send on credit](flow-control.md) |
| Who replaces a failed node? | [A controller off the data path](controller.md), [one member at a time](membership.md) |
| Why can empty disks not start a new cluster? | [Only an operator's command begins a history](cluster-identity.md) |
| How is a backup consistent across databases? | [The archive takes consistent points](archive.md) |

### The log and its guarantees

- [The shape of the fenced log](fenced-log.md)
- [Outcomes across clean closes](outcomes.md)
- [An export after an abandoned open](export.md)
- [Replacing a database](replacement.md)
- [Reads that fence nobody](read-only-handles.md)
- [Only an operator's command begins a history](cluster-identity.md)
- [One history, and one process for each node](running-copies.md)
- [Namespaces](namespaces.md)
- [Revocation](revocation.md)
- [Wake times and namespaces in format 3](format-3-records.md)
- [Migrating format 1](migration.md)

### The host

- [Capturing commits in a VFS](host-commit-capture.md)
- [Where a closure runs](call-executor.md)
- [Queued calls as a group, and quiet rooms in an overload](call-groups.md)
- [One connection for many databases](connection-pool.md)
- [No connection state outlives a call](connection-state.md)
- [The pager's cost on a shared connection](pager-cost.md)
- [Exclusive locking, and SQLite's pages in place](pages-in-place.md)
- [Bounding the backlog, send queues included](host-backlog.md)
- [Admission by queue time](queue-delay.md)
- [The page cache and the local files](host-page-cache.md)
- [The stall while a host's page cache grows](cache-growth.md)
- [Patches instead of writes to the local files](local-file-patches.md)
- [Page reads under overload](page-reads.md)
- [Handing rooms over](handover.md)
- [A host's memory and its idle links](host-resources.md)
- [Host options](host-options.md)
- [Explaining a slow call](slow-calls.md)
- [Large values](large-values.md)
- [The flusher's rounds: twice the peak load, many nodes and many rooms](flusher-rounds.md)

### The network

- [Transport: TLS framing, injected latency and TCP timeouts](transport.md)
- [Flow control between hosts and nodes](flow-control.md)
- [Silent connections and silent peers](silent-connections.md)
- [Copy operations in patches, and short WAL entries](copy-operations.md)
- [Bytes on the wire](wire-bytes.md)
- [The time of an acknowledgement](acknowledgements.md)
- [How many frames a node asks for](frame-pacing.md)

### The storage node

- [The storage engine](storage-engine.md)
- [The page store: layers in shared segments](page-store-layout.md)
- [The WAL of format 2](wal.md)
- [The cost of checkpoints and catch-up](checkpoints.md)
- [Background disk work and the WAL's fsync](background-io.md)
- [Threads of the storage node](store-threads.md)
- [Partitions of the storage node](node-partitions.md)
- [Work that grew with a node's size](scans-under-the-lock.md)
- [Idle databases on disk](idle-index.md)
- [Short entries in the WAL](wal-slots.md)
- [The cost of a group, a frame and an append](small-groups.md)
- [Background threads on a node with two cores](node-scheduling.md)

### Recovery and placement

- [A node's return](catch-up.md)
- [Copies between nodes](copy-stream.md)
- [Overdue copies and derived timeouts](overdue-copies.md)
- [Summaries, and the comparison of logs](comparison.md)
- [Digests of a shard's logs](digests.md)
- [Membership change](membership.md)
- [Learners](learners.md)
- [Moves](moves.md)
- [The controller](controller.md)
- [A target placement, and moves that are judged by their progress](planner.md)
- [Placement](placement.md)
- [Health by progress](health.md)
- [Who judges a slow member, and which peer a copy comes from](slow-members.md)
- [Metrics, readiness and certificates](operations.md)

### The archive

- [The archive and its consistent points](archive.md)
- [Restore and recovery](restore.md)

### Interfaces

- [The handler form](handler-form.md)
- [Sharing a room, migrating it, and closing it](rooms.md)
- [Wake times, and messages between rooms](wake-times.md)
- [The `sql` shell: when a row may be printed](sql-shell.md)
- [The Node.js binding](node-binding.md)
- [Transactions in Node.js](node-transactions.md)
- [The Node.js package infers nothing](node-explicit-intent.md)
- [Failures that a Node.js program never sees](node-unseen-failures.md)
- [The loadable SQLite extension](sqlite-extension.md)
- [The extension's tickets fail closed](extension-tickets.md)
- [The extension's tickets name a transaction](extension-tokens.md)

## Measurements

- [Baseline](baseline.md)
- [Measuring SlateDB](peers.md)
- [Prior art, compared with the code](prior-art.md)
- [The load generator](load-generator.md)
- [How the benchmark shows where the time goes](time-table.md)
- [Where the time goes: `fcdbd0b` at full size](time-table-fcdbd0b.md)
- [Where the time goes: one host at peak load, after the redesigns](time-table-format-3.md)
- [Where the time goes: one host at peak load, with the archive](time-table-history.md)
- [Peak load, before and after queued calls](peak-load.md)
- [Tail latency at peak load](tail-latency.md)
- [What the device does at peak load](device-time.md)
- [CPU per commit on the host](host-cpu.md)
- [The host's share of a ticket's latency](host-latency.md)
- [The host's wake-ups and cache misses at peak load](host-wake-ups.md)
- [What a Node.js call costs the event loop](node-event-loop-cost.md)
- [What the fixes after format 2 cost at peak load](cost-of-the-fixes.md)
- [Other workload shapes](workload-shapes.md)
- [Scale runs](scale.md)
- [A tenth of the fleet, on separate machines](small-fleet.md)
- [The fleet at full size](full-fleet.md)
- [A thousand hosts](thousand-hosts.md)
- [The fleet of release 0.1.0](fleet-of-0.1.0.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [The figures of format 2](figures-of-format-2.md)

## Tests and reviews

- [Deterministic simulation](simulation.md)
- [Work takes time in the simulator](simulation-costs.md)
- [One million seeds](simulation-million.md)
- [Model check of the production state machines](model-check.md)
- [Chaos runs and the history checker](chaos.md)
- [Checking the capture against stock SQLite](sqlite-capture.md)
- [Checks for results that are false](false-results.md)
- [Review of the queued-call API for false results](false-results-review.md)
- [Following the recovery procedures](recovery-procedures.md)
- [Bad input, damaged disks and full disks](bad-input.md)
- [Review of the storage engine under disk damage](disk-damage-review.md)
- [Reviews of the code outside the simulation](review.md)
- [Gaps in the tests](test-gaps.md)
- [Rare failures of the tests](flaky-tests.md)
- [Tests in parallel](fast-tests.md)

## Bugs

[bugs/](bugs/README.md) has one file for each bug, with its cause and its fix.
