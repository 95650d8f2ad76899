# The load generator

All numbers are single runs on a 32-core AMD EPYC virtual machine while other builds were running.

## Timing

The local commit targets (p50 100 us, p99 1 ms) run from the scheduled arrival, so the generator's timing error is part
of the result, and its CPU is part of the cost per commit. tokio's timers have a resolution of 1 ms, and spinning would
make the CPU figure meaningless. Neither was built. Each load thread has a heap of deadlines and sleeps with a timer
slack of 1 ns, for at least `MIN_SLEEP_NS`.

Measured with `sqlite-memory`, 200 actors, 600,000 arrivals/s and the statement `SELECT :p, :x, :s`:

| Threads | Minimum sleep | Host CPU per arrival | p50 | p99 | Load average |
|---|---|---|---|---|---|
| 1 | 40 us | 1.57 us | 65 us | 836 us | 12 |
| 1 | 60 us | 1.73 us | saturated at 578,000/s | | 23 |
| 16 | 40 us | 11.2 us | 42 us | 93 us | 12 |
| 16 | 60 us | 8.2 us | 61 us | 1,233 us | 23 |

One thread almost never sleeps, so its rows bound the generator's own work, the SQL statement included. The rest of the
16-thread figure is sleeping and waking. That cost is larger than expected, applies to every engine, and falls as threads
get busier: at partial load, lower `--host-threads` before comparing CPU per commit. The p99 values of the two sleep
lengths are not comparable, because the machine's load differed. 60 us is provisional.

## Determinism

Every random draw is a hash of the seed, the actor and the arrival number. A stateful generator would have to travel
with a moving actor, and be advanced past lost arrivals in the replay. With counters, a move transfers a cursor of four
fields, and any host can verify any actor.

## Failures in the histograms

A fenced ticket fails within one round trip, so its elapsed time would look like a success. A failed arrival is recorded
as one hour instead. For the same reason `durable_per_s` counts completions inside the measured interval: counted by
arrival, an overloaded run that drains afterwards would report the offered rate.

## The size of SlateDB's writes

The first calibration compared the database file before and after each transaction on a freshly seeded database. It
gave 278 bytes for `update_position` and 1,494 for `damage_entity` in `peak.toml`, because the first update of a row
enlarges it and shifts its page. That overcharged SlateDB. After 20,000 preceding arrivals the figures are 23 and 613
bytes, and the mean of the mix is 190.

## The host as an ordinary program

The first generator ran the actors on a private executor with a timer heap, could pin its threads, and used mimalloc. A separate tokio
program on the same library then showed a ticket p50 of 34-41 ms at 600,000/s where the benchmark showed 30. A figure that only the
benchmark gets is worthless, so the host became a tokio program: a task and an `OutputGate` for each actor, default settings, the
system's allocator. The storage nodes run from the same binary and keep mimalloc, which `pagegate store` has; the allocator reads the
subcommand at its first allocation. A second binary would have been simpler, but `cargo run` builds only one.

**Delivering arrivals.** Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| `tokio::time::sleep` for each arrival | 1 ms of resolution is the whole budget of the local commit. |
| A thread that sends each arrival through the actor's channel | Each wake-up from outside the runtime locks its shared queue. A producer that is slower than its consumers also unparks a worker again and again. |
| A `timerfd` in tokio's I/O driver | Saves one thread's wake-up, but nobody polls the driver while its worker runs a long statement of a baseline. |
| A thread that spawns one task for each batch, which sends through the channels | Two such tasks can run at once and reorder an actor's arrivals. |
| The same, but the task only wakes the actors | Chosen. The thread and the actor advance separate copies of the cursor, so order cannot break. |

The floor, with `SELECT 1` on `sqlite-memory`, 500 actors and 16 workers. Three alternating runs of 3 s at a load average of 27 on 32 cores. The old host is a
release build and the new one has `opt-level = 1`, so the comparison favours the old.

| Arrivals/s | Old: CPU us | p50 ms | New: CPU us | p50 ms |
|---|---|---|---|---|
| 100,000 | 19.5, 21.3, 22.8 | 0.04 | 8.6, 8.4, 9.3 | 0.25-0.27 |
| 16,700 | 29.2, 27.9, 33.9 | 0.04-0.05 | 26.6, 25.6, 28.8 | 0.22-0.26 |

I expected 2-3 us. Nearly all of it is the price of sleeping on this virtual machine: the generator's thread alone takes 0.16 cores for 3,600
wake-ups a second, 45 us each, at either rate. tokio adds 9,300-13,700 wake-ups of workers, because a worker that finds a task wakes
another. With one worker the floor is 4.8 and 19 us. The cost is for each batch, not for each arrival, so it shrinks as the rate grows. At the rate of
`fleet.toml` it is as large as that workload's whole target; `--batch-interval` trades it for latency, for every engine alike.

**The local commit.** An actor that awaits each commit pays a second wake-up for each call. A timestamp at the end of the closure is free, but
omits the commit itself and any wait for the backlog. The actor now awaits one call in 32, so `commit_us` includes the commit and one wake-up.

**Refusals.** The format retries a refused transaction ahead of later arrivals, which a pipelining actor can do only if it learns of the refusal
before its next call. A full queue refuses at once. `backlog_policy = "refuse"` refuses at the commit, so there the actor awaits each one.

**The drain timeout** used to abandon pending tickets. A queued call has no identifier until it has run, so the actor now waits for every result,
and records a late one as a failure with a known outcome.

## Restarting the nodes before the verification

`verified` read from the running nodes, which answer from memory. With the WAL's `write_all_at` removed from `3c25492`, a run of 8 actors for 4 s now verifies
0 of 8 databases, in 3 of 3 runs. The nodes are stopped with SIGSTOP before the first is killed, so that none finishes a checkpoint while another
exits. SIGKILL keeps the kernel's cache, so this finds a missing write and not a missing fsync.
