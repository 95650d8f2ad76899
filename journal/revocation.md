# Revocation

## Problem

Once `credential revoke` has succeeded, no node may serve the credential, although any one node can return with an old or empty disk.

## Design

1. The map has a table of credentials with a version. A node admits a certificate only while the table lists exactly its identity.
2. In the call that adopts a map, under the node's lock, the node marks the connections of revoked credentials.
3. A probe's answer has the peer's version of the table. A start ignores an answer above its own version, and fetches the map. A shard
   serves no client before it has probed both peers.
4. The command polls each node's status, and succeeds when the same processes report a durable map with the revocation in two consecutive rounds.

## Options

| Question | Option | |
|---|---|---|
| How a start learns | Raise the epoch of every shard, which a probe already compares | No new field, but every move would restart its merge and every host would lose a round trip. |
| | Rely on the `GetMap` that precedes the probes on a new link | An overloaded node defers a map, and nothing would test the order. |
| | **The table's version in the answer** | Chosen |
| When the command succeeds | Confirmations with each shard's incarnations, as votes have | A new message that grows with the shards. |
| | **Two rounds with equal process nonces** | Chosen. The status already has the nonce and the durable version. |
| What the table holds | Only revocations | They could never be dropped, and the list of credentials would be incomplete. |
| | **Every credential** | Chosen. At the limit of 4,096, the oldest revoked entry makes room, and its certificate stays refused. |
| When a host gives up | When a node closes its connection | Every trusted host would lose its tickets, since its open connections have the old key. |
| | **When a handshake with the file's current key is refused as revoked** | Chosen. A revocation is final, so one node's answer suffices. |

A node that lacks a credential may only have an old map. So "unknown" stops no generation, and fails `Host::connect` only if two nodes report it.

## Model

`crates/model-check/tests/revocation.rs` has three members, four restarts, and one lost disk at a time. The rule passes in 204,791 states. Five simpler
ones fail: one round, two rounds without nonces, a confirmation before the fsync, a probe that ignores the version, and serving while probing.
With one round: C confirms, returns with an old disk and probes A and B, which then get the map and confirm. The command succeeds while C serves the key.

The model is abstract. `crates/replication/tests/revocation.rs` checks step 3 on the real replica, and the chaos run revokes the hosts' credential in every
round, beside its disk fault. It probes each key before its revocation too, and requires an answer then.

## Not covered

- `cluster restore` takes the newest map of the copies, so it undoes later revocations.
- A record that one replica accepted before the revocation can reach the others after it, by catch-up.
- The keys of nodes and operators cannot be revoked.

## Measured

The manual's procedure, typed as written, beside `fleet-small.toml` on two hosts at 960 commits/s and 15 to 25 ms of latency (one run, on a busy machine): `revoke` took 0.28 s,
no commit failed, every database verified, and the p99 of the worst second was 104 ms against 29 ms overall. That is the cost of reconnecting to all three nodes at once.

A build whose nodes close no connection fails the chaos run: "node 0 serves an open connection of the revoked credential host".

`measure_node` at 400,000 appends/s, alternately with and without authorization, the audit check and the wait for a revocation. Node CPU for each append, in us:

| Load of the machine | With | Without |
|---|---|---|
| Over 100 | 2.79, 1.92, 2.63, 1.61 | 1.81, 1.85, 1.76, 2.06 |
| Over 100, under `perf` | 2.79, 2.31, 2.57 | 2.46, 2.52, 2.34 |
| 25 to 60 | 1.70, 1.55, 1.80, 2.12, 2.27, 2.33 | 1.85, 1.59, 2.01, 2.25, 1.95, 2.06 |

The first series suggested a cost. The last has medians of 1.96 and 1.98, and equal builds differ by 50%. In the profiles the connection's whole task, which also
decodes, has 0.9 to 4.0% of the commit threads' samples with the check, and 0.6 to 2.4% without.
