# Bad input, damaged disks and full disks

## Full disks

The tests (`crates/cli/tests/disk_faults`) put each node on a tmpfs in a private user and mount namespace, reached through
`/proc/PID/root`. That gives real ENOSPC without privileges. Where namespaces are forbidden the tests fail and say why.
Equal disks filled by one writer passed at once. Unequal disks and overwrites did not:

| Bug | Fix | Test |
|---|---|---|
| A nearly full node started no copy from a peer. If it had refused one record, it never saw a later delete and stayed full for good. | It still copies for a start record, for a restart, and for a database that a peer reports as empty. Any copy is limited to half of the space above half of the reserve. | `delete_frees_disks_that_filled_at_different_commits`, `one_full_disk_...` |
| After that fix the same test took a minute on two cores. Until their next checkpoint, the peers sent the whole database ahead of its delete, which did not fit. | A log that ends with a durable delete is sent as an empty snapshot. | `delete_frees_the_image_of_a_node_that_missed_...` |
| A node just above its reserve, whose copy did not fit, reported only that it was catching up. | `status` reports the disk as nearly full then too. | `one_full_disk_...`, in some runs |
| A compaction that did not fit left 0 bytes free. Its file would have been removed after the next manifest, for which there was no space. | A compaction starts only if it fits. A failed one removes its file and appends instead. | `compaction_that_does_not_fit_leaves_the_disk_usable` |
| Found by review: a delete frees space only once the host has declared it durable, in one message. A node could miss it, and the command could exit before it was sent. | Members compare their durable indexes, and `delete` waits for a reply on the same connection. | `delete_frees_the_image_of_a_node_that_missed_...` |

Two limits remain. If another program takes the last byte, a delete cannot be logged until it frees some. If a host dies
between a delete and its declaration, the space is freed only when the name is used again.

## Damaged disks

Old, empty and bit-flipped directories were all repaired at the first attempt. Reading back without a second node does
not prove that, because the third may answer. The tests therefore also empty both other disks and accept the loss.

## Fuzzing

Random changes to a file almost never pass its checksum, so half of the inputs recompute it. The request target runs three
real `Node`s, because a single one never votes and refuses nearly everything. The checks are shared with seeded tests.

| Bug | Fix |
|---|---|
| A length behind a valid checksum caused an allocation of 2.6 GB. | A WAL frame must fit its file, and an image's page count the largest database. |
| An LSN or a file number of `u64::MAX` overflowed. | Counters above half of the range are damage. |
| Found by review: a 16 MiB record was accepted, and could exceed a frame in a peer's copy. | A record has at most 4 MiB of patches. Hosts split at 64 KiB. |
| Found by review: the limit on queued reads looked only at the first request of a batch. | It looks at all of them. `a_node_takes_no_further_reads_while_thousands_wait_for_its_disk` tests it. |

A host's credential is trusted with every database. It can make a node hold 256 MiB of unread replies for each connection.
