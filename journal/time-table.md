# How the benchmark shows where the time goes

## Problem

The tables of [the full-size run](time-table-fcdbd0b.md) needed a patched coordinator, a patched library, and two scripts on every machine. The script that
turned their samples into tables was not kept. No later change could be judged in the same way.

## Design

| Part | Choice | Alternatives, and why not |
|---|---|---|
| A ticket's phases | A `CallTrace` of five times travels in the `CallTiming` that every call already has. The benchmark attaches one through a thread-local to about 2,000 calls per second. | The library's own timings use the coarse clock, and are 0 below 2 ms. A global array of traces, as in the study, needs a size and ids. |
| Which calls | A hash of actor and sequence | The calls of `commit_us` are awaited, which makes the executor start them sooner. |
| The slowest 1% | Each phase's mean among the slowest 1% of traces, beside its own p99 | The p99 of the phases do not add up, and do not say which phase made a ticket slow. |
| The probe | A process of its own beside each node; threads of the coordinator on one machine | Inside the node it would count as the node's CPU, stop with it, and not run beside an earlier release. |
| Injected latency | Drawn for each reply, and added to its time | A sleep adds a wake-up, which would lengthen the probe and flatter the ratio. |
| Rate of probes | Open loop, 50 per second for each node. Requests that wait share one `fdatasync`. | A closed loop takes few samples exactly while the disk is slow. Without grouping, a slow disk builds a queue that a real log would not have. |
| Usage | Each process reports differences twice a second. The coordinator divides them among phases by their time of arrival. | Timestamps need agreeing clocks. Keeping every sample of 280 machines takes hundreds of MiB. |

An untraced call pays one read of a thread-local and a few tests of a null pointer. That cost was not measured by itself.

The phase "until written to sockets" ends when the flusher has passed the record to its links and yielded to them. A record that waits for credit or for its link's next frame
counts as acknowledgement. Splitting that needs the position of a record in each link's queue.

## Seeding and verification

A development build on `fleet.toml` took about 100 ms of host CPU to seed a database of 5 MiB, and 150 ms to verify it. The workload's own seed statements, on stock SQLite,
are the largest part of both, because the replay starts from them again.

All runs below alternate `fcdbd0b` and the change, on a machine with a load of 60 to 150, so they show only large differences.

| Change | Measure | Before | After |
|---|---|---|---|
| The replay has no journal, and one transaction | Verification of 8 databases with 60,000 arrivals each, s | 0.72, 0.97, 1.04 | 0.49, 0.70, 0.51 |
| Four workers for each core instead of two, and no limit on the verifying host's downloads | Verification of 80 databases of 5 MiB, s | 2.2, 2.8, 3.2 | 2.5, 2.1, 2.9 |
| The same | Of 20 databases of 5 to 60 MiB, s | 3.7, 3.4, 2.8 | 3.3, 3.5, 3.1 |
| Four workers, and no journal in the seed file | Seeding of the 80, s | 3.7, 2.9, 3.4 | 2.8, 3.1, 3.7 |

Only the first is a gain, and it matters in long runs at peak load. The number of workers stayed at two. The download limit stayed off: at its default of
128 MiB/s it would take 80 s for a host's 10 GiB, but these runs were too short of CPU to show that.

Rejected:

- **One seed image for many actors.** The format requires independent streams, and equal databases would hide a page that reached the wrong one.
- **Keeping each seed file for the replay.** It would save an estimated third of the verification's CPU, and doubles a host's disk.

`--verify-percent` and `--reuse-databases` shorten exploratory runs instead. Neither reports `verified`.

## A wrong guess

The first version printed a partial report to standard output when a run failed. Scripts and two tests rely on there being none, so it goes to standard error.
