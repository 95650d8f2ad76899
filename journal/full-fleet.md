# The fleet at full size

## Questions

[A tenth of the fleet](small-fleet.md) had a tenth of the connections, and no archive. Only the full size answers these.

1. With 100 senders for each node and 180 connections for each host, how far are tickets from the bare probe, with each placement? Where does the rest go?
2. Does seeding complete with default settings, without needless moves, beside the archive's first copy?
3. What do a slow node, a destroyed node, ten destroyed hosts, a zone's loss and a power loss of all nodes cost? `fcdbd0b` stopped for 34 s in the zone's loss.
4. Do 180 nodes complete a consistent point each minute, when one pause has to reach all of them?
5. Which rate do these machines hold, and what saturates first?

The bucket needs about 850 GiB, so it is a distributed MinIO. A rehearsal with 6 nodes, 3 hosts and 2 MinIO machines first measures what one such machine takes.

The first run left one more question, which needs the packets of a full-size node but not 180 of them: which frame interval gives the least latency on a saturated
node? It ran on 12 nodes and 100 host processes, on 50 machines of one core.
