# In Node.js, a call that had committed to an attached file was `lost`

**Found by** the model tester of the `node5` report, find 2.

**How it showed.** A call wrote to an attached file, and the generation stopped before its ticket was durable. `getOutcome` said `lost`, the program repeated the call, and the file had the row twice.

**Cause.** The [library's fix](attached-file-commit.md) marks the call's ticket. The package builds its identifiers from the sequence alone.

**Fix.** The response to such a call has its own status. The call's identifiers, and that of the next barrier, get the mark, so `getOutcome` throws `PARTLY_APPLIED`. It costs nothing.

**Test.** `a call that has committed to an attached file is never lost` in `results.test.ts` fails without the fix. The tester's script passes.
