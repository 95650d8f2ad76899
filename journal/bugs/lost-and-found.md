# A backup at the root of a volume met `lost+found`

**Found by** a model tester, as a lead from reading the code.

**How it showed.** Only root can read the `lost+found` of an ext4 volume, so a recursive export to its mount point, and an import from there, failed for every other user. For root, an old database that `fsck` had put there failed the export, and was imported as a room.

**Cause.** Both commands descended into every directory whose name does not begin with a dot.

**Fix.** They skip that directory like a hidden one, and an import says so. No export writes into it, because a `/` in a name is percent-encoded.

**Test.** `directory_transfers_skip_the_lost_and_found_directory_of_a_volume`.
