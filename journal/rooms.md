# Sharing a room, migrating it, and closing it

Every application on 0.1 wrote the same layer: a map of open databases, a promise for each open in flight, a schema check and a timer.
A second open of one name fences the first, so a mistake in that map loses commits. `Host::acquire` is that layer, once, in `crates/pagegate/src/room.rs`.

| Question | Decision | Rejected |
|---|---|---|
| What does a handle do after a stop? | Its calls fail, and the next `acquire` starts a generation. | Reopening behind the handle would let state in memory outlive the commits that it came from. |
| When is a room idle in Rust? | When it has had no handle for `idle_timeout`. | |
| And in Node.js? | When it has had no acquire, call, barrier or awake gate. A timer compares two counters, so a call pays nothing. | JavaScript has no destructors, and a forgotten `release()` would keep a room open for ever. |
| What do 100 acquires do while the store is down? | They share one attempt and its error. | One after another, the last would fail after 100 times `open_timeout`. A `NotFound` is shared only with acquires that began before the attempt, since the others may follow a creation. |
| Where is the count of migrations? | `PRAGMA user_version`, which an export and an import keep. | A table would appear in the application's schema. |
| How many commits are a list of migrations? | One for each script, with the count. Only the last is awaited. | One transaction for all cannot change `foreign_keys`, which SQLite's procedure for altering a table needs. |

A gate with `allowsSleep` does not keep its room awake, so a socket can outlive its database. The next message acquires the room again.

## The busiest databases, and the statement timeout

A call only adds to three totals. The idle tracker, which already visits each database once a second, turns them into periods of ten seconds.
SQL time comes from the kernel's coarse clock: a short call counts a whole tick with the probability that one falls into it.

`statement_timeout` uses SQLite's progress handler, and is off by default, when no handler is installed. Waits for pages do not count, or a cold
database would fail where a warm one succeeds. Migrations are exempt.

## The host in memory

`Host::create_in_memory` runs the production host against three replicas of the replication crate, without a disk or a socket. A mock of `Database` would have been
shorter, but would not test an application against real tickets and fencing. It never checkpoints, so its memory grows with its commits.

## What failed

`Host` first held its rooms by their type. The extension, which must use the SQLite of its process, then linked the bundled one through the destructor of that field.
The field is now type-erased and created by the first `acquire`.
