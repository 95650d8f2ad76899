# Review of the queued-call API for false results

## Problem

The tests of 0.1.0 called the API in the one way that worked, and missed durable tickets for writes that never happened. After the
redesign, a model reviewer that had written none of the code tried to get a false result from each interface. A false result is a
write reported as durable that is absent, or as lost that is present; a closure that runs twice; a result that depends on a shared
connection or a cold page; state that passes between databases; a hang; or one database that delays another.

## Method

The cases ran on debug builds against local clusters of three nodes with a round trip of 5 ms, on a heavily loaded machine, so the
times below show only orders of magnitude. The first Rust pass, and the first pass of each other interface, used only the manual. Later
Rust and Node.js cases also used the source. Findings are from `fe9c113` and `0475ee8`; each fix was checked with its original case at `ae4da6e`.

| Interface | Cases | Reference |
|---|---|---|
| Rust | 45 SQL scenarios, most on two interleaved databases; 44 programs | Stock SQLite on a file; the next generation's rows |
| Extension | 40 Python and 17 `better-sqlite3` programs | The recovered rows |
| Shell | 40 scripts; stalls, a fence and closed output | The `sqlite3` shell |
| Node.js | 35 programs, one of which runs 27 bodies on a local and on a cold database | `better-sqlite3`; the recovered rows |

## Findings

