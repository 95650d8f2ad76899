# One unavailable shard stops the whole backup

**Found by** the model tester of the `operator` report, find 14. No file was written, although the manual says that the other databases are.

**Cause.** The export began with `list`, which fails if any shard does.

**Fix.** It exports the shards that answer, names the others, and exits with 1. It then skips the check for files of deleted databases, since it cannot tell those from files of the unavailable shards.

**Test.** `directory_export_writes_the_databases_of_the_available_shards_and_fails`. The tester's script passes.
