# Wake times and namespaces in format 3

## Problem

Format 3 has to take every planned change, so that users migrate once. Two of them concern each database's log: a wake time that commits with a
transaction, and a namespace that separates tenants. Neither has a producer yet. This entry fixes their encodings, and shows that neither needs a migration.

## Wake time

A record and a log state already name their format by a variant index, and stored values of every variant stay valid with their hashes.

| Option | Cost | |
|---|---|---|
| A field in every record | A byte in each short append and WAL entry, and a new hash for all batches | Rejected |
| A record of its own before the batch, like a chunk | Pending state in `LogState`, and another way for a commit to be half stored | Rejected |
| **Record kind 5, a batch with a wake time** | Only a commit that changes the time takes the long form. Its hash has `k = 9`, and the time as `n`. | Chosen |

`LogState` gets variant 3: the fields of variant 2, the wake time and the namespace. A state that has neither keeps variant 2.

## Namespace

The first plan added a namespace number to `DatabaseId`. That identifier has 16 fixed bytes in every WAL entry, catalog entry and checksum seed, so all
of them would change.

Instead the low half of the identifier becomes that of SHA-256(`0x00` namespace `0x00` name), and the high half stays that of the name alone. No name has a
control character, so no name of `default` has such an identifier, and existing identifiers are unchanged. A room's shard and `select_host` do not depend
on its namespace.

A hash alone separates nothing, because a client can compute another tenant's identifier. So `Prepare` and a start record carry the name, from which the
node derives the identifier with the certificate's namespace. The entry keeps that namespace, and the node compares it for each other request.

This was only argued, and a review found that it separates nothing on a replica that lacks the entry. [namespaces.md](namespaces.md) has what was built
instead. Variant 3 of `LogState` therefore has only the wake time.
