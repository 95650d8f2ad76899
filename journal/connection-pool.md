# One connection for many databases

## Problem

At 600,000 commits/s the host needed 13.5 to 16 of its 16 cores, and p99 followed the machine's speed, from 53 ms to 3 s. Every
[earlier gain](host-cpu.md) had overlapped cache misses. A new profile asked instead which memory was missing:

| Cold memory of one database's connection | Share of the load threads' samples |
|---|---|
| `sqlite3VdbeExec`: the statement's program and registers | 16% |
| rusqlite's statement cache, its keys, and the statement's parameters | 12% |
| `pcache1Fetch`, `btreeBeginTrans`, the pager | 7% |
| Prefetching SQLite's copies of pages, and loading ours | 8% |

All of that is the same for 2,000 rooms of one game, or is a second copy. I had taken "one connection for each database" as part of SQLite's own cost,
and so of the roofline. It is a choice. With one connection for each thread, the only cold memory is the pages, once.

## Design

A connection belongs to a *schema*. A call binds its VFS file to a database, runs, and empties SQLite's page cache with `SQLITE_FCNTL_RESET_CACHE`.

| Question | Chosen | Rejected |
|---|---|---|
| How does SQLite learn the next file's size? | NORMAL locking, which asks for each transaction. The write of the change counter is dropped. | EXCLUSIVE locking with a constant, false size. It would save journaling page 1, about 1 us by the profile, but a rollback and an old header both trust that size. |
| How is its cache invalidated? | The documented file control | An impossible change counter. My first choice, all ones, is the value that SQLite stores after a failed read. |
| Which databases may share? | Equal rows of `sqlite_schema` and equal header fields; no virtual table and no statistics | Equal schema cookies, which say nothing across files |
| Who decides? | The caller, with `pooled_transaction`. Its closure gets a type without any way to configure the connection, and the authorizer refuses the SQL that could. | Pooling inside `transaction`, and giving a database the connection once a closure has changed it. `&Connection` can register a function or a collation, and only comparing SQLite's private structure could notice. A missed change would reach other databases. |
| Schema changes | On the database's own connection, which then gives up its lock | A second kind of `Database`, with conversions |

The Node.js package and the extension keep prepared statements in the application's hands, so they cannot use it.

## Results

`peak.toml --max-size-mib 1 --actors 1000 --host-cores 8` on tmpfs and a busy machine, under a profiler. [figures-of-0.1.0.md](figures-of-0.1.0.md) has the full size.

| Each on top of the previous one | Host CPU, us | Kept |
|---|---|---|
| Own connections | 21.8 | Yes, for everything else |
| Pooled connections | 19.8, 19.6; later 20.8, 19.7, 19.9 | Yes |
| A list of the eight most used pages in front of the hash table, prefetched | 18.9; later 20.0, 19.7, 19.6 | Yes: the lookup fell from 1.1 to 0.45 us in the profile |
| Prefetching those pages whole | 19.2 | No |
| Vector copies in place of `rep movsb` | 19.1, against 19.0 | No |
| Not loading the gap of page 1 and of interior pages | Later: 19.6, 19.5, 19.5 | No: 0.3 us for bytes that differ from the file's ([patch](../experiments/connection-pool/README.md)) |

The "later" figures alternated. I had estimated 13 us. The estimate counted the misses that go away, and forgot that a transaction now copies each of its four
pages whole (2.6 us), initializes them again, and journals page 1. The rest of the profile is flat. I also expected to skip the gap of a root page because it
is zero; after the root's first split it holds the old cells.

| Other shapes, two load threads, busy machine; three alternating runs | Pooled, host us | Own connections |
|---|---|---|
| `fleet.toml --actors 500 --max-size-mib 1 --rate-scale 2` | 89, 105, 91 | 99, 100, 100 |
| `many-indexes.toml --actors 100 --max-size-mib 4` | 221, 261, 287 | 247, 295, 261 |
| `large-values.toml --actors 40 --max-size-mib 8` | 438, 517, 563 | 470, 548, 684 |
| `cold-scans.toml --actors 60 --max-size-mib 4 --rate-scale 0.3` | 171, 204, 227 | 179, 223, 268 |
| `bulk-changes.toml --actors 24 --max-size-mib 4` | 288, 363, 415 | 312, 369, 458 |
| `room-moves.toml --actors 100 --max-size-mib 5`: slowest open, ms | 106, 108, 109 | 113, 111, 110 |

At these low rates most of the cost is the flushers' and the generator's wake-ups. No shape got slower by more than the noise.

## What an independent test found

The benchmark verified on the first run, and a reviewer then found five ways in which state still passed between databases. None changed stored data.

| Defect | Fix |
|---|---|
| Leaked rows of a statement that reads no table were returned to the next database. I had checked for an open transaction, and such a statement has none. | A connection with a running statement is dropped. |
| `execute("SAVEPOINT a")` returned another database's row count. | It returns 0. A raw statement's count for such SQL stays meaningless. |
| SQLite does not call the authorizer for a function in a CHECK constraint, so `changes()` worked there. | The two functions are replaced. |
| FTS5's part of `integrity_check` used a stale structure on the own connection. | Its schema is reset. |
| `sqlite_stat4` without `sqlite_stat1` was shared. | Any statistics table prevents sharing. |

