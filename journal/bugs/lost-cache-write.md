# A lost write of the cache disk becomes a durable lost update

**Found by** the model tester of the `host` report, find 1. After the cache disk had lost one write, three durable increments gave 1, 2, 2.

**Cause.** A local page was verified by its CRC-32C, and each version reuses one offset. The CRC is linear, so all versions of a page have the same one if
they differ only in a value that ends with its own CRC-32C.

**Fix.** A read is verified by 32 bits of xxh3, with a random seed for each host. The CRC stays beside it, because an open compares it with the store's.
Two other users of a page's CRC were read for the same mistake. A prefetched copy keeps a page only if the log also says that it is unchanged, and the shared
first page compares bytes.

**Cost.** A page that is written to the local files is hashed twice, and takes 8 bytes of memory instead of 4: 2 MiB for each GiB of local files.

**Test.** `lost_write_is_detected_between_versions_with_equal_checksums`. The tester's script passes.
