# An open that its setup fails has taken effect (open)

**Found by** the model tester of the `clients13` report, find 5.

**How it showed.** An open with `pragmas: { optimize: 0x10002 }` failed with `CONFIG`, which the manual listed as not applied. It had fenced the owner and raised the epoch. With `create`, it had created the database.

**Cause.** The setup runs on a connection to the database, which needs a generation.

**No order avoids it.** A setup may read the database, and whether `optimize` writes depends on the rows. A trial on an empty database would therefore both refuse correct setups and pass this one, and would repeat the setup's side effects.
A fence cannot be withdrawn. No commit is lost, and an open with a correct setup succeeds in the same epoch. The manuals now say that such an open has taken effect.

**Test.** `open_that_its_setup_fails_fences_nobody` is expected to fail.
