# Namespaces

## Problem

Two tenants must share a cluster, and neither may read, fence, reserve or detect a name of the other: an existing one, a deleted one, or one that
does not exist yet. Stored identifiers have 16 fixed bytes, and those of existing databases must not change.

## The first plan fails

[format-3-records.md](format-3-records.md) derived the identifier from the namespace and the name, put the name into `Prepare` and the start record, and
had the entry keep its namespace for all other requests. That check needs an entry with a namespace, and a replica often has none:

| Request of tenant B, with the identifier of A's name | Effect |
|---|---|
| `Append` with the highest generation, for a name that A has not created | A replica must promise on any record, because it may have missed the `Prepare`. A can never create the name. |
| `Query` | An empty state for an absent name and a refusal for a present one, so B learns which exist. |
| Anything, on a replica that restarted | A merged promise comes from a summary, which has no name. The entry has no namespace to compare. |

These were found by reading the request handlers, before anything was built.

## Options

| Option | Why not |
|---|---|
| The name in every request | Each `Sync` and read would carry and hash up to 255 bytes, and every client would change. |
| A namespace number beside the 16 bytes | Every WAL entry, catalog entry and checksum seed changes, with a migration. |
| The node hashes the identifier with the namespace | `default` must stay the identity, so its clients could still send any stored identifier. |
| The same with a secret | The nodes share no secret that hosts lack. |
| **The number inside the identifier** | Chosen |

The node overwrites the last 52 bits of each identifier with a 40-bit marker and the connection's 12-bit namespace number. In `default` it does so only
if the identifier has the marker. Every identifier that a client can send then lands in its own namespace. There is no refusal and no state, so
there is nothing to observe. Clients, `LogState`, `Prepare`, the engine and recovery do not know that namespaces exist.

## Price

- Within a namespace other than `default`, names differ in 76 bits and not in 128. Among 100 million names, two collide with a probability of 7e-8.
  A collision cannot cross namespaces.
- One hash in 2^40 has the marker. A new name of that kind works, with number 0. A database that an earlier release stored under one
  would appear absent: 1e-6 for a cluster of a million.
- 4,095 namespaces.
- The number must come from somewhere, so the map has a table, and `credential create` needs a running controller. A certificate has the
  namespace's name, so it cannot reach another tenant in a cluster that numbers them differently.

## Leaks that were closed

- A listing's cursor was the last identifier of its page, which could be another tenant's. Pages now count only the namespace's entries.
- Hosts get the map without the table of credentials and namespaces.
- The SQLite extension shares one generation for each name and cluster in a process. Two `cluster.toml` files of two namespaces would have shared a database.
- A running host reloads its key file. One of another namespace would have moved its open databases' records there, so it is ignored.
- The PEM parser's error quotes a malformed line, which can be a whole key if its newlines were lost.

A tenant still sees the nodes' status, with their total number of logs and their free space.
