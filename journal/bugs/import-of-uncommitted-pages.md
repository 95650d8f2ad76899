# An import takes in uncommitted pages

**Found by** [an earlier review](../sqlite-capture.md), and listed as K5. A writer with `journal_mode = MEMORY` or `OFF` had spilled pages into the source, and the import published them.

**Cause.** The import recognized an open transaction only by its journal file.

**Fix.** A spill needs SQLite's exclusive lock, so a source without a journal or a WAL is refused while a connection holds that lock. A later spill changes the modification time, which was already checked.
A writer that died in such a transaction leaves no lock, and a file that SQLite itself takes for committed.

**A variant.** The model tester of the `clients4` report (find 2) showed that an inactive journal, as `PERSIST` leaves one, skipped the check. It now counts as none.

**Cost.** The source of an idle connection in `BEGIN EXCLUSIVE`, or with `locking_mode = EXCLUSIVE`, is refused too. The script of [another bug](import-releases-locks.md) begins such a transaction within
milliseconds of its import, and can now meet that refusal.

**Test.** `source_with_uncommitted_pages_and_no_journal_is_refused`.
