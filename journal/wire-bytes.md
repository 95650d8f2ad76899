# Bytes on the wire

## Problem

The target is 300 bytes per commit and replica, both directions and TLS included. The first version measured 315 to 325 on `peak.toml`
with 2,000 actors. By encoding, about 228 are patches, 64 the `Append` around them and 23 the `Ack`.

## Options

| Option | Saves | Outcome |
|---|---|---|
| Omit the database, epoch and counter; the connection remembers them by nonce | 26 | Kept. Measured 303 to 307 afterwards, with 3 bytes of membership epochs added in between. |
| Send 16 bits of the record's hash; the node computes the rest and the `Ack` returns all of it | 6 | Kept. The check still refuses a record that was damaged in the host's memory, except once in 65,536. |
| Rotate the file size, so that whole pages make a short varint | 1 to 2 | Kept. |
| Omit the previous position; the connection remembers it | 11 | Rejected. After one dropped frame every later record is undecodable, and a quiet database has nothing in flight to resend. |
| A 32-bit nonce | 8 | Rejected. 16,384 generations on a connection collide with a probability of 3%. |
| Copy operations for rows that shift | 150 to 170 | Rejected at first, because I thought that patches would no longer merge. Kept later; see [copy-operations.md](copy-operations.md). |

The savings are by encoding, which `crates/protocol/tests/compact.rs` asserts. The current measurement is in
[figures-of-0.1.0.md](figures-of-0.1.0.md).

## A flaw found while designing the fourth option

A node that does not know a nonce answers `Gap`, and the host's resend introduces it. A database that commits twice a second has
nothing in flight by then, and is never idle long enough to send a `Sync`. Its third replica would have lived on catch-up alone. The
host now answers such a `Gap` with a `Sync`.
