# Handing rooms over

With release 0.1.0 a deploy was `drain`, then an open on the new host. For 500 busy rooms on two cores, that paused the median room for 8 s,
and page misses followed for 25 s. The goal is a pause of at most 4 RTT + 10 ms at p99, tickets within RTT + 5 ms afterwards, and a
deploy that takes at most 1.5 times its bytes divided by the link's rate.

## Design

A prefetch downloads a database to the new host's local files while its owner commits. Each reply also has the patches since the previous one, so
the copy is always at one durable position. Afterwards it polls every 100 ms. The open asks for the last changes and every page's checksum in the
round trip of its start record, so it takes two round trips like any other. In one run those changes were 1.4 KB at the median and 8 KB at p99.

| Option | Verdict |
|---|---|
| `drain`, then open | The baseline below. |
| Prefetch, wait for the room's last replies, open | Chosen. Replies pause for the open and one commit: three round trips. |
| Also close the database before the open | Not measured. It adds a round trip, and the open fences the old host anyway. |
| Open without waiting for the last replies | Not measured. It answers the next request a round trip sooner, but commits in flight get an unknown outcome. |
| Keep a page if its checksum matches | Not built. One changed page in 2^32 would pass. |
| Copy from the old host | Not built. Hosts have no connections to each other, and it would not work when the old host hangs. |

## Results

`peak.toml` with 500 rooms of 5 to 60 MiB, 9.2 GiB in all, at 150,000 commits/s and 25 ms. Both hosts and three nodes shared one 32-core
virtual machine with other work, and all data was on tmpfs. Everything that the nodes sent went through one link of 4 Gbit/s, which carried 465 to 474 MiB/s
for a plain TCP connection. Every database was verified, no ticket failed, and steal was at most 0.5%.

```sh
unshare --net python3 experiments/handover/measure_deploy.py 4000 target/release/pagegate-bench run workloads/peak.toml \
  --actors 500 --latency 25ms --warmup 2s --duration 36s --deploy 2s --seed 1 --data-dir /dev/shm   # --deploy-procedure drain
```

| Procedure | Seed | Deploy, s | Times bytes / rate | `pause_ms` p50 / p99 | `open_ms` p99 | `resumed_ms` p99 | Load average | Runnable threads |
|---|--:|--:|--:|---|--:|--:|--:|--:|
| Prefetch | 1 | 24 | 1.2 | 90 / 101 | 130 | 35 | 193 | 11 |
| Prefetch | 2 | 24 | 1.2 | 90 / 102 | 130 | 35 | 18 | 13 |
| Prefetch | 3 | 25 | 1.2 | 92 / 110 | 137 | 37 | 40 | 26 |
| Prefetch, earlier window | 1 | 25 | 1.2 | 88 / 100 | 126 | 36 | 27 | 20 |
| Prefetch, earlier window | 2 | 25 | 1.2 | 88 / 100 | 125 | 35 | 17 | 15 |
| Drain | 1 | 2.7 | | 554 / 1,107 | 1,129 | 1,772 | 63 | 12 |
| Drain | 2 | 2.5 | | 620 / 1,079 | 1,106 | 1,962 | 22 | 24 |
| Goal | | | 1.5 | p99 110 | | 30 | | |

The deploy's end is known to a second. The load average of 193 was left over from an earlier experiment; the runnable threads are the mean during the run.
`open_ms` starts at the first arrival that the old host did not run, so it includes the wait for that host's last replies. A player who sends that
request waits so long; the room as a whole is silent only for `pause_ms`.

The duration and the pause meet the goal, the latter barely in one run. **The tickets miss theirs while the downloads run:** p99 is 33 to 40 ms in most seconds, on
both hosts, and 29 ms once they end. After a drain it was above 1 s for five seconds, and still 39 ms after 34 s.

Without a limit on the link, the loopback device has no meaningful rate. Rooms of 5 MiB then moved at about 500 MiB/s on a quiet machine.

## The window

