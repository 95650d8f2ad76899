# A blob write beside a cursor was rolled back, and its ticket resolved

**Found by** the model tester of the `clients5` report (find 4), in the fix of [the kept lock](extension-kept-lock.md).

**How it showed.** Python wrote a blob in autocommit mode, beside a read cursor or with an attached file. A reader or a full backlog refused the commit at the handle's close, the driver ignored that, and the ticket resolved with the old bytes.

**Cause.** A provisional transaction is classified again at its first page change, which was assumed to happen inside a step. A blob handle writes after its step has returned, so its counters never moved again, and it seemed to be in its first step for ever.

**Fix.** In autocommit mode, a page change while a writable blob handle is open counts as a returned result. Its commit waits for the backlog, and its rollback stops the generation.

**Cost.** None beyond that of a blob write without a cursor.

**Test.** `test_blob_write_under_a_provisional_lock_hides_no_rollback`.
