# A statement rollback undid other statements' writes, and their ticket resolved

**Found by** the model tester of the `clients4` report (find 3). A model developer found the other two variants, one with a copy of that tester's fuzzer and one by reading. `f4ccd7a` has all three.

**How it showed.** On SQLite 3.40 and 3.53, a write succeeded, the commit succeeded, the ticket resolved, and the rows were absent. SQLite loses the same rows on a local file, and 3.55 keeps them.

**Cause.** SQLite treats statement journals as a stack, although write statements can overlap. A rollback to the wrong one makes no unlock, returns no error, and reads pages from memory.

| Variant | Trigger | State |
|---|---|---|
| Suspension | A write gets `SQLITE_BUSY` from an attached file after it has opened its journal. Its reset undoes the writes in between. | Fixed |
| `BEGIN` | An autocommit `RETURNING` write beside a cursor has a journal. `BEGIN` sets `nStatement` to 0 but leaves the pager's savepoint, so the next statement that fails rolls back to it. | Fixed |
| Two cursors | Two `RETURNING` cursors end in the order in which they began. A write in between leaves a savepoint, with the same effect. `ROLLBACK TO` finds it too. | Fixed |

**First fix.** The rollback could not be seen, but the first two triggers could, and such a transaction did not commit. The extension observes the locks of attached files (`attached_file.rs`). After a write's `SQLITE_BUSY`, the transaction commits only if that statement has ended or resumed before the counters of changed rows and page accesses moved. A `COMMIT` of rows that a write with a journal returned before the `BEGIN` is refused, which stops the generation.

The model tester of the `clients5` report noted that a shared `memdb` database has locks, although SQLite 3.53 reports no path for it. It now counts as an attached file (`test_reset_after_a_busy_shared_memory_database_hides_no_rollback`, which failed on 3.53.2 and on neither version of CI).

The model tester of the `extension5` report (finds 2 and 3) showed three more mistakes. A read-only blob handle, such as that of R*Tree, counted as a possible writer and failed the retry. A pragma that was compiled earlier moved no counter; the number of such pragmas is now one. A file of another VFS could suspend a write to a temporary table before the first lock of `main`; a write that is already running at that lock now counts as suspended. That rule also refused an FTS5 write that spills the cache after such an `ATTACH`, as the model tester of the `clients6` report showed (find 1; `test_nested_write_that_spills_after_an_attach_commits`). Limiting it to the first locks lost a large write behind a suspended one, as the model tester of the `storage6` report showed (find 2; `test_reset_hides_no_rollback_of_a_write_that_spills`), and was undone.

That left two cursors open, and files of another VFS with `cache=shared` or attached inside a write transaction. A model developer found two more losses in it: SQLite locks an attached file without a statement when a compilation fails, which looked like the retry, and a suspended autocommit write that resumes after `BEGIN` leaves its savepoint behind.

**Fix** (`overlap.rs`). Before 3.55 the file opens both of SQLite's journals itself, so it sees the first change of each page in each savepoint, and each page that a rollback restores. A transaction does not commit if a page was restored after writes had overlapped. That needs no call of the database file, so it also covers a file that is unobserved or detached before the commit, and it refuses no transaction for an overlap alone. The counters of page accesses and of pragmas are gone.

No API returns the statement journal. `sqlite3PagerOpen` of 3.40.1, 3.46.1 and 3.53.2 places it between the two files whose addresses the API does return, and the extension checks their distance. With another layout, or after a `PRAGMA journal_mode` has closed a journal, it refuses the commit. Later versions use none of this.

The wrong guess was that every rollback reads a journal. FTS keeps words in memory, and the reset discards them without a page. So a commit is also refused if `total_changes` moves between a write's `SQLITE_BUSY` and the first evidence that it has ended or resumed. A new seeded load found that, and that a second busy statement at a reused address was taken for the busy handler's retry. Beside an unobserved file, a suspension is inferred from three running statements, since a virtual table's write accounts for two. With a threshold of two, the script of `clients6` still failed (`test_nested_writes_that_merge_after_an_attach_commit`).

**Second round.** The model tester of the `extension10` report broke that fix. The scripts of these finds now pass before 3.55. That tester also showed that two tests had become weaker, and their row checks and cases were restored.

