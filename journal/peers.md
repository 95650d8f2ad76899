# Measuring SlateDB

[figures-of-0.1.0.md](figures-of-0.1.0.md) has the comparison. This is how the peer's engine came to its settings. The runs here are single ones of
`peak.toml --engine slatedb --latency 25ms --host-threads 4`, on four cores of a busy machine.

## Its highest rate was unknown

Runs at 300,000 and 600,000/s gave no report, and there were two causes.

- A scan fetches one block at a time by default, and each fetch paid the injected round trip. Verification now reopens the same objects without latency, and
  still compares every key. For 300,000 commits it fell from 12.8 to 0.9 s.
- After an overload, tickets that missed `--drain-timeout` had an unknown outcome, which failed the verification. `Db::close` flushes them, so they must now be present.

## Tuning

| Setting | Source |
|---|---|
| `flush_interval` of 5 ms, not 100 | The documentation of `Settings`: a lower value lowers the write latency. |
| `l0_max_ssts` and `l0_max_ssts_per_key` of 64, not 8 | The same: writes stall at that count. |
| A current-thread runtime for each batch writer, driven by the writing thread | The documentation of `with_write_runtime`: a write then wakes no other thread. |

The last was missing at first, which made the peer look worse than it is.

| Offered commits/s | Batch writer | Durable/s | CPU, us | Commit p50, us | Ticket p50 / p99, ms |
|---|---|---|---|---|---|
| 60,000 | On the shared runtime | 60,000 | 39.6 | 240 | 41 / 63 |
| 60,000 | On the load thread | 60,000 | 29.5 | 65 | 40 / 57 |
| 150,000 | On the load thread | 150,000 | 19.1 | 103 | 43 / 70 |
| 300,000 | On the load thread | 233,000 | 16.5 | Overloaded | |
| 600,000 | On the load thread | 240,000 | 16.6 | Overloaded | |

SlateDB thus reaches about 60,000 key-value batches a second on each core. Stock SQLite alone needs as much CPU for the workload's SQL, so no system that runs
it can reach twice that rate.
