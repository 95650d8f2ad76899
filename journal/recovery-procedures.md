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
