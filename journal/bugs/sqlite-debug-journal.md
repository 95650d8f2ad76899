# A build with `SQLITE_DEBUG` failed an assertion

**Found by** the eleventh model review of false results.

**How it showed.** The first write aborted the process in `writeJournalHdr`.

**Cause.** To save allocations, the library opens the rollback journal as a file of its own. With `journal_mode = MEMORY`, such a build asserts that the journal is SQLite's.

**Fix.** If SQLite reports the option `DEBUG`, the library leaves the journal to SQLite. Other builds are unchanged.

**Test.** The second part of `scripts/test-oldest-sqlite.sh` runs four modules of `host_api` on such a build.
