# A renewed certificate is reported with its old expiry, and a stalled log blocks handshakes

**Found by** a run of CI at a load average of 70, in which `renewal_under_load_needs_no_restart` got 1,095 days for 30, and by the model tester of the
`platform` report, find 5: with a stalled log reader, a renewal stopped all new connections.

**Cause.** A caller joined any read of the credential file that was in progress, also one from before the renewal, and waited only 50 ms from that read's
start, which a busy machine exceeds. Which of the two failed that run is not known. The reload also logged while it held the lock that each handshake takes.

**Fix.** A caller waits for a read that began after its call, for up to 1 s from the start of the read in progress. The log line is written last, without a lock.
The failing test is unchanged.

**A side effect.** The model tester of the `operator2` report tried a mount whose reads take 0.9 s. No commit was delayed, but `status` took 2.8 s, because each request blocked a thread of the node's runtime.
After two slow reads in a row no thread waits any more: `no_thread_blocks_for_a_mount_that_is_always_slow`.

**Cost.** When the credential's mount stalls, the callers of its first second wait for the end of that second instead of 50 ms.

**Test.** `expiry_after_a_renewal_does_not_come_from_an_earlier_read`. The tester's script passes.
