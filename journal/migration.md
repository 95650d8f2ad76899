# Migrating format 1

## Problem

A node must convert its directory at its first start, survive a crash at any step, and not need twice its disk. Format 1 also cannot
detect a misdirected block, so a converted page can be another database's, with a valid checksum.

## Conversion

| Option | Why not |
|---|---|
| Read images as one more kind of layer, and let compaction replace them | Every read path would keep format 1 for ever, and a quiet database would never convert. |
| Write a catalog first, with the list of unconverted images in it | Format 2 would have fields that only the migration uses. |
| **Keep the old manifest and WAL unchanged, and convert in committed batches** | Chosen. A later start replays the old state again, and skips the logs that the catalog has. |

The root takes the names of the old manifests. The released binary, given a directory without them, sets the other files aside and starts
empty; with them it stops with "format version 2".

`a_migration_that_ends_at_any_operation_gives_the_same_node` ends the start at each operation, as a crash and as three kinds of power
loss with torn sectors, and ends the next start as well. On real processes, 64 databases of 5 to 60 MiB that the released binary had written
under load (1,386 MiB on each node) converted in 5 s on tmpfs. The directory peaked at 1,463 MiB. In a run with 8 databases
and one node killed three times on the way, the exports before and after differed only in the header's change counter, which an export sets.

## Comparing pages

My first plan compared in the background and served meanwhile. That loses the row: a host reads the wrong page and patches it, the
patch fits only the corrupt replica, and that replica then has the only copy with the host's checksum. So migrated pages are served to
nobody, peers included, until they are confirmed. A lagging member that copied them first would otherwise vote for the error.

The digest is a hash of the page checksums in the layers' indexes, so it reads no page. It is taken at the asking member's head, which
need not be durable: the hash chain already makes it the same contents on both. "Two that agree repair the third" needs no third
message. The two confirm each other, and a confirmed peer with another digest is then proof enough.

If two members differ and the third has no copy, nothing decides, and the database stays unavailable until it is deleted or one of the
two disks is emptied.

## Found by running the old reproductions again

A node that loses both roots also loses its map. Once nodes started without a map, there was no shard to record the loss in, the first
checkpoint cleared the root's flag, and a cluster in which that happened everywhere became ready and empty. The simulator's scenario
passed, because its nodes start with the first map. The loss now applies to the shards of the first map that the node learns.
