# A statement rollback undid other statements' writes, and their ticket resolved

**Found by** the model tester of the `clients4` report (find 3). A model developer found the other two variants, one with a copy of that tester's fuzzer and one by reading. `f4ccd7a` has all three.

**How it showed.** On SQLite 3.40 and 3.53, a write succeeded, the commit succeeded, the ticket resolved, and the rows were absent. SQLite loses the same rows on a local file, and 3.55 keeps them.

**Cause.** SQLite treats statement journals as a stack, although write statements can overlap. A rollback to the wrong one makes no unlock, returns no error, and reads pages from memory.

| Variant | Trigger | State |
|---|---|---|
| Suspension | A write gets `SQLITE_BUSY` from an attached file after it has opened its journal. Its reset undoes the writes in between. | Fixed, with one gap |
| `BEGIN` | An autocommit `RETURNING` write beside a cursor has a journal. `BEGIN` sets `nStatement` to 0 but leaves the pager's savepoint, so the next statement that fails rolls back to it. | Fixed |
| Two cursors | Two `RETURNING` cursors end in the order in which they began. A write in between leaves a savepoint, with the same effect. | Open |

**Fix.** The rollback cannot be seen, but the first two triggers can, and such a transaction does not commit. The extension observes the locks of attached files (`attached_file.rs`). After a write's `SQLITE_BUSY`, the transaction commits only if that statement has ended or resumed before the counters of changed rows and page accesses moved (`suspension.rs`). A `COMMIT` of rows that a write with a journal returned before the `BEGIN` is refused, which stops the generation.

The model tester of the `clients5` report noted that a shared `memdb` database has locks, although SQLite 3.53 reports no path for it. It now counts as an attached file (`test_reset_after_a_busy_shared_memory_database_hides_no_rollback`, which failed on 3.53.2 and on neither version of CI).

The model tester of the `extension5` report (finds 2 and 3) showed three more mistakes. A read-only blob handle, such as that of R*Tree, counted as a possible writer and failed the retry. A pragma that was compiled earlier moved no counter; the number of such pragmas is now one. A file of another VFS could suspend a write to a temporary table before the first lock of `main`; a write that is already running at that lock now counts as suspended. That rule also refuses an FTS5 write that spills the cache after such an `ATTACH`, as the model tester of the `clients6` report showed (find 1; the expected failure `test_nested_write_that_spills_after_an_attach_commits`). Limiting it to the first locks lost a large write behind a suspended one, as the model tester of the `storage6` report showed (find 2; `test_reset_hides_no_rollback_of_a_write_that_spills`), and was undone.

**Cost.** Before 3.55, a program that resets the busy write and continues its transaction with another statement gets an error at the commit, although it lost nothing. The documentation of `sqlite3_step` asks for a rollback there. So does one that commits at once while FTS has unflushed rows (the expected failure `test_transaction_with_unflushed_words_commits_after_a_reset`). A retry, a rollback and a successful wait of the busy handler work as before. The refusal after `BEGIN` does not depend on whether a statement failed. `SQLITE_SERIALIZE_NOCOPY` returns null for an observed `memdb` database, which SQLite recognizes by its methods.

**Tests.** `tests/test_suspended_writes.py` and `test_failed_statement_after_a_later_begin_hides_no_rollback`. The fuzzer, with more attached files and retries, found no false ticket in 8,649 seeds on 3.40.1 and 7,759 on 3.53.2. Before the fix it found the first variant within 120 seeds. The tester's script did not expect a refused commit. A copy that accepts one still shows the bug on `f4ccd7a`, and passes. Its control, which resets the statement and then writes, is the refused correct program above.

**Still open.** Both have an expected failure before 3.55.

- A file whose URI names another VFS is observed only from the next lock of `main`, and never with `cache=shared`. Refusing every commit with an unobserved file would refuse correct programs, and a `DETACH` would still escape (`test_reset_without_a_lock_of_main_hides_no_rollback`).
- With two cursors, no statement need call the VFS: a page that is already in the journal changes in memory (`test_failed_statement_after_two_returning_cursors_hides_no_rollback`).

**Rejected**, from SQLite's source.

| Option | Why not |
|---|---|
| Return another code than `SQLITE_BUSY`, which ends the statement | It breaks every retry loop, also one that rolls back. |
| `sqlite3_interrupt` at the suspension | It fails the `ROLLBACK` of a driver that does not reset, and every open cursor. |
| Observe the statement journal | It stays in memory up to 64 KiB, and only a process-wide setting before the initialization changes that. |
| Open the statement journal early, as the rollback journal is | Its address is private, it could no longer spill to a file, and a record does not tell whose write it is. Refusing any two open cursors would refuse nested loops, which lose nothing. |
| A virtual table with `xRollbackTo` | It joins a transaction only through a statement of its own, which the application's authorizer, trace and `changes()` would see. It cannot tell which writes were undone either. |

**No bug of pagegate.** On a local file too, SQLite 3.53 crashes at the next step of a suspended statement whose file was detached. The fuzzer omits that. An `ATTACH` that gets `SQLITE_BUSY` beside an open FTS4 write leaves the same malformed index on both.
