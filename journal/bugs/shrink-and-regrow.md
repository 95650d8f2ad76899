# Compaction declared a database damaged after it shrank and grew

**Found by** the model tester of the `storage` report, find 1.

**How it showed.** With `auto_vacuum` and no fault, every node logged `the patches of page 1257 do not give the checksum that the host
wrote`. 23 or 24 of 24 rooms could never be written or exported again, although `SELECT` worked.

**Cause.** Each merge drops the pages beyond the current end of the file, even one that moves a single layer in the middle of the stack.
That leaves a gap between the page's patches in the neighbouring layers. The reset of the regrowth hides the gap from every read. A later
merge beneath that reset saw only the gap, and stored `Mismatched`, which withholds acknowledgements and which nothing retracted.

**Fix.**

- Only a merge of all layers reports a mismatch, since only it knows which patches are live. Any other keeps unfit patches apart, as
  before, and reads and the scrub verify the live page. This also covers the gaps that are already on disk.
- A stored `Mismatched` ends when every page builds at the base and at the head, and the head, the layers and the copy are unchanged since
  that check began. A starting node checks such databases before all others, at the repair rate. Unconfirmed pages from format 1 are
  exempt, because their mismatch can come from a peer's digest.

**Rejected**, after a review had run both:

- Keeping all pages in a partial merge prevents new gaps, but an existing one still fails while the file is short.
- Retracting after an ordinary scrub clears real damage: the scrub builds only the layers, and the unfit patch can be in a record.

**Cost.** A real mismatch in upper layers is found by the next read, scrub or full merge instead of the next partial merge.

**Tests.** `any_folds_and_merges_keep_a_file_that_shrinks_and_grows` fails without the first part; the older property test had files of
up to 1,200 pages and 12 steps, and never hit it. `a_stored_mismatch_ends_at_a_start_if_every_page_builds` covers the second.
`a_patch_that_does_not_fit_a_live_page_is_found_after_any_merge` and `a_mismatch_in_a_record_outlasts_a_scrub_of_the_intact_layers`
check that real damage stays.

Both original cases pass. In a copy of the timed one, `f4ccd7a` marked all 24 rooms, and after a restart with the fix each was written and
exported. With a restart on `f4ccd7a` instead, that copy still fails.
