# Deletes freed nothing once the inodes were used up

**Found by** the model tester of the `storage` report, find 6.

**How it showed.** On file systems of 64 inodes, deleting every database left about 45 segments, and no commit succeeded again.

**Cause.** Each rewrite of the catalog spent two files of the reserve and freed two inodes, which segments then took. Without a reserve no
rewrite succeeded, and only a commit of the catalog frees files.

**Fix.** A freed inode still belongs to the reserve: a segment or a tail is created only if the free inodes and the reserve together stay at
eight, or at four for a merge on a low disk. Commits are refused at the same point. The suggested append to the old catalog was not needed,
and a catalog has at most 64 parts.

**Cost.** One `statvfs` for each new file. A directory that is already in the deadlock needs two free inodes once.

**Test.** `files_of_pages_leave_the_inodes_that_a_rewrite_of_the_catalog_needs`. The first attempt,
`deletes_free_file_systems_whose_inodes_the_databases_have_taken`, also passed without the fix; it stays as the check of whole nodes without
inodes.
