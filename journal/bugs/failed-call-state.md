# A failed call left state in its connection

**Found by** earlier model reviews (temporary tables, a temporary trigger, the page size), and by the model tester of the `rust` report (finds 9, 12 and 15).

**How it showed.** After a failed `execute` or a cancelled commit, a retry was durable without a row that had been staged in a temporary table. A temporary trigger no longer fired,
a later `page_size` was ignored, and flags such as `secure_delete` stayed changed. Undoing `case_sensitive_like` made the schema malformed. One room's barrier quoted another room's error.

**Cause.** The library discarded the main file's pages, and tried to undo a list of nine pragmas from a log of their assignments. Everything else stayed.

**Fix.** The list is now one of what may stay open. After such a failure the connection is closed, so nothing remains. One with earlier state is kept only if the call changed nothing but the
main file, new attachments, which are detached, and eleven flags, whose real values are read when the script begins. Otherwise the generation stops with `ConnectionStateLost`. A commit to an attached file cannot be undone:
it is refused once the script has written the database, and stops the generation if the script fails afterwards. A rolled-back schema change closes a shared connection too,
and databases without a table share none, because the first table fixes the layout even if it is rolled back. Each script begins by clearing the connection's last error.

**Cost.** A failed `execute` opens a new connection. One on a private connection first runs eleven pragmas. A program that continued after such a failure must reopen.

**A first version** stopped the generation for any `ATTACH` or `DETACH`, even one that failed, and for a write that changed no page. The model tester of the `clients2` report found that (find 5).
The stricter checker below found one more, at seed 8: after a temporary object had been rolled back, `BEGIN IMMEDIATE` still counted as a change of `temp`. The library now looks for such objects whenever it parses the schema.
At seed 217 it found that the journal of `temp` stays open once it has spilled to a file, so an empty one now counts as no change.
The model tester of the `clients6` report (finds 2 and 3) found the same for `ATTACH ''`, a `PRAGMA temp.user_version` that outlasted its failed script, and a failed transaction that kept an attachment under a detached name. Those are fixed.

A write lock on an attached file in WAL mode at first counted as a change. `failed_script_stops_only_if_it_has_changed_a_wal_file` shows that it no longer does.

An attached file keeps a commit that precedes the script's failure, and [the call says so](attached-file-commit.md).

**Not built.** Copying `temp` before each script would avoid the stop, at a cost proportional to its size for every statement of the shell.

**Tests.** `host_api/failed_calls.rs`. The differential test's model now also restores `temp` after a failed script. Its checker accepts the new stop only if the last call that ran is a failed script, and the model, running it again, commits a
write to `temp` or sets `case_sensitive_like`. A first version judged by the words of any script in the batch, which the model tester of the `clients2` report found too lax. Also, only stopped or dropped calls may follow it. `refused_commits_leave_no_trace_in_any_journal_or_locking_mode` sets `page_size` in a call before its refused `VACUUM`, and
`refused_change_of_the_page_size_leaves_no_trace` has the script that does both.
