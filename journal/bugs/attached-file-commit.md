# A call that had changed an attached file was reported as not applied

**Found by** a model review of the fix for [failed calls](failed-call-state.md). The model tester of the `clients4` report had the lead on `ATTACH`.

**How it showed.** A script committed to an attached file and then failed. It reported `RolledBack`, so a retry changed the file twice. By reading, and then by a test, the same held for a call that succeeded
locally before a stop: its result was `NotApplied` if it had written only the file, and its outcome `Lost` otherwise. A refused `transaction` also kept its `ATTACH`, so its retry failed with "already in use".

**Cause.** SQLite commits an attached file at once, and the results described only the main database.

**Fix.** No result of a call that has committed to a file says that nothing was applied. A failure is `FailedAfterFileCommit`, and `durable()` reports `Unknown`. The identifier of the call, and that of its barrier, begin at
commit 0, which always survives, so `get_outcome` answers `PartlyApplied` in place of `Lost`. Every failed call now detaches what it has attached.

**The file keeps the change.** Each way to prevent that is worse:

| Option | Result |
|---|---|
| Refuse every such commit in a script | Refuses the usual `ATTACH; CREATE TABLE other.t AS ...; DETACH`. A `transaction` that writes the file can still meet a stop. |
| Hold the file's writes in the VFS until the call ends | Impossible for a file in WAL mode, whose index is shared memory. |
| Restore a copy of the file | Takes time in proportion to its size, and undoes what another process has committed meanwhile. |

**Cost.** Such a script's own error arrives as text, in `FailedAfterFileCommit` and in the log. Unlike on stock SQLite, a `transaction` that is rolled back loses its `ATTACH`.

**Tests.** In `host_api/failed_calls.rs`: `failed_script_changes_no_attached_file_or_reports_it`, `call_that_has_committed_to_an_attached_file_is_never_lost` and `failed_transaction_keeps_no_attachment`.

## A regression: a write that changed nothing stopped the generation

**Found by** the model tester of the `clients6` report, find 2. A change shows in a file's open journal, but a WAL is always open, so every write lock on such a file counted as a commit.

A script's commit to a file now counts only if SQLite has written a page since the script began (`SQLITE_DBSTATUS_CACHE_WRITE`), which is checked before the next commit and at the end. That counter is the sum over the
current schemas, so after an `ATTACH` or a `DETACH` every such commit counts as before. `SQLITE_FCNTL_DATA_VERSION` was no help, since it also advances at an empty commit, and a WAL hook would replace the automatic checkpoint.

**Test.** `failed_script_stops_only_if_it_has_changed_a_wal_file` replaces the expected failure, and has its case.

A later spill of `main` counted too (the model tester of the `extension10` report, find 9), so the check now also runs when `main` takes its write lock. **Open:** an uncommitted spill of an attached file still counts, because SQLite
reports no lock of such a file. `failed_script_does_not_stop_for_an_uncommitted_spill_to_a_wal_file` is expected to fail.

**The testers' scripts** of `clients6` 2 and 3 (both variants of each), of the lead of `clients4`, of `clients2` 5 and of `node5` 2 pass, in one run each on a development build.

The model tester of the `history11` report (find 3) showed one more needless stop, in 9 of 1,200 random scripts: a spill of `main` that is rolled back before the write that changes nothing. It is open. It, `ATTACH` and `VACUUM INTO` have the expected failures `failed_script_does_not_stop_for_an_unchanged_wal_file_after_*`. After a plain `VACUUM`, the write is refused as one to two databases.
