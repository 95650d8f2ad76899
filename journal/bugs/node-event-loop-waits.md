# The Node.js event loop waited for the store

**Found by** the model testers of the `nodejs` report, find 9, and the `host` report, find 8.

**How it showed.** A body began on a local database and awaited. Another room filled the cache of a host without local files, and the body's next statement froze the event loop for a stall of 5 s.

**Cause.** The binding decided once that the database was local, but a pin did not hold from 4,096 pages on.

**Fix.** A pinned cache that has every page gives none up. An asynchronous body also checks before each statement, and moves to library threads if a page is absent. That check alone was not enough:
the idle trimmer evicted pages during a scan.

**Cost.** Without local files, a database can exceed its share of `page_cache_mib` until its call ends.

**Test.** `a body on the event loop waits for no page while another database fills the cache` in `event-loop.test.ts` fails on `f4ccd7a`. The script of `nodejs` 9 passes.

## Still open: a damaged local file

Damage is found inside a statement, which cannot move to another thread. Failing that read would end the call, and on a private connection the generation, for a fault that otherwise costs one round trip.
Verifying every local page first would read the whole database for each body. An expected failure in `event-loop.test.ts` shows it.

Failing the read was then built, with the miss policy of `repeatable_transaction`. With the cache file of a 6 MiB database truncated and a simulated latency of 25 ms, a scan held the event loop for 1 to 4 ms in place of 64 to 84 ms.
But each of three bodies that commit today then stopped its generation. Even as an error of that call alone, it would stop the generation for a required call. A body runs at most once, so it cannot be repeated, and a replay of
its statements could give other values than those that it has read, as with `random()`. It was not kept.
