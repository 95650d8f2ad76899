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

## With short WAL entries and four flusher threads

`2af705b` against `706faa0`, alternately, with the first command on a machine of the same kind. No ticket failed or was refused. The new runs verified every database, and the old ones 1%.

| Milliseconds, p50 / p99 | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| **Ticket** | 32.7 / 230.3 | 30.2 / 43.6 | 30.9 / 491.5 | 30.0 / 43.3 | 33.8 / 47.8 | 32.3 / 47.7 |
| Bare probe, the limit | 26.0 / 94.8 | 26.0 / 32.2 | 26.0 / 46.6 | 25.9 / 31.7 | 26.1 / 28.8 | 26.5 / 33.0 |
| Arrival to call | 0.6 / 4.6 | 0.7 / 3.5 | 0.6 / 4.3 | 0.7 / 3.7 | 0.6 / 4.1 | 0.9 / 4.8 |
| Queue | 0.5 / 4.2 | 0.5 / 3.4 | 0.5 / 3.6 | 0.5 / 3.5 | 0.5 / 3.7 | 0.7 / 5.3 |
| Until written to sockets | 1.3 / 6.7 | 1.0 / 3.3 | 1.2 / 5.1 | 1.0 / 3.5 | 1.4 / 6.5 | 1.1 / 4.4 |
| Acknowledgement | 28.4 / 213.2 | 26.9 / 38.1 | 27.4 / 491.0 | 26.8 / 37.3 | 29.4 / 40.0 | 27.9 / 39.0 |
| Delivery | 0.9 / 17.7 | 0.5 / 3.3 | 0.6 / 10.2 | 0.4 / 3.2 | 0.9 / 4.3 | 0.7 / 4.1 |
| Ticket p99.9 | 336 | 76 | 1,845 | 68 | 61 | 84 |
| Worst second's p99 | 382 | 88 | 2,300 | 86 | 63 | 96 |
| Median second's p99 | 45 | 35 | 37 | 35 | 44 | 41 |
| Host; replica CPU, us | 19.8; 2.48 | 21.3; 2.59 | 19.4; 2.41 | 21.4; 2.62 | 20.6; 2.77 | 21.6; 2.57 |
| A node's disk bytes for each commit | 162 | 123 | 160 | 125 | 186 | 124 |
| Host's peak RSS, MiB | 1,468 | 1,354 | 1,832 | 1,388 | 1,616 | 1,494 |
| Greatest age of the newest point, s | 89 | 99 | 88 | 98 | 89 | 94 |
| Steal, % | 0.1 | 0.2 | 0.1 | 0.5 | 0.6 | 3.5 |

- **The goal of a p99 of 30 ms is still missed.** Most of the tail comes from the first 20 s, probably from the disk's slow episode after the seeding. But the best second has 33 ms.
- **The p99 shows no gain by itself.** The two old runs with hundreds of milliseconds also had the slowest probes. The new code writes a quarter less, which may be why, but three pairs do not separate that from chance.
- The median is 0.9 to 2.5 ms lower in each pair, and so is the acknowledgement's, by 0.6 to 1.5 ms.
- **The host's CPU is 5 to 11% higher.** The additional flusher threads are the suspect; no run isolated them. The replicas' CPU is within the old range.

With `--call handler`, 1 MiB, 15 s, no archive and 2% verified, the new code's tickets took 28.8 / 32.2, 29.8 / 42.5 and 28.9 / 37.3 ms, beside a probe p99 of 27.9, 32.8 and 32.0.
