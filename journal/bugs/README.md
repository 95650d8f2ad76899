# Bugs

Each file has a bug's symptom, cause and fix. [Known issues](../../docs/known-issues.md) lists those that are open.

- [A killed import leaves its scratch copy](abandoned-import-copy.md)
- [`accept-loss` failed although it had worked](accept-loss-beside-owners.md)
- [`accept-loss` failed beside a dead node without shards](accept-loss-needs-unused-node.md)
- [An `accept-loss` for two disks gave up the third](acceptance-covers-survivor.md)
- [`add-node` wrote wrong and incomplete configuration files](add-node-files.md)
- [`add-node` returned too early, or kept another node's file](add-node-results.md)
- [A call that had changed an attached file was reported as not applied](attached-file-commit.md)
- [The simulator counted a node as repaired after a failed commit](audit-after-failed-commit.md)
- [A backup omits a database on a file system that ignores case](backup-merges-names.md)
- [One unavailable shard stops the whole backup](backup-with-unavailable-shard.md)
- [A stored blob passed for a WAL frame header](blob-as-wal-header.md)
- [A stalled log reader stopped tickets and the controller](blocked-log.md)
- [A full or slow cache disk cost intact local pages](cache-disk-regressions.md)
- [A cached statement ignores a redefined function (open)](cached-statement-keeps-function.md)
- [Cancelled calls keep cold rooms cold](cancelled-fetch.md)
- [A VACUUM let the chaos checker excuse a commit that was missing from a burst](chaos-burst-after-vacuum.md)
- [The chaos clients accepted more errors than the cases that justified them](chaos-clients-accept-too-much.md)
- [The chaos run destroyed the only node that a starting host knew](chaos-obsolete-seeds.md)
- [The chunks of a large commit exceed the bound on memory (open)](chunks-in-memory.md)
- [A catalog dropped a log before the WAL had the map that removes it](commit-removes-log-early.md)
- [One stall collapses a host that confirms its ownership](confirmation-collapse.md)
- [The controller never replaced or removed a node](controller-makes-no-progress.md)
- [Copies between nodes timed out and started again for ever](copies-start-again.md)
- [A node whose copies timed out reported complete replicas](copy-timeouts-clear-lag.md)
- [A cursor that outlives its connection commits a row without its words (open)](cursor-outlives-close.md)
- [A damaged inode ended the node at every start](damaged-inodes.md)
- [The benchmark's deploy test lost its warm-up](deploy-test-warmup.md)
- [Checkpoints failed with a low limit of descriptors](descriptor-limit.md)
- [A drain omits a database that lost a commit](drain-omits-loss.md)
- [A node forgot a copy that did not fit, and reported itself complete](dropped-copy-is-forgotten.md)
- [`PRAGMA empty_result_callbacks` crashed the host](empty-result-callbacks.md)
- [`PRAGMA encoding` corrupted a database whose tables were all dropped](encoding-after-last-table.md)
- [An encrypted database was stored unreadable](encrypted-header.md)
- [`set-address` refuses addresses that the nodes have exchanged](exchanged-addresses.md)
- [An export damages, or is hidden from, a program that has its target open](export-target-in-use.md)
- [An export widens the access to a file with an ACL](export-widens-access.md)
- [A blob write beside a cursor was rolled back, and its ticket resolved](extension-blob-under-kept-lock.md)
- [Three build options of SQLite broke the extension](extension-build-options.md)
- [A `CHECK` constraint could fence any database](extension-check-constraint.md)
- [Concurrent opens timed out one after another](extension-concurrent-opens.md)
- [A debug build of SQLite aborted with `journal_mode = MEMORY`](extension-debug-assertion.md)
- [Exit handlers panicked, and host threads took the program's signals](extension-exit-and-signals.md)
- [The extension trusted SQLite to report a failed read](extension-failed-reads.md)
- [An R*Tree write that reported `SQLITE_FULL` stopped the generation](extension-full-rtree.md)
- [A `BEGIN IMMEDIATE` that wrote nothing counted as a lost write](extension-idle-begin.md)
- [`PRAGMA incremental_vacuum` beside a reader stopped the generation](extension-incremental-vacuum.md)
- [A schema change behind an open `PRAGMA journal_mode` was lost with a durable ticket](extension-journal-mode-cursor.md)
- [A write behind a kept lock got a ticket after its rollback](extension-kept-lock.md)
- [The application's `like` was ignored](extension-like-override.md)
- [An open failed, or got the wrong page size, during a commit](extension-open-during-commit.md)
- [A reported constraint error under a kept lock stopped the generation](extension-recompiled-write.md)
- [A refused backup stored a malformed database](extension-refused-backup.md)
- [A repeated `RELEASE` succeeded without its rows](extension-repeated-release.md)
- [A replaced link to `cluster.toml` started a second host](extension-replaced-link.md)
- [The extension parsed the schema before the application's setup](extension-schema-before-setup.md)
- [`sqlite3_serialize` returned zeros for a page](extension-serialize.md)
- [A stopped connection served stale reads beside a cursor](extension-stale-cursor.md)
- [A statement rollback undid other statements' writes, and their ticket resolved](extension-statement-rollback.md)
- [A failed call left state in its connection](failed-call-state.md)
- [A failing write of the root left two catalogs each second](failed-root-write.md)
- [An open that its setup fails has taken effect (open)](failed-setup-fences.md)
- [Faults at the first start made an intact disk look foreign](first-start-markers.md)
- [Forked workers own one database at once](forked-workers-share-nonces.md)
- [The test of a full queue failed now and then](full-queue-test.md)
- [The trading game let anybody act as a player, and refused ordinary names](game-input.md)
- [The trading game hid a paused host and lost nodes, and its launcher did not stop](game-processes.md)
- [A tap in the trading game bought another offer](game-wrong-offer.md)
- [A node admitted more handshakes than it could compute, and queued few connections](handshake-storm.md)
- [A closure's `like` was ignored](hidden-like-override.md)
- [An application's math function was ignored](hidden-math-override.md)
- [A hung cache disk blocked calls and `drain`](hung-cache-disk.md)
- [An idle host missed `set-address`](idle-host-misses-moves.md)
- [After a restart of the nodes, a move did not stop an idle owner](idle-owner-not-registered.md)
- [SQLite ignored a failed page read](ignored-page-miss.md)
- [An import refuses intact backups, and accepts a corrupt one](import-check.md)
- [An import takes in uncommitted pages](import-of-uncommitted-pages.md)
- [An import releases the application's lock on its source, and leaks descriptors](import-releases-locks.md)
- [Deletes freed nothing once the inodes were used up](inode-deadlock.md)
- [A crash during the conversion from format 1 leaked its batch](interrupted-conversion.md)
- [An interrupted import keeps its space](interrupted-import-keeps-space.md)
- [A large backup cannot be restored with the settings that wrote it](large-backup-refused.md)
- [A late announcement of a missing mount excluded the intact disk](late-announcement.md)
- [A disk that was mounted while its node started was erased](late-mount.md)
- [`list` omitted a database whose delete had failed](list-omits-undeleted.md)
- [A backup at the root of a volume met `lost+found`](lost-and-found.md)
- [A barrier was `Lost` although some of its calls survived](lost-barrier.md)
- [A lost write of the cache disk becomes a durable lost update](lost-cache-write.md)
- [Errors in the manual](manual-errors.md)
- [A node's own merges made it refuse commits](merges-refuse-commits.md)
- [Missing mounts formed an empty shard, and restored disks stayed lost](missing-mounts.md)
- [In Node.js, a call that had committed to an attached file was `lost`](node-attached-file-outcome.md)
- [Synchronous bodies on a cold room never stopped the generation](node-cold-synchronous-body.md)
- [A ticket passed a call whose error `Promise.all` had discarded](node-discarded-calls.md)
- [A Node.js drain left an open running, and forgot a later loss](node-drain.md)
- [The Node.js event loop waited for the store](node-event-loop-waits.md)
- [A body's error counted as handled when it was lost, and as lost when it was handled](node-handled-errors.md)
- [`openOrCreate` ignored an epoch](node-ignored-options.md)
- [A lone surrogate was replaced, so two names opened one database](node-lone-surrogate.md)
- [A gate sent the messages of a body that was rolled back](node-message-origins.md)
- [A message was attributed to the wrong body or savepoint](node-message-positions.md)
- [Outside code with a body's `tx` sends a message for a rolled-back write](node-outside-statements.md)
- [A synchronous body committed without its helper's write](node-pending-promise.md)
- [A node's readiness followed another's failure, and an alert missed a partition](node-probes.md)
- [The graph of a body's promises misjudged errors, and retained results](node-promise-graph.md)
- [Node.js queues had no bound for the host, and did not yield](node-queues.md)
- [A message from a socket's own `send` overtook durable ones](node-reentrant-send.md)
- [A body committed although a timeout or `Promise.allSettled` had discarded its error](node-rejection-paths.md)
- [A Node.js savepoint that threw kept its write](node-savepoint-level.md)
- [`ROLLBACK TO` withdrew the wrong messages](node-sql-savepoint-messages.md)
- [On Node.js 20, a stack overflow ended the process](node-stack-overflow.md)
- [A cached Node.js statement read a view that its body had replaced](node-stale-view.md)
- [A call survived behind one that a stop had rejected (an error of the checker)](node-stop-replaces-timeout.md)
- [An error that passed through `p-map` rolled a correct body back, or was lost](node-task-runners.md)
- [In a terminated worker, `confirmOwnership()` always succeeded](node-terminated-worker.md)
- [Two instances of the Node.js package wrote to each other's databases](node-two-instances.md)
- [A statement after a move or a timeout ended the process](node-unawaited-statement.md)
- [Tickets and gates passed a call whose failure nothing handled](node-unhandled-calls.md)
- [After a `vm` timeout, each batch got the result of the one before it](node-vm-timeout-in-package.md)
- [Code that a rolled-back body had woken sent its message](node-woken-code.md)
- [`process.exit()` did not warn of a worker's commits](node-worker-exit.md)
- [An open that failed with `NotFound` fenced the creator](not-found-fences-creator.md)
- [A process that starts with an old file never reaches a moved node](old-file-overrides-address.md)
- [No script ran the suites on the oldest SQLite](oldest-sqlite-untested.md)
- [An open outlasts `open_timeout` behind the host's own close](open-behind-close.md)
- [One node that its peers could not copy from blocked opens and exports](open-beside-isolated-node.md)
- [Three mismatches with the contract of `openraft`](openraft-contract.md)
- [Orphaned files kept a recovery from finishing](orphans-fill-the-disk.md)
- [A ticket's outcome expired too early](outcome-expires-early.md)
- [A paced merge stopped the checkpoints, and so all tickets](paced-merge-stops-checkpoints.md)
- [After a short stall, the polls of prefetches requested their changes again and again](polls-time-out-together.md)
- [Node.js `pragmas` turned connection sharing off](pragma-list-ends-sharing.md)
- [Prefetches saturated the link after a pause, outlasted their timeout, and returned without pages](prefetch-collapse.md)
- [A prefetch takes its host's pause for a node's silence](prefetch-counts-own-pause.md)
- [One node on a slow link delayed all prefetches](prefetch-on-slow-node.md)
- [An open discards its prefetched copy](prefetched-copy-discarded.md)
- [`repeatable_transaction` fetched a whole database, or blocked its thread](private-connection-fetches-everything.md)
- [Queries counted no quorum of an earlier configuration epoch](query-ignores-earlier-epoch.md)
- [A queued barrier succeeded over a failed write](queued-barrier.md)
- [`wait-ready` succeeded while a replica lacked closed databases](ready-while-lagging.md)
- [A rejected import is wrong, or fences the owner](rejected-import.md)
- [An open that fails as "not applied" creates the database or raises its epoch](rejected-open.md)
- [Three tests were relaxed without a record](relaxed-test-limits.md)
- [A renewal took a credential away from its readers](renewal-resets-mode.md)
- [The replacement of one dead node filled the other disks](repair-fills-disks.md)
- [A repeated import fails for a database that it has stored](repeated-import-exists.md)
- [Hooks were replaced without an error](replaced-hooks.md)
- [A replacement fenced the room that had opened it](replacement-fences-next-owner.md)
- [A nearly full node used up its reserve, and deletes then failed](reserve-is-used-up.md)
- [A reset or a sole voter started a second history of maps](reset-forks-the-map.md)
- [The manual's procedure for two lost machines never restored service](reset-procedure.md)
- [With 65,536 shards, a start could outlast its timeout](restart-requests-flood.md)
- [A restore over a slow link failed for a third of its databases](restore-on-slow-link.md)
- [An `execute` was durable with only some of its writes](rollback-behind-open-write.md)
- [A running node of a second founding replaced or deleted the first founding's data](running-second-founding.md)
- [A valid database could not be opened again](schema-before-setup.md)
- [The scrub exceeded its rate on a large database](scrub-rate.md)
- [A disk of another founding was mixed with the current history](second-founding.md)
- [Short send queues dropped a database's window, and had no bound on their sum](send-queue-limits.md)
- [`set-address` overwrote a custom `listen`, and lost a concurrent update](set-address-files.md)
- [The shell differed from `sqlite3` in unlisted ways](shell-differences.md)
- [The shell failed at random if its input ended in a transaction](shell-exit-in-transaction.md)
- [The shell printed the rows of a failed transaction](shell-failed-release.md)
- [Compaction declared a database damaged after it shrank and grew](shrink-and-regrow.md)
- [A reused incarnation number made a node misjudge its disk's history](simulated-false-histories.md)
- [A node with a slow fsync never completed a copy](slow-node-completes-no-copy.md)
- [With the first name server down, no connection succeeded](slow-resolver.md)
- [Databases of just over 1 MiB were fetched again without end](small-databases-refetched.md)
- [A copied reserve held no space](sparse-reserve.md)
- [A build with `SQLITE_DEBUG` failed an assertion](sqlite-debug-journal.md)
- [A renewed certificate is reported with its old expiry, and a stalled log blocks handshakes](stale-certificate-expiry.md)
- [A call began with a stale schema or virtual table](stale-schema.md)
- [One failed read left a node with a disk error for ever](sticky-read-error.md)
- [`status` and `declare-intact` reported success while databases were unavailable](success-while-unavailable.md)
- [Superseded pages filled disks on which the databases fit](superseded-pages-fill-the-disk.md)
- [After one limit on threads, a host never connected again](thread-limit.md)
- [Generations stop while they wait in the host's own queues](timeouts-in-own-queues.md)
- [Logs from before an accepted loss were mixed with the history after it](two-histories.md)
- [With a slow cache disk, fetched pages were outside every memory limit](unbounded-read-ahead.md)
- [Damage to one copy of a root or of the catalog was not counted](uncounted-damage.md)
- [Pages that `ROLLBACK TO` undid counted towards a commit's size](undone-pages.md)
- [A cache disk that could not be read was filled again at each miss](unreadable-cache-disk.md)
- [Unused WAL segments blocked a recovery, and exceeded their bound](unused-wal-segments.md)
- [A node that was upgraded just after `accept-loss` took its disk for another history](upgrade-after-acceptance.md)
- [A write after a handled rollback said only "constraint failed"](write-after-rollback-message.md)
