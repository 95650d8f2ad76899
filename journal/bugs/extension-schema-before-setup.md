# The extension parsed the schema before the application's setup

**Found by** the model tester of the `clients9` report (find 2). `f4ccd7a` has it too.

**How it showed.** From SQLite 3.49 on, a connection set `case_sensitive_like` or overrode `lower`, and wrote a table with an index on that function. A local file refuses such a schema. Here the write was durable, and the index lacked the row. `trusted_schema = OFF` did not apply either.

**Cause.** The open ends with a `SELECT`, [so that `pagegate_reopen` compiles after a stop](extension-open-during-commit.md). A recent SQLite parses the schema for it, and checks a schema's functions only then.

**Fix.** The open discards that schema. SQLite still remembers the encoding, which is all that a later `SELECT` without a table needs. An empty schema stays, because SQLite fixes the encoding only at a schema's first row: discarding it too failed `test_reopen_keeps_an_epoch_that_the_uri_did_not_state`.

**Cost.** A program that relied on the unchecked schema gets the error of a local file.

**Test.** `test_schema_is_checked_after_the_setup`, which failed on 3.53.2 and 3.55. The tester's script passes on both.
