# Reviews of the code outside the simulation

The simulation and the model check cover `replication` and the store's core. Two reviews, by models that had not written the code,
read what surrounds them: the node's server and disk access, the host library, import and export, the controller, the command line
and the ticket paths of both bindings. The second also checked the dependencies' contracts and every caveat in the manual.

## Bugs

Each test failed without its fix.

| Bug | Fix | Test |
|---|---|---|
| An export could contain a commit that one replica held and that the next open dropped. | [See below](#an-export-ends-at-a-durable-head). | `export_omits_a_commit_that_only_one_replica_holds`, and the deliberate bug `ExportUnconfirmedTail` |
| After `BEGIN; ...; COMMIT` failed halfway in `execute_blocking`, later writes joined the open transaction, their `durable()` succeeded, and `close` rolled them back. | The ticket of a call that leaves a write transaction open fails, as in the extension. | Replaced: such a call now [fails](bugs/failed-call-state.md). |
| In Node.js, `db.ticket()` behind a call that waited for a page or for backlog resolved before that call had run. | The ticket takes its sequence once the earlier calls have ended. | "a ticket covers the earlier calls that are still waiting" |
| `pagegate_reopen(name)` dropped the epoch of the URI, so a previous owner could fence the scheduler's choice. | The epoch of the stopped generation is the default. | `test_reopen_keeps_the_scheduler_epoch` |
| Once the extension left SQLite's change counter out of its commits, a repeated `COMMIT` after `SQLITE_BUSY` looked like a rollback. It blocked in phase two for 5.9 s of a stall, with a busy timeout of 0.1 s. | The extension's own size query no longer counts as a sign of a rollback. | `test_repeated_commit_is_refused_again` |
| An import closed its source file, which released the POSIX locks of the application's own connection to it. Another process could then delete that database's WAL. | The descriptor stays open while the process has another for that file, as in SQLite. | `import_keeps_the_locks_of_a_connection_in_this_process` |
| An import copied a database with a WAL into a world-readable directory under `/var/tmp`: `tempfile` makes files private, but not directories. | Mode 0700. | `scratch_copy_of_an_import_is_private` |
| An import waited for backlog space without a timeout, and busy databases queued behind it. | `Refused` after `durability_timeout`. | `import_is_refused_when_the_backlog_stays_full` |
| `export --recursive` and `import` skipped a database named `._a` beside `a`, with exit status 0. | The export escapes that dot. | `directory_round_trip_keeps_a_name_that_resembles_file_attributes` |
| The send queues to one node may hold 1/8 of the host's backlog, and nothing bounded their sum below the 7/8 at which busy databases stop. Seven slow nodes could block every commit above a database's quiet share, although each shard had a healthy quorum. It was reproduced on the budget alone, not on a cluster. | Long queues stop once all queues hold half of the limit. | `send_queues_of_many_slow_nodes_leave_space_for_a_large_commit` |
| After a COMMIT was refused for backlog, the interactive shell printed that transaction's rows with the next result. | It reads the transaction's state after the library's rollback. | `interactive_shell_discards_the_rows_of_a_refused_commit` |

Four smaller fixes had no failing test first:

- A node fsynced only the parent of a new data directory, and `cluster init` not even that. `strace` now shows an fsync of every ancestor.
- `add-node` and `remove-node` dropped the comments of `cluster.toml`, and replaced a symbolic link to it.
- In a script with CR alone as its line ending, a `--` comment hid the rest, and `pagegate sql` exited with 0. It is now an error. Of 51
  respellings of a script and of `cluster.toml` (encodings, line endings, case, spacing), this was the only one that was misread.
- The end of a bulk connection was not reported to the client, so an open could wait 3 s for its hot pages.

## An export ends at a durable head

The better log of a quorum has every resolved ticket, but its tail may be on one replica. The manual said so; a copy that leaves the
system should not need that caveat.

| Option | Result |
|---|---|
| Export up to the index that a host declared durable | Omits resolved tickets: the declaration lags by a round trip, or for ever if the host dies. |
| Open the database first | Exact, but fences the owner. |
| **Query until a head is both durable and no lower than the best head of some quorum** | A reply without a later promise equals an acknowledgement, so the lower of two such heads is durable. A busy database may need a second query, 100 ms later. |

The cost: if the owner died before it declared its last commit, *and* a later open died between its promises and its start record,
nothing but another open can decide that commit, and the export failed with that reason ([since fixed](export.md)). In 20,000 seeds, whose hosts crash during opens
all the time, 178,900 copies were verified and 2,257 exports ended that way. `list` and `status` keep the old rule, because they must
answer in exactly those situations.

## Assumptions

| Dependency | Assumption | Found in |
|---|---|---|
| SQLite 3.55 | `SQLITE_FCNTL_SYNC` is sent with `synchronous=OFF` too, and by a rollback. `COMMIT_PHASETWO` is sent only by a commit, after the truncation. Only `IOERR` and `FULL` from it drop the cache. | `sqlite3PagerSync`, `pager_end_transaction`, `pager_error` |
| | An error of phase two is ignored in a commit with a super-journal. That commit is refused at `SYNC`. | `sqlite3BtreeCommitPhaseTwo` |
| fsync, rename | File, rename, directory, in that order; a new WAL segment or image is followed by a directory fsync before anything counts on it. A failed fsync ends the node, and recovery writes the last frame again. | `strace`, and the simulated disk |
| `rustls` 0.23.49 | It replaces the keys of a long-lived connection before AES-GCM's limit of 2^24 records. `tokio-rustls` needs a flush after each write, which `write_frame` does. | `request_key_update_for`, `tokio-rustls/src/lib.rs` |
| `openraft` 0.10.2 | Writes are serialized, a vote is durable on return, and a state machine that is durable at `apply` needs no `save_committed`. | `RaftLogStorage`, `RaftStateMachine` |
| | A former leader that restarts campaigns in a higher term, so one with an old disk cannot reuse an entry's id. | `Engine::startup` |
| | The network should apply `RPCOption::soft_ttl`. **It does not**: every call has 5 s. A lost heartbeat can cost an election, and nothing else. | `RaftNetworkV2` |

Voter recovery rested on argument and unit tests. `controller/src/simulation_tests.rs` now runs whole controllers on a simulated network
and clock, with crashes, partitions and disk rollbacks. 1,320 seeds with 247,985 maps had one history. Two deliberate defects failed it on
each of six ranges of seeds: no recovery within 4 seeds, and recovery from a majority, the rejected option of
[the controller's design](controller.md), within 15.

## Structure

- Written once now: atomic file replacement (`crates/fs`, and `disk::replace_file` under the simulated disk), the checksummed file
  envelope, SQLite's header, the assembly of an export (the simulation had its own copy, and so did not test the library's), and the
  choice of an open's mode.
- Split: export from its target file, quorum queries from the catalog, idle trimming from page prefetch, configuration editing from the
  cluster directory, and the controller's connection pool from its peers.
- No dependency points from a lower crate to a higher one, and a search for repeated blocks of six lines found no other product logic.

## As a new user

Each is one run, on a machine with other load.

| From a fresh clone | Cores | Result |
|---|--:|---|
| The README's demo, with its release build | 6 | Passes; 5 min 33 s, nearly all of it compilation |
| `scripts/test.sh`, with its builds | 6 | Passes; 31 min, of which 16 were compilation |
| The demo, already built (`c5a5a6c`) | 2 | Passes; 14 s |
| `scripts/test.sh`, already built (`c5a5a6c`) | 2 | Passes; 21 min 29 s, with 407 Rust, 40 Node.js and 101 Python tests and the chaos run |
| `cargo install` from git, and the README's example in a new crate | 10 | Passes |

Seven of those 16 minutes compiled the dependencies three more times, because each binding's script selected other Cargo features.
`scripts/test.sh` now builds once. A passing run also ended with "Durability is violated", from the check that the checker works; it now
says what it checked. A build from nothing on two cores was not timed.

## Known limits

- Short send queues may hold 1/48 of the limit for each node, and have no bound on their sum below the limit. With 42
  or more slow nodes, above a zone of a 100-node cluster, they alone reach the limit of busy databases.
- An open whose read of hot pages was dropped by a full send queue waited 3 s for it. That has ended: `an_open_whose_hot_read_is_lost_does_not_wait_for_its_attempt_timeout`.
- A host that is killed during an import leaves its private scratch directory, `pagegate-import-*`, in `cache_directory`.
- A seed of the controller's simulation fixes the faults, but not `openraft`'s election timeouts, so a failure may need several runs to repeat.
