# Wake times, and messages between rooms

An auction must end although its room is closed or its host is dead, and a payment must arrive although no transaction spans two rooms.

## The time

The table `pagegate_wake_time` is its only source. A call that may have changed it reads it before its commit, and the commit's
[record](format-3-records.md) carries the result to the nodes. So a rolled-back savepoint, an export, an import and a restore need no code of their own, and
a call that does not touch the table pays one comparison. The extension does not notice a write to that table.

## The list

Each node has an index ordered by time, and answers one request for all its shards. The cost is that of the due names, not of the databases.

| The host lists | Consequence |
|---|---|
| The names of one member | A lagging member omits a durable time. |
| The union of all replies | A lagging member repeats a cleared time until it catches up. |
| **The names that are in the union of every quorum that has replied** | A durable time is on a member of each quorum, so none is omitted. With three replies, one lagging member adds nothing. |

While a shard moves, a staying member and the joining node are together in every quorum, so they can repeat a name. The simulator's oracle first
forbade that. Trusting the other two alone would omit a later commit if the host's map is stale.

A false name costs one open, so the list may err only that way. A shard without a quorum is omitted after two seconds, or it would delay every other
shard's rooms. An empty list is then an error. The simulator's `--wake-times` checks each list against the durable times, under its usual faults: 400 seeds, none failed.

## Messages

`send_to` inserts a row into `pagegate_outbox`. Its key is the sender's timeline, its commit count and the row id, so a restored or copied sender cannot reuse one. The receiver keeps
one row for each sending timeline, with the highest key that it has applied, because deliveries to one destination are in order. A row for each message would grow without bound.

The first key was the timeline and an `AUTOINCREMENT` row id. `DELETE FROM sqlite_sequence`, a common way to reset a room, restarted that id. The receiver then took new
messages for repeats and acknowledged them, so they were lost. A row id with the commit count in its high bits would fail after an import, whose rows have higher counts
than their database. So the count has its own column, and the outbox needs no `AUTOINCREMENT`.

The oldest pending message lowers the wake time to ten seconds after it was sent. So `list_due` also finds the rooms whose host died before a delivery.

The application carries the bytes, since only its scheduler knows where a room runs. The acknowledgement is the SHA-256 of the delivery: a transport that returns an empty
body, or the reply to another request, then causes a retry and no loss. The tables and the encoding are in Rust alone. The retry loop exists in each language.
