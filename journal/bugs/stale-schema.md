# A call began with a stale schema or virtual table

**Found by** the model tester of the `rust` report (finds 5, 10 and 16). The tester of the `nodejs` report found the view (find 16).

**How it showed.** A transaction wrote to an FTS5 table, handled a failed `ALTER TABLE` or `ATTACH`, and searched. The next insert corrupted the stored index. A constraint that was added through
`writable_schema` was not enforced. With SQLite 3.50, an FTS5 option that was rolled back stayed in effect. A cached statement read a view that its own call had replaced.

**Cause.** The authorizer listed the statements after which the schema must be parsed again, and the list was incomplete. The failed statements reset the schema, so that the search connected a second
instance of the table, which got no `xRollback`. SQLite checks the schema only in a statement that opens a table.

**Fix.** The authorizer lists the actions that are known to be harmless. Any other action, any setting, a write to `sqlite_schema` or of an FTS5 option, and any rollback on a private connection with a virtual
table reset the schema and the statements before the next call. After a `DROP VIEW`, the rest of the call compiles each statement again.

**Cost.** Time only: one parse of the schema after such a call. `CREATE VIEW IF NOT EXISTS` in every call now pays it.

**A regression.** The new parse after `PRAGMA defer_foreign_keys = ON` ended a read transaction, at which SQLite clears that flag. The model tester of the `clients2` report found it (find 2). The flags are now restored after a parse.

**Tests.** `host_api/schemas.rs`. That of the option can fail only on an older SQLite, as in `scripts/test-oldest-sqlite.sh`.
