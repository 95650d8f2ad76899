# An `execute` was durable with only some of its writes

**Found by** the model tester of the `rust` report (find 6). A model reviewer of the suggested patch found the variant with a pragma.

**How it showed.** A closure held a writable blob handle, or a running `PRAGMA incremental_vacuum`, and inserted a row that violated a deferred foreign key. Every statement
returned `Ok`, and the call was durable with its earlier debit but without the row.

**Cause.** An open write delays the autocommit until it is closed, which discards the error. The rollback hook noticed that only for a statement with a current row of at least one column.

**Fix.** At a rollback in autocommit mode, a running write without SQL text, or a pragma, also fails the call. Those are the writes that SQLite can suspend without a column.

**Cost.** A closure that handles the error of a writing pragma, after which SQLite rolled back, now fails as a whole.

**Test.** `rollback_behind_an_open_blob_or_pragma_fails_the_call`.
