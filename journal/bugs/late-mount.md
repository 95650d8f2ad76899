# A disk that was mounted while its node started was erased

**Found by** the model tester of the `operator5` report (find 4).

**How it showed.** A mount that arrived 8 to 60 ms after the node's start lost its manifests and all its segments. On all three nodes, every database was gone in four of six runs. `f4ccd7a` did the same.

**Cause.** `DirectoryDisk` locked and fsynced a descriptor, but opened, listed, renamed and removed by path. The recovery read the empty mount point, and then wrote its root to the disk and removed that disk's "unused" files.

**Fix.** Every operation is relative to the locked descriptor, so a node changes only the directory that it has read. The existing path check then ends it, and its next start reads the disk.

**Cost.** None measured. The calls go through `nix`, and so through the C library, where the fault tests intercept them; `rustix` would have bypassed those faults. `system_calls.c` now injects the same errors into `openat`, `renameat` and `unlinkat`.

**Test.** `a_directory_that_later_appears_at_the_path_does_not_change`. With the previous `DirectoryDisk` it fails at its first assertion, because the listing shows the later directory.
