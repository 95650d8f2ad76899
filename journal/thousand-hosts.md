# A thousand hosts

## Question

Does a node's memory, CPU or number of connections grow when the fleet grows tenfold and the node's own load stays? [One machine](scale.md) ran out of process ids at 1,000 hosts.
The smallest cluster that answers it has 50 machines for the host processes and 12 for the node processes.
