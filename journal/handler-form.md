# The handler form

## Problem

At peak load a `transaction` costs about 5 us on tokio's workers: the actor's task, an allocation for the call, the gate, and a second task that the flusher
wakes for the reply. A prototype that gave each database a fixed thread saved 5 us, the largest gain of all that were tried. But a page miss or a long
statement blocked that thread's other rooms, and any failure was a panic.

## Options

| Option | A slow room delays | Failures | |
|---|---|---|---|
| A fixed thread for each database, with its own queue | Every room of that thread | A second copy of every rule | The prototype |
| Replies on the flusher thread | All replication, if a callback blocks | | Rejected without building it |
| **The database's own queue and lanes, and a task that releases replies** | Only itself | `run_call`, as for a closure | Built |

One allocation for each room is the job of each of its messages, the waker of its oldest reply, and the task that releases replies. A message therefore costs
reference counts and two ring buffers. Only the oldest reply waits in the generation's list, so a room has one waiter however many replies are pending.

The release task has no turn. Replies leave while the room's next statement runs, and a blocked callback stops no commit.

## What a failure means

The handler may have changed its state before a statement fails, so a message is a required call from its start. Only `HandlerError::Refused` says that the
state is unchanged. A message that never started, because of its deadline or a refusal, stops nothing.

The reply callback gets the message back. The prototype passed only the result, and so could not tell whom to answer after a stop.

## Measured

`peak.toml --max-size-mib 1 --host-cores 16 --latency 25ms --warmup 3s --duration 12s` on tmpfs, with 32 Intel cores. These are single runs beside light other load, with
2 to 5% of the databases verified, so they show only the direction. [The time table](time-table-format-3.md) has alternating runs.

| Commits/s | Form | Ticket p50 / p99, ms | Host CPU, us | Of that, tokio and library threads |
|---|---|--:|--:|--:|
| 600,000 | `transaction` | 28.0 / 31.3 | 18.3 | 5.4 and 10.0 |
| 600,000 | Handler | 27.7 / 29.4 | 16.0 | 2.6 and 10.4 |
| 1,200,000 | `transaction` | 59 / 527 | 12.9 | |
| 1,200,000 | Handler | 36 / 81 | 12.7 | |

It saves 2.3 us, less than half of the prototype's gain: the release task is still a hand-off for each reply. At twice the load `transaction` waits in tokio, before the
library sees the call.
