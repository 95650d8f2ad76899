# A killed import leaves its scratch copy

**Found by** [an earlier review](../review.md), and listed as K53: `pagegate-import-*` stayed in `cache_directory` for ever.

**Cause.** Only the importing process removed it.

**Fix.** An import locks its directory before it creates a file there, and first removes every such directory that has a file and no lock.

**Test.** `import_removes_the_scratch_copies_of_dead_processes_only`.
