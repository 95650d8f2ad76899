# Where a closure runs

## Problem

`transaction` ran its closure on the caller's thread. A page miss or a full backlog failed the statement, rolled back, and ran the closure again.
That gave wrong results with default settings: a closure that changed its caller's memory did so twice, and `.expect("row exists")` panicked on a
cold page. Both passed every test with a small database. A long statement also held up every actor of its tokio worker.

A closure must run at most once, so a miss has to suspend it. The question is what gets suspended.

## Options

| Option | At most once | A long statement | Closure |
|---|---|---|---|
| The caller's thread, with a rerun | No | Blocks the worker's other actors | May borrow |
| The caller's thread, with a coroutine | Yes | Can yield from the progress handler | Unsound: a suspended closure would move between tokio's threads with its thread-local references and lock guards. Not built. |
| Library threads, with coroutines that stay on their thread | Yes | The same | A closure that holds a mutex across a miss deadlocks the next one on that thread. Not built. |
| **Library threads that block, and are replaced** | Yes | Loses its queue after 1 to 2 ms | `Send + 'static` |

The first option remains as `repeatable_transaction`, because it is the only form that can borrow. `pagegate-bench run --call` selects the form.

## Measurements

`peak.toml --actors 600 --max-size-mib 1 --host-cores 6` (180,000 commits/s) on 8-core virtual machines, with tmpfs, before any tuning. One run each, so
differences below 2 us mean nothing. The three nodes shared two cores, which set the ticket's tail.

| Form | Machine | Host CPU, us | Commit p50 / p99, us |
|---|---|---|---|
| 0.1.0, pooled, on the benchmark's private executor | 1 | 22.6 | 93 / 953 |
| Library threads, one wake-up | 1 | 27.9 | 1,061 / 7,059 |
| The tokio worker (`repeatable_transaction`) | 1 | 28.0 | 1,095 / 8,615 |
| Library threads, one wake-up | 2 | 23.8 | 584 / 2,051 |
| Library threads, the local commit awaited | 2 | 26.1 | 813 / 2,917 |
| Stock SQLite on `:memory:`, on tokio | 2 | 16.4 | 317 / 558 |

Library threads cost no more than the tokio worker, and only they isolate a long statement, so they are the default. The second wake-up costs about 2 us.
Both forms cost more than the private executor did: tokio's tasks, channel and wake-ups are a quarter of the profile, and the old benchmark had none of them.
[peak-load.md](peak-load.md) has the full size.

### What each change gained

One process switched between the variants every 40 ms ([the patch](../experiments/call-executor/README.md)). Each cell is the median host CPU in us
over about 45 intervals; the noise is about 0.3.

| Variant | Machine 1 | 2 | 3 | Kept |
|---|---|---|---|---|
| No prefetching | 27.70 | 27.84 | 25.98 | |
| The queue, job, generation and counters, two tasks ahead | 27.93 | 27.25 | 25.90 | Yes |
| Also the start of the frequent pages, one task ahead | 26.89 | 27.18 | 25.19 | Yes |
| Also the flusher's inbox, during the diff. The rows below add to this one. | 27.42 | 26.69 | 25.03 | Yes |
| Whole pages instead of their first 128 bytes | 28.11 | 27.14 | 25.43 | No |
| 512 bytes of each page | 27.34 | 27.42 | 25.39 | No |
| The whole page directly before its copy | 27.16 | 27.04 | 24.98 | No |
| A nap of 300 us | 26.85 | 26.68 | 25.75 | No |
| No check for a stop at admission | 27.15 | 26.91 | 25.59 | No |
| No stealing between active lanes | 27.23 | 27.40 | 25.41 | No |
| `journal_mode=TRUNCATE` on the VFS's own buffer, without SQLite's 1 KB allocations | 26.92 | 26.52 | 24.26 | Not yet: it takes the global mutex of SQLite's random numbers in each commit, which six cores cannot show, and spills statement journals to disk |

I expected 3.5 us from prefetching, the sum of the profile's misses, and got 0.8: the stalls moved into the prefetch instructions.
Huge pages for the whole heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) saved 2.2 and 2.8 us on one machine and nothing on two. The page cache now has
huge pages of its own, which also ended an `mprotect` for each new page (1.2% of the profile while the cache fills). Whole runs could not resolve its gain.

The largest remaining parts, of 25 us: page copies 3.0, the kernel's wake-ups 2.3, the flusher 2.7, tokio's tasks and the gate 5.5.

## Design

- **Lanes.** A database's calls go to one of the active lanes, each served by one thread. A thread without work naps for 150 us, and submitters do not wake
  it. A caller who awaits the local commit does.
- **A miss** passes the lane to a spare thread before it blocks. 2,000 cold rooms can therefore hold 2,000 threads for a round trip.
- **A full backlog holds no thread.** SQLite's commit only confirms the staged pages. The library publishes them afterwards, so the wait is an ordinary
  future, and the connection returns to its pool first. The same step makes `execute` atomic, which removed `PartiallyApplied`, `TransactionOpen` and
  the five flags of the file.
- **A monitor** samples the lanes each millisecond. It replaces a thread that is still in the same task, and sets the number of active lanes from the share
  of samples that found a task.
- **One wake-up.** `durable()` leaves its waker in the call. The library thread moves it to the generation's waiters, and the flusher wakes it.

## Wrong guesses

- Replacing every stalled thread multiplies threads in an overload: each new one slows the others, which then stall too. The threshold therefore grows
  with the square of the replaced threads for each core. That rule then counted closures that *sleep*, on a mutex or a file: 30 of them delayed another
  database by 637 ms on four cores. The monitor now reads the thread's state from `/proc`, and replaces a sleeping one at once.
- I took the spike's "library threads cost no more CPU than the tokio worker" for the product. Its threads shared little. Here a call's queue, job,
  generation, counters and backlog account each pass between two or three threads, and the first version cost 24.5 us against the pooled path's 22.5.
- Whole runs could not rank the fixes: one binary cost 20 to 31 us on one 8-core VM, depending on where the hypervisor had placed its cores.

## A discarded result

`let _ = db.transaction(...)` followed by a successful barrier would report a failed write as durable. The first rule failed the next barrier once, if the
call had never been polled. A model reviewer found five ways around it: another barrier took the error, a dropped barrier lost it, a timeout counted as
a poll, the gated result was dropped instead, and `drain` said nothing. Now a guard travels with the error until a caller has it, and every barrier fails
until one has returned the cause. A call that is still held at first did not fail a barrier, because the barrier's result
would depend on the scheduler. That [was a false result too](false-results-review.md#a-failed-call-that-is-held).
