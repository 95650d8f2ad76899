# The WAL of format 2

## Problem

Format 1 found its frames by scanning every `wal-N` and sorting them by LSN. Nothing said which files should exist, or how far they had
been synced. Each of these lost a durable commit without an error:

| Input | Cause |
|---|---|
| One node starts once while a segment returns `EIO`, is repaired, and restarts. Then another disk is lost. | The node reused the LSNs, and replay preferred the old frames. |
| Every node starts without its WAL, or cannot read it | An unreadable range counted as absent, and absence as the end. |
| The files of a running node are removed | It kept acknowledging into the unlinked file. |
| A second power loss during a start | The start rewrote the last acknowledged frame in place. |
| All three data directories are empty | That looked like a first start. |

A group of 4 GiB panicked, and the WAL alone took 1,300 to 3,000 disk operations a second.

## Which frames count

| Option | For | Against |
|---|---|---|
| Each frame names the next segment; the checkpoint's root names the first | No write beside the frames | When the chain ends, a later frame in any segment could prove damage, so every start reads the whole WAL: 12 s for 1.5 GiB at 125 MiB/s. Frames from before earlier damage need a rule of their own. |
| The checkpoint's root lists the segments | One root | A change of segment on the commit path waits for a checkpoint's two fsyncs of that root. |
| **The WAL has its own root, which lists extents** | A closed extent has an exact end and checksum, so only the open one is searched. A start records exactly the frames that it replayed, and no other ever returns. | Two writes and two fsyncs for each 64 MiB, on the commit path. A second root, which the first names by `wal_id` and checks by its synced LSN. |

Only the last was built. Replay continues after damage, as before: if two nodes lose different frames, `accept-loss` then loses little.

- **The last frame** cannot be told from a torn write until something states that it was synced. Under load the next frame does so within
  2 ms. An idle node writes its root after 250 ms. A first block in each segment was the alternative, and would detect only truncation.
- **An unreadable block after the last frame is damage**, because it may be a lost frame. A bad sector in unused space thus costs one
  recovery from peers.
- **The root's files are numbered.** ext4 can neither open nor remove a corrupt inode, so a node with fixed names would run on one copy. The
  highest number is a part of the sequence. Otherwise two copies that could not be opened once would outrank their replacements.
- **Direct I/O.** After a failed fsync the page cache has blocks that the device lacks. Format 1 rewrote the last frame for that reason; a
  start now syncs and reads the device.
- **Entries** name their database, generation and predecessor: 24 more bytes than format 1's, which tried each log with the same 4-byte prefix.

## Empty directories

Nothing inside a data directory can tell a missing mount from a new disk. A time limit from `cluster init` would depend on clocks, and a
separate bootstrap command would break the documented first start. So a node writes a marker beside its configuration once it has a map,
and with the marker it founds no cluster. A node that cannot write it founds none either. Falling back to the data directory's parent was
rejected: in a container that is discarded at each restart, and the protection would be absent without a sign.

## Group interval

A group costs a write and a flush. The interval is 500 us for each entry of the previous group, up to 2 ms. At 600,000 appends a second the
whole node makes 960 to 1,000 disk calls a second, checkpoints included. Against 500 us that adds 0.75 ms on average and 1.5 ms at most, by
arithmetic. A fixed 2 ms would make a single writer on a local network four times slower.

[A variant](../experiments/early-group-commit/README.md) ends the interval once 64 KiB have probably arrived. Three runs each, alternately, at 600,000 commits/s
on databases of 1 MiB, with three nodes on one disk:

| Interval | Ticket p50, ms | Ticket p99, ms | Replica CPU, us | Device operations/s of a node | Steal % |
|---|---|---|---|---|---|
| **Up to 2 ms** | 29.7, 31.5, 30.8 | 32.8, 604, 41.0 | 1.95, 2.08, 2.15 | 2,034, 1,917, 1,952 | 0.04, 1.49, 0.22 |
| Until 64 KiB | 28.6, 29.7, 30.1 | 31.3, 34.8, 34.4 | 2.08, 2.31, 2.34 | 3,565, 3,364, 3,306 | 0.05, 0.51, 0.23 |

It gains about 1 ms at the median, as the arithmetic predicts. The two high p99 come from single slow seconds, and three runs do not show that the variant prevents those.
It is not in the product, because it takes a node at peak load beyond the 3,000 IOPS of a default cloud disk, and it has not run under such a cap.

## The checkers

The simulator had its own copy of the commit loop, so it could not see the server's. Both now drive `CommitLoop`, the only code that can take
a group's messages. The simulated disk gained the faults below, and seeds have up to 20 databases. To see that the checks can fail, the new
disk and faults were ported to `3c25492`, with one new fault at a time and 2,000 seeds each:

| Added to `3c25492` | Failed seeds | Message |
|---|--:|---|
| Nothing | 0 | |
| Torn sectors | 3 | Unexplained damage |
| Misdirected writes | 5 | No progress |
| Lost writes | 6 | No progress |
| Unreadable blocks | 0 | |
| Files that one start cannot open | 1 | No progress |
| A lost file | 29 | No progress |
| All files removed under a running node | 34 | No progress; once synced state lost |
| No free inode | 0 | |
| A planted bug: replay starts at the last capture | 171 | Synced state lost |
| A planted bug: the manifest is ahead of the WAL | 2 | Unexplained damage |

The failures without progress were not traced one by one. No seed of that run read a wrong page, although a misdirected block can cause that.

A server that never calls fsync is outside the simulator's reach. `a_ticket_waits_for_the_fsync_of_the_wal` blocks the system call in real nodes, and
failed for both a server without fsync and one that sends before it writes.

## Bugs and wrong guesses

| What | Found by |
|---|---|
| After damage, the WAL resumed at the checkpoint's synced LSN, beyond its last extent, and the next start reported that gap again. The root now has `resumed_lsn`. | The property test |
| A repaired node that restarted before its next checkpoint reported its loss again, so a second lost disk stopped the shard. | A test on real nodes. The simulator's audit waits for that checkpoint. |
| With space for commits but not for an import, a delete freed nothing for a whole checkpoint interval. | Tests that took 60 s longer |
| I expected random seeds to catch a start that skips its fsync. None of 3,000 did, because the next frame's fsync covers the same file. It has a scenario. | |
| 29 of 20,000 seeds failed at first, all in the audit of a repair: with 20 databases the scrub never pauses, and an idle node keeps an unreadable block after its last frame. | |
