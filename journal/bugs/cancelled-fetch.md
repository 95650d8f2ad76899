# Cancelled calls keep cold rooms cold

**Found by** the model tester of the `host` report, find 4. With a timeout of 500 ms on each `repeatable_transaction`, a host received 1,919 MiB and installed under 150.

**Cause.** The caller's future installed the pages. Once it was dropped, its read was still sent, and the reply was discarded.

**Fix.** A task of the host continues a dropped fetch, and the database's next miss waits for it. Running every fetch in such a task would have added a thread switch to each miss.

**Test.** `pages_of_a_cancelled_call_are_installed`.
