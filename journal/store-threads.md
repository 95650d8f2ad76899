# Threads of the storage node

## Problem

The baseline kept up with 600,000 commits/s, but its ticket p50 was 287 ms at a round trip of 25 ms.

All runs are `peak.toml` with 2,000 actors and `--latency 25ms`, one run each, with host and three nodes on one 32-core virtual machine.
"Loaded" means that compilers ran beside it. Even the otherwise idle machines lost between 0.1 and 150 CPU-seconds a run to their
hypervisor, so differences below about 20% mean nothing here.

## First guess: the disk

The disk was 95% busy, with 2,000 to 3,700 flushes a second. I paced checkpoints (one job while on schedule) and group commits (500 us).
Then I ran on tmpfs, and p50 was still 119 ms. At half the rate on disk it was 41 ms. The disk was a limit, but not the first one.

## The lock

The node is one state machine behind one mutex. I had estimated 0.3 us per append under that lock. Timers around it gave:

| Variant | Under the lock, per append | Ticket p50 / p99 ms |
|---|---|---|
| Connection tasks take the lock; 2 runtime threads; patches copied to an arena (300,000/s, loaded) | 2.3 us | 59 / 159 |
| The same, and mimalloc never returns memory (300,000/s, loaded) | 1.5 us | 29 / 48 |
| One dispatch thread decodes, verifies and applies (600,000/s, tmpfs) | 1.0 us, thread 81% busy | 94 to 351 / 440 to 1,167 |
| Connections decode and verify; the dispatch thread applies; no copy (600,000/s, tmpfs) | thread 63 to 70% busy, wake-ups included | 28 to 31 / 33 to 39 |

What each step removed:

1. **Page faults.** Each checkpoint cycle freed its records, mimalloc returned the memory after a second, and the next cycle faulted it
   in again under the lock. Zeroing pages was the top symbol, three times the next. The purge delay is now 15 s.
2. **Cache lines moving between cores.** Any runtime thread could take the lock, so every log and the WAL buffer followed it around.
3. **Verification and decoding**, about half of the dispatch thread's time, now run on the connections' threads.
4. **Copies and reference counts.** A record's patches are a slice of its frame. A checkpoint moves them in one shared group and frees
   them after it has released the lock. Capturing had held the lock for 10 to 17% of each second.

## What failed

- **An arena for each log**, to make a checkpoint's reads sequential. It halved the parser's share of the profile (1.55% to 0.78%), but
  its copy and its atomic increment ran under the lock. Touching each list once before parsing replaced it.
- **One runtime thread for everything**: 1.25 us per append with TLS, or 75% of a core at peak, before any page read.
- **Partitioning the node by shard** was not built. It is the next step if one node must take more than about 900,000 appends a second.

## The disk is the remaining limit

| | |
|---|---|
| 1 MiB writes with fdatasync, first 13 GiB | 1,330 to 1,830 MiB/s |
| The same, sustained | 430 to 550 MiB/s for 14 s, then 730 to 1,030 |
| Three replicas at 600,000 commits/s and 450 bytes each | 810 MB/s |
| Their WALs alone | 540 MB/s |

With all three replicas on that disk the WAL reaches its limit and tickets take seconds; 300,000/s gave p99 33 ms. No engine that
writes each commit's 190 changed bytes three times has much room there: that alone is 340 MB/s. A node with its own disk needs
270 MB/s. A checkpoint threshold of 1,536 MiB lowered the bytes per commit from about 470 to 340, at three times the memory.

On tmpfs the distance to the target of 30 ms is 3 to 9 ms. The dispatch thread is two thirds busy and the machine three quarters, so
queueing is the likely cause; I did not isolate it.

[Copy operations](copy-operations.md) later removed the disk's bandwidth as a limit, and [tail-latency.md](tail-latency.md) continues from there.
The dispatch thread now also prefetches the logs of a batch, which it finds by hash: 3,748 samples became 2,417 in 3 s at 187,000 commits/s.

## Commit threads, and a WAL limit without a stop

The dispatch thread cost a wake-up and a move of every request between cores. Peers' copies were encrypted on the hosts' two threads, 128 of
their requests ran under one lock, and at its WAL limit a node read nothing until its checkpoint ended.

| Change | Reason |
|---|---|
| A connection's task applies its own requests, on a thread with its own runtime | No hand-over. A database has one connection, so its log stays on one core. |
| Every socket is registered with a commit thread, and its task moves away at its first read, pull or status request | TLS cannot change its socket, and the role is unknown before the handshake. The extra wake-up thus falls on peers and page replies. |
| A peer's request or a read takes the lock alone, and hands it to a waiting thread | Commits wait for one of them, not for 128. |
| Background threads run at nice 10 | They keep a tenth of a contended core. `SCHED_IDLE` would need a scheduler of ours for the reserved share. A thread cannot regain its priority, so urgent jobs go to a second pool. |
| From two thirds of the WAL limit, `b` bytes cost hosts `4 s * b * (1 / free - 3 / limit)`, at most 100 ms for each batch | The cost rises from 0, and the limit is approached ever more slowly. In the unit test's model, 600,000 commits/s without any checkpoint run at full rate for 8 s and are still read after 30 s. |
| Small batches are packed into runs of 16 KiB | 32 bytes for each record instead of 128, no frame stays in memory, and a fold visits runs under the lock. |
| A thread purges the allocator once a minute | mimalloc's source shows that it purges all free memory on the next thread that frees a page. |

All figures are from `measure_node` (`crates/cli/examples`): one node on tmpfs, 2,000 databases, three patches in each commit. Compilers kept the
machine at a load of 20 to 115 on 32 cores, so differences below 20% mean nothing, and no latency here decides anything. Each figure is one run.

| Build | Commit threads | CPU for each append at 600,000/s, us | Most appends/s | CPU at that rate, us |
|---|--:|---|---|---|
| Commit threads | 1 | 2.36, 1.90 | 654,000 | 2.37 |
| | 4 | | 1,180,000 | 1.87 |
| And runs | 1 | 2.38, 1.70, 1.86, 1.78 | 705,000, 778,000, 991,000 | 2.27, 1.70, 1.33 |
| | 4 | 2.45 | 1,116,000 | 1.65 |

- **Both goals are missed**: 1.5 us, and 2,000,000 appends a second.
- **I expected runs to save 0.7 us.** The two alternated pairs at 600,000/s differ by less than 0.05 us. The checkpoint's share of the profile
  fell from 31% to 21%, in two runs with different numbers of threads.
- **I expected four threads to double the rate.** They added 13% and cost 0.7 us for each append, so a node now has at most four, and two up to
  17 cores. About a third of the node's CPU runs under its one lock. More capacity needs a lock for each group of shards.
- **What remains is memory latency.** The prefetch of logs is 10% of the profile, and two thirds of the decoder's 10% is one load from its table of
  generations. Huge pages and a prefetch for that table were not tried. Encoding the WAL's entry and the acknowledgement takes about 5%.
- **Not measured by themselves**: removing the dispatch thread, the priorities and the purge. One acknowledgement for each frame was not built.

On 24 otherwise idle cores, `89cdf29` took 1,550,000, 1,515,000 and 1,560,000 appends a second with `--rate 0 --connections 3`, at 1.36 to 1.48 us each. At 600,000/s it needed 1.60, 1.93 and 1.67 us.
