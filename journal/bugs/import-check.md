# An import refuses intact backups, and accepts a corrupt one

**Found by** the model testers of the `operator` report, find 3, and the `rust` report, find 7. A backup with a REAL in an FTS5 table, or with a partial FTS4 index, was
"truncated or corrupt". A file with an overwritten leaf was accepted if a generated column called `floor`.

**Cause.** Every row of `quick_check` counted as damage, also those about values, which depend on the SQLite that wrote them. If the check did not compile, a
scan of `dbstat` replaced it, which finds only pages that cannot be decoded.

**Fix.** Only reports about the structure count, and no virtual table is consulted. If the schema needs the application's definitions, an uncommitted transaction
declares each b-tree as a table of one column, and the same check runs on those. Registering the library's functions, as suggested, would have left the application's own.
That also admits a schema that parses only with the application's overload of a built-in function.

**A regression.** The model tester of the `operator2` report (finds 3 and 5) showed that the key order of a `WITHOUT ROWID` table had become a report about values, and that applying a WAL still parsed the schema.
The check now reads every report and counts that one, unless a column of the key has a collation. Exempting every table that names one was too wide, as the model tester of the `core3` report (find 5) showed.

**Cost.** A flipped bit that violates `NOT NULL` or a full-text index is no longer found. Without the schema, the entries of an index are not counted, nor the keys of such a table compared.

**Tests.** `intact_file_is_accepted_and_any_overwritten_leaf_is_found_with_each_schema` and `damaged_schema_text_is_found`. Both scripts pass.
