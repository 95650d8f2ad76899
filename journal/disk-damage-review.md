# Review of the storage engine under disk damage

## Problem

In 0.1.0, one misdirected block on one node could destroy a row on all three. The tests of the new engine were written with its code, so
a model reviewer that had written none of it damaged one node's disk at a time on real processes. A failure is a lost durable commit,
a wrong byte, a failed ticket, or a node that does not repair itself.

## Method

Each cluster had three nodes and eight shards, in debug builds on tmpfs, with `checkpoint_wal_mib = 1`, `checkpoint_interval = "2s"` and
`scrub_interval = "1s"`. A supervisor restarted each node that exited. A Python host wrote to 12 databases of up to 3 MB through the extension,
and applied each commit to stock SQLite once its ticket resolved. A comparison starts a host without local state, and checks every
row and `integrity_check`.

A round damages one node, waits for `wait-ready`, and then checks that node in one of two ways:

- **Only copy.** Kill all nodes, empty the other two, run `accept-loss`, and compare. With a node that was rolled back on purpose and
  not repaired, this check reported the lost commits.
- **Quorum member.** Kill another node under load, compare, and then empty that node.

There were 15 kinds of damage: a flipped bit; zeroed, swapped, shifted and stale blocks; a block of another file or node; a stale file
or a peer's; swapped, truncated, extended, emptied and removed files; and a rollback of all files of one kind. The targets were the roots,
catalogs, segments, tails, WAL segments, WAL roots and the controller's file.

| Rounds | Damage | Failed |
|---|---|---|
| 301 | One to three random kinds, while the node runs, just before a kill, while it is down, or during a catch-up from an empty directory | 6 |
| 105 | Each kind on all files of each target, while the node runs. In 13, the damage changed no byte. | 0 |
| 99 | Data that 0.1.0 wrote: damaged before the migration (56), after a kill inside it (16) or just after it (9), or restored over migrated data (18) | 0 |
| 20 | Segments and tails, without a scrub and with another node down, so that reads find the damage | 0 |
| 33 | `EIO` on each read of one file, from a start on | 1, by a mistake in the test |
| 36 | An old or the new member, while shards move to a fourth node. Checked only as a quorum member. | 0 |

These rounds had 520,021 durable commits and 16,431 comparisons of a database. None returned a wrong byte or failed a ticket. They ran on
`b3088e0` and on builds with the fixes below. The mistake left the `EIO` in place for the restart that empties the other two disks,
which makes three failed disks; the node reported its damage.

Of the six failures, one was the first finding below and one was the third. In four, both roots were a peer's. The node refuses that as the
directory of another node, which is intended.

`pagegate-bench run workloads/peak.toml --cluster FILE --actors 16 --max-size-mib 12 --rate-scale 0.5 --duration 150s` ran through nine more
rounds, each with three kinds of damage and then the loss of another disk. It verified all 16 databases after 360,765 tickets, none of which failed.

## Findings

| Damage | Effect | State |
|---|---|---|
| Bytes are appended to both roots of a running node | Each write replaced the first block, but a start checked the whole file. The damage outlived every scrub. After it had happened to each node in turn, a restart of all left every shard with `lost state`, and the data only in `orphan-*` files. | Fixed: `bytes_after_the_block_of_each_root_are_no_loss` |
| The controller's file is damaged on each running voter in turn | Nothing read or wrote it until the next election or map. After a restart of all, a cluster whose map had changed needed `reset-controller`. | Fixed: `the_controller_file_of_each_running_node_is_rewritten_in_turn` |
| One root holds a peer's, with a higher sequence | The node refused every start, although its other copy was intact. A format 1 manifest did the same. | Fixed: `a_copy_of_the_root_that_holds_the_root_of_a_peer_is_replaced` |
| Both catalogs are damaged on a disk that is 74% full | The `orphan-*` files keep their space, so the copy from the peers stops with a full disk. It completes once they are deleted. | Open; [the manual](../docs/failures.md#a-disk-is-lost) has the step |
| ext4 has a damaged inode for `controller`, for both roots or for both catalogs | The rename fails with `EUCLEAN`, and the node exits at every start, with the file's name. It recovers from damaged inodes of one root, one catalog, a segment, a tail, the WAL, its roots and the reserve. | Open; it needs `fsck` or an empty directory |

The first two have one cause. A file that only a start reads is safe only if a periodic write replaces everything that the start checks.
A test that damages a stopped node cannot find that: it has to damage a running node, wait, and restart it afterwards.

The reviewer expected the same of an idle node's catalogs, roots and WAL roots. That guess was wrong: the node had rewritten each of them within six scrub intervals.

## The earlier reproductions

| Case | Result |
|---|---|
| A block of one database lands in another's file | The scrub detects it, and all 40 opens return the right row |
| A start with an unreadable WAL, a repair, and the loss of another disk | 4,001 of 4,001 rows |
| Files of a running node are removed | The node exits if a root is among them, and recovers. Without its WAL segments it once continued in a new one, and its copy was complete at the check. |
| Every WAL is unreadable or missing; every root is unreadable in a start that ends early | `lost state` |
| A second power loss during recovery | Recovery overwrites no WAL frame. With the first WAL root that it writes destroyed on every node, the commit survives. |
| A block is damaged below ext4 | The scrub reads the device, and detects it |
| An import exceeds the disks; the inodes run out | `delete` frees the space, and the nodes restart. Until that `delete`, the failed import keeps every disk `nearly full`. |
| A damaged inode of a segment or of one root; a failed fsync of the directory | A repair; a start from the other root; an exit |
| A database is damaged on all nodes, deleted and imported | A healthy shard, and 300 of 300 rows |
| 40 imports that exit at once | No unfolded record remains |
| An import of 200 MB is killed | The roots stay at 4,096 bytes, and `delete` frees the 105 MB. `list` omits the name, and 36 s later the space was still in use. |

## Not covered

No round lost unsynced writes, because a kill on tmpfs keeps them; the simulator covers that. Checkpoints and compaction ran throughout, but
no damage was timed to one of their steps. With the default `scrub_interval`, damage to a running node can stay undetected for ten minutes
or one pass of the scrub, and `wait-ready` succeeds meanwhile.
