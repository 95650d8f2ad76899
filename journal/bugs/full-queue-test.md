# The test of a full queue failed now and then

**Found by** the model tester of the `history15` report, in 1 of 6 runs of the Node.js tests.

**Cause,** by reading. The test queued 65,537 calls, and assumed that the first starts at once. The scheduler may defer a body, which then counts as queued, so the last call was rightly refused.

**Fix.** `a full queue refuses a call at once, and keeps the earlier ones` waits until the first body runs, and holds it. It still checks the exact limit on both sides.