## The library decides

Leaving the choice to the caller was wrong. `pooled_transaction` ignored the pragmas, functions and temporary triggers of the database's own connection, so the
same SQL deleted other rows or corrupted an index, and the default call stayed slow. The objection above, that `&Connection` can change a connection unnoticed,
has a simple answer: the closure gets a wrapper, and *dereferencing* it makes the connection the database's own. The authorizer does the same for SQL that leaves state.

| Question | Chosen | Rejected |
|---|---|---|
| How is SQLite's cache invalidated? | The read of the change counter, answered from the generation and sequence that the cache reflects. One piece of code serves the library and the extension, and a pool's only database keeps its cache. | `SQLITE_FCNTL_RESET_CACHE`, which SQLite 3.40.0 lacks |
| How are leaked statements found? | A count of the wrappers, and SQLite's transaction state | Walking all statements after each call: 39% of the samples with an ORM's hundreds |
| A schema change | Runs on the shared connection. The VFS sees the header change, and the next call reads the new key. | Refusing it |
| `changes()` and `total_changes()` | Writing SQLite's two counters, at an offset that an experiment finds at startup. Without a unique offset nothing is shared. | Replacing the SQL functions, and zeroing the count with the `EXPLAIN` of an insert into a virtual table. That used only public interfaces and worked, but `Connection::total_changes` on the raw connection still returned another database's count. |

The differential test then found that an R*Tree keeps SQLite's read lock after a conflict rollback, that a cached `COMMIT` bypasses the authorizer, and that a rerun
counted its abandoned rows. A model reviewer found that a cached `prepare` described another database's rolled-back table, and that a setup which reads its database
configured others. At that time virtual tables and statistics prevented sharing, because statistics change query plans, and with them the order of unordered rows.

## The planner's history

Once FTS5, R*Tree and equal statistics could share, an independent review compared 44,653 random calls through Node.js with an own connection. No row was
wrong, but `PRAGMA optimize` wrote other statistics, and a plan differed after `ALTER TABLE`. The differential test had missed both: it compares with stock
SQLite, so it sorts every query and never asks for a plan. `sqlite_cases/planner.rs` now gives the same calls to a sharing and a private database, and compares
plans, unsorted rows and `sqlite_stat1`. 12 of its first 60 seeds failed. SQLite 3.55's source shows four causes:

| State of the connection | How it differed | Fix |
|---|---|---|
| `TF_MaybeReanalyze`, which the planner sets on a table, and which selects the tables of `PRAGMA optimize` | Other databases' queries had set it. Making the connection private *at* the pragma was too late. | Before the pragma compiles, compiling a self-join of each table sets every flag |
| The parsed schema after DDL. A new index has no statistics, a dropped one leaves its row estimate, and the order of the tables is that of their creation. | Only a sharing database reloaded it, to read its key | Every connection reloads it after a call that committed a schema change, or compiled an index or a change of the statistics |
| A table's row estimate, which compiling `CREATE INDEX` raises to 1,000 | Another database's unique index had failed, which SQLite does not treat as a schema change. The authorizer watched only updates of `sqlite_master`, and an index inserts. | The same reload |
| An R*Tree's row estimate, which it reads when it connects | Another database's query had connected it before this one's `ANALYZE` | Every R*Tree connects when the schema is loaded |

The review's script is lost, so which of the last three caused its plan after `ALTER TABLE` is not known. That statement reloads the schema itself, and a failed one
leaked nothing. After the fixes 400 of 400 seeds pass. An ordinary call gains one comparison of a byte. The pragma no longer makes a connection private unless it analyzes a table.

| Rejected for `PRAGMA optimize` | Why |
|---|---|
| Track the flags for each database | SQLite sets them when it compiles, so a cached statement sets none |
| Clear them by a schema reset | The pragma would never notice a grown table. A reset also forgets that the open transaction has changed the schema, and aborts open cursors. |
| Rewrite it to the mask `0x10002`, or deny other masks | The file control cannot add an argument, and SQL text also arrives through scripts, `pragma_optimize` and the raw connection. A denial breaks working programs. |
| Set the flags when the schema is loaded | It costs every open, and misses a table that is first analyzed later in the same call |
| Compile the joins through `Connection::from_handle` | rusqlite 0.37 removes the connection's hooks when that wrapper is dropped |

A join marks only a table with a row count in its statistics. One whose last full index was dropped has none, and a query of its partial index still marks it, so
such a database does not share. On the system's SQLite 3.40.1 the second seed still failed: a plain join marks nothing there. Each join therefore also
searches the first column of an index, and before 3.46 a database with statistics, a partial index or an index on an expression does not share.

My first version reloaded the schema after any statement that updates `sqlite_master`. SQLite 3.40 reports such an update whenever a virtual table connects, and a
reload disconnects them, so a database with an FTS4 table parsed its schema in every call. `calls_of_either_form_keep_the_parsed_schema_and_its_statements` showed that.
The planner tests passed 100 seeds each on 3.40.1 and on the SQLite of rusqlite 0.37. No script runs the suites on those; they need `cargo update rusqlite --precise 0.37.0`,
because the hooks of 0.44 do not link with 3.40.
