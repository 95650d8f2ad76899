# Gaps in the tests

Four gaps were measured at `df3ff5b`, with dev builds on an overloaded machine (32 cores, a load average of 100 to 300). None hid a bug of the product.

## Two planted bugs that the random tests had missed

[false-results.md](false-results.md) planted them first. Each was planted again, and run with the default seeds of `sqlite_cases`' two differential tests.

| Planted bug | One database | Databases that share | `random_schemas` |
|---|---|---|---|
| A temporary trigger leaves the connection shared | Missed | Seed 2 | 5 of 5 seeds |
| An undone `execute` does not mark the parsed schema as modified, as planted first | Missed | Missed | Missed |
| An undone `execute` keeps its connection, and marks its parsed schema as current | Missed | Missed | 5 of 5 seeds |

The second row is probably no bug any more: an undone `execute` closes a connection that has no earlier state, and the authorizer asks for a new parse too.
The third row removes those guards. Its first differential run ended in timeouts at the highest load, and is not counted.

`crates/cli/tests/random_schemas.rs` is new. After each call it compiles queries on four databases without running them, and fires their triggers.
Without a planted bug it passed 10 of 10 seeds, each in under 7 s.

**Wrong guess.** Its first version missed the trigger, and the pool's slot for each thread was blamed. The cause was a helper that took a `&Connection`:
a closure that dereferences its `Transaction` makes the connection private, so nothing was shared.

## Fsyncs and power losses

Each fsync of a node was skipped in turn, apart from those of format 1's migration and of the renaming of orphans. The simulator ran its 1,000 fixed seeds. If they
passed, 151 directed scenarios and the store's migration tests followed.

| Skipped fsync | Detected by |
|---|---|
| A frame of the WAL | Seed 1 |
| The directory, after a new segment of the WAL | Seed 13 |
| A copy of the WAL's root | Seed 1 |
| The output of a checkpoint or compaction; the catalog; the directory at a commit; a copy of the store's root (four runs) | Seed 0 |
| `replace_file`: the file | `a_migration_that_ends_at_any_operation_gives_the_same_node`, and the new `replace_file.rs` |
| `replace_file`: the directory | Seed 603, and `replace_file.rs` |
| At a start: the open segment of the WAL | `a_frame_that_a_start_replayed_survives_a_power_loss` |
| At a start: the store's root | `a_migration_that_ends_at_any_operation_gives_the_same_node` |
| The system call `fdatasync` (real nodes) | `a_ticket_waits_for_the_fsync_of_the_wal` |
| The system call `fsync` of the directory (real nodes) | `a_failed_fsync_of_the_directory_after_the_controllers_write_ends_the_node` |
| The directory, after a new copy of the WAL's root | `the_root_of_a_new_wal_survives_a_power_loss` |
| At a start: the WAL's root | `a_root_of_the_wal_that_a_start_has_read_survives_a_power_loss` |
| At a start: the directory | `a_renamed_file_that_a_start_has_found_survives_a_power_loss` |

No seed or scenario detected the last three. Their tests, in `crates/simulation/tests/start_fsyncs.rs`, compare what a call has read or written with the disk's synced state.

Three unchanged nodes then ran on a FUSE file system that keeps, drops or tears each unsynced block and directory change at a power loss. All three lost power
together, aimed at a write, fsync or removal of a checkpoint or compaction. Clients of the extension compared every reopen and export with the states that they had
recorded since their last resolved ticket, and ran `integrity_check` at each reopen. The stack of each write or fsync that the power loss failed gave the phase.

| Nine runs of 200 s | Count |
|---|--:|
| Power losses of all nodes | 169 |
| Those that interrupted a compaction on at least one node | 76 |
| The same for a checkpoint's fold | At least 50 |
| The same for the commit of the catalog and the root | 83 |
| Commits | 84,156 |
| Resolved tickets | 50,275 |
| Verified reopens | 1,458 |
| Verified exports | 439 |
| Lost commits, wrong contents, reports of damage, or nodes that did not recover | 0 |

As a control, nodes that skipped the fsync of a checkpoint's or compaction's output reported damage and lost state after the first power loss.
That file system is not part of CI.

## SQLite 3.40.0

In an early version, every call on a shared connection failed with `TransactionOpen` on exactly that version, and `DROP TABLE IF EXISTS absent` returned another database's row count.
CI has 3.40.1. The first selection of `scripts/test-oldest-sqlite.sh` ran with conda-forge's `libsqlite` 3.40.0 in `LD_LIBRARY_PATH`.

All 38 tests of `sqlite_cases` and all 135 of `host_api` passed, among them `row_counts_belong_to_their_database` and 16 tests of shared connections.
One of them failed at first: it starts the system's `sqlite3` shell, which cannot load that library. It passed once the shell had its own.

## What the chaos run does not check

[guarantees.md](../docs/guarantees.md#what-chaos-runs-do-not-check) names a test for each item. Two had none:

- Rust threads that share a `Database`: `crates/cli/tests/threads.rs`. Only the extension had such a test.
- A real host with a wrong clock: `crates/cli/tests/wrong_clock.rs`. Only the simulator varied an open's counter.

Each passed 11 of 11 runs. No bug was planted for them. The chaos run now receives its Rust bursts through an `OutputGate`, but stores the results by key, so it does not check their order.
