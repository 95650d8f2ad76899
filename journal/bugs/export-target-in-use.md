# An export damages, or is hidden from, a program that has its target open

**Found by** the model testers of three reports:

| Find | How it showed |
|---|---|
| `operator` 4 | `tar` archived half of a transaction, because the export overwrote the file that it was reading. |
| `operator` 9 | SIGTERM during that overwrite left a hot journal, which every later export refused, and a temporary file. |
| `operator` 15 | A target with a second hard link was renamed over, and its reader kept the old rows. |
| `field` 1 | A program opened the target during the fsync before the rename. Its WAL then corrupted the new file. |
| `nodejs` 6 | The overwrite did not see the locks of another SQLite in its own process. |

**Cause.** The export chose between a rename, which is wrong for a SQLite connection, and an overwrite, which is wrong for a program that copies bytes. It
chose by whether the file was open, which is true of both, and before a long fsync.

**Fix.** There is no overwrite. After the fsync the export takes a write lease on the target, which Linux grants only if no other descriptor refers to it, and renames while it
holds the lease. It waits 5 s for that, and then refuses. An open that meets the lease has already found the old file, so the export then waits for it to be closed, or fails.
A dropped export removes its temporary file at once, and the command drops it at SIGINT and SIGTERM.

| Rejected | Why |
|---|---|
| Always rename (suggested for find 4) | An idle reader silently stays stale, although the manual had promised it the new contents. |
| Always overwrite (suggested for `field` 1) | It tears every copy. |
| Tell the two kinds of reader apart | An idle SQLite connection holds no lock. Its file position is 0, like that of a copy by `pread`, `mmap` or `sendfile`. |
| Check only SQLite's locks where no lease is granted, as on NFS and SMB | This was the first fix, so that a backup could be repeated there. It left an idle reader stale, and needed a guess about volumes with one fixed owner. |

**A regression.** The model tester of the `operator2` report (find 4) showed that root without `CAP_LEASE`, as in a container, took another user's file for one of a volume with a fixed owner, because it compared the owner after its own
`chown`. That guess is gone: an export replaces a file only under a lease. `export_without_a_lease_writes_a_new_target_and_replaces_none` injects both errors of `F_SETLEASE`; no NFS or SMB server was tried.

**Cost.** A program can no longer keep the target open across exports, and a backup fails for a file that an upload holds for over 5 s. An unprivileged export refuses another user's file, and a backup to NFS or SMB needs a new directory each time.

**Tests.** `export_refuses_a_target_that_a_reader_or_a_copy_has_open`, `export_refuses_a_target_that_this_process_has_open_and_keeps_its_lock` and
`terminated_export_leaves_only_its_previous_target`. They replace two tests that required the overwrite and the rename beside an open file. The script of `nodejs` 6 passes. The other
four do not expect a refusal, so copies were adapted to accept one; each passes, and still shows its bug on `f4ccd7a`.
