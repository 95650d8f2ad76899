# An open outlasts `open_timeout` behind the host's own close

**Found by** the model testers of the `history` report, find 6, the `host` report, find 10a, and the `rust` report, find 14. In an outage, it took twice the timeout.

**Cause.** The wait for the close and the open each had a whole timeout.

**Fix.** An open or a delete has one deadline. If the close uses it up, the call fails and leaves that flush running.

**Test.** `open_behind_a_close_has_one_timeout`.

The Node.js package waited for its own queued calls first, for `durability_timeout`, and then fenced them. It now has the same deadline: `an open or a delete behind a close that outlasts open_timeout fences nothing` in `results.test.ts`.
