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

## The time of each call

Elapsed µs for each call, from `crates/pagegate/examples/time_room_calls.rs` and `bindings/bench/room-calls.js`. Each column is a single run of a release build with
`page_cache_mib = 4096`, on eight cores of a busy machine that also held three nodes on tmpfs. The nodes were development builds, except in the last column.
Opens, closes and commits ran 100 at a time, and were awaited until durable. With 100 rooms, the opens and closes are therefore one burst.

| Call | Rust, 100 rooms | Rust, 100,000 | Node.js, 100 | Node.js, 100,000 |
|---|---|---|---|---|
| `acquire` of a new room, 20 migrations | 585 | 517 | 337 | 258 |
| `acquire` of a closed room | 646 | 116 | 667 | 100 |
| `acquire` of an open room, without and with 20 migrations | 0.6, 1.7 | 2.6, 4.2 | 0.8, 1.1 | 4.8, 5.4 |
| An ordinary write, for comparison | 19 | 73 | 17 | 33 |
| `set_wake_time`, first and second pass | 17, 19 | 143, 84 | 17, 17 | 336, 233 |
| `send_to`, first and second pass | 20, 21 | 131, 79 | 23, 26 | 350, 303 |
| `list_due`, 10 due | 4,405 | 1,197 | 5,545 | 1,503 |
| `get_busiest_databases`, top 10 | 12 | 29 | 44 | 44 |
| `create_in_memory` | 2,799 | 1,700 | 4,277 | 3,112 |

The worst gap was `get_busiest_databases`: it sampled every database, which took 28,658 µs in Rust at 100,000 and held Node.js's event loop for 33,675 µs. The idle tracker now
keeps the leaders of its pass, and a host with over 2,048 databases samples only those.

The largest gap that remains is that of `setWakeTime` and `sendTo` in Node.js at 100,000 rooms. The first pass creates a table in each room. It lasts longer than
`idle_timeout`, so the second may find its pages out of memory, but that has not been checked. A larger page cache did not help.

## What failed

`Host` first held its rooms by their type. The extension, which must use the SQLite of its process, then linked the bundled one through the destructor of that field.
The field is now type-erased and created by the first `acquire`.
