# An open discards its prefetched copy

**Found by** the model tester of the `host` report, find 12a. After an open, a close and a prefetch, the next open fetched the whole database again.

**Cause.** The pages that the close had retained were valid, however few, and so the open did not validate the copy.

**Fix.** A complete copy replaces the retained pages.

**Test.** `prefetched_copy_is_used_instead_of_the_few_pages_of_an_earlier_open`.
