# Admission by queue time

## Problem

The queues were bounded only by count: a million calls. After a burst of 1.7 times a host's capacity for 10 s, tickets took 1 to 8 s for 25 s, and the first
refusal came after the burst had ended.

## What is measured

The age of a database's oldest call is the wrong signal. It also grows behind a `VACUUM`, a page miss or a full backlog, where a refusal gains nothing and
`backlog_policy` already decides. What remains without those is the time for which the database waited in a lane for a thread.

Each database sums those waits, and each queued job remembers the sum at its admission. The difference is the delay. The clock is a counter that the executor's
monitor advances in each tick, by at most 20 ms: reading it is one load, and a pause of the process does not count. A wait below a millisecond is counted if
a tick falls into it, which is right on average.

## When to refuse

| Rule | At twice the capacity | |
|---|---|---|
| Whenever the delay exceeds 100 ms | Bounded, but a burst of 0.3 s is refused although the host would be current a moment later | Rejected |
| After each whole second above 100 ms | The queue grows for a second, drains, and grows again, so calls wait over a second in each cycle | Rejected, by reasoning |
| **After the first such second, and then at each excess until a second passes without one** | Admitted calls start within about 200 ms once the first second's calls have run | Built |

The last figure is from the discrete model in `queue_delay.rs`. An empty queue cannot end the overload, because refusals empty the queue in each cycle.

## Measured

One run, on tmpfs: 500 rooms on two host cores get 80,000 commits/s, then 240,000 for 10 s, then 80,000 again. The host completed 184,000 to 238,000/s during the burst,
so this is only about 1.2 times its capacity; the same burst was 1.7 times that of `fcdbd0b`, on another machine.

| | Ticket p99 in each second, ms | Quiet rooms' p99, ms |
|---|--:|--:|
| The burst's seconds 3 to 5, from the first refusals on | 554 to 560 | 96 to 261 |
| The rest of the burst | 146 to 476 | 81 to 110 |
| From 2 s after it | 28 to 34 | 28 to 36 |

The host is current 2 s after the burst. The goal of 500 ms from the third second on is missed, and quiet rooms do not keep their latency: a lane serves its databases in
turn, so each waits for one round of the busy ones.

## Deadlines

A deadline is checked when the call's turn comes. A timer could fail the call sooner, but its failure would then be recorded out of order, and would fail a
barrier that is ahead of it.
