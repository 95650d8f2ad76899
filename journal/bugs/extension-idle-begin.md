# A `BEGIN IMMEDIATE` that wrote nothing counted as a lost write

**Found by** the model tester of the `extension5` report (find 4), in the fix of [the kept lock](extension-kept-lock.md).

**How it showed.** A connection with an attached file had only read in such a transaction when its generation was replaced. `pagegate_ticket()` then failed for the life of the process.

**Cause.** The attached file could have suspended the `BEGIN`, so the transaction was provisional, and every open provisional transaction counted as a lost result.

**Fix.** It counts only once an attached file has returned `SQLITE_BUSY`, or an autocommit write has changed a page under it. Such a change fails if the generation has stopped by then.

**Cost.** A `BEGIN IMMEDIATE` that had to wait for an attached file still counts until its first write.

**Test.** `test_begin_immediate_counts_as_lost_only_if_it_is_suspended`.
