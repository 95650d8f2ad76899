# A tenth of the fleet, on separate machines

## Questions

One machine leaves these open, and the smallest cluster that answers them has a tenth of the full size, with the same load on each machine.

1. On one machine the ticket's tail follows the disk that all nodes share. How far is it from the probe when each node has its own?
2. `fcdbd0b` could not seed nodes of two cores with default settings. Do credits end that, with real steal and a slow network?
3. What do a capped disk and a zone's loss cost there? `disk_operations_per_s` has never met a capped disk.
4. Do `--time-table` and its monitors work across machines? A full-size run costs too much to find that out.