| Find | Cause | Fix and test |
|---|---|---|
| 1, a loss | After `ROLLBACK TO` an outer savepoint, even one cursor releases the wrong index. | That counts as an overlap. `test_savepoint_that_one_cursor_leaves_hides_no_rollback` |
| 2, a loss, and 4, a refused loop | The fix trusted a cursor whose address had changed a page. A cached statement keeps its address, and a cursor without a journal can change a page unseen. | No cursor is trusted. A leftover savepoint begins at a write beside one, so the commit is refused if such a write is the oldest that a later rollback restores. The same test, and `test_write_in_a_loop_over_a_returning_cursor_commits` |
| 3, every commit refused | With a small `szOsFile`, as of an APSW VFS, journals are larger than the database's file. | The VFS has a minimum size. `test_default_vfs_may_have_small_files` |
| 6, a loss | `SQLITE_BUSY_SNAPSHOT` follows a lock that succeeded. | The release of a WAL's write lock counts as `SQLITE_BUSY`. `test_reset_after_a_stale_snapshot_hides_no_rollback` |
| 7, 811 MiB for a database of 15 | Inside a savepoint, SQLite keeps all records of a statement if it needs one. | The journal continues in a temporary file after 4 MiB. `test_large_statement_journal_is_not_kept_in_memory` |

**Third round.** The model tester of the `extension11` report found three regressions of those fixes.

| Find | Cause | Fix and test |
|---|---|---|
| 1 | A full `TMPDIR` was an I/O error, which rolls back the whole transaction, also with `temp_store = MEMORY` or `SQLITE_TMPDIR`. | The journal uses `SQLITE_TMPDIR`, and returns to memory if a write fails. The fourth round replaced that. |
| 2 | A checkpoint and a commit release a WAL's write lock too, and correct transactions were refused. | Neither counts. `test_released_wal_lock_suspends_nothing` |
| 3, a loss | Every rollback beside an open cursor was trusted, so that a loop could catch a constraint error. | It is trusted only for pages that were journaled beside the same run of that cursor. A reused address can still pass, after the undetected overlap below. `test_failure_beside_a_later_cursor_hides_no_rollback` |

**Fourth round.** The model testers of the `extension10` (find 8) and `extension12` (find 1) reports lost the words of an FTS3 insert, beside an unobserved file and after `sqlite3_wal_checkpoint_v2`. A busy checkpoint also failed a correct commit (`extension12`, find 4). All three had one cause: a suspension was inferred from locks and from the number of running statements, because no API reports it.

The extension now reads it. A statement's private `rc` is `SQLITE_BUSY` exactly while it is suspended, and `iStatement` tells whether it has a journal (`private_fields.rs`). The invariant is that `total_changes` does not move between two calls of the file if a write with a journal was suspended at either. A lock is only an occasion to look, so an unforeseen one cannot end a suspension. The rules for checkpoints, uncertain resumptions and three statements are gone. The affected versions are a closed set. Their sources have the same layout in 3.40.1, 3.46.1 and 3.53.2, and the load checks it on a `:memory:` database.

An unobserved file can still suspend a write between two calls. If that write has a savepoint in `main`, the next change makes a call. Otherwise it writes `temp`, so a transaction that has written a virtual table beside such a file does not commit if it has written `temp` too.

The tests are `test_checkpoint_beside_a_suspended_write_drops_no_words`, `test_busy_checkpoint_suspends_nothing` and `test_reset_beside_an_unobserved_file_drops_no_words`. The seeded load below got FTS3, checkpoints and failed compilations, and found a false ticket in 37 of 2,927 short seeds before this fix, and in none of over 3,300 on each of 3.40.1 and 3.53.2 after it. A first version checked the unobserved file only for the time since the last call, which a checkpoint's lock reset; the load found that in 1 of 3,036.

The model tester of the `extension14` report (find 8) lost the row of an open `INSERT ... RETURNING` into a contentless FTS5 table, because `total_changes` moves only when that cursor ends. The invariant now covers the open cursors' own counts too (`test_reset_beside_a_later_cursor_drops_no_words`).

| Regression | Found by the model tester of | Fix and test |
|---|---|---|
| The statement journal went to a file in spite of `temp_store = MEMORY`, and `RLIMIT_FSIZE` ended the process. | `extension12`, find 3 | The file follows the pragmas `temp_store` and `journal_mode`, and the build's default (`journal_storage.rs`). It does not see a pragma that names another schema. `test_statement_journal_in_memory_exceeds_no_file_limit` |
| With a missing or full `SQLITE_TMPDIR` it took 814 MiB of memory. | `extension12`, find 2 | The VFS opens the file, so the directory and `SQLITE_FULL` are SQLite's own. The return to memory is gone, and its test is a case of the one above. `test_statement_journal_skips_a_missing_directory`, `test_statement_journal_without_space_fails_one_statement` |
| Each journaled page walked all prepared statements: 45 times slower with 5,000 of them. | `clients13`, find 3 | The connection's private counts show that no other write is running. The load finds their offset by their values. No test asserts a speed; the tester's script passes. |

**Cost**, before 3.55.

