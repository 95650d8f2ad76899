# What a Node.js call costs the event loop

The goal is the rate of `better-sqlite3` on `:memory:` (45,000 transactions of three statements a second) in the default form, at a
p99 of one round trip plus 5 ms and with 1.25 times its CPU; and 100,000/s for `batch`. **It is not met.** The default form holds that
p99 at about 20,000/s and saturates between 30,000 and 45,000/s.

## The rewrite by itself

The previous core and [the new one](node-explicit-intent.md), both on the library of `94f6101`, ran alternately three times on a virtual
machine with 32 AMD EPYC cores. Four benchmarks ran at once, each with its three nodes on eight cores, with 2,000 databases and a round trip of 25 ms:
`bindings/bench/run.sh --interface node --warmup 2 --seconds 4`. Every database was verified. The machine lost 2.0%, 5.8% and 0.1% of its time to
its host in the old runs, and 0.2%, 1.2% and 2.4% in the new ones, so the tails are rough. CPU is in µs for each commit, and each cell has the three runs in order.

| Form and rate | `:memory:` | Event loop, old | Event loop, new | Process, new | p99 ms, old | p99 ms, new |
|---|---|---|---|---|---|---|
| `transaction`, 20,000/s | 21-27 | 37, 45, 39 | 34, 32, 26 | 49, 47, 38 | 36, 51, 45 | 31, 30, 31 |
| `transaction`, 30,000/s | 16-25 | 59, 59, 40 | 25, 31, 32 | 35, 43, 44 | 5,786, 5,783, 2,889 | 54, 175, 396 |
| `transaction`, 45,000/s | 16-22 | 59, 62, 48 | 24, 41, 38 | 33, 59, 57 | 9,346, 10,030, 7,227 | 1,084, 5,938, 5,717 |
| Synchronous, 30,000/s | 16-25 | 28, 31, 28 | 22, 27, 26 | 31, 38, 36 | 39, 62, 39 | 35, 38, 38 |
| Synchronous, 45,000/s | 16-22 | 25, 22, 22 | 20, 25, 26 | 27, 35, 37 | 914, 490, 186 | 92, 898, 1,313 |
| `batch`, 30,000/s | 16-25 | 15, 15, 15 | 15, 17, 17 | 42, 48, 47 | 30, 30, 31 | 31, 32, 38 |
| `batch`, 100,000/s | 14-23 | 13, 14, 11 | 8, 9, 9 | 28, 33, 32 | 2,850, 2,963, 649 | 38, 56, 53 |
| `transaction`, 600 statements, 300/s | 950-1,470 | 3,687, 4,685, 3,260 | 1,908, 2,105, 2,172 | 2,251, 2,526, 2,616 | 1,242, 3,633, 457 | 56, 59, 74 |
| Synchronous, the same | | 1,899, 2,024, 1,562 | 1,490, 1,857, 1,643 | 1,835, 2,327, 2,032 | 68, 55, 43 | 41, 42, 43 |
| `batch`, the same | | 522, 552, 597 | 473, 627, 657 | 1,623, 2,112, 2,184 | 32, 39, 32 | 31, 33, 37 |

The default form and `batch` at 100,000/s gained. The synchronous form at 45,000/s and `batch` at 30,000/s were worse in two runs of three.
An unrelated `await` took 69, 96 and 102 ns before the package was loaded, and 67, 68 and 100 ns after it had run bodies.

## A turn for each database

In the first new run at 45,000/s, the default form had a p50 of 33 ms and a p99 of 1,084 ms. The synchronous form had the same p50, and 92 ms.
The scheduler ran one body of each ready database in turn. The busiest database gets 2.2% of the calls, so it fell behind whenever more than 45 databases
were ready, although the event loop kept up. A turn now has up to 16 bodies, and ends with the time slice.

This came after the runs above. It was measured only on a busy machine, with the nodes on the same four cores, alternately:

| Bodies in a turn | p99 ms at 22,000/s (74% busy) | p99 ms at 29,000/s (over 90% busy) |
|---|---|---|
| 1 | 50, 70, 70 | 2,718, 1,154, 597 |
| 16 | 116, 77, 45 | 193, 102, 87 |

One order of arrival for all databases would let a room with 65,536 queued calls delay every other by over a second.

## Where the time goes

`perf` on the busy machine, at 10,000/s: the addon with SQLite 40%, libc 12% (mostly copies of pages, before calls ran on the pages in place), V8 and
Node.js 24%, and compiled JavaScript 21%, the benchmark's own included. No function of the package exceeds 2%, and the collector takes 0.4%.

The small changes were compared in one process, in 400 short runs of each variant in random order. Identical copies differ by up to 2%.

| Change | Small transaction | 600 statements | Decision |
|---|---|---|---|
| Format a parameter's error in a function of its own, and copy only strings of up to 24 characters in a loop | 0 to -1% | -1% | Kept |
| Also copy short requests in a loop | -1 to -4% | 0 | Kept |
| Also read a function's kind from its tag | -1 to -4% | 0 | Kept |
| Commit without waiting for the microtask queue | -4 to -6% | 0 | A forgotten `await` would commit in part. |
| No `AsyncResource` for a queued body | 0 to -2% | 0 | It would lose `AsyncLocalStorage`. |
| No section around a statement | -1 to -4% | 0 to -2% | A `vm` timeout would go unnoticed. |
| Read the clock for every eighth body | -3 to -7% | 0 | Eight slow bodies would hold the event loop. |
| Rows as object literals | -4 to -5% | 0 to -3% | It needs generated code for each statement. Not built. |

The guess that library threads could relieve the event loop was wrong ([the patch](../experiments/node-offload/README.md); two runs at 15,000/s):

| On library threads | Event loop, µs | Process, µs |
|---|---|---|
| Nothing | 37, 37 | 50, 49 |
| The commit | 40, 38 | 67, 64 |
| The commit and each statement | 38, 36, at only 11,000/s | 223, 210 |

## What stands in the way

45,000/s with a short tail needs about 17 µs on the event loop, which is all that `better-sqlite3` takes. A body also captures its pages, awaits three
promises, and crosses into the addon six times. The synchronous form, without the promises, takes 20 to 26 µs. No single part is large, so the remaining gains
are a few percent each: merging the admission and the start of a body, sending an identifier in place of the SQL text, and not locking the cache to check each statement's locality.

A later run of the default form, with no change to the package's hot path, had the process and its nodes (development builds) on eight cores of a busy machine.
The benchmark raises `max_queue_delay`, or an overload would show as refusals. `perf` found no function of the package or of SQLite above 4%.

| Commits/s | `:memory:`, µs | Event loop, µs | Process, times `:memory:` | p99 ms |
|---|---|---|---|---|
| 30,000 | 30, 36, 30 | 31, 30, 27 | 1.50, 1.17, 1.31 | 594, 108, 47 |
| 45,000 | 27, 27, 26 | 22, 26, 24 | 1.09, 1.39, 1.36 | 174, 2,828, 2,482 |
