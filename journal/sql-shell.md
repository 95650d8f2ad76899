# The `sql` shell: when a row may be printed

## Problem

The shell must run piped statements without waiting for tickets, and still print only durable rows. A ticket covers
committed transactions only, so the ticket of a `SELECT` inside an open write transaction does not cover what it read.

## Options for rows read in a write transaction

| Option | Result |
|---|---|
| Gate them on the statement's own ticket | Prints a trade that a crash before `COMMIT` then loses. Rejected. |
| Refuse queries inside a write transaction | Breaks `INSERT ... RETURNING` and ordinary scripts. Rejected. |
| Hold them, and gate them on the ticket of the statement that ends the transaction | Chosen. |

After an explicit `ROLLBACK` the held rows are printed, because the script asked for that outcome. After an error or
the end of input they are discarded, and the exit status is non-zero. The rows of a write that fails midway are
discarded too: `INSERT ... RETURNING` yields its rows before a deferred constraint can fail the commit.

## Splitting the input

`sqlite3_complete` is the authority on where a statement ends, but it rescans from the start, so asking at every
semicolon is quadratic in a long literal. The splitter tracks quotes and comments itself, and asks only at a semicolon
outside of them.

## Measured

200,000 single-row commits, each followed by a `SELECT`, from a file with a 25 ms round trip: 1.87 s, the open and
close included (release build, one run on a shared 32-core AMD EPYC). Waiting for each ticket would take 5,000 s.

## The `sqlite3` shell as the reference

Three scripts that work in `sqlite3` went wrong here. A table rebuild deleted the child rows, because the bundled SQLite is compiled
with foreign keys on. A leading `PRAGMA journal_mode=WAL` aborted the script. A `.dump` with Latin-1 text was refused as not UTF-8.
Instead of three tests there is now a seeded comparison of rows, exit status and final contents, in `sql_differential.rs`.

| Question | Options | Choice |
|---|---|---|
| The unit of a call | One lease for the whole input; one for each statement or transaction | The second. A call is published as one commit when it ends, so the first would print nothing until the input ends. |
| A statement that fails | Roll the call back; commit it | Commit. SQLite has already undone what it does not keep, and `OR FAIL` keeps the earlier rows. |
| `UPDATE ...; SELECT changes();` | Accept 0, since each call starts at 0; replace the SQL function; keep the count | Keep it, with a flag of the private connection. A replacement would be wrong inside triggers. |
| Text that is not UTF-8 | Convert it to a cast of a blob; pass the bytes | Pass them to `sqlite3_prepare_v2`. That also removed the second statement that formatted reals. |
| The ticket of a row in an open read transaction | A new ticket of the database; that of the last call | The second. A new ticket is a barrier, and would wait for the shell's own lease. |

The comparison's only surprise was harmless: `ANALYZE` in the bundled build also creates `sqlite_stat4`.
