# Baseline

The tag `baseline` is commit `168e4a42c657054e30580a32a27dd8786e44d88c`, the first that did the main job. Every run below is `peak.toml` with
`--latency 25ms`.

## First runs

Single runs on the 32-core development machine, while it was loaded with other work, with `--max-size-mib 5`.

| Actors | Result |
|---|---|
| 200 | 59,978 commits/s, ticket p99 56 ms, commit p99 948 us, 338 wire bytes per commit |
| 2,000 | Kept up with 600,000/s, but ticket p50 was 287 ms and p99 761 ms; 23.8 us of host CPU per commit; verified |

## On an idle machine

The range of three runs, all verified. [figures-of-0.1.0.md](figures-of-0.1.0.md#against-the-baseline) has the hardware, and later
runs of this tag against the current version.

| Load | Durable commits/s | Ticket p50 ms | Ticket p99 ms | Commit p99 us | Host CPU us | Wire bytes |
|---|---|---|---|---|---|---|
| 200 actors, 5 MiB, disk | 60,011 to 60,014 | 26.5 to 26.8 | 27.2 to 28.8 | 331 to 608 | 84 to 90 | 352 to 354 |
| 2,000 actors, 1 MiB, half rate, disk | 296,739 to 300,155 | 33 to 102 | 465 to 710 | 597 to 1,386 | 41 to 42 | 395 to 398 |
| 2,000 actors, 1 MiB, tmpfs (no real fsync) | 585,455 to 600,682 | 223 to 291 | 794 to 914 | 1,196 to 80,127 | 27 to 28 | 310 to 313 |

With 200 actors it meets the first goal: 60,000 commits/s, a ticket p99 of at most 35 ms, a commit p99 of at most 1 ms and at most 600 wire bytes.
[store-threads.md](store-threads.md) explains its latency with 2,000.
