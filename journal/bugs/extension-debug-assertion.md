# A debug build of SQLite aborted with `journal_mode = MEMORY`

**Found by** a model developer, by reading, in the fix of [the kept lock](extension-kept-lock.md).

**How it showed.** With SQLite 3.55 and `SQLITE_DEBUG`, a write beside an open cursor failed `sqlite3JournalIsInMemory` in `writeJournalHdr`.

**Cause.** The extension opens the journal early to observe it. In that mode SQLite asserts that the journal is its own.

**Fix.** Such a build's `PRAGMA journal_mode = MEMORY` is declined. A remote database's journal is in memory in every mode.

**Cost.** There the pragma returns the current mode, and without a schema name it does not change attached files.

**Test.** `test_debug_build_of_sqlite_passes_its_assertions`.
