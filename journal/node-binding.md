# The Node.js binding

This is the first design. [node-transactions.md](node-transactions.md) replaces its bodies, and keeps its tickets.

## Waiting without blocking

`better-sqlite3` runs a statement anywhere and returns its result. Here a statement may need a remote page or backlog
space, and the event loop must not wait for either.

| Option | Why not, or why |
|---|---|
| Synchronous statements that block on a miss | One cold room freezes 2,000 others for a round trip, or for a whole stall. |
| Every statement async, on a worker thread | A thread hand-off for each statement, and transactions that interleave. Not built. |
| Synchronous statements that throw "retry later" | Every caller has to write the retry loop. |
| **An async `transaction(body)` with a synchronous body** | The core already rolls back and runs a closure again. Chosen. |

The addon polls the core's own future on the JavaScript thread, so the retry logic exists once. The core blocked in
three cases: after 80 fetches or 3 runs that lost pages, after a closure had committed once, and after `ATTACH`.
`NonblockingDatabase` turns these into errors. `exec` is allowed only inside a body, so a script cannot commit halfway.

A body that runs twice must not send twice, so `gate.send` inside a body is recorded and applied only for the run that
commits. A `send` outside a body waits behind queued calls. Otherwise `db.transaction(write); gate.send("ok")` would
be right with a warm cache and wrong after a miss.

Rust keeps an application's error inside `Gated`, where `#[must_use]` protects it. JavaScript has no such lint, and
`await db.transaction(...)` would swallow SQL errors. The promise therefore rejects, but only once the ticket resolves.

## Tickets

The core reports each flush and stop to a `ProgressObserver`. The addon appends the database's identifier and the new
sequence to a list, and signals the event loop only if the list was empty. Promises are kept in JavaScript and created on demand.

The first design kept one waiter per database in the core and sent only identifiers. Each commit then registered a waiter,
and each acknowledgement made JavaScript call the addon again, to poll the ticket and the stop.

A review found that `db.ticket()` ignored earlier calls that were waiting for a page, so `db.transaction(write); await
db.ticket()` was right only with a warm cache. The ticket now takes its turn in the queue, as `gate.send` does.

## Speed

The goal is 1.5 times the CPU of `better-sqlite3` on `:memory:`. Unless stated, figures are microseconds per commit for
2,000 databases at 10,000 small commits/s, mostly on four reserved cores of a machine whose other cores were busy. The baseline
varied from 29 to 45 between runs, so only runs made alternately compare, and differences under 3 are noise.

### The benchmark

The two bindings had separate benchmarks with different transactions and even arrivals, and one verified a single database.
They now share one, with Poisson arrivals from a file and a comparison of every stored database. Two errors of method:

- A Node.js driver that starts `pagegate fault` forks, and then pays for copy-on-write faults: 1.2 us in the baseline.
- A busy machine flatters the ratio. The baseline is bound by cache misses and slows down more than the flusher does:
  the same design gave 1.6-1.9 there, and 1.9-2.1 on an idle machine.

### Changes

A first profile found no Node-API function above 1% and concluded that the binding was not the cost. That was wrong in
sum. With 2,000 databases each object that a commit touches is a cache miss of 0.3 to 1 us, and the binding touched about twenty.

| Change | Before | After | Kept |
|---|---|---|---|
| 1 flusher thread in place of 4 (an earlier benchmark) | 146, 153 | 94, 95 | Yes |
| `frame_delay` 1 ms in place of 500 us | 77, 84 | 71, 85; p50 +0.6 to 1 ms | Yes; the earlier benchmark gave 101, 98, 97 against 90, 93, 75 |
| `frame_delay` 2 ms in place of 1 ms | 70, 73; p99 30.7, 30.8 ms | 70, 66; p99 33.5, 32.6 ms | No |
| The binding's redesign, below, both at 1 ms | 71, 85 (event loop 49, 59) | 71, 73 (47, 48) | Yes |
| No SQLite lookaside | 71, 73 | 67, 73 | Yes, in the core; see [host-cpu.md](host-cpu.md) |
| Prefetch the previous call's statements | 69, 63 | 68, 62 | No; `experiments/binding-cpu` |
| The same, and their programs and registers | 69, 63 | 66, 63 | No; it depends on a private layout |
| mimalloc for Rust | 63, 72 | 66, 65 | No; `experiments/binding-cpu` |
| mimalloc for SQLite too | 63, 72 | 81, 63 | No |
| Huge pages (`glibc.malloc.hugetlb=1`) | 70, 73 | 70, 69 | No; the baseline gains more, from 41, 42 to 33, 37 |
| Everything kept, with the core's prefetching | 102, 99, 102 | 72, 68, 70 | The baseline took 44, 41, 37 |

The redesign's parts were built together and are too small to time singly. These are their samples in the profile before it:

| Part | us |
|---|---|
| Find a database by an integer: no `napi_unwrap`, type tag check or borrow guard, and one structure for three | 3.1 and some of 1.1 |
| The observer: no waiter per commit, and no second call per acknowledgement | 3.7 |
| In JavaScript: a linked list of waiters, one object for session and progress, shared column names, no callback for `run()` | part of 3.3 |

My first observer let JavaScript fetch the events from the host object. The callback then referred to the host, which
owned the callback, so no host was ever collected. The events are now the callback's argument, and a test covers it.

**Idle databases.** The core moved a database's pages to the local files after 5 s without use, which at 300 large commits/s
precedes most commits. The first profile showed 170 us of 2,170 in the background threads, so I added `idle_timeout` and made it
30 s. Most of that was the one-time spill after the setup. In the steady state the background threads fall from 59 us to
13, and the total does not change measurably (2,106 and 2,131). It costs up to 25 s more of cached pages, within `page_cache_mib`.

### The remaining distance

On an idle machine the package takes 54 to 56 against 26 to 29, so the goal allows about 41. The event loop takes 36 and the other
threads 18. A profile on the busy machine, 75 against 45:

| Part | Package | `better-sqlite3` |
|---|---|---|
| SQLite and native code on the event loop; for the package this includes capturing the commit | 27.7 | 26.3 |
| V8 and JavaScript: promises, and a wake-up for acknowledgements | 17.8 | 12.8 |
| Kernel and libc on the event loop | 6.0 | 5.9 |
| Flusher thread in the kernel: four wake-ups, three sends, receives and a sleep per millisecond | 11.1 | |
| Flusher thread in user space; no function reaches 0.6 | 11.7 | |

The flusher's cost is mostly per frame, so the ratio falls with the rate: 2.4, 2.0 and 1.7 at 5,000, 10,000 and 20,000
commits/s. Part of it is the interrupts that wake three nodes over loopback in a virtual machine. A longer frame is the only
lever that I measured, and it breaks the latency goal. Not built: running the flusher on the event loop, which I estimate
would save 7 us, but a busy loop would then stop replication and cause durability timeouts.

## Assumptions about Node-API

Checked against the source of `napi` 3.18 and `napi-build` 2.8, and by tests.

| Assumption | Evidence |
|---|---|
| The addon is not unloaded under its threads when a worker ends | It is linked with `-z nodelete`, and `napi` pins the image. |
| A worker can load it after the last environment has ended | `napi` starts a new runtime, of the default size, because ours is taken once. A test covers it. |
| A flusher may signal an environment that has ended | The call returns `Closing`. A test terminates a worker with a commit in flight. |
| A truncated UTF-8 copy is detected | A test covers every length around the buffer's. |