All prefetches of a host share a window of pages in flight. It first shrank whenever a round's **mean** latency was 10% and 1 ms above the lowest recent
mean. That works on a quiet machine, as the table above shows. On a busy one, waits for a core raised the mean whatever the window was, and it
fell to its minimum: the first run moved rooms of up to 20 MiB in 51 s, at a load average of 69. A queue raises even the fastest requests' latency, so the
window now follows the **tenth percentile**.

Rooms of 5 MiB on a link of 2 Gbit/s, for which bytes / rate is 11.6 s, at load averages of 39 to 115. Each figure is one run; the switches are in
[experiments/handover](../experiments/handover/README.md).

| The window shrinks above | Deploy, s | `pause_ms` p99 | `resumed_ms` p99 |
|---|---|---|---|
| Mean + 10% | 18, 22, 29 | 115, 120, 188 | 43, 46, 71 |
| Median + 10% | 18 | 121 | 46 |
| p10 + 10% | 14 | 115 | 38 |
| **p10 + 10%, or mean + 30%** | 13, 15, 14, 13, 13 | 105, 122, 122, 107, 121 | 37, 45, 43, 40, 45 |
| p10 + 2.5%, or mean + 20%, growing half as fast | 14, 21 | 97, 104 | 37, 36 |
| The chosen one, with paced requests | 15, 13 | 254, 102 | 117, 36 |
| p10 + 3.3%, or mean + 30%, paced | 36, 14 | 114, 101 | 40, 35 |
| Fixed at 75% of the link | 15 | 91 | 33 |

Before the deploy the tickets' p99 was often 35 to 45 ms already, so only the durations differ by more than the noise. Runs that outlasted the load of 18 to 20 s
moved their last rooms without it.

The percentile alone was too aggressive without a link limit, where the hosts' own CPU and memory are the bottleneck: `pause_ms` p99 was 118, 174 and 203 ms
in three runs, against 101 and 105 ms with the mean in two. The bound on the mean is for that case. Two later runs of each, at load averages of 61 to 131, could not
tell them apart (113 to 136 ms), so its gain is not established. In `window_tests.rs`, where a third of the replies wait 15 ms, the link is 7% busy with the mean and 96% with the chosen rule.

Wrong guesses and what is left:

- Pacing was expected to remove the tickets' extra 6 ms. It gained about 1 ms, within the noise, and is not in the product. Even a fixed window of 75% left
  3 to 4 ms, so the link's queue is not the only cause. The rest is not identified.
- The first runs with a limit had none: the filter looked for the nodes at 127.0.0.1. The script now reports the bytes that crossed the link.
- A prefetch has one request of 64 pages in flight while others run, which is 9 MiB/s. The last rooms of 60 MiB therefore take about 4 s on an idle link.

## Stale pages

A host keeps pages across an open in two ways: those of a prefetch, which the open validates one by one, and those of a database that it
closed, which count only if the adopted head is the very record of that close. The simulation compared both with its oracle, and the chaos run used
both. But only the simulation had deliberate bugs, and only for prefetches. Those need a colliding checksum, a truncation or an accepted loss, because
each rule is backed by another, so a chaos run would hardly ever notice them. Two blunt ones were added:

| Deliberate bug | Simulation | Rounds of two real hosts, 3 s each, in which the chaos checker detected it |
|---|---|---|
| `KeepCopyWithoutValidation` | Detected by the random seeds | 6 of 6 |
| `KeepClosedPagesAtAnyHead` | Detected by the random seeds | 6 of 8 |

The checker reports them as violations of `Durability`, not of `PrefetchedContents`: a stale copy is an exact earlier state, so its rows are
right for the state that it names. The nodes notice too, but late. A commit on a stale page gives patches that fail their checksum on every replica.

## The outbox audit

The first audit finished each debit before it delivered, so no delivery ever met a debit that could still be lost, and it killed only nodes.
Now debits and deliveries run concurrently, and a host process is killed too. With one step of the example removed, it failed in:

| Removed | Runs that failed |
|---|---|
| Nothing | 0 of 4 |
| The wait for the durability of the outbox row | 3 of 4 |
| The wait for the durability of the credit | 4 of 4 |
| The test for a new inbox key | 4 of 4 |
