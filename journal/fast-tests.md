# Tests in parallel

## Problem

CI took 42 minutes on 32 cores. Its five Cargo builds ran one after another. So did about 50 Rust test binaries, on at most 8 threads, then the
Node.js files, the extension's suite and the chaos runs. The 1,082 Rust tests took 3,500 s in sum under load, and most of that is waiting for timeouts.

## Design

`scripts/test.sh` has two stages, each a set of parallel jobs: everything that compiles or lints, and then everything that tests.

| Choice | Alternative | Why |
|---|---|---|
| No test starts before the last build has ended | Start each suite after its own build, with the other builds at low priority | It would save an estimated minute. But a priority does not reach the disk, and many tests have timeouts of 1 or 2 s around an fsync. |
| One nextest pool with three quarters of the cores | All cores | The bindings' suites run beside it. |
| Tests that depend on time take 2 slots, and chaos runs 4 | 2 slots for every test with a cluster, as before | The sum of durations would then need 270 s by itself. At 20 tests at once, beside builds at a load of 130, all passed. |
| The longest tests start first | nextest's order by name | The model check began near the end of the first run, and ran alone for over two minutes. |
| No debug info or incremental state in CI | Fewer test binaries | It takes `target/` from 11 GB to 3.2 GB, and moves no test. |
| `xargs -P` | A makefile | Two stages need no dependency graph, and make's flags would reach Cargo and node-gyp. |
| Clippy has its own target directory | One directory | Cargo locks it for a whole build. |

There are no retries, and no test's limits, seeds or workload changed. The bindings' suites got their own parallel workers.

## Result

One run of `.ci/run` in a clean checkout of `635718e`, on an idle machine with 32 AMD EPYC cores: **9 min 15 s**, with 194 minutes of CPU. Five tests and the check
of the docs' links failed in it, for reasons in that commit, and all were reported.

| Stage | Job | Seconds |
|---|---|--:|
| Builds | The installation, with its release build | 267 |
| | Drivers: `better-sqlite3`, the packages and three builds of SQLite | 224 |
| | The workspace | 215 |
| | The oldest SQLite | 193 |
| | Clippy; the other lints | 166; 95 |
| Tests | Rust, 1,114 tests | 270 |
| | The oldest SQLite | 248 |
| | Node.js, and then chaos | 108; 240 |
| | The extension, on both SQLite versions | 140 |

The second stage is about what `scripts/test.sh` takes on a warm build. Its length is set by the two differential tests of SQL, at 214 and 226 s. They
took 75 and 89 s at the end of a run, when few other tests were left, and their assertion of coverage spans all seeds, so they were not split.

A whole run on two cores was not timed. There the jobs run one after another, with two Rust tests at a time.
