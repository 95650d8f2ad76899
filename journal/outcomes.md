# Outcomes across clean closes

## Problem

A log kept where its last 16 generations ended. A room that closes when it is idle uses one entry for each visit, so the outcome of
a failed call expired after 16 visits, which can be minutes. Failed opens and a crash loop used entries too. And a ticket named only
a generation, so nothing but an exact match could ever be answered.

## Options

| Option | Result |
|---|---|
| A longer history | Each promise, snapshot and catalog entry carries it: 1,000 entries are 20 KB for each database. Still a bound. |
| No marker: drop the entry of a generation whose host *would have* closed cleanly | Impossible. The log cannot tell whether a ticket above its last commit was issued. |
| A close message without an acknowledgement | Lost whenever the process exits after the close, which is the usual case. |
| A close record that the close waits for | Kept. It follows the last commit in the same pipeline, so it costs one round trip only if nothing was pending. |

Without an entry, a clean generation's ticket needs another proof. It has survived if it is of this timeline, above every expired entry
and in no entry: a generation that issued a ticket had a durable start record, so the log has seen it end, and it ended cleanly.

## What that proof needed

- **A timeline**, or a ticket of another database would pass it. It is the hash of the creating start record, which covers the name and
  a random nonce, so no record carries it.
- **A new timeline at an accepted loss.** A whole generation can vanish then, and its tickets would have read as survived. Only the
  nodes know of the loss, so each promise carries the shard's count of them. The simulator's oracle now keeps its tickets across a loss.
- **Entries that are ranges.** My first idea was to drop the entry of a generation without commits. That is wrong: it may have issued a
  ticket for a commit that was lost, which would then read as survived. Consecutive generations that end at one commit share an entry
  instead, which is exact. A generation without commits between two clean ones with commits still uses one.

A close waits for its record until `durability_timeout`, and then fails. It used to succeed after one second, since the record only saves an entry. But 16 such closes
expired an older ticket, although no close had failed. A close that a later owner has fenced still succeeds if its commits are durable.

## Format

Replicas have folded to different indexes at the upgrade, so one applies a record that another has already applied under the old code.
Each start record therefore names its format, and a log applies it by that format's rule. The encodings of records and states got a
new variant and not a new layout: an optional name had the tags 0 and 1, and format 2 is tag 2. No reader of old files had to change.
