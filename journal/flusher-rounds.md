# The flusher's rounds: twice the peak load, many nodes and many rooms

"The large machine" is an idle virtual machine with 32 AMD EPYC cores, a new one for each table: `peak.toml --max-size-mib 1 --host-cores 16 --latency 25ms --no-archive`,
with 1% of the databases verified. Times are in ms. `*` marks steal above 2%, which decides nothing. [The switches](../experiments/host-scheduling/README.md) select the variants.

## The suspected regression

[Two of three runs](time-table-history.md#the-new-code-was-slower) of `d73c257` had a worse p99 than `6b0ab66`. Three more pairs, of 20 s on the disk, have the opposite order:

| | `6b0ab66` | `706faa0` |
|---|---|---|
| Ticket p50 | 31.9, 35.3, 33.5 | 30.4, 30.4, 29.8 |
| Ticket p99 | 55.1, 69.4, 66.7 | **36.7, 36.8, 35.5** |
| Ticket p99.9 | 120, 85, 99 | 40.3, 40.6, 38.6 |
| The probe's p99 | 33.9, 40.9, 40.4 | 28.1, 28.2, 27.9 |
| Host us | 19.6, 20.8, 19.8 | 18.7, 18.8, 17.6 |
| Steal, % | 0.04, 1.24, 0.06 | 0.17, 0.43, 0.04 |

The ticket's tail follows the probe's under either commit. In a slow second the device completes 1,200 to 3,000 operations instead of 4,900. So there is no regression, and these runs show no gain in the tail either.
Only the runs of `706faa0` were followed by a run on tmpfs, so the device had more time to recover before those of `6b0ab66`, not less.

## Tickets that wait until the load ends

At 1,200,000 commits/s `706faa0` completed 1,000,000 to 1,270,000, but the acknowledgement's p99 was 2.6 to 6.6 s in three of three runs, beside idle nodes. Each second's p99 was the time that remained of the run.

The code shows how that can last; no trace has confirmed it. A room with 32 KiB pending is bulk data. That class halves its credit whenever a round trip takes twice the base, whoever has caused the delay.
A flusher read its sockets once in a round of tens of milliseconds, and commits tolerate a queue of 250 ms. So a room that had once fallen behind got the least credit for as long as the load lasted.

| Change | Result |
|---|---|
| Bulk data answers only for its share of the connection's queue | In the unit test it keeps a rate like that of the commits. No run isolates it. |
| A round exchanges frames between two lanes' batches | With the handler form, the acknowledgement's p99 is 41, 36 and 47 ms. Without the exchange it is 7,492, 6,808 and 7,217, at a third of the rate. |
| The [lane pause](call-groups.md#a-flusher-that-falls-behind) is removed | It did not prevent the state, because `706faa0` has it. It limits a lane to 1,024 commits in a round, and a round with 180 slow connections can take 25 ms. |
| Lanes at nice 5 | Rejected. It kept `transaction` out of the state in two runs, but a host of two cores admitted a fifth less in an overload, and threads that a closure starts would inherit it. |

| 1,200,000/s for 7 s on tmpfs, two flushers | Durable/s, thousands | Ticket p99 | The acknowledgement's p99 | Host us |
|---|---|---|---|---|
| `transaction` | 1,074, 885, 590 | 2,544, 5,915, 8,888 | 64, **5,591, 7,692** | 14.7, 17.8, 26.7 |
| `transaction`, nice 5 | 1,025, 1,097, 666\* | 2,920, 2,144, 10,500\* | 37, 38, 7,496\* | 15.3, 14.4, 20.9\* |
| Handler | 1,222, 1,190, 1,228 | 648, 1,019, 687 | 41, 36, 47 | 12.9, 13.2, 12.8 |
| Handler, nice 5 | 1,013\*, 1,197, 1,225 | 2,660\*, 622, 500 | 57\*, 32, 36 | 14.4\*, 13.1, 12.8 |
| Handler, no exchange within a round | 275, 410, 548 | 7,991, 7,090, 7,520 | 7,492, 6,808, 7,217 | 56, 38, 28 |

**The goal of 100 ms is missed in both forms, and every run refused calls.** 16 cores allow 13.3 us for a commit at that rate, so the handler form has no slack, and `transaction` is beyond its capacity.
With `transaction` the flushers still fell behind in two runs. Why a commit then costs up to 56 us was not examined.

## The number of flushers

The same code at 600,000/s, for 8 s on tmpfs, with an exchange after 480 commits:

| | Ticket p50 | p99 | Until written, p99 | Host us | Replica us |
|---|---|---|---|---|---|
| Two flushers | 32.7, 33.3, 31.2 | **49.6, 51.7, 55.7** | 18, 20, 20 | 21.2, 22.1, 20.5 | 2.3, 2.3, 2.2 |
| Two, lanes at nice 5 | 32.8, 32.6, lost | 51.7, 51.1 | 20, 21 | 21.4, 21.6 | 2.3, 2.3 |
| Four, lanes at nice 5 | 30.7, 29.7, 247\* | 39.5, 48.7, 2,161\* | 4.9, 4.3, 77\* | 22.9, 22.1, 21.8\* | 2.8, 2.6, 2.2\* |

The second run with four had one second of 77 ms, and 33 to 38 in the others. Two flushers are 75% busy in the first table, and saturated here. A saturated flusher catches up through
longer rounds, which share the cost of their frames, and an exchange after 480 commits takes that away. The limit is therefore 1,920 commits with three nodes, and a host of 16 cores has four flushers.
These runs do not separate the exchange from a slower machine, and do not include that combination.

A database keeps its flusher, so the threads do not follow the load. Moving one with records in flight would have to order them across two connections. Hosts with up to four cores have one flusher anyway.

## Many nodes

Every reply frame woke the flusher, which woke a worker of the application, and then locked all of its send queues to release their budget. Waking threads was 40% of the samples of a host with nine nodes.
After a round with more than six frames the flusher now sleeps until the next round, and reads the replies together. It visits all links only at a tick, or after 128 KiB.

`fleet.toml --actors 500 --rate-scale 4 --nodes 18 --host-cores 4`, 19,000 commits/s, two pairs of runs on eight cores of a busy machine. Neither variant visits all links, so that change has no figure.

| | Replies wake the flusher | Once in a round |
|---|---|---|
| Host us | 64.6, 72.0 | 53.1, 65.4 |
| The flusher's part | 24.5, 27.0 | 17.2, 21.8 |
| tokio's part | 14.1, 15.6 | 11.6, 14.2 |
| Ticket p50 / p99 | 26.8 / 29.6, 27.1 / 40.9 | 27.3 / 28.9, 27.6 / 30.9 |

**The goal of 25 us is missed.** The load generator and tokio take 18 to 20 us, and the lanes 14 to 18.

## Many rooms

A tick visited every session that had committed in the last second, 20 times a second. A session now has a timer: 250 ms after its last progress while commits are pending, and then the time of its declaration.

That is two visits for a lone commit instead of 20. **No run shows a gain.** The check for silent nodes still visits each of those sessions once a second.

With 30,000 rooms on two cores, at 15,000 commits/s, the first 4 s completed 3,800 to 5,700 commits/s with timers, and 4,300 to 6,200 without. **A host with many rooms still starts behind**, so the tick was not the cause.

## Overload, groups and a short link

500 rooms on two host cores, three runs, each beside five other clusters on the large machine. The table has the second period of 4 s at 480,000 calls/s, which is over three times the capacity.

| | Admitted commits/s, thousands | Their p99, s | Quiet rooms' p99, s |
|---|---|---|---|
| As built | 140, 133, 102 | 4.6, 4.5, 5.3 | 4.3, 4.2, 5.2 |
| Without successors | 94, 86, 77 | 5.4, 5.5, 6.0 | 5.2, 5.4, 5.4 |
| Lanes at nice 5 | 111, 95, 89 | 5.2, 4.8, 5.3 | 4.5, 4.4, 4.8 |

So [successors and their groups](call-groups.md) are worth 32 to 54% in an overload. The queue's granules and the page table still have no figure of their own.
At 240,000 calls/s for 10 s the worst second's p99 was 1.4 to 3.3 s, and the second 5 s after the burst had 35 to 66 ms. **The goal of 500 ms is missed.** Quiet rooms are as late as the others, which suggests a
delay in the application's submitting thread, before admission can see it.

Without injected latency, at 60,000/s, tickets have 1.3 / 3.0 ms beside a probe of 0.28 / 0.87, in two runs. The acknowledgement takes 0.65 / 2.3 of that, and the generator's batches 0.24 / 0.5. **The goal of 1.5 times the probe is missed.**

## Wrong guesses

- The pause was to end the withheld tickets. It did on six cores, and not on 16.
- An exchange every 480 commits looked free on six cores, and nobody had run it at the ordinary peak load.
- I expected the tick to explain the slow start of many rooms.