| Interface | Input | Result before | State |
|---|---|---|---|
| Rust | A call fails, and its result is dropped after a timeout or after `call.await?`; or an unrelated barrier takes the error | The writer's barrier, the close and `drain` succeeded | Fixed |
| Rust | `tx.prepare` after `ALTER TABLE`, or after another database's rolled-back `CREATE TABLE` | The old columns; a table that did not exist | Fixed |
| Rust | `total_changes()` through `&Connection` | Another database's count of 50 | Fixed |
| Rust | A setup that reads its database | Another database's `query_only` | Fixed |
| Rust | `PRAGMA temp.user_version`; `journal_mode = MEMORY` after a setup with `TRUNCATE` | The setting vanished | Fixed |
| Rust, Node.js | The manual's migration script fails after `PRAGMA foreign_keys = OFF` | The next call committed an orphan | Fixed |
| Rust, Node.js | A fence during an endless statement | The queued calls never failed | Fixed |
| Rust | A closure waits for a later call of its own database | A deadlock | Fixed: it panics with the cause |
| Rust | 60 closures sleep, on 4 cores | Another database's commit took 1,887 ms | Fixed: 12 ms |
| Rust | `tokio::spawn` in a closure, which worked in 0.1.0 | A panic, and no upgrade step | The changelog has the step |
| Rust, Node.js | `PRAGMA optimize`, or a query after a schema change, on a shared connection; from a later review | Other statistics and plans than on an own connection | [Fixed](connection-pool.md#the-planners-history) |
| Node.js | One branch of `Promise.all` fails, and another later sends through a gate | The client got the message of a rolled-back body | Fixed |
| Node.js | A statement fails inside `forEach(async ...)`, and the body awaits a later one | Durable without that row | Fixed |
| Node.js | A statement fails after losing a `Promise.race`; a timer of a rolled-back body sends; a ticket follows an unhandled call | Durable success | [Fixed later](node-unseen-failures.md) |
| Node.js | A loop of `await db.transaction(...)` | Another database waited for all 3 s | Fixed: 59 ms |
| Node.js | Two bodies call each other's database | Both waited for their timeout | Fixed: `DEADLOCK` |
| Node.js | A misspelled option; parameters for a script | Ignored; NULL was inserted | Fixed |
| Extension | A reader takes a ticket while an autocommit `RETURNING` waits for its lock | The generation stopped | Fixed |

These remain:

- In Rust, a failed call that was pushed to an `OutputGate` does not fail a barrier, even if the gate is never read. See below.
- A barrier's `Outcome::Lost` means that at least one of its calls is absent. Others may have survived.
- An endless statement ends only when its generation stops, and `durability_timeout` does not stop it.
- A database with a malformed schema cannot be opened in Rust to repair it. `PRAGMA foreign_keys = OFF` inside a transaction can say only "not
  authorized" when it is stepped through a statement.

## A failed call that is held

`let _call = db.transaction(...)` that failed did not fail a barrier or the close while the variable lived, because a failure was recorded only
when its result was dropped. A test even asserted that. A failure is now recorded when it occurs, and removed when its error is received. A barrier
covers the failures before it, and decides when its result is first read, so `let barrier = db.ticket(); call.durable().await; barrier.await`
still succeeds. Two alternatives were rejected:

- *A call that has been polled counts as observed.* `timeout(&mut call)` followed by a barrier would succeed again. The price of the strict rule is
  that a barrier can fail while another task is about to receive the same error.
- *A call in a gate counts as unobserved until it is received.* With one gate for each player, one player's refused purchase would fail the
  `gate_value` messages of all others whenever that player's socket is slow. A push names the observer explicitly.

## What found nothing

- **Outcomes under a fence.** Twelve databases each ran 40 rounds of 300 queued calls, with failures and schema changes, against a concurrent
  open. In three runs of 144,000 calls, every call's result and outcome agreed with the recovered rows.
- **Rust:** temporary objects, attached files, encodings, page sizes, vacuum modes, constant views and virtual tables beside a shared
  connection; discarded schema changes; leaked statements; deferred constraints behind `RETURNING`; a refused commit that also wrote a temporary
  table; panics in destructors; interrupts; cancelled opens and fetches; a drop followed by an open; 300 cold calls in a stall.
- **Extension:** no false ticket from open cursors, blob handles, savepoints, pending FTS5 writes, a full backlog, the backup API, a close, reopen
  or higher epoch during a `RETURNING`, two clusters, or a fork. The price is a stopped generation even if the driver did report the error.
- **Shell:** every difference from `sqlite3` was an error, a declined pragma, a withheld row, the format of a value, or a kept CR in a literal. No row left during a stall.
- **Node.js:** the 27 bodies had the same results on a local and on a cold database. Mutated parameters, getters, `AsyncLocalStorage`,
  terminated workers and outcomes under dropped acknowledgements were right.
- **Programs of 0.1.0:** the README's program ran unchanged, the actor example ran after adding `move`, and the snippets of the Rust manual compiled
  after replacing `pooled_transaction`.

## A second review, after the speed work

Another model reviewer read the changes from `573e944` to `4b88964`: cheaper calls and gates, successors on a lane, barriers, prefetch and slow-call events.
It found no lost wake-up and no unsound `unsafe`. Each finding has a test that failed first.

| Input | Result before | Fix |
|---|---|---|
| An `execute` closure sets a rollback hook, which is a safe call in rusqlite 0.37. Its `RETURNING` statement then fails a deferred foreign key. | `Ok(7)`, durably, and no row. The library's hook stayed lost for the generation. | The end of a call on a private connection installs both hooks again, and fails the call if one was replaced |
| The error type's `From<rusqlite::Error>` panics at a failed commit | The turn ended before the failure was recorded, so a queued barrier succeeded | The conversion's panic is caught |
| A barrier is polled after it is determined, and before its waiters are woken | `is_durable()` was true and the poll pending. Inside the next closure it would panic as a deadlock. | The poll reads the determined ticket first |

Four programs then used the public interfaces for 60 s against one cluster, with a stall, lost acknowledgements or a disconnect every second. They fenced their
databases at random, and compared each result with the recovered rows. In this first run, none found a false result or waited 20 s.

| Interface | Exercised | Durable | Unknown, resolved later | Generations |
|---|---|--:|--:|--:|
| Rust, one program on all cores and one on two | Gates of capacity 1 to 1,000, cancelled receives, blocking barriers, prefetch, spans | 94,306 | 4,506 | 1,998 |
| Node.js | All three forms, gates, prefetch, FTS5, a `slowCall` listener that throws | 55,525 | 2,813 | 1,772 |
| Extension | Three threads for each database, abandoned and failing `RETURNING`, reopens. It checked only that durable rows exist. | 30,624 | 398 | |

A second run of the Node.js program failed. A body's first statement had found the generation stopped before the `stop` event arrived.
No transaction had begun, so the rollback succeeded, and the call rejected with the statement's error, which has no outcome. Worse, the identifier of a `db.ticket()` behind it
resolved as `survived`. A body now remembers such a stop and fails with it. The test fences the database from inside the body, so that the event cannot arrive.
Four further runs of 120 s, which also resolved each failed barrier, found nothing in 702,955 durable and 66,666 unknown calls.

One more came from reading: in a forked child, a call or barrier that was still queued in the parent never resolved. The parent may apply that call, so `NotApplied` would be false.
It now fails with `Unknown`, and an identifier for which `get_outcome` has no answer.

`drain` also listed a database that had lost nothing, in one of ten parallel runs of a test that commits during it. A call that the close had rejected counted as an unobserved failure until
its caller polled it. Such a call follows the close, and no longer counts.

## A third review, of prefetch, batches and required calls

A third model reviewer wrote programs from the manual against `387707b`, and also read the latest fixes, the Node.js package and Rust's tickets. That reading
suggested the first two findings. All three are in Node.js, and each has a test that failed first.

| Input | Result before | Fix |
|---|---|---|
| A call fails and nothing handles that, or a stop hides its error. A `db.ticket()` follows. | The ticket rejected, but its identifier and its `StoppedError` resolved as `survived`, without the row | Not applied while a failure before it is unobserved, as in Rust |
| A body writes, and then throws the `StoppedError` of an earlier generation's call | The rolled-back call rejected with `unknown`, which resolved as `survived` | It rejects with a `not-applied` copy, whose `cause` is the original |
| A generator function as a body | Durable, and no statement ran | `UsageError` |

The first version of the first fix waited until Node.js had decided whether a rejection was handled. A ticket taken inside the `catch` then had a lost identifier,
although it succeeded. The second version counted a delivered error as handled, which could still give `survived` in the event loop's turn in which a dropped
`durable()` rejects. No answer is right in that turn, so `id` now throws in it.

The random programs ran on debug builds with a round trip of 5 ms, and a stall, lost acknowledgements or a disconnect every 0.7 s. The three hosts of Rust and
Node.js had a backlog of 1 MiB that waits, one that refuses, and no local files. None of the programs found a false outcome.

| Interface | Exercised | Durable | Unknown, resolved later | Generations |
|---|---|--:|--:|--:|
| Rust, 120 s | Required, dropped and panicking calls, a barrier behind each, gates; 275 deletes and 1,075 restores of an older export beside prefetches | 17,443 | 19,530 | 4,564 |
| Node.js, 100 s | `batch` and both bodies, required or not, barriers, gates; 1,476 deletes beside prefetches | 30,792 | 13,405 | 5,730 |
| Extension, 30 s | Two connections, four forms of commit, a full backlog, fences and deletes by other processes, reopens | 8,826, unknown ones included | 860 lost | 251 |

- **Outbox example:** 9,128 transfers between rooms with two competing owners, duplicate deliveries and cancellations. All 8 audits had the initial total.
- **Shell:** 173 scripts beside a fence printed 6,044 rows, all of them recovered. In 15 scripts with failures, the database differed from that of `sqlite3` only after a refused feature.
- **Node.js:** 47 fixed batches, scripts and bodies, with transaction statements, NUL, several statements in an entry, `OR FAIL` and `OR ROLLBACK`, found only the generator.
- **Shared connections:** 87,500 calls from 47 statements on indexes, statistics, `optimize`, FTS5 and R*Tree ran on a sharing database and on a twin with its own setup.
  Only `PRAGMA database_list`, which lists `temp` once the connection has used it, and `module_list`, which gains the pragma functions that it has used, differed. Both
  still do. They describe the connection, and the manual now says so.

## A fourth review, of savepoints, unhandled calls and drains

A fourth model reviewer read the manual and the Node.js package at `14c5ea6`, and then wrote 32 fixed Node.js cases, 22 for the extension, and two random
programs. The reading suggested every Node.js finding; the random Rust program found the last row. Each has a test that failed first.

| Interface | Input | Result before | Fix |
|---|---|---|---|
| Node.js | One branch of a `Promise.all` in a savepoint fails, and another continues | Its statements ran behind the rollback, and were committed | They fail with `UsageError` |
| Node.js | A statement is not awaited and starts beside a savepoint, which then fails | Durable without that statement: its error was discarded with the savepoint | The error belongs to the caller's scope |
| Node.js | A body throws a string or a plain object, nothing handles it, and the program listens only to `uncaughtException` | The ticket succeeded and the message left, because Node.js replaces such a reason | The replacement matches every such reason |
| Node.js | A message is sent some turns after an unhandled call failed | It left | It closes a gate that existed then, unless a ticket has reported the failure |
| Node.js | A ticket is pending, and a later call is refused and dropped | That ticket took the failure, and the next succeeded | A ticket covers only earlier calls |
| Node.js | `drain` times out after an unhandled call | `[]` | It lists the database |
| Rust | A barrier is queued, and a drain rejects a later call | It failed and resolved as `Lost`, with all of its rows present | A rejection has a position in the queue |

| Random program | Before | After |
|---|---|---|
| Node.js, 15 s: trees of savepoints, branches and messages, on local and cold databases, with fences | 44,400 calls; 78 rows wrongly present, 38 absent | 43,200 calls; none |
| Rust, 25 s: drains while calls continue, with fences and a fault every 0.7 s | 892 drains, 35,680 barriers; 85 wrongly `Lost` | 783 drains, 31,320 barriers; none |

The extension's cases gave no false ticket. Nor did the third review's programs on `14c5ea6`, with 8,704 durable calls in Node.js, 2,354 in Rust and 5,741 in the extension.

Two more were first left alone, and then fixed, each after a failing test:

- A synchronous body committed although a statement failed in an `async` function that it called, as with `better-sqlite3`. The wrong guess was that noticing it
  needs promise hooks in every program. Only a body that has received an error can be affected, so only that body waits one phase for Node.js to report the rejection.
- `drain` did not list a database that was fenced earlier and whose only loss was an unhandled call.

These remain in Node.js, and the manual states them:

- A savepoint that throws the application's own error and loses a `Promise.race` is undone, and the rest commits.
- A message from the callback of a child process leaves although the body that started it was rolled back. Handles are [not followed](node-unseen-failures.md#messages-from-callbacks).

## A fifth review, of later commits and other databases

A fifth model reviewer chose its cases from the manual and this file, at `a665539`. It ran 30 fixed cases in Rust and 88 in Node.js, each local and cold, and 33 in the
extension. Its random programs had stalls, lost acknowledgements, fences and 69 restarts of one to three nodes after SIGKILL. They found nothing in 29,700 durable calls of Rust and
110,350 of Node.js. In the extension, with three writers for each database, 22 of 182 `lost` statuses had their row.

| Interface | Input | Result before | Fix |
|---|---|---|---|
| Extension | Another connection commits between a `COMMIT` and its ticket, and only that later commit is lost | `lost`, with the row present. A retry would apply it twice. | `partial` |
| Rust | `Call::from(gated.map(f))`, where `f` turns the value into an error | `RolledBack` for a durable commit | `MapFailed` |
| Node.js | A body's timer sends through another database's gate, and the body's commit is then lost | The message left | It waits until that commit is durable, and later messages wait behind it |
| Node.js | One body awaits another database's `ticket()` or `close()`, whose body calls the first | Both waited for their timeout | `DEADLOCK` |

The extension's ticket could have been narrowed to the commit that follows `pagegate_generation()`, which would answer `durable` instead of `partial`. But a program that
reads the generation once and uses it for many transactions would then wait for the wrong commit. So the ticket still covers everything, and only the answer `lost` became stricter.

Five results were left alone. In each, the library's own result is true, and the manual states the rule:

- A body queues a body on another database, whose timer sends a message. It leaves once the inner body is durable, even if the outer one fails.
- A loop that consumes a body's events sends a message. It is not the body's code.
- The SQL `ROLLBACK TO` undoes rows and withdraws no message. `savepoint` does both.
- A call that fails after losing a `Promise.race` [counts as handled](node-unseen-failures.md#tickets-behind-an-unhandled-call).
- A `repeatable_transaction` that sets `PRAGMA query_only` fails when it runs again after a page miss.

## A sixth review, of the fifth's fixes

A sixth model reviewer ran the fifth's programs and 125 new fixed cases at `7c2a673`, with 133 faults. No write that was reported durable was absent, in 29,770 calls of Rust,
109,854 of Node.js and 41,894 of the extension. All 140 `lost` rows of the extension were absent. It found these:

| Interface | Input | Result before | State |
|---|---|---|---|
| Node.js | A running body's timer sends through another database's gate, and other code sends next | The second message left first | Fixed: the first takes its position at `send` |
| Rust | `?` converts `MapFailed` | `Error::Sql`, which means no commit | Fixed: `Error::MapFailed` |
| Extension | A durable write, another connection's lost commit, and then a statement that changes nothing | `lost` for the plain ticket | Fixed: `partial` |
| Node.js | A body's timer sends, and then the body sends directly | The direct message leaves first | Kept, and the manual now defines the order. The timer's message must follow any call that the timer has queued. |
| Node.js | An `async` helper of a synchronous body runs a statement after an `await`, or delays or wraps an error | The body commits without it, and the program gets an unhandled rejection | Partly fixed after the next review |

The chaos run removes the suffix of the extension's tickets, so only the extension's own tests cover `partial`.

## A seventh review, of callbacks

A seventh model reviewer reran the earlier programs at `57aaf1c`, with 77 faults, and added about 400 fixed cases and two random programs. No write that was reported durable was absent, in
18,009 calls of Rust, 100,740 of Node.js and 28,748 of the extension, and 80,335 messages kept the documented order.

| Interface | Input | Result before | Fix |
|---|---|---|---|
| Node.js | A body sets a timer before the process has a gate, and is rolled back | The timer's message left | The first body enables the hook, not the first gate |
| Node.js | Its callback passes through `AsyncResource.bind`, as in `p-limit` 5 | The message left | Such resources are followed |
| Rust | A closure returns another call's `Unknown` or `MapFailed`, and `?` converts the rollback | That call's outcome looked like this one's | `Error::Nested` |
| Extension | `pagegate_generation()` after an autocommit write, beside an open cursor; a later commit is lost | `lost`, with the row present | `partial` |

This reviewer also judged the `async` helper of a synchronous body a false result. With the hook always on, a body now knows that it has created a promise. It then commits one phase later, and a statement
that the helper attempts meanwhile rolls it back. That replaces the fourth review's rule, which waited after any error.

The hook's cost is below the spread between runs. These are microseconds on the event loop for each commit, in three alternating runs of
`bindings/bench/run.sh --interface node --shape small --warmup 2 --seconds 4 --rate-scale 3`, which has no gate:

| Form | Without the hook | With it |
|---|---|---|
| `transaction` | 25.9, 22.8, 24.9 | 26.6, 22.1, 25.6; and 31.6 in a run before these |
| `synchronousTransaction` | 24.0, 17.4, 21.2 | 23.7, 22.1, 20.6; and 24.4 |

**Still open:** a helper that awaits a timer or I/O before its next statement, or wraps an error. The body has committed by then, and the program gets an unhandled rejection. Refusing every synchronous body
that leaves a promise pending would close this, and would break programs that log asynchronously from a body.

## An eighth review, of unhandled rejections

An eighth model reviewer wrote new programs from the manual at `d58de27`: 258 fixed cases, comparisons with stock SQLite, and random runs with 180 faults. No write that was reported durable was absent, in
126,486 calls of Rust, 246,369 of Node.js, 11,325 of the extension and 322 scripts of the shell. It found nothing outside Node.js. There, every finding came from deciding whether the program had handled an error:

| Input | Result before | State |
|---|---|---|
| A stop arrives in the turn in which an earlier call's error is caught | The ticket was `not-applied` and `lost` with its rows present, in 30 of 150 rounds | Fixed: it waits for Node.js's report, as a successful ticket does |
| A function catches a statement's error, outlives the body, and then fails | Nothing reported it, because the package had subscribed to that function's promise | Fixed: it subscribes only to settled promises |
| Calls of two databases fail with one string or `AbortSignal` in one turn, and one is unhandled | Both tickets failed | Fixed if Node.js names the call's own promise. Otherwise both still fail. |
| A function awaits a failed call, awaits a timer in `finally`, and is not awaited itself | Later tickets and messages succeeded | Kept, and the manual now defines *handled*. The function had received the error, and during its timer nothing can tell `finally` from `catch`. |

**Still open:** a queue that shares one chain of callbacks among its users, such as `p-queue`, gives a job the origin of the job before it. A rolled-back body's message can then leave, and another's be withheld with a warning.
Any implicit context has this limit. An explicit `tx.send(gate, message)` would not, and would replace all three hooks.

## A ninth review, of a full backlog

The eighth reviewer had not tested a full backlog or an expired timeout, so a ninth model reviewer was asked to, at `814956a`. **It corrupted a database and got a durable ticket for it.**

| Interface | Input | Result before | State |
|---|---|---|---|
| Extension | With `auto_vacuum`: `INSERT`, `SAVEPOINT`, `DELETE`, a `COMMIT` that gets `SQLITE_BUSY`, `ROLLBACK TO`, `COMMIT` | A malformed database, reported as durable | Fixed |
| Extension | The same refusal, a large write, `ROLLBACK TO` and a query | 4,092 zero bytes in an untouched row | Fixed |
| Node.js | A ticket is taken after the addon has stopped, and before a caught failure is delivered | Its error resolved as `lost` and its `id` as `survived` | Fixed: it waits behind that failure |
| Node.js | A fence rejects an unhandled call | `drain` did not list the database | Fixed |
| Node.js | Two calls in one unawaited `Promise.all` fail | The second database's ticket succeeds | Open, and in the manual, like `Promise.race`. `await` and a combinator subscribe with the same kind of function. |
| Node.js, Rust | A script commits to a temporary table, and then fails or is refused | That change stays, so a retry can lack a staged row | Open, and in the manual |

The extension refuses a commit at the end of SQLite's phase one, because only then is its size known. With `auto_vacuum` SQLite has by then cut its image, and cannot continue the transaction. We knew that, and detected
the cut by comparing the header with the file's size. But pages that the same transaction had added and freed never reached the file.

| Option | Why not, or why |
|---|---|
| Detect the cut better | A VFS cannot see SQLite's cache, and the wrong read precedes any further call of the file that could fail |
| Refuse at the exclusive lock, as stock SQLite does | The size is unknown there. The first commit that does not fit would pass and then ignore the busy timeout, in every database. |
| An error that rolls back | [A retry loop would then drop the write](sqlite-extension.md) |
| **With `auto_vacuum`, a `COMMIT` waits** | It removes the state and its four cases. A single statement is still refused, because SQLite rolls that back. |

A seeded test now compares such transactions with stock SQLite in all three modes. The reviewer's two generators, limited to databases without `auto_vacuum`, found no difference in 4,800 transactions.
Its other runs had 820 refusals, 1,604 timed-out calls and 767 moves in Rust and Node.js, with no false result.

The lesson is about briefs: eight reviews went where the earlier findings were, and the worst defect was in the state that none had been asked to reach.

## A tenth review, of the extension's error states

A tenth model reviewer could read the source, and was asked to combine every failure that leaves a connection usable with cursors, savepoints, blobs and backups. At `89cdf29` it found:

| Input | Result before | Fix |
|---|---|---|
| A backup into the database is refused for the backlog, the source changes, and Python retries by itself | Of 235 seeds, 7 were corrupt and 34 had wrong rows, all with durable tickets. SQLite follows a source's changes only after an incomplete step. | Only a write statement or a `COMMIT` is refused. Any other commit waits. |
| `BEGIN EXCLUSIVE` fails beside an open cursor, and a later `RETURNING` write is discarded | A durable ticket. SQLite had kept its RESERVED lock, so that write began without a call of the file. | It gets both locks or neither |
| Through the C API, a write follows one that got `SQLITE_BUSY` and was not reset | It returned without a commit, and tickets succeeded | It counts as a deferred commit |

Its 416 other seeds, with 1,734 refusals, found nothing. Both corruptions came from returning `SQLITE_BUSY` where stock SQLite never does, so that decision is now a list of what is safe and not of what is unsafe.

## An eleventh review, of the library's error states

An eleventh model reviewer had the same brief for the Rust library at `89cdf29`. Its random program found no difference from stock SQLite in 188,523 calls, with 2,966 refusals, 5,272 reruns and 3,012 cancellations. Its fixed cases found these:

| Input | Result before | State |
|---|---|---|
| Databases with FTS5's `secure-delete` share a connection, and each deletes a row | Some were durable and failed `integrity_check`. The first delete raises the index's version during the commit, and the connection took that for the next database's. | Fixed: a database with that upgrade pending shares no connection |
| A script with `PRAGMA foreign_keys = OFF` inside its transaction succeeds, and later fails | The library "restored" the value that SQLite had ignored | Fixed |
| A repeatable closure sets a flag and then misses a page | The rerun began with the flag, and violated a CHECK | Fixed: a miss restores the flags |
| A rolled-back `CREATE TABLE` in an empty database | Another ignored its `page_size`, `encoding` and `auto_vacuum` | Fixed: an empty database shares no connection |
| A repeatable transaction is cancelled while it waits for the backlog | Its changes to a temporary table stay | **Open** |
| A failed `execute` has renamed a table | That table's temporary trigger no longer fires | **Open** |
| A failed first script has set the layout | Its replacement's layout is ignored | **Open** |

The open cases and the ninth review's script have one cause: SQLite has committed, the library then discards the main file's pages, and the connection keeps the rest. Staging the `temp` schema as the main one is staged would fix all but the last.
A build with `SQLITE_DEBUG` also fails an assertion in `writeJournalHdr`, because the library replaces the memory journal.

This reviewer also ran the chaos check with all three interfaces. Five runs of three seeds kept every promise, with 260,094 resolved tickets, and a driver that skips its waits was detected. One further run of the
third seed had not ended after 280 s on four loaded cores, and was interrupted without its histories.

`pagegate-bench chaos --seed 880413 --hosts 6` then violated `Progress`, and no other promise, in four of six runs on overloaded cores. That seed retires all three initial nodes, and in each run one host knew only those.
In the one history examined, the run had restarted that host with a stale `cluster.toml` that listed no other node, and it never opened a database again. That points to the run's setup and not to a repair. It is not fixed.

## A twelfth review, of the clients without inference

A model reviewer that had written none of the clients read their source at `706faa0`, and then ran its own programs for 62 minutes. Seven hosts (two of Rust, three of Node.js, and Python on SQLite 3.40.1 and 3.55) and the
shell moved 18 rooms among each other every 4 s, and kept using the old handles. They used every form of call, gates, hooks, barriers, closes, drains, pools, read-only handles, migrations, wake times and messages between rooms, with
ignored errors and missing `await`s. Each wrote what it was told to a file. A checker compared those files with the final rows.

The 50 runs used debug builds on three overloaded cores. They had 374 host kills, 85 host pauses, 304 node kills, 297 node pauses, 14 lost disks, 234 partitions, 55 stalls, 33 periods of dropped acknowledgements, and 25,018 generations.
A write can be reported more than once.

| Interface | Reported as durable | As lost | As not applied | Reads |
|---|--:|--:|--:|--:|
| Rust | 1,067,943 | 355,046 | 312,351 | 481,090 |
| Node.js | 1,899,003 | 529,410 | 353,321 | 278,115 |
| Extension | 449,024 | 121,191 | 97,527 | 33,605 |
| Shell | 17,438 | | 3,449 | 10,705 |

No ticket of a call or a token was false, and neither was any of 501,551 gate outputs, 320,121 messages between rooms or 10,088 migrations, although 82,761 writes with an unknown outcome were really lost. With hosts that report
without waiting, one run of 25 s gave false results for each interface, and for messages between rooms. The checker also detected nine edits of the record, one for each of its other checks.

All five findings were reports about *other* calls, or a statement that ran outside its transaction. Each was reproduced before its fix, and has a test.

| Interface | Input | Result before | Fix | Found by |
|---|---|---|---|---|
| Node.js | A room closes itself, and then a discarded write or a hook's unsaved change precedes `close()` | It resolved | Each `close()` checks the calls before it | A run |
| Node.js | A fence or a close refuses a discarded call, and `drain` follows at once | An empty list | So does each drain | A run |
| Rust | A dropped call and `Room::close` follow a higher epoch, a drain or another handle's close | `Ok` | An unobserved rejection fails a later close | Reading |
| Extension | A `mode=ro` connection is opened before its process's writer | Its `pagegate_flush()` was durable in a stall, and its reads missed that writer | It joins that generation at its next transaction | Reading |
| Shell | `BEGIN; DELETE FROM t; ROLLBACK;` is pasted, and the open behind `BEGIN` times out | An error, and then the rows were deleted | That error ends an interactive shell too | A run |

Only the last 7 runs, of 8 minutes, had all five fixes. The libraries had theirs for the last 41 minutes.

One more run lacked a row that Python had inserted and committed without an error or a token, before a successful `pagegate_flush()`. That program dropped a cursor on one thread while another used its pooled connection. CPython 3.11.2 can
then lose the other's `SQLITE_BUSY`, as it did in 1 of 400 attempts on a local file without the extension. That is the inferred cause; the record has no trace of the statement.

Three changes of meaning had no error of their own:

| Change | Result |
|---|---|
| `mode=ro` may lag | Within a process it no longer does. Across processes, a URI that was meant to fence equals one that was not. |
| A write's token does not cover later writes | Kept. An old program that reuses it makes the same calls as a correct one whose pooled connection has since served a write without a token. |
| A synchronous body commits with a promise pending | Kept. Only a hook can see that promise. Its late statement throws, which ends the process unless the program catches that. |

The scenarios of the extension's deleted tests also ran on a local file and on pagegate: all 186 cases without a fault or a reopen were equal on both versions of SQLite. Those of a promise without a successor are now in
`test_open_cursors.py`, `test_attached_files.py` and `failed-statements.test.ts`.

## The ported tests

Six checks of `host_api` had become less strict. One masked exactly the change counter that it was meant to check, and one took its expectation
from the code under test. Four had lost their subject: the end of a pool's connections, a call dropped during a fetch, the commit of a leaked
write statement, and unusual statements that leave state in a connection. All have replacements, the last for two of the five statements named.

## Lessons

The replication path and the quorum's outcomes gave no false result. The findings were in conveniences above them: a statement cache behind
`prepare`, one slot for a discarded error, a scope that ended before its promises did. The interleaved SQL scenarios found little, because
they ran each statement to its end. The leaks showed in metadata and in methods that bypass SQL.

One suspicion was wrong. In the first run under a fence, 66 barriers survived behind a call that was not applied. After the check excluded
closures that fail by themselves, whose callers had received an error, there were none.
