# Checks for results that are false

## The problem

The first release passed its differential tests and chaos runs of hundreds of thousands of tickets, and still reported writes that had not happened:
a durable ticket for a statement that a deferred constraint had undone, `Survived` for a rolled-back trade, another result on a shared connection.
The checkers called the API in the one way that works. Every statement was read to its end, no write violated a constraint, every ticket came from its own
call, and the pooled test left out the pragmas that a shared connection ignored.

## The chaos run

A history now also has writes that violate a constraint in a statement or at the commit, abandoned statements, ignored errors, a connection setting, tickets
taken elsewhere, and bursts of queued calls, some dropped and some required. Six promises are new, and each has a mutated history that must violate it.

Runs of 20-25 s on `3c25492`, with the patch in [experiments/false-results](../experiments/false-results). Each cell is violations of cases:

| Promise | Rust alone | All three interfaces | Cause |
|---|---|---|---|
| ReportedViolation | 27 of 241 | Rust 20 of 157 | `query_row` on `RETURNING` hid the failed commit |
| NotAppliedOutcome | 121 of 122 | Rust 90 of 90 | A rollback's identifier named the commits before it |
| ConnectionSetting | 82 of 418 | Rust 15 of 96 | A pooled connection ignored the pragma |
| SingleRun | | Node.js 662 of 3,771 | The body ran again after a page miss |
| Durability | | Extension 10 of 360 | A ticket taken on another thread after a reopen |

No other promise was violated. That release has no queue, so QueueOrder and RequiredCall had no case.

**Bursts on a host that refuses are always required.** A dropped call that is refused leaves a hole that no history records, and the possible states
become all subsets. A required refusal stops the generation, so they stay prefixes.

**A mistake in the driver protocol.** It told the extension's driver to report a refused plain `pagegate_ticket()` as a stop. That refusal belongs to the name,
not to the running generation, so two runs had 8 and 44 false violations of PermanentStop. The driver now falls back to the generation's ticket, which
claims as much.

## The differential tests

The old tests awaited each call and then ran it on stock SQLite. With a queue, refusals and takeovers, the test cannot know beforehand which calls the
model should keep. It now makes a batch of calls, collects what the caller was told, resolves unknown outcomes in the next generation, and only then runs the
batch on the model, undoing what was reported as not applied. Any false report shows as different contents.

They were not adapted to `3c25492`, whose API has none of the results that they check. Ten bugs were planted in the new library instead. The number is the first
failing seed, and an empty cell is a bug that needs a second database:

| Planted bug | One database | Databases that share |
|---|---|---|
| The setup is not in the pool's key | | 1 |
| A pragma leaves the connection shared | | 0 |
| A rollback after returned rows is a success | 1 | 6 |
| `changes()` is not reset | 0 | 0 |
| `last_insert_rowid()` is not restored | 11 | 0 |
| A required call's failure stops nothing | 1 | 0 |
| An unknown outcome is reported as not applied | 0 | 0 |
| A dropped call's failure is hidden | 0 | 0 |
| A temporary trigger leaves the connection shared | **Missed** | **Missed** |
| The parsed schema survives an undone `execute` | **Missed** | **Missed** |

More triggers and undone schema changes in the generator did not catch the last two. SQLite notices a stale schema as soon as a statement runs, so that one shows
only in `prepare`. Why the random test misses the trigger is not known; a database may get its own last connection back more often than the test assumes.
A directed test catches both.

### Defects found in the new library

| Found by | Defect |
|---|---|
| At least 7 of 300 seeds | After an R*Tree write, a failed `INSERT OR ROLLBACK` left SQLite with a read lock in autocommit mode. The library took the connection for unusable and stopped the generation. |
| 3 of the first 15 seeds | `total_changes()` counted the runs of a repeatable closure that a page miss had ended. |
| Reading the authorizer | A `COMMIT` that an earlier `execute` had cached was not denied in a transaction, so the result depended on the connection. |

None reported a write that had not happened.

### Wrong guesses in the oracle

