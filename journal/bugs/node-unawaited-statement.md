# A statement after a move or a timeout ended the process

**Found by** the model tester of the `nodejs` report, find 3.

**How it showed.** A body ran a statement without `await` after its room was fenced. The call's error was handled, but the statement's was an unhandled rejection.

**Cause.** Only the statements that were pending at the stop were rejected silently.

**Fix.** So is each later one whose error the call has reported.

**Test.** `a statement that is not awaited has no effect after a stop or a timeout` in `handled-errors.test.ts` fails on `f4ccd7a`. The tester's script passes.
