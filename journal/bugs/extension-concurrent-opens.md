# Concurrent opens timed out one after another

**Found by** the model tester of the `extension` report (find 12).

**How it showed.** In an outage, eight opens of one name failed after 2, 4, ... 16 s.

**Cause.** Each waited for the name's lock, and then started its own timeout.

**Fix.** A call that waited behind an open or reopen that found the store unavailable returns that error.

**Cost.** A call can fail before its own timeout.

**Tests.** `test_concurrent_opens_share_a_timeout`.
