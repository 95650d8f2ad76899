# Transactions in Node.js

## The problem

A body was rolled back and run again after a page miss or a full backlog. `memory.gold -= 10` followed by an UPDATE stored 80
for 90, but only on a cold page, so no test with a small database saw it. Query builders could not be used, because they await.
Several results described a prefix of the log instead of their own call. These tests failed on `3c25492` for that reason:

| Test | Got |
|---|---|
| A message behind a call that a stop refused | The message was sent. The call failed in the addon before the event loop had seen the stop. |
| `map` | It published its value before that was durable. |
| `drain` | An open in flight succeeded; a durable database was listed; one that had lost a commit was not. |
| A `vm` timeout in a body | Every later call of the thread was refused. |
| `pluck(false)` | The mode was enabled. |

## One request format for three forms

A body holds a `Lease` of the library. Its statements run on the event loop if the lease could pin every page, and otherwise on
library threads, as a batch's always do. The first binding bound parameters and built rows through Node-API, which a library thread
cannot call. Two implementations of a statement would have let a result depend on the path, so every form writes one format into an
`ArrayBuffer`, and one function without Node-API runs it.

- A request carries its SQL text and the column names that JavaScript knows. Statement identifiers would need a registry that
  threads, workers and evictions agree on. Copying and hashing the text does not show in the profile.
- JavaScript needs the parameters' names before any thread has compiled the statement, so a regular expression tokenizes it. The
  addon compares the count with SQLite's.
- Only DML and savepoint statements are cached. A cached `COMMIT` or pragma would bypass the library's authorizer.

`transaction` treats a function that is not `async` and has no parameter as synchronous, so earlier programs run unchanged. The
synchronous methods are refused in an asynchronous body even if its database is local, because they would then fail only after a move.

## Which body does this code belong to?

`gate.send` must be withheld if its body rolls back, and a nested call must be refused, also after an `await`.

| Option | us for a body of three awaits | Why not, or why |
|---|---|---|
| No tracking | 0.44, 0.47, 0.86 | A rolled-back body's message leaves. |
| `AsyncLocalStorage` | 1.07, 1.12, 1.42 | It follows timers too. A timer that a body set would be refused its own transaction if the body was still waiting for a page. |
| **`v8.promiseHooks`** | 0.80, 0.82, 1.75 | It follows only `await` and `then`. A send from a callback that the body awaits counts as outside the body. |

These are three runs of a loop without SQL on a busy machine. A queued body runs in an `AsyncResource`; otherwise it would see the
application's `AsyncLocalStorage` of whichever request ran before it.

V8 skips `finally` at a `vm` timeout, but it does return through native frames. So the addon calls each body, and keeps the flag that
says whether one is on the stack. Starting every body from a later tick would also have been safe, but the timeout would then no longer cover it.

## Forgotten awaits

My first plan rolled back whenever a body ended with a statement outstanding. On the event loop a statement completes at once, so such a
program would have passed its tests and failed after a move. Both paths now end a transaction in a *round*, a `nextTick` after the
microtasks, once the function has settled and nothing is pending. Failures are delivered in a round on both paths. The same rounds start
bodies one at a time.

A review of that version from the manual alone found four gaps:

| Gap | Fix |
|---|---|
| A branch of `Promise.all` sent a message after its body had failed. | A scope outlives its body unless that committed. |
| `forEach(async ...)` hid a failed statement: the helper had subscribed to it, and the body went on. | A body that has received a failure commits one phase of the event loop later, and rolls back if Node.js reports that failure as unhandled. Finding unsubscribed promises with the hooks looked unsound, because an `await` names the function's own promise as a parent; I did not build it. |
| A loop of awaited calls never left the microtask queue, and delayed other databases' tickets by 3 s. | Time slices of 4 ms |
| Two bodies that called each other's database waited 30 s. | A wait-for graph |

`Promise.race` subscribes to its losers, so their failures counted as handled. [Unseen failures](node-unseen-failures.md) has the fix.

## Speed

The goal for the default form was 30,000 commits/s at a p99 of 30 ms, with 0.8 times the event loop CPU of `better-sqlite3` and 1.25 times
its total, and 100,000/s at that p99 for `batch`. **All are missed.** Three alternating runs on an idle machine, 2,000 small databases, us per commit:

| | `:memory:` | Event loop | Total | p99 ms |
|---|---|---|---|---|
| `3c25492`, 30,000/s | 21.9, 19.1, 18.6 | 22.8, 28.2, 23.3 | 30.0, 36.2, 30.4 | 39, 47, 34 |
| Synchronous, `ea90ece` | 18.5, 19.9, 18.7 | 24.8, 23.6, 23.1 | 33.3, 32.0, 30.6 | 49, 37, 67 |
| Asynchronous | the same | 27.7, 25.6, 30.9 | 35.5, 33.3, 40.5 | 52, 36, 1,071 |
| Batch | the same | 14.4, 16.7, 14.3 | 43.4, 47.9, 42.6 | 31, 31, 31 |
| Batch, 100,000/s | 15.3, 15.2, 14.5 | 8.9, 8.6, 10.7 | 33.3, 32.6, 46.0 | 50, 43, 601 |
| Asynchronous, 500 databases of 5 MiB | 15.5, 14.1, 20.4 | 34.1, 28.1, 40.6 | 45.0, 36.8, 56.4 | 2,586, 96, 3,637 |

The last run of the new code had the most steal, 8 s of 3,200 core-seconds. The 5 MiB runs start two seconds after 2.5 GiB were written, and I did
not find out how much of their tail that causes.

I expected shared connections to save a third, as a spike had. They saved nothing here. A busy machine flatters them: there the baseline took 22 to
34 us, because it is bound by cache misses, and the asynchronous form's ratio was about 1.0. A shared connection also copies each page that it reads
for each call, which a database's own connection had in its cache. A profile of the asynchronous form on the busy machine, before the changes below:

| Part of 31 us on the event loop | us |
|---|---|
| SQLite, the library and the addon | 11.8 |
| libc, of which 3.8 is `memmove`, presumably of pages | 4.8 |
| V8: promises, microtasks, Node-API, scavenges | 7.0 |
| JavaScript, of which 1.4 is the benchmark's own | 6.8 |

So the native part alone exceeds the 15 us that the goal allows on the idle machine. The next gain is in the library's page copies, not here.

Changes to batches, at 50,000/s with all three builds running side by side on the busy machine, which overloaded the first two. The later builds also
contain the host's faster decoding of acknowledgements:

| Build | Event loop | Total |
|---|---|---|
| The event loop polls each batch when it ends | 16.9, 19.1, 18.2 | 51, 58, 59 |
| The library thread writes the response into one buffer of events; databases are found by index, not in two hash maps | 14.6, 15.0, 16.6 | 53, 52, 58 |
| Also mimalloc for Rust, since a batch is freed by another thread than allocated it | 11.6, 13.5, 11.8 | 39, 45, 39 |

For the asynchronous form neither change exceeded the noise. Not built: passing a whole tick's batches to the library in one call, and not waking the
event loop for a local commit that nothing awaits. From the profile I estimate 1.5 us for each.
