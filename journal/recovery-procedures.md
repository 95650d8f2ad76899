# Following the recovery procedures

## Problem

The tests call the commands in the order that their author had in mind. An operator has only the manual. Two models that had written none of the code followed its
procedures literally, under load.

## Method

Each run starts real processes on loopback, with data on tmpfs. Writers insert numbered rows through `pagegate sql`, which prints a row once it is durable, and record each
confirmation with its time. The run causes the failure, types the manual's commands, and checks each message of `status` that the manual quotes. Most then kill a healthy node, so
that the final read depends on the repaired one. Every confirmed row must be present with its value, and pass `integrity_check`. A missing row is excused only inside an interval that the
manual declares lost, such as the time since the copies of a restore. The second check also compares 24 or more imported databases. A planted deletion and a planted change were detected.

| Fault | Injected by |
|---|---|
| Errors of a node's reads, writes, fsyncs and opens | `strace -e inject` |
| A damaged inode | `debugfs clri` on ext4 |
| A full disk | A tmpfs that shrinks, or another file that fills it |
| A host's cache disk | A preloaded library, on ext4 |
| An expired certificate | A renewal with a clock that is a day slow |
| An interrupted command | `SIGKILL` after a growing delay, until one run ends; in some runs nodes crash between them |

Not covered: the loss of unsynced writes, separate machines, and the systemd unit.

## Results

| Check | Build | Scenarios | Runs | Confirmed writes in complete runs | Missing, as declared | Lost or wrong |
|---|---|--:|--:|--:|--:|--:|
| First | Debug, near `3a88a56` | 34 | 65 | 83,659 | 515 | 0 |
| Second: the first's scenarios | Release `706faa0` | 34 | 35 | 43,175 | 310 | 0 |
| Second: the remaining procedures | Release `706faa0` | 97 | 123 | 444,326 | 4,917 | 0 |
| Second: most of those again | Debug `8a525b8` with the fix below | 93 | 98 | 355,661 | 5,055 | 0 |

Of the second check's 256 runs, 21 did not reach their end: 16 from errors of the harness, 4 from the findings below, and one from a documented refusal, whose remedy then worked.
Three imported databases of a shard that had lost all three disks were left out of the comparison.

The remaining procedures were:

- 25 upgrades from a build of `fcdbd0b`: interrupted, repeated, beside crashes, back to the old release, with `--lost`, an empty, old or lagging disk, during and after moves, after an accepted
  loss, and followed by an archive, credentials and a recovery. Three also ran from `3c25492`.
- Interrupted `create`, `cluster restore`, `recover` (also from MinIO), `restore`, `import` and `remove-node`; restores after changes of nodes and addresses.
- No intact copy, with each of its four remedies; damaged roots; each row of the table of disk errors; one and two full disks; five faults of a cache disk.
- An expired certificate, a leaked key, a lagging node, a blocked move, and five voters.
- A deploy by prefetch in Node.js, and a stop of the extension. `getOutcome` agreed with the rows for all 157 unknown calls, and `pagegate_status` for 300 tickets, of which 42 were lost.

| Finding | Outcome |
|---|---|
| A cache disk whose reads fail stalled a scan for minutes | [Fixed](bugs/unreadable-cache-disk.md) |
| The manual said to repeat an interrupted `cluster create`. Once `cluster.toml` had the id, that failed, and blamed the mounts. | The message and the manual say that nothing remains to do. |
| The changelog said that `cluster up` adds an archive. After an upgrade it does so only at its next start. | The behaviour is intended. |
| After a start over, `cluster recover` asked for a choice between the lost cluster's archive and the new cluster's own | Appending the id works, as the error says. |
| The first check: the manual omitted the restart of hosts after every address has changed | Added |

Two injections misled at first. `strace -P` does not match a path relative to a directory's descriptor, so only `statx` of an open file failed, which no damaged inode does, and the node exited.
With a cleared inode on ext4 it recovered. And a host never expects tmpfs to hang, so a hung cache disk needs another file system.

## Earlier reproductions

Of 55 reproductions of bugs that testers of the operator's commands, replication and histories had found in `f4ccd7a`, 54 pass on `706faa0`. They were adapted to `cluster create`, `cluster upgrade` and the renamed
calls; one no longer checks `start_marker`, and one ran only its Node.js half. The adapted scripts were not run on `f4ccd7a` again. The other one expects `ATTACH` and heap limits in `pagegate sql`, which the manual lists as refused.

Doubling 50 nodes with 4,096 shards under 5,000 commits/s must end its moves within 30 s, with no second's p99 above 1 s. `wait-ready` takes 8 s more to rule out a lag.

| Client | Cores of the nodes | Until `wait-ready` returned | Worst second's p99 | Result |
|---|--:|--:|--:|---|
| A debug build, on two cores shared with compilers | 8 | 25.0 s | 6,878 ms, and 9,330 refused calls | Failed |
| A release build, on two cores of its own, as the case specifies | 6 | 35.6 s | 215 ms | Passed |
| The same | 6 | 32.6 s | 237 ms | Passed |

The refusals are those of an overloaded host. Its CPU was not measured.
