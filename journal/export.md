# An export after an abandoned open

## Problem

An export [ends at a durable head](review.md#an-export-ends-at-a-durable-head). Let an owner die before it declares its last commit, and let the next open
die after its promises. With one replica down, the other two cannot show whether that open chose a log without the commit, and put its start record on the third.
The export then failed until the next open, and [a chaos run](chaos.md#an-export-that-could-not-be-decided) reported that.

## Options

An export should always finish on two replicas, contain only durable commits, and not fence an owner.

| Option | Result |
|---|---|
| Fall back to the better log | It may contain a commit that is later lost. |
| Each replica remembers its head at the time of the promise | It decides only if the two heads were equal, and changes the disk format. |
| Pin the tail on both replicas, without a generation | Unsafe. A later open that sees one pin and the abandoned start record cannot tell which of the two had a quorum. |
| Open the database at once | It fences an open that completes between the query and the export's promise. |
| A promise on condition that no start record has arrived | One replica can grant it while the other two acknowledge the start record, and one promise stops an owner. |
| **Let every attempt of an open expire, wait for that, and then open with the next counter** | No format changes. It costs 3 to 26 s in the rare case. A wrong clock can stop a generation, and lose nothing. |

An attempt's timeout follows from its number, which is in the generation's nonce. It used to start with the start record; it now covers the promises too, and an
acknowledgement that a paused host reads too late starts a new attempt. A retry raises the counter by two, so it is always above the export's generation.

## Checks

The simulation used to let an export give up. It now requires each to finish, and that found a defect in my first version, in at least 6 of 50,000 seeds: the wait restarted
whenever the observed promise changed, and with a higher promise on the slowest replica it changed with every query. With that fixed, 150,000 seeds verified 1,356,662
exports, 3,300 of them through such an open. The deliberate bug `RecoverBeforeAttemptTimeout` shows that the wait is needed.

## What remains

A reviewer constructed the remaining case. Two opens retry above the same generation, and so have one counter; the lower is abandoned, and the higher becomes the
owner between the export's last query and its promise. The export's counter then stops it. That needs a clock behind the previous owner's, and loses nothing.
A generation directly above the abandoned one would avoid it, but two exports would choose the same one, and a generation must have one writer.
[Guarantees](../docs/guarantees.md) states the case.

# The target of an export

## Problem

A reporting program that kept an export open saw the old rows after the next export. I was told that the cause was the change
counter, which is constant in the store. It is only one of two. The export renamed a new file over the target, so the reader kept the
unlinked one, whatever the counter. The counter matters when another program copies the export over the reader's file.

| Option | Idle reader | A program that reads the bytes, such as `rsync` | A killed export |
|---|---|---|---|
| Rename, with a new counter | Stale for ever | Consistent | Leaves the old file |
| Always overwrite through the backup API | Current | May be torn | Leaves a hot journal, and writes everything twice |
| Rename, then also overwrite the unlinked file | Current once, stale after the second export | May be torn | Leaves the old file |
| **Overwrite only if a process has the target open; otherwise rename** | Current | May be torn only if it reads during the export | A hot journal only in the first case |

Linux grants a write lease only if no other descriptor refers to the file, which answers the question without a scan of `/proc`. A
target with a second hard link is always renamed, because `cp -al` snapshots must keep their contents. The file's counter is now the
low 32 bits of the log's hash, so equal contents give equal files.

A cancelled export could still replace its target, because a blocking task cannot be aborted. The rename now happens under a lock that
the drop of the caller's future also takes. The long fsync precedes that lock.

# The check of an import

An import ran `quick_check` only on a file with a log or with trailing zeros, and skipped it if the schema used an unknown collation or
function. A file with 20 zeroed pages in the middle was accepted. The check now always runs, on the image in memory through
`sqlite3_deserialize`, so it needs no scratch copy. If the schema needs the application's definitions, a scan of `dbstat` visits the same
pages. Registering placeholder functions would have meant parsing their names out of error messages.
