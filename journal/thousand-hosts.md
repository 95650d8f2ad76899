# A thousand hosts

## Question

Does a node's memory, CPU or number of connections grow when the fleet grows tenfold and the node's own load stays? [One machine](scale.md) ran out of process ids at 1,000 hosts.
The smallest cluster that answers it has 50 machines for the host processes and 12 for the node processes.

## The runs

`fleet-small.toml` with affine placement, 20 rooms and 4 commits/s for each host, and 25 ms injected. Host machines had one core, and node machines two. In the large
run, each held 20 hosts or 10 nodes. The nodes were sampled for 20 s of the load. One run each, with up to 52% steal.

| | 100 hosts, 12 nodes | 1,000 hosts, 120 nodes |
|---|--:|--:|
| Sockets of the median node; of the controller's leader | 78; 96 | 79; 311 |
| RSS of the median node; of the leader, MiB | 145; 150 | 113; 245 |
| CPU of the median node; of the leader, cores | 0.10; 0.07 | 0.06; 0.07 |
| Ticket p50; p99, ms | 29; 112 | 30; 119 |

**In a steady state only the leader grows,** by about two sockets and 1 MiB for each node. No ticket failed. Arbitrary placement was not run: a node then has connections from every host.

## A burst of opens made 40 times the connections

The verification starts 1,000 new hosts, which open and read all 20,000 databases at once, on nodes with a fifth of a core each. **It failed for 4,656 databases.** The report
lists five of them, and those were opens that timed out. So this run is not verified.

I first suspected that verification ignored the placement. It does not. In a second run the node machines had up to 3,200 connections for each node, where 62 are needed.
A host whose session had waited for 500 ms asked eight further nodes for the map, and the next eight 500 ms later. All hosts began with the same eight. So a slow cluster
received thousands of handshakes a second, and became slower.

A host now begins at one of its own nodes. While any of its own is connected, it replaces one of the eight every 2 s. Otherwise it searches as before, because they may all be gone.

| One run each | Before | After |
|---|--:|--:|
| Connections that all node machines accepted in the whole run | 827,000 | 307,000 |
| Most connections at once on a machine with ten nodes | 32,300 | 16,800 |
| Seeding, s | 49 | 23 |
| Databases that could not be verified | 264, and 4,656 in the first run | 1,251 |

The build after the change also has other changes of the same hour. **The burst still fails.** Inferred: once a node is silent for 500 ms, its hosts replace their connections, and a host with none left
searches the whole cluster. The next step is to search only after a refused connection, and to count a node that accepts TCP as present.
