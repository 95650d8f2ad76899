# A failing write of the root left two catalogs each second

**Found by** the model tester of the `leads` report, find 9.

**How it showed.** After 20 s without permission to write `manifest-a`, the directory had 40 catalog files.

**Cause.** One copy of the root may refer to the catalog of a failed commit, so it had to stay, and each retry wrote another.

**Fix.** A retry first writes the root that failed, unchanged, and removes the other catalogs. Only then does it write a new one. Reusing
the catalog under a newer root would have been wrong: that root can move the start of the WAL past entries that the catalog lacks.

**Cost.** One more write of the root after a failure.

**Test.** `failing_writes_of_the_root_leave_at_most_two_catalogs`.
