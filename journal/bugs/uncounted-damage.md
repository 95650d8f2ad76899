# Damage to one copy of a root or of the catalog was not counted

**Found by** the model tester of the `storage` report, find 9.

**How it showed.** After a flipped bit in `manifest-a`, `catalog-a-N` and `wal-root-1`, `damage_count` was 0, so no alert fired.

**Cause.** The readers used the other copy and reported nothing.

**Fix.** A start logs and counts each copy that is unusable beside an intact one, and the server adds that to `damage_count`. The core keeps
the two counts apart, because the simulator's power losses tear roots, and its check for unexplained damage must stay exact.

**Cost.** A power loss that tears a root also raises `DiskDamage` once; the bytes do not tell the two apart. A running node rewrites these
files without reading them, so it repairs such damage without counting it.

**Test.** `a_start_counts_each_damaged_copy`. The tests of one damaged manifest or catalog in `disk_faults` now wait for the count too.
