# A Node.js drain left an open running, and forgot a later loss

**Found by** the model tester of the `nodejs` report, finds 4 and 5.

**How it showed.** A drained host's open kept retrying, and fenced the next owner when its link returned. After a drain had timed out, the loss of that
commit gave no warning, and the next drain returned no name.

**Cause.** The binding checked for a drain only after the open had succeeded. It also took any `close()` as proof that somebody is told of a loss, including that of a drain which had returned.

**Fix.** A drain drops the futures of the opens and prefetches in flight, as Rust's does, and returns after they have rejected. Only the application's own
`close()`, or a drain that is still waiting, counts as being told.

**Tests.** `drain ends an open and a prefetch that no node answers` and `drain lists a database that lost a commit after an earlier drain timed out` in
`results.test.ts` fail on `f4ccd7a`. Both scripts pass.
