# An open outlasts `open_timeout` behind the host's own close

**Found by** the model testers of the `history` report, find 6, the `host` report, find 10a, and the `rust` report, find 14. In an outage, it took twice the timeout.

**Cause.** The wait for the close and the open each had a whole timeout.

**Fix.** An open or a delete has one deadline. If the close uses it up, the call fails and leaves that flush running.

**Test.** `open_behind_a_close_has_one_timeout`.

The Node.js package waited for its own queued calls first, for `durability_timeout`, and then fenced them. It now has the same deadline: `an open or a delete behind a close that outlasts open_timeout fences nothing` in `results.test.ts`.

## A flag that was not this bug

The checker of the `history11` report flagged two Node.js opens that took 4.3 s with an `open_timeout` of 2 s. They were among the first requests of their run. That harness times a request from its write to the host
process, which reads none before `Host.connect` has returned, and the faults begin at once. Three reruns of that seed's start, with Node.js hosts that report when they read a request, had seven opens that exceeded the timeout by over 0.5 s.
Each was read 0.6 to 1.1 s after its write, and then ended within 50 ms of the timeout. The original run's records were not kept, so the same cause is inferred for it.
