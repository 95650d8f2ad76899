# Where the time goes: one host at peak load, with the archive

`058d042` against `6b0ab66`, alternately, on an idle virtual machine with 32 AMD EPYC cores. Three nodes, the host and the new code's archive share one disk.

```sh
pagegate-bench run workloads/peak.toml --max-size-mib 5 --host-cores 16 --latency 25ms --warmup 15s --duration 60s --time-table
```

**Only two of three rounds fitted the time.** Steal was below 0.3%. Every run held 600,000 commits/s without a failed or refused ticket, and all databases passed verification, except
that the runs without an archive lasted 30 s and checked 5%. The new benchmark awaits fewer local commits, which saves about 2% of the host's CPU.

| Milliseconds, p50 / p99 | Old 1 | New 1 | Old 2 | New 2 | New 1, no archive | New 2, no archive |
|---|--:|--:|--:|--:|--:|--:|
| **Ticket** | 31.1 / 42.9 | 31.8 / 44.6 | 30.2 / 36.9 | 33.3 / 42.7 | 32.4 / 45.9 | 32.7 / 47.6 |
| Bare probe, the limit | 26.0 / 29.9 | 26.0 / 31.9 | 25.9 / 27.8 | 26.1 / 28.8 | 26.2 / 33.4 | 26.0 / 32.3 |
| Arrival to call | 0.7 / 4.3 | 0.6 / 3.9 | 0.6 / 4.2 | 0.7 / 4.0 | 0.5 / 3.6 | 0.6 / 4.1 |
| Queue | 0.4 / 3.9 | 0.4 / 3.3 | 0.3 / 3.4 | 0.6 / 3.9 | 0.4 / 3.2 | 0.5 / 3.4 |
| Until written to sockets | 1.3 / 5.5 | 1.2 / 4.3 | 1.2 / 3.7 | 1.5 / 6.7 | 1.2 / 4.3 | 1.4 / 5.8 |
| Acknowledgement | 27.3 / 34.6 | 28.1 / 38.1 | 26.9 / 30.1 | 28.7 / 34.5 | 28.5 / 39.9 | 28.4 / 41.7 |
| Delivery | 0.7 / 3.8 | 0.7 / 4.0 | 0.6 / 3.4 | 0.9 / 3.8 | 0.8 / 3.9 | 0.8 / 3.9 |
| Worst second's p99 | 55 | 76 | 39 | 61 | 60 | 60 |
| Host; replica CPU, us | 21.5; 2.29 | 19.1; 2.21 | 20.1; 2.15 | 21.3; 2.35 | 18.5; 1.98 | 19.4; 2.08 |
| Seeding, s | 86 | 73 | 114 | 86 | 61 | 65 |

With 1 MiB on tmpfs and no archive, a stall of 5 s and then a killed node gave the same figures for both: a worst second of 5.4 to 5.5 s, a p99 of 34 ms again 2 s after the stall, and at most 47 ms
in any second around the node's return. That is two old runs and one new; the other new run had 9% steal.

## The new code was slower

Its median acknowledgement took 0.8 to 1.8 ms longer, with or without the archive. The suspect was [counting an fsync as three operations](device-time.md#a-disk-with-capped-operations), which makes groups
1.33 to 2 ms apart on every disk, for a gain on capped disks that had only been calculated. An fsync counts as one again, and the manual tells users of a capped disk to halve the setting.

`d73c257`, which has that change, then alternated with `6b0ab66` on another machine: 1 MiB on the disk, 15 s, no archive, 5% verified, at most 1.2% steal.

| Milliseconds, p50 / p99 | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| **Ticket** | 36.9 / 51.5 | 33.4 / **68.2** | 31.5 / 40.0 | 31.1 / **77.4** | 30.9 / 39.2 | 30.1 / 35.8 |
| Bare probe | 26.3 / 29.8 | 26.2 / 38.2 | 26.1 / 28.6 | 26.0 / 37.1 | 25.9 / 28.9 | 26.0 / 28.0 |
| Acknowledgement | 30.1 / 39.3 | 28.7 / 58.0 | 27.6 / 32.7 | 27.5 / 70.1 | 27.3 / 32.5 | 27.0 / 30.8 |
| Host; replica CPU, us | 23.2; 2.56 | 19.6; 2.32 | 21.2; 2.38 | 19.1; 2.42 | 20.6; 2.35 | 18.2; 2.44 |

The median is no longer worse, and the host's CPU is a tenth lower. **The p99 was worse in two of three runs, and the cause is unknown.** The probe was slow in those two, as in
[a device's slow episodes](device-time.md#a-device-that-limits-its-bandwidth). But it was slower beside the new code in four of all five pairs, so the new code may cause that, for example by its faster seeding just before.

[Three later pairs](flusher-rounds.md#the-suspected-regression) had the slow probe beside the old code, and no regression.

The archive's cost is not separated: those runs had other lengths, and the disk's own tail varied by more than the 2 ms in question.