- "Nothing is applied after a call that failed at a stop." A read or a rollback fails with the commits before it, which may survive, as may later ones.
- "The model can predict whether such a call was rolled back." Not if its closure ignored an error. The model then kept writes that were never applied, and
  a seed failed only when the fence came at that call. A call that fails at a stop has no commit, so the model now always undoes it.
- A refused call behind a lost commit saw that commit, so its outcomes cannot be compared.

### A pragma of one database changed the results of all others

At `08cadac`, seed 13 of the shared test failed once on a loaded machine: `SELECT count(*) FROM player WHERE name LIKE 'A%2'` returned 0, and 1 on the
model. The library's result was wrong, and the cause was in another test of the same process.

`PRAGMA case_sensitive_like` replaces the connection's `like` function, which fails while a statement is running. `sqlite3RegisterLikeFunctions` ignores that
failure (read in 3.39.2, 3.50.2 and 3.55.0), looks the function up, and sets `SQLITE_FUNC_CASE` on what it finds: the built-in definition, which the whole process
shares. From then on every planner turns `LIKE 'A%'` into a case-sensitive range of a `BINARY` index, and misses `axe2`. Seed 15 of the one-database test
ran that pragma during a statement, so the shared test failed only if the other test had come that far. The model was usually as wrong as the library. It differed
once it had its own `like`, which it gets when it restores its flags after a failed `execute`.

| Run at `08cadac` | Failures |
|---|---|
| Seed 13 of the shared test alone, up to 12 processes on 6 cores | 0 of 51, and 0 of about 80 before |
| The same after that pragma on an unrelated in-memory connection | 3 of 3, with the same outcome index and values |
| Both tests with their default seeds, `--test-threads=1` | 1 of 1, at seed 1 with `LIKE 'a%1'` |

The wrong guesses were a stale cache after a takeover, and a connection that passed between two setups. Repeating the failing seed alone, as the test's own
message advises, cannot find state that another test leaves in the process.

The authorizer now denies the pragma while a statement is running, and the model predicts that denial instead of running it. A connection that the application
opens itself in the same copy of SQLite could still set the flag, so each of pagegate's connections, the extension's too, has its own `like` (`crates/vfs/src/like.rs`).

| Option | Result |
|---|---|
| Run `PRAGMA case_sensitive_like = OFF` at each open | SQLite registers that definition without `SQLITE_DETERMINISTIC`, so a partial index or a generated column with `LIKE` becomes a malformed schema |
| Register a function over `sqlite3_strlike` | Correct, but the planner uses an index only for a definition with the internal flag `SQLITE_FUNC_LIKE` |
| The same, then run the pragma with `OFF` during a statement (chosen) | The defect itself sets that flag on the new definition. If SQLite fixes the defect, results stay right and the tests of the query plan fail |
| Give every connection of the process its own definition with an automatic extension | Changes the application's connections, and misses those that are already open |

A property test compares the function with the built-in one. On a connection of the extension, the application's own pragma during a statement
still misleads that connection's planner, as it does on a local file.

### Three seeds that still differ

After that fix, 428 further seeds of the one-database test and 462 of the shared test ran. Three fail on every replay, and none is a default seed. Each follows a
`DROP TABLE` that fails on both sides. No statement succeeded on one side only, and no table's rows differed up to that point.

| Test and seed | Library | Model | Cause |
|---|---|---|---|
| Shared, 1021 | "database table is locked" | "database schema has changed" | The library's `execute` caches its statement. The seed passes if the model's does too. |
| Shared, 3079 | `total_changes()` is 5,151 | 5,147 | It grows by 4 in a `DROP TABLE` of a table that is already dropped, after an FTS5 delete. Probably a cached statement flushes FTS5 before it notices the new schema. |
| One database, 3067 | "database schema has changed" | "vtable constructor failed" | Not isolated. It is a `DROP TABLE` of the FTS5 table, after another one failed under an open cursor. |

[A later file](bugs/oldest-sqlite-untested.md) has the outcome of these three. The model still compiles `execute` and `query_row` each time, because only then can it show a wrong result of a cached statement.

## The result on the new library

At `08cadac`, two chaos runs with two hosts of each interface violated no promise and exercised all 32: 8,316 tickets with fixed membership, and 42,499 while
nodes were added, removed and destroyed.
