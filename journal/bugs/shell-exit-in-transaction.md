# The shell failed at random if its input ended in a transaction

**Found by** the model tester of the `clients2` report (find 6).

**How it showed.** After `BEGIN`, a pragma and a `SELECT`, 24 of 60 runs exited with 1 and "the generation stopped".

**Cause.** The shell dropped its lease. That is a failed call, which stops the generation if it has set a pragma, and the stop raced with the end of the output.

**Fix.** The shell runs `ROLLBACK`, and ends the call normally.

**Cost.** None.

**Tests.** `input_may_end_in_a_transaction_that_set_a_pragma`.
