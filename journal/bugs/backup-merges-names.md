# A backup omits a database on a file system that ignores case

**Found by** the model tester of the `operator` report, find 7. On exFAT, `room/Xk3f` and `room/xK3f` became one file, and the command exited with 0.

**Cause.** The export assumed that distinct file names are distinct files.

**Fix.** Before the first write, it creates the directory's existing names and then the new ones as empty files in a temporary subdirectory, and lists that. A name that does not come back
exactly gets the `%%HASH` form. That covers any folding, and refused characters. Comparing lower-case names, as suggested, would have renamed files of existing backups on ext4. Counting
the files afterwards would have come after one backup had overwritten another.

**Cost.** An export with a new database creates and removes one empty file for each name.

**Test.** `names_that_the_file_system_merges_or_refuses_get_distinct_and_stable_files`, on a model of exFAT. The tester's script passes on a real one.
