# Page reads under overload

## Problem

Each read was sent again after 250 ms, to the next replica, and no copy was ever cancelled. Once a host's link was slow enough for reads to
take that long, the nodes served every copy, which kept them that slow. One stall of 5 s, or a mass open, was enough.

## Options

| Option | Result |
|---|---|
| A timeout that follows the measured latency | Not built. Nothing would bound the queue, so the latency and the timeout would rise together, and a hung node would go unnoticed for as long. |
| Cancel the earlier copy | Not built. The cancel arrives after the reply is in the socket's buffer. |
| A window for all reads, and a resend only when a node answers none | Kept. The queue waits on the host, where misses can pass prefetches and nothing is copied. |

The window is 32 MiB for a host: 1.3 GB/s at 25 ms, and 270 ms of queue at 1 Gbit/s. A stalled node's reads leave the window, or one hung
node would fill it. That node then gets one read at a time, with a backoff, so a stall of all three wastes at most three windows. In the
test with simulated time, a stall of 5 s at half of the link's rate repeats 12 of 5,511 reads.

## On real sockets

Three nodes behind a virtual link of 500 Mbit/s with 25 ms, 600 rooms of 4 MiB on 64 MiB of cache without local files, 480 transactions/s,
which need about nine tenths of the link. All nodes are stopped for 5 s. One run each, on a busy machine:

| | Durable/s before the stall | About 8 s after it | Failed transactions |
|---|---|---|---|
| Release 0.1.0 | 30: it had collapsed without a fault | 18 | 14,859 |
| With the window | 504 | 591, while the queue drains | 0 |

With 60 rooms the old code did not collapse, because each room has only one miss in flight. My first two runs showed nothing: the
workload's scans, with their read-ahead, needed more than the link in both versions.

I repeated this on the same link once the storage engine and the host's executor had changed, and added a mass open. The new code ran in the
development profile, and the machine's load average was above 100 on 32 cores. One run each, of 40 s; all four verified their databases.

| Case | Build | Durable/s before | Afterwards | Failed transactions |
|---|---|---|---|---|
| 600 rooms of 4 MiB, no local files, 288 transactions/s, all nodes stopped for 5 s | Release 0.1.0 | Under 30 | Under 20, with the link full until the end | 0; tickets took up to 44 s |
| | With the window | 250-305 | Up to 690; p99 under 350 ms from 6 s after the stall, and 180 ms after 7 s | 0 |
| 2,000 rooms of 2 MiB, 512 MiB of local files, 290 transactions/s, all reopened at once without local state | Release 0.1.0 | 65-100 | Under 40, with the link full until the end | 3,932 |
| | With the window | 260-340 | p99 of 4.6 s in the first second, and 140 ms after 5 s | 0 |

The release had again collapsed before either event, so its rows show the overload and not the event. The mass open took about 0.7 GiB of the
link, and the link was back at its earlier 5 MiB/s after 18 s. The stall's recovery misses the target of 3 s: the load needs well over half of this
link, so the 5 s of arrivals take about as long again to serve.

An open gives up its hot pages when their read has not been sent by the end of its attempt. The misses that follow fetch only what is used.

## Read-ahead as an amplifier

The runs above had no scans, and none lost its cache disk. `experiments/link-faults` has both: `cold-scans.toml` with 600 rooms of 4 MiB, 64 MiB of
memory, 1 GiB of local files on ext4, and 500 Mbit/s with 25 ms. At 385 calls/s the pages that SQLite reads are a tenth of the link. The host used two thirds
of it without a fault, and collapsed when the disk failed. There were four causes:

| Cause | Change |
|---|---|
| Read-ahead was planned for up to 4,096 pages and then cut to what the caches could keep. Without the parent page, the first eighth of a plan lies before the miss. So a scan received 12 pages for each one that it used, and 1 MiB took 6 s. | Plan again for the smaller count. |
| An extent could be allocated although no write succeeded, so bursts and read-ahead fetched whole rooms for nothing. | No allocation succeeds for 5 s after a failed write. |
| Each first miss replaced half of a room's 24 cached pages, its interior pages included. | If the caches cannot keep the plan, miss n fetches 4^n pages. |
| Read-ahead and bursts did not react to a saturated link. | The same limit, and no burst, after 16 misses in a row that take 100 ms longer than the fastest. |

One run each, at load averages of 40 to 115 on 32 cores. No ticket failed, and every run verified its databases. The changes were measured in pairs.

| At 385 calls/s | Before | The first two changes | All four |
|---|---|---|---|
| No fault: link, MiB/s; longest call, s | 36 to 48; 6 to 14 | 26 to 36; 0.8 | 7 to 9; 0.8 |
| The disk returns `EIO`: durable/s; p50, ms | About 150 until the end; 18,000 | About 370 with the link full; 400 | All; 52 |
| The disk loses its pages and is full | About 150 until the end; 20,000 | About 380 with the link full; 380 | All; 52 |
| All nodes stop for 5 s: seconds until p50 is as before | 4 | 4 | 1 |
| All rooms reopen without local pages: the same | Over 30 | Over 30 | 21 to 26 |

At 1,600 calls/s, with all four, a failed or full disk leaves every call served at a p50 of 52 ms and about 20 MiB/s, and a stall is over after 2 s. The
earlier code served 950 of 1,280 calls/s without any fault. The mass open serves more than the offered load from 15 s on, and p50 is 41 ms after 30 s. That is
slow because the link first carries 300 MiB of hot pages and 1 GiB for the local files, which take 23 s; calls wait for up to 21 s meanwhile.

My first load was 1,280 calls/s. I took its collapse for the failed disk's, but the link had been full before the fault.

## Point lookups in a full cache

A first miss fetched 16 pages whenever a room had 32 in memory, although each displaced a used one. A first fix fetched one page in a full cache, and was reverted: a later scan sometimes fetched 891 pages for 300.
My first explanation, that read-ahead also went backwards, was only a small part. A model of the cache in Python showed the rest. A plan skipped the pages that were present, and its own pages then evicted those. Each became a miss,
which fetched a whole plan further ahead, and that evicted the unread pages of the previous one.

| Pages fetched by a scan of 300, the worst of 200 states of a cache with | 20 pages | 40 | 140 |
|---|--:|--:|--:|
| A plan of `limit` absent pages | 615 | 921 | 4,392 |
| The same, never backwards | 585 | 870 | 2,784 |
| **The absent ones among the next `limit` pages** | 300 | 315 | 292 |

With 800 MiB of rooms on 256 MiB of caches, one run fetched 0.7 pages for each commit, where `fcdbd0b` fetched 12.
