# The host's wake-ups and cache misses at peak load

## Problem

At 600,000 commits/s a commit cost the host 20 us, and each of four hand-offs had a p99 of 3.5 to 5 ms. The goal was 12 us. **It is missed: a commit now
costs 17 to 19 us.** The profile is flat. No function exceeds 6% of it, so each change below is worth 1 to 5%.

"The large machine" is an idle virtual machine with 32 AMD EPYC cores (family 25), running `peak.toml --max-size-mib 1 --host-cores 16 --latency 25ms` on tmpfs.
Only 1% of the databases were verified. Figures are medians over the seconds of a run. `*` marks a run with heavy steal, which decides nothing.
[The patches](../experiments/host-scheduling/README.md) switch between variants every 3 s.

## Result

| | `6b0ab66` | Now |
|---|---|---|
| `transaction`: host us | 18.3, 20.8\*, 20.3 | 18.3, 17.4, 16.9 |
| `transaction`: ticket p99, ms | 34.6, 48.5\*, 38.8 | 35.8, 34.1, 34.5 |
| Handler: host us | | 17.3, 18.9, 17.2 |
| Handler: ticket p99, ms | | 30.9, 34.8, 32.2 |
| `transaction`, 1,200,000/s for 5 s: durable/s | 890,000, 850,000\*, 980,000 | [990,000 and falling](call-groups.md#a-flusher-that-falls-behind), 1,195,000, 1,192,000 |
| The same: p99 of each second, ms | 600 to 2,200 | 290 to 2,650; 77 to 104; 56 to 106 |
| Handler, the same: p99 of each second, ms | | 80 to 105; 75 to 164; 59 to 109 |

The two columns are from two virtual machines, 15 minutes apart. Both have the benchmark's new sampling (below). The runs that alternated with the left column mixed five
variants, one of them without any prefetch of leaves, and had 17.3, 19.5\* and 19.0 us, a p99 of 34.3, 50.3\* and 36.0 ms, and 1,100,000, 580,000\* and 1,200,000 commits/s.
So CPU fell by 5 to 10%, capacity rose by a fifth, and the p99 at 600,000/s moved by less than the runs differ.

## Wake-ups

A trace of the scheduler on six cores had 19,000 wake-ups each second, 11,700 of them tokio's. Switching and waking were 11% of the samples, which is about 24 us for each
in this virtual machine. Arrivals come in batches of 250 us, so a lane ran out of work after almost every batch, slept for 150 us, and woke again.

| Variant | Host us | Ticket p99, ms | Kept |
|---|---|---|---|
| An idle wait of 150 us | 18.6, 18.7, 17.8 | 35.4, 37.0, 34.1 | |
| **400 us** | 18.2, 17.5, 16.9 | 34.4, 34.1, 35.0 | Yes |
| That, with lanes at nice 5 | 18.0, 17.5, 17.2 | 33.9, 34.2, 34.3 | No |
| That, without the prefetch of leaves | 18.6, 18.3, 16.9 | 34.7, 35.2, 32.5 | The prefetch stays |

One earlier run, with two seconds for each variant; two more were lost to steal:

| Variant | Host us | Ticket p99, ms | Kept |
|---|---|---|---|
| None | 18.6 | 33.3 | |
| A time slice of 200 us for lanes | 18.6 | 34.1 | No |
| Also 100 us for the flushers and the monitor. The rows below add to this one. | 18.6 | 34.7 | No |
| A lane is added above 70% instead of 88% | 19.3 | 33.9 | No |
| Stealing from 3 queued tasks instead of 8 | 18.1 | 34.1 | No |
| `frame_delay` 500 us | 18.4 | 34.2 | No |
| Extra threads for a backlog of 5 ms instead of 1 ms | 18.1 | 32.7 | 2 ms |
| An idle wait of 400 us | 17.3 | 32.1 | Yes |

The idle wait is 0.4 of the frame delay, so it follows the round trip. A lane learns it from the inbox with each commit. Three alternating runs at low load:

| | `6b0ab66` | Now |
|---|---|---|
| `fleet.toml`, 18,600/s at 25 ms: host us | 61, 73, 66 | 62, 56, 60 |
| The same: ticket p50 / p99, ms | 26.4 / 37.8, 26.6 / 69.6, 26.5 / 28.2 | 26.9 / 28.1, 26.8 / 28.0, 26.9 / 28.1 |
| `peak.toml --actors 200`, no latency: host us | 47, 43, 44 | 53, 52, 53 |
| The same: the queue's p50, ms | 0.17, 0.22, 0.22 | 0.10, 0.10, 0.10 |
| The same: the acknowledgement's p50, ms | 0.62, 0.61, 0.62 | 0.84, 0.83, 0.80 |
| The same: ticket p50 / p99, ms; the probe has 0.2 / 0.4 to 0.9 | 1.28 / 2.9, 1.29 / 3.0, 1.34 / 3.1 | **1.44 / 3.1, 1.44 / 3.2, 1.42 / 2.9** |

**A short link got slower.** Its queue halved, for 8 us of CPU, but its acknowledgement grew by more. The storage node changed between the two commits as well, and no run separates
that from the host's smaller frames. Of `fleet.toml`'s 60 us, the two flushers take 19, the lanes 17, and tokio and the generator 19.

## Cache misses

Whole runs cannot resolve 1%. These are samples of one profile each, at 225,000 commits/s on five cores of a busy machine, in units of the samples in the checksum, the
comparison and the workload's random values, which no change touches. The total fell from 33.8 to 31.6.

| Change | Functions | Before | After |
|---|---|---|---|
| The flusher's inbox has a shard for each lane | Publishing a commit | 0.56 | 0.23 |
| The flusher prefetches a session's timings | The sampler | 0.57 | 0.34 |
| The monitor reads `/proc` in one tick of eight | Its kernel time | 0.38 | 0.17 |
| The longer idle wait | The lanes' kernel time | 1.32 | 0.99 |
| The benchmark awaits one local commit in 1,024, not in 32 | tokio's kernel time | 2.50 | 1.88 |
| An output gate has no semaphore, and prefetches its next slot | The gate and the admission | 4.74 | 4.55 to 4.97: no gain shown |
| A table indexed by page replaces a hash table and a list of slots | The lookup, and the wait for the page | 2.11 | 1.14 to 1.36 |
| The same | The b-tree's search, the journal and copies | 2.70 | **3.79 to 4.56** |

The page table's gain reappeared in the next reads of the page. That version prefetched a leaf without reading its first byte. The read is back, on the guess that the CPU drops
a prefetch that misses the TLB; no profile has confirmed it. The table stays because it is simpler. Huge pages for the C heap changed nothing (31.0).

The benchmark's sampling was also a flaw. An actor that awaited every 32nd commit could not queue more than 32 calls, so an overloaded host seemed to wait in tokio, and never
refused a call. With that sampling `6b0ab66` cost 19.5 and 20.6 us, and completed 1,030,000 to 1,170,000 commits/s.

## Other shapes

Single runs on the large machine, with 1 MiB.

| Workload | Host us | Stock SQLite on `:memory:` | Ticket p99, ms |
|---|---|---|---|
| `orm.toml`, 150,000/s | 49 | 55 | 29.4 |
| `synchronized-ticks.toml` | 43 | 30 | 46.5; stock SQLite alone has 32.6 |
| `value-stream.toml` with 5 MiB, 2,000 values/s | 6,700 | | **It completes 870/s, and tickets time out** |

Values of 64 KiB on four cores reach 300 to 335 MiB/s, with the host at 2.2 cores, each node at 1.5 of two, and a growing backlog.

Updates of random rows, in rooms of three times the caches' size, still fetched 44 KiB for each commit. A full cache counted half of its own pages as space for the read-ahead of 16.
Fetching one page for a first miss in a full cache held a lookup below two pages, but **was reverted**: a scan after such lookups then fetched 657 or 955 pages in three of five runs of
`rooms_with_few_cached_pages_fetch_little_more_than_they_read`, and stayed within its limit in all 16 without the change. The cause was not found.

Large values have not become slower. With 96 rooms of `value-stream.toml` on three busy cores, `6b0ab66` cost 2,720 and 2,260 us for each value, and the present code 2,180 and 2,280, alternately.
That profile is flat too: copies 12%, the kernel's wake-ups for the three connections 9%, and TLS 4%.

## What stands in the way

Of a commit's CPU, SQLite and the waits for its pages take about a third, tokio with the benchmark's actors 30%, and the flusher 14%. A quarter of tokio's part is the kernel waking
its workers, which the library does not control. Two known gains are left, of about 2% each: the allocation of each call, and that of each record's patches.

## Wrong guesses

- Short time slices were to end the waits behind a lane. The trace showed such waits, but the tail did not move.
- I expected a longer sleep to add latency. It lowered the tail, because fewer threads want a core.
