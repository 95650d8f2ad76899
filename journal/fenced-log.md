# The shape of the fenced log

## Problem

The numbered design rules fix what a replica promises. They leave open how large batches, opens, catch-up and restarts are
expressed. Each choice below was made by reasoning before the first run; the simulator then tested them
([simulation.md](simulation.md)). Where no number is given, none was measured.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| A batch larger than a frame | Fragments below the log; or chunks as log records | Records. A chunk is pipelined, acknowledged, resent and copied like any record, and a start record cancels an incomplete batch. An import is then one ordinary commit. |
| The counter of a new generation | Query first; let each replica pick `promised + 1`; or guess | Guess with the wall clock. A query costs one of the four round trips that a move may take. A replica that picks would let a delayed `Prepare` fence a later owner. A wrong guess costs one retry and is safe. |
| An open of a missing database | Always promise; or a conditional promise | Conditional, so that a typo leaves no state and does not fence an import. |
| One `Fenced` reply | Stop; or wait for two | Stop. With one fenced and one dead replica, waiting would cost the whole durability timeout, and the database would run on two copies. |
| What a restarting replica does with appends | Buffer them; or append without acknowledging | Append. That is no different from a copy from a peer, and needs no second buffer. Only records after a gap are buffered. |
| Retransmission | Resend on a timer; or probe | Probe with `Sync`, and resend on `Gap`. During a stall a timer would resend every record in flight four times a second. |
| Export | Pin a head with a lease; or pull like a lagging peer | Pull. One job reads one consistent view, so no lease, expiry or deferred deletion exists. The node holds the copy in memory. |
| Catch-up beyond the unfolded records | Whole pages; compared checksums; or merged patches since an index | Merged patches. The merge of a range applies to any state inside that range, once its copies are replaced with bytes ([copy-operations.md](copy-operations.md)). |
| Lagging closed databases | A separate anti-entropy protocol; or repeat the restart's announcement | Repeat it every 5 s. The same summaries also lower a required rank that no peer holds any longer. |
| Detecting two lost disks | Nothing; or a flag | A node fsyncs its incarnation before any peer learns it, so a peer that knows a higher one proves a rollback. The flag stays until catch-up ends, and two flags in one shard wait for an operator. |

## Departures from the design

- Rule 6: the local file is unnamed and trusted only within one process; see [host-page-cache.md](host-page-cache.md). A restarted
  host fetches its pages again.
- Rule 12: a replica that has folded past the named head serves a later durable head of the same generation. The host discards any
  page that it wrote meanwhile, so the bytes are the same.
- Rule 14: a restarting replica appends instead of buffering, as above.

## Wrong guesses

- I judged it acceptable that a fenced delete retries on whatever database it then finds. The chaos run showed one call deleting a
  rival's new database, with resolved tickets, about once in 200 deletes. The retry now deletes only the database that it first saw.
- I believed that two replicas holding the same delete made "not found" final. It is not, if one has promised a later generation.
- A start record had a fixed 3 s before the open tried again with a new generation. On an overloaded cluster, where replies took
  longer than that, 3 of 1,948 opens never finished. The timeout now doubles.
- A window of 256 records in flight looked harmless. At peak load a 5 s stall reached 901 MiB of backlog, above the 896 MiB that busy
  databases may use, and commits waited up to 450 ms: unacknowledged records cannot be merged, and each is also charged in three send
  queues. The window is now 96 records, which is 320 ms of a busy room.
