# No connection state outlives a call

## Problem

A closure could do anything to its connection: set a pragma, define a function, create a temporary table, attach a file. The database then kept that connection. When a later
call failed, the library had to undo what SQLite cannot undo, or stop the generation. `ConnectionState` had 39 fields to decide which, and more than 30 of the journal's bug files are
cases that it had decided wrongly. Four were still open: a refused `VACUUM` script could stop the generation, a failed setup had already fenced the owner, a cached statement kept a
replaced function, and a script beside an attached WAL file stopped without a reason.

## Design

One invariant replaces the cases: **any connection can be closed after any call, and nobody can notice.** A call that may have left state is checked at its end. It fails if it
relies on that state, and its connection is closed either way. Nothing is ever restored.

| Question | Chosen | Rejected |
|---|---|---|
| How is a setup declared? | The closure stays, and runs before the connection has a database: the file reads as empty, and the authorizer denies reads and writes. Validation is then the same code as configuration, and existing setups compile unchanged. | A builder with a method for each kind of definition. It would forward a dozen generic signatures that differ between rusqlite 0.37 and 0.44, and still need an escape for modules and extensions. |
| What happens to a pragma that a call leaves? | The call fails. | Resetting it silently. After a lone `PRAGMA foreign_keys = OFF`, the next call's table rebuild would delete every child row. |
| And one without any effect, such as `synchronous` or `journal_mode = WAL`? | Accepted, because most programs start with them | |
| An unknown pragma with a value? | Denied, since a later SQLite may give it state | |
| `page_size`, `auto_vacuum`, `encoding` | The call fails unless the file has the value at its end. SQLite does not report a pending value, so the argument is compared with the header. | |
| Keep a connection whose pragmas were restored? | No. Such a call has already made SQLite compile every statement again. | A third state between "reusable" and "closed" |
| `ATTACH` | A literal read-only URI, in a setup or for the length of a call | Opening every local file read-only in the VFS, which `vfs=unix` and `:memory:` bypass |
| The library's own `like` | Deleted. It guarded against a bug of SQLite that another connection of the process can trigger (`case_sensitive_like` beside a running statement), and caused three wrong answers. | |
| The shell | A *session*: one connection that keeps its state. If a failed call has to close it, later statements fail. | |

The hooks are still probed once, after the setup, because rusqlite 0.37 lets a `&Connection` replace them.

## An open takes a pooled connection

The pool's key needs the schema's rows, which needed a connection, so every open created and parsed one. The header and the setup are known without SQL, and select the pool that a similar
database joined last. Its connection hashes `sqlite_schema`, whose root is page 1 in any schema, and only after a match the statistics and the options of virtual tables. After a mismatch the
connection parses the new schema and changes pools, which still saves its creation.

## What the tests found

The differential test needed one concession. The check follows SQLite's `COMMIT`, in which FTS5 changes rows, so `total_changes()` after a call that fails the check is higher than after a rollback.
A setup that ignores the error "no such table" is not detected: SQLite reports it before it calls the authorizer.
