# A crash during the conversion from format 1 leaked its batch

**Found by** the model tester of the `operator1` report, find 2.

**How it showed.** After one SIGKILL, a partial segment of 182 MiB stayed, and every later start ran out of space.

**Cause.** Unused files were removed only after the migration had finished.

**Fix.** They are also removed before it continues.

**Cost.** None.

**Test.** `a_start_removes_an_uncommitted_batch_before_it_converts_another`.
