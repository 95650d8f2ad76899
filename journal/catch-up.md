# A node's return

## Problem

In release 0.1.0 the worst second of a node's failure was its return: 215 ms on one machine, and 122, 1,078 and 2,519 ms on separate machines after 30 s of downtime. While a node is
behind, every ticket needs both other nodes, and those are also the sources of its copies.

## What the catch-up took from the other two

On separate machines it took their network.

| Observation | Change |
|---|---|
| A copy was built, encoded and queued whole, in front of the acknowledgements. | A job reads at most 1,024 pages, and the next starts when the connection has taken them. |
| Nearly all copies came from one peer, in bursts of 130 MB/s. | The receiver asks the peer that owes it least. Each source spaces the parts of all its catch-up copies at 64 MiB/s, and idle time earns no burst. |
| A node whose link had fallen behind its hosts copied the same records from its peers at each comparison, which kept that link behind. | It does not copy records that are still arriving from their host. |
| The repair of a lost node ran at the priority of commits. | A copy is urgent only if another member of its own shard fails. It then stops waiting at once, also in its middle. |

The figures of the runs between these changes were not recorded, so none has a gain of its own. 64 MiB/s is about what one TCP stream carries on the test machines; no other rate is on record.