- A write other than the retry after such an `SQLITE_BUSY` is refused if its pages are already in the journal, or if it goes to a virtual table, although nothing was lost (the expected failure in `test_transaction_continues_after_a_reset`). The documentation of `sqlite3_step` asks for a rollback there.
- Nested `RETURNING` loops lose nothing, but are refused if a partial rollback follows: the order in which cursors close is not visible. The refusal after `BEGIN` does not depend on whether a statement failed.
- A `ROLLBACK TO` beside an open cursor fails the commit, and so does one whose first undone change was made beside a cursor.
- `journal_mode` is declined under any write lock.
- A correct transaction that writes a virtual and a temporary table beside an unobserved file is refused (the expected failure `test_virtual_and_temporary_tables_commit_beside_an_unobserved_file`).
- The extension depends on private fields, and does not load into a build with another layout.
- A journaled page walks the connection's statements if another write is running beside an open cursor or blob handle.
- `SQLITE_SERIALIZE_NOCOPY` returns null for an observed `memdb` database, which SQLite recognizes by its methods.

**Tests.** `tests/test_suspended_writes.py`, `test_failed_statement_after_a_later_begin_hides_no_rollback` and `test_failed_statement_after_two_returning_cursors_hides_no_rollback`. A seeded load, which is not in the repository, checks one transaction of cursors, busy writes, virtual tables and savepoints against a model. It found a false ticket in 341 of 5,350 seeds before this fix, and in none of about 6,000 on each of 3.40.1, 3.46.1 and 3.53.2 after it. The `extension5` report's fuzzer found none in over 2,500 seeds on each. The script of `clients4` did not expect a refused commit. A copy that accepts one still shows the bug on `f4ccd7a`, and passes. So do those of `clients6` (find 1), `storage6` (find 2) and `extension5` (finds 2 to 4).

**Overlaps that change no page.** If the second cursor and the write that leaves the savepoint both change no page of `main`, neither makes a call. Nor does a `ROLLBACK TO` that restores none. The leftover savepoint then causes the same calls as a `SAVEPOINT` statement, so no rule on calls alone could refuse this program and accept every correct one. But such a savepoint is harmless until a page changes, and the pager then has more savepoints than the connection. Each page change and each read now compares those private counts, whatever the cause, and a surplus counts as an overlap. The load finds the three fields by their values under 37 savepoints, which worked on ten versions from 3.40.1 to 3.54.1. Of 4,650 enumerated programs with cursors on a temporary table, 402 lost a write on 3.40.1 before. Now 402 are refused and none loses one, on 3.40.1 and 3.53.2. The tests are the last case of the test with two cursors, and `test_empty_rollback_beside_one_cursor_hides_no_rollback`.

The model tester of the `extension15` report broke that twice. A contentless FTS5 insert before the last cursor's end reads while the counts still agree, and writes only when the failing statement has counted itself (find 3, a loss). A virtual table's read beside another write now also checks that the writes' savepoints are the top of the stack (`test_savepoint_that_a_cursor_leaves_drops_no_words`, which failed on 3.53.2 and on neither version of CI). And with `SQLITE_ENABLE_API_ARMOR`, a closed connection returns no file, so a cursor that outlived it crashed the process (find 2). That now counts as a surplus (`test_write_cursor_outlives_its_connection_with_api_armor`).

**Still open.** A file with `vfs=` that is attached inside the transaction, suspends a write to `temp`, and is detached after an FTS3 insert and the reset, can cause no call at all. The words are then lost on 3.40.1 and 3.53.2 (the last case of `test_reset_beside_an_unobserved_file_drops_no_words`). Only two rules could cover that, and each refuses ordinary programs: no commit of a virtual and a temporary table together, or no `ATTACH` after a virtual table's write, through `SQLITE_LIMIT_ATTACHED`.

**Rejected**, from SQLite's source.

| Option | Why not |
|---|---|
| Return another code than `SQLITE_BUSY`, which ends the statement | It breaks every retry loop, also one that rolls back. |
| `sqlite3_interrupt` at the suspension | It fails the `ROLLBACK` of a driver that does not reset, and every open cursor. |
| Observe the statement journal through `xOpen` | It stays in memory up to 64 KiB, and only a process-wide setting before the initialization changes that. |
| Refuse every `ATTACH` with `vfs=` | The extension gets no call for it, and a `DETACH` hides it from the commit. |
| `sqlite3_trace_v2`, which reports each statement's start | The application's own trace replaces it. Refusing such a connection would break ordinary debugging. |
| A virtual table with `xRollbackTo` | It joins a transaction only through a statement of its own, which the application's authorizer, trace and `changes()` would see. That statement would run inside a call of the pager, where an interrupt rolls the transaction back. |

**No bug of pagegate.** On a local file too, SQLite 3.53 crashes at the next step of a suspended statement whose file was detached. The fuzzer omits that. An `ATTACH` that gets `SQLITE_BUSY` beside an open FTS4 write leaves the same malformed index on both.
