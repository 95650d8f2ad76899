# Handing rooms over

With release 0.1.0 a deploy was `drain`, then an open on the new host. For 500 busy rooms on two cores, that paused the median room for 8 s,
and page misses followed for 25 s. The goal is a pause of at most 4 RTT + 10 ms at p99, tickets within RTT + 5 ms afterwards, and a
deploy that takes at most 1.5 times its bytes divided by the link's rate.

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
