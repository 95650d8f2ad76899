# Journal

Each file records one decision or investigation, with its options, figures and failures. A file describes the code of its time;
the [manual](../README.md) describes the current product.

## Decisions

- [The time of an acknowledgement](acknowledgements.md)
- [The archive and its consistent points](archive.md)
- [Background disk work and the WAL's fsync](background-io.md)
- [Bad input, damaged disks and full disks](bad-input.md)
- [Baseline](baseline.md)
- [The stall while a host's page cache grows](cache-growth.md)
- [Where a closure runs](call-executor.md)
- [Queued calls as a group, and quiet rooms in an overload](call-groups.md)
- [A node's return](catch-up.md)
- [Chaos runs and the history checker](chaos.md)
- [The cost of checkpoints and catch-up](checkpoints.md)
- [Only an operator's command begins a history](cluster-identity.md)
- [Summaries, and the comparison of logs](comparison.md)
- [One connection for many databases](connection-pool.md)
- [No connection state outlives a call](connection-state.md)
- [The controller](controller.md)
- [Copy operations in patches, and short WAL entries](copy-operations.md)
- [Copies between nodes](copy-stream.md)
- [What the fixes after format 2 cost at peak load](cost-of-the-fixes.md)
- [What the device does at peak load](device-time.md)
- [Digests of a shard's logs](digests.md)
- [Review of the storage engine under disk damage](disk-damage-review.md)
- [An export after an abandoned open](export.md)
- [The extension's tickets fail closed](extension-tickets.md)
- [The extension's tickets name a transaction](extension-tokens.md)
- [Review of the queued-call API for false results](false-results-review.md)
- [Checks for results that are false](false-results.md)
- [Tests in parallel](fast-tests.md)
- [The shape of the fenced log](fenced-log.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [The figures of format 2](figures-of-format-2.md)
- [Rare failures of the tests](flaky-tests.md)
- [Flow control between hosts and nodes](flow-control.md)
- [Wake times and namespaces in format 3](format-3-records.md)
- [The handler form](handler-form.md)
- [Handing rooms over](handover.md)
- [Health by progress](health.md)
- [Bounding the backlog, send queues included](host-backlog.md)
- [Capturing commits in a VFS](host-commit-capture.md)
- [CPU per commit on the host](host-cpu.md)
- [The host's share of a ticket's latency](host-latency.md)
- [Host options](host-options.md)
- [The page cache and the local files](host-page-cache.md)
- [A host's memory and its idle links](host-resources.md)
- [The host's wake-ups and cache misses at peak load](host-wake-ups.md)
- [Idle databases on disk](idle-index.md)
- [Learners](learners.md)
- [The load generator](load-generator.md)
- [Patches instead of writes to the local files](local-file-patches.md)
- [Membership change](membership.md)
- [Migrating format 1](migration.md)
- [Model check of the production state machines](model-check.md)
- [Moves](moves.md)
- [Namespaces](namespaces.md)
- [The Node.js binding](node-binding.md)
- [What a Node.js call costs the event loop](node-event-loop-cost.md)
- [The Node.js package infers nothing](node-explicit-intent.md)
- [Partitions of the storage node](node-partitions.md)
- [Transactions in Node.js](node-transactions.md)
- [Failures that a Node.js program never sees](node-unseen-failures.md)
- [Metrics, readiness and certificates](operations.md)
- [Outcomes across clean closes](outcomes.md)
- [Overdue copies and derived timeouts](overdue-copies.md)
- [Page reads under overload](page-reads.md)
- [The page store: layers in shared segments](page-store-layout.md)
- [The pager's cost on a shared connection](pager-cost.md)
- [Exclusive locking, and SQLite's pages in place](pages-in-place.md)
- [Peak load, before and after queued calls](peak-load.md)
- [Measuring SlateDB](peers.md)
- [Placement](placement.md)
- [A target placement, and moves that are judged by their progress](planner.md)
- [Prior art, compared with the code](prior-art.md)
- [Admission by queue time](queue-delay.md)
- [Reads that fence nobody](read-only-handles.md)
- [Replacing a database](replacement.md)
- [Restore and recovery](restore.md)
- [Reviews of the code outside the simulation](review.md)
- [Revocation](revocation.md)
- [Sharing a room, migrating it, and closing it](rooms.md)
- [One history, and one process for each node](running-copies.md)
- [Scale runs](scale.md)
- [Work that grew with a node's size](scans-under-the-lock.md)
- [Silent connections and silent peers](silent-connections.md)
- [Work takes time in the simulator](simulation-costs.md)
- [One million seeds](simulation-million.md)
- [Deterministic simulation](simulation.md)
- [Explaining a slow call](slow-calls.md)
- [A tenth of the fleet, on separate machines](small-fleet.md)
- [The `sql` shell: when a row may be printed](sql-shell.md)
- [Checking the capture against stock SQLite](sqlite-capture.md)
- [The loadable SQLite extension](sqlite-extension.md)
- [The storage engine](storage-engine.md)
- [Threads of the storage node](store-threads.md)
- [Tail latency at peak load](tail-latency.md)
- [Gaps in the tests](test-gaps.md)
- [Where the time goes: `fcdbd0b` at full size](time-table-fcdbd0b.md)
- [Where the time goes: one host at peak load, after the redesigns](time-table-format-3.md)
- [Where the time goes: one host at peak load, with the archive](time-table-history.md)
- [How the benchmark shows where the time goes](time-table.md)
- [Transport: TLS framing, injected latency and TCP timeouts](transport.md)
- [Wake times, and messages between rooms](wake-times.md)
- [The WAL of format 2](wal.md)
- [Bytes on the wire](wire-bytes.md)
- [Other workload shapes](workload-shapes.md)

## Bugs

- [A killed import leaves its scratch copy](bugs/abandoned-import-copy.md)
- [`accept-loss` failed although it had worked](bugs/accept-loss-beside-owners.md)
- [`accept-loss` failed beside a dead node without shards](bugs/accept-loss-needs-unused-node.md)
- [An `accept-loss` for two disks gave up the third](bugs/acceptance-covers-survivor.md)
- [`add-node` wrote wrong and incomplete configuration files](bugs/add-node-files.md)
- [`add-node` returned too early, or kept another node's file](bugs/add-node-results.md)
- [A call that had changed an attached file was reported as not applied](bugs/attached-file-commit.md)
- [The simulator counted a node as repaired after a failed commit](bugs/audit-after-failed-commit.md)
- [A backup omits a database on a file system that ignores case](bugs/backup-merges-names.md)
- [One unavailable shard stops the whole backup](bugs/backup-with-unavailable-shard.md)
- [A stored blob passed for a WAL frame header](bugs/blob-as-wal-header.md)
- [A stalled log reader stopped tickets and the controller](bugs/blocked-log.md)
- [A full or slow cache disk cost intact local pages](bugs/cache-disk-regressions.md)
- [A cached statement ignores a redefined function (open)](bugs/cached-statement-keeps-function.md)
- [Cancelled calls keep cold rooms cold](bugs/cancelled-fetch.md)
- [A VACUUM let the chaos checker excuse a commit that was missing from a burst](bugs/chaos-burst-after-vacuum.md)
- [The chaos clients accepted more errors than the cases that justified them](bugs/chaos-clients-accept-too-much.md)
- [The chaos run destroyed the only node that a starting host knew](bugs/chaos-obsolete-seeds.md)
- [The chunks of a large commit exceed the bound on memory (open)](bugs/chunks-in-memory.md)
- [A catalog dropped a log before the WAL had the map that removes it](bugs/commit-removes-log-early.md)
- [One stall collapses a host that confirms its ownership](bugs/confirmation-collapse.md)
- [The controller never replaced or removed a node](bugs/controller-makes-no-progress.md)
- [Copies between nodes timed out and started again for ever](bugs/copies-start-again.md)
- [A node whose copies timed out reported complete replicas](bugs/copy-timeouts-clear-lag.md)
- [A cursor that outlives its connection commits a row without its words (open)](bugs/cursor-outlives-close.md)
- [A damaged inode ended the node at every start](bugs/damaged-inodes.md)
- [The benchmark's deploy test lost its warm-up](bugs/deploy-test-warmup.md)
- [Checkpoints failed with a low limit of descriptors](bugs/descriptor-limit.md)
- [A drain omits a database that lost a commit](bugs/drain-omits-loss.md)
- [A node forgot a copy that did not fit, and reported itself complete](bugs/dropped-copy-is-forgotten.md)
- [`PRAGMA empty_result_callbacks` crashed the host](bugs/empty-result-callbacks.md)
- [`PRAGMA encoding` corrupted a database whose tables were all dropped](bugs/encoding-after-last-table.md)
- [An encrypted database was stored unreadable](bugs/encrypted-header.md)
- [`set-address` refuses addresses that the nodes have exchanged](bugs/exchanged-addresses.md)
- [An export damages, or is hidden from, a program that has its target open](bugs/export-target-in-use.md)
- [An export widens the access to a file with an ACL](bugs/export-widens-access.md)
- [A blob write beside a cursor was rolled back, and its ticket resolved](bugs/extension-blob-under-kept-lock.md)
- [Three build options of SQLite broke the extension](bugs/extension-build-options.md)
- [A `CHECK` constraint could fence any database](bugs/extension-check-constraint.md)
- [Concurrent opens timed out one after another](bugs/extension-concurrent-opens.md)
- [A debug build of SQLite aborted with `journal_mode = MEMORY`](bugs/extension-debug-assertion.md)
- [Exit handlers panicked, and host threads took the program's signals](bugs/extension-exit-and-signals.md)
- [The extension trusted SQLite to report a failed read](bugs/extension-failed-reads.md)
- [An R*Tree write that reported `SQLITE_FULL` stopped the generation](bugs/extension-full-rtree.md)
- [A `BEGIN IMMEDIATE` that wrote nothing counted as a lost write](bugs/extension-idle-begin.md)
- [`PRAGMA incremental_vacuum` beside a reader stopped the generation](bugs/extension-incremental-vacuum.md)
- [A schema change behind an open `PRAGMA journal_mode` was lost with a durable ticket](bugs/extension-journal-mode-cursor.md)
- [A write behind a kept lock got a ticket after its rollback](bugs/extension-kept-lock.md)
- [The application's `like` was ignored](bugs/extension-like-override.md)
- [An open failed, or got the wrong page size, during a commit](bugs/extension-open-during-commit.md)
- [A reported constraint error under a kept lock stopped the generation](bugs/extension-recompiled-write.md)
- [A refused backup stored a malformed database](bugs/extension-refused-backup.md)
- [A repeated `RELEASE` succeeded without its rows](bugs/extension-repeated-release.md)
- [A replaced link to `cluster.toml` started a second host](bugs/extension-replaced-link.md)
- [The extension parsed the schema before the application's setup](bugs/extension-schema-before-setup.md)
- [`sqlite3_serialize` returned zeros for a page](bugs/extension-serialize.md)
- [A stopped connection served stale reads beside a cursor](bugs/extension-stale-cursor.md)
- [A statement rollback undid other statements' writes, and their ticket resolved](bugs/extension-statement-rollback.md)
- [A failed call left state in its connection](bugs/failed-call-state.md)
- [A failing write of the root left two catalogs each second](bugs/failed-root-write.md)
- [An open that its setup fails has taken effect (open)](bugs/failed-setup-fences.md)
- [Faults at the first start made an intact disk look foreign](bugs/first-start-markers.md)
- [Forked workers own one database at once](bugs/forked-workers-share-nonces.md)
- [The test of a full queue failed now and then](bugs/full-queue-test.md)
- [The trading game let anybody act as a player, and refused ordinary names](bugs/game-input.md)
- [The trading game hid a paused host and lost nodes, and its launcher did not stop](bugs/game-processes.md)
- [A tap in the trading game bought another offer](bugs/game-wrong-offer.md)
- [A node admitted more handshakes than it could compute, and queued few connections](bugs/handshake-storm.md)
- [A closure's `like` was ignored](bugs/hidden-like-override.md)
- [An application's math function was ignored](bugs/hidden-math-override.md)
- [A hung cache disk blocked calls and `drain`](bugs/hung-cache-disk.md)
- [An idle host missed `set-address`](bugs/idle-host-misses-moves.md)
- [After a restart of the nodes, a move did not stop an idle owner](bugs/idle-owner-not-registered.md)
- [SQLite ignored a failed page read](bugs/ignored-page-miss.md)
- [An import refuses intact backups, and accepts a corrupt one](bugs/import-check.md)
- [An import takes in uncommitted pages](bugs/import-of-uncommitted-pages.md)
- [An import releases the application's lock on its source, and leaks descriptors](bugs/import-releases-locks.md)
- [Deletes freed nothing once the inodes were used up](bugs/inode-deadlock.md)
- [A crash during the conversion from format 1 leaked its batch](bugs/interrupted-conversion.md)
- [An interrupted import keeps its space](bug-interrupted-import-keeps-space.md)
- [A large backup cannot be restored with the settings that wrote it](bugs/large-backup-refused.md)
- [A late announcement of a missing mount excluded the intact disk](bugs/late-announcement.md)
- [A disk that was mounted while its node started was erased](bugs/late-mount.md)
- [`list` omitted a database whose delete had failed](bugs/list-omits-undeleted.md)
- [A backup at the root of a volume met `lost+found`](bugs/lost-and-found.md)
- [A barrier was `Lost` although some of its calls survived](bugs/lost-barrier.md)
- [A lost write of the cache disk becomes a durable lost update](bugs/lost-cache-write.md)
- [Errors in the manual](bugs/manual-errors.md)
- [A node's own merges made it refuse commits](bug-merges-refuse-commits.md)
- [Missing mounts formed an empty shard, and restored disks stayed lost](bugs/missing-mounts.md)
- [In Node.js, a call that had committed to an attached file was `lost`](bugs/node-attached-file-outcome.md)
- [Synchronous bodies on a cold room never stopped the generation](bugs/node-cold-synchronous-body.md)
- [A ticket passed a call whose error `Promise.all` had discarded](bugs/node-discarded-calls.md)
- [A Node.js drain left an open running, and forgot a later loss](bugs/node-drain.md)
- [The Node.js event loop waited for the store](bugs/node-event-loop-waits.md)
- [A body's error counted as handled when it was lost, and as lost when it was handled](bugs/node-handled-errors.md)
- [`openOrCreate` ignored an epoch](bugs/node-ignored-options.md)
- [A lone surrogate was replaced, so two names opened one database](bugs/node-lone-surrogate.md)
- [A gate sent the messages of a body that was rolled back](bugs/node-message-origins.md)
- [A message was attributed to the wrong body or savepoint](bugs/node-message-positions.md)
- [Outside code with a body's `tx` sends a message for a rolled-back write](bugs/node-outside-statements.md)
- [A synchronous body committed without its helper's write](bugs/node-pending-promise.md)
- [A node's readiness followed another's failure, and an alert missed a partition](bugs/node-probes.md)
- [The graph of a body's promises misjudged errors, and retained results](bugs/node-promise-graph.md)
- [Node.js queues had no bound for the host, and did not yield](bugs/node-queues.md)
- [A message from a socket's own `send` overtook durable ones](bugs/node-reentrant-send.md)
- [A body committed although a timeout or `Promise.allSettled` had discarded its error](bugs/node-rejection-paths.md)
- [A Node.js savepoint that threw kept its write](bugs/node-savepoint-level.md)
- [`ROLLBACK TO` withdrew the wrong messages](bugs/node-sql-savepoint-messages.md)
- [On Node.js 20, a stack overflow ended the process](bugs/node-stack-overflow.md)
- [A cached Node.js statement read a view that its body had replaced](bugs/node-stale-view.md)
- [A call survived behind one that a stop had rejected (an error of the checker)](bugs/node-stop-replaces-timeout.md)
- [An error that passed through `p-map` rolled a correct body back, or was lost](bugs/node-task-runners.md)
- [In a terminated worker, `confirmOwnership()` always succeeded](bugs/node-terminated-worker.md)
- [Two instances of the Node.js package wrote to each other's databases](bugs/node-two-instances.md)
- [A statement after a move or a timeout ended the process](bugs/node-unawaited-statement.md)
- [Tickets and gates passed a call whose failure nothing handled](bugs/node-unhandled-calls.md)
- [After a `vm` timeout, each batch got the result of the one before it](bugs/node-vm-timeout-in-package.md)
- [Code that a rolled-back body had woken sent its message](bugs/node-woken-code.md)
- [`process.exit()` did not warn of a worker's commits](bugs/node-worker-exit.md)
- [An open that failed with `NotFound` fenced the creator](bugs/not-found-fences-creator.md)
- [A process that starts with an old file never reaches a moved node](bugs/old-file-overrides-address.md)
- [No script ran the suites on the oldest SQLite](bugs/oldest-sqlite-untested.md)
- [An open outlasts `open_timeout` behind the host's own close](bugs/open-behind-close.md)
- [One node that its peers could not copy from blocked opens and exports](bugs/open-beside-isolated-node.md)
- [Three mismatches with the contract of `openraft`](bugs/openraft-contract.md)
- [Orphaned files kept a recovery from finishing](bugs/orphans-fill-the-disk.md)
- [A ticket's outcome expired too early](bugs/outcome-expires-early.md)
- [A paced merge stopped the checkpoints, and so all tickets](bugs/paced-merge-stops-checkpoints.md)
- [After a short stall, the polls of prefetches requested their changes again and again](bugs/polls-time-out-together.md)
- [Node.js `pragmas` turned connection sharing off](bugs/pragma-list-ends-sharing.md)
- [Prefetches saturated the link after a pause, outlasted their timeout, and returned without pages](bugs/prefetch-collapse.md)
- [A prefetch takes its host's pause for a node's silence](bugs/prefetch-counts-own-pause.md)
- [One node on a slow link delayed all prefetches](bugs/prefetch-on-slow-node.md)
- [An open discards its prefetched copy](bugs/prefetched-copy-discarded.md)
- [`repeatable_transaction` fetched a whole database, or blocked its thread](bugs/private-connection-fetches-everything.md)
- [Queries counted no quorum of an earlier configuration epoch](bugs/query-ignores-earlier-epoch.md)
- [A queued barrier succeeded over a failed write](bugs/queued-barrier.md)
- [`wait-ready` succeeded while a replica lacked closed databases](bugs/ready-while-lagging.md)
- [A rejected import is wrong, or fences the owner](bugs/rejected-import.md)
- [An open that fails as "not applied" creates the database or raises its epoch](bugs/rejected-open.md)
- [Three tests were relaxed without a record](bugs/relaxed-test-limits.md)
- [A renewal took a credential away from its readers](bugs/renewal-resets-mode.md)
- [The replacement of one dead node filled the other disks](bugs/repair-fills-disks.md)
- [A repeated import fails for a database that it has stored](bugs/repeated-import-exists.md)
- [Hooks were replaced without an error](bugs/replaced-hooks.md)
- [A nearly full node used up its reserve, and deletes then failed](bugs/reserve-is-used-up.md)
- [A reset or a sole voter started a second history of maps](bugs/reset-forks-the-map.md)
- [The manual's procedure for two lost machines never restored service](bugs/reset-procedure.md)
- [With 65,536 shards, a start could outlast its timeout](bugs/restart-requests-flood.md)
- [A restore over a slow link failed for a third of its databases](bugs/restore-on-slow-link.md)
- [An `execute` was durable with only some of its writes](bugs/rollback-behind-open-write.md)
- [A running node of a second founding replaced or deleted the first founding's data](bugs/running-second-founding.md)
- [A valid database could not be opened again](bugs/schema-before-setup.md)
- [The scrub exceeded its rate on a large database](bugs/scrub-rate.md)
- [A disk of another founding was mixed with the current history](bugs/second-founding.md)
- [Short send queues dropped a database's window, and had no bound on their sum](bugs/send-queue-limits.md)
- [`set-address` overwrote a custom `listen`, and lost a concurrent update](bugs/set-address-files.md)
- [The shell differed from `sqlite3` in unlisted ways](bugs/shell-differences.md)
- [The shell failed at random if its input ended in a transaction](bugs/shell-exit-in-transaction.md)
- [The shell printed the rows of a failed transaction](bugs/shell-failed-release.md)
- [Compaction declared a database damaged after it shrank and grew](bugs/shrink-and-regrow.md)
- [A reused incarnation number made a node misjudge its disk's history](bugs/simulated-false-histories.md)
- [A node with a slow fsync never completed a copy](bugs/slow-node-completes-no-copy.md)
- [With the first name server down, no connection succeeded](bugs/slow-resolver.md)
- [Databases of just over 1 MiB were fetched again without end](bugs/small-databases-refetched.md)
- [A copied reserve held no space](bugs/sparse-reserve.md)
- [A build with `SQLITE_DEBUG` failed an assertion](bugs/sqlite-debug-journal.md)
- [A renewed certificate is reported with its old expiry, and a stalled log blocks handshakes](bugs/stale-certificate-expiry.md)
- [A call began with a stale schema or virtual table](bugs/stale-schema.md)
- [One failed read left a node with a disk error for ever](bugs/sticky-read-error.md)
- [`status` and `declare-intact` reported success while databases were unavailable](bugs/success-while-unavailable.md)
- [Superseded pages filled disks on which the databases fit](bugs/superseded-pages-fill-the-disk.md)
- [After one limit on threads, a host never connected again](bugs/thread-limit.md)
- [Generations stop while they wait in the host's own queues](bugs/timeouts-in-own-queues.md)
- [Logs from before an accepted loss were mixed with the history after it](bugs/two-histories.md)
- [With a slow cache disk, fetched pages were outside every memory limit](bugs/unbounded-read-ahead.md)
- [Damage to one copy of a root or of the catalog was not counted](bugs/uncounted-damage.md)
- [Pages that `ROLLBACK TO` undid counted towards a commit's size](bugs/undone-pages.md)
- [Unused WAL segments blocked a recovery, and exceeded their bound](bugs/unused-wal-segments.md)
- [A node that was upgraded just after `accept-loss` took its disk for another history](bugs/upgrade-after-acceptance.md)
- [A write after a handled rollback said only "constraint failed"](bugs/write-after-rollback-message.md)
