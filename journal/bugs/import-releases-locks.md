# An import releases the application's lock on its source, and leaks descriptors

**Found by** the model tester of the `platform` report, finds 1 and 2. A server that opened the source during an import lost its exclusive lock, and another
process's commit was overwritten. Each import or export of a file that the process had open left one descriptor.

**Cause.** Closing any descriptor releases the process's POSIX locks on the file. The library scanned `/proc/self/fd` and postponed its close while another descriptor
existed. The scan raced with opens, and the postponed descriptors accumulated.

**Fix.** POSIX locks belong to a descriptor table. A user's file is opened only on a thread with its own table, from `close_range(CLOSE_RANGE_UNSHARE)`; the suggested `unshare` is refused
by the default seccomp profiles of containers. That thread blocks all signals, because a runtime's handler would write to a descriptor number that means something else there.

**Cost.** One thread for each file, and imports and exports need Linux 5.9.

**Tests.** `import_keeps_the_locks_of_a_connection_in_this_process` now counts descriptors while the connection is open, and
`export_refuses_a_target_that_this_process_has_open_and_keeps_its_lock`. The script of find 1 passes. That of find 2 exports to an open file, which is
[now refused](export-target-in-use.md); a copy that accepts the refusal passes, and shows the leak on `f4ccd7a`.
