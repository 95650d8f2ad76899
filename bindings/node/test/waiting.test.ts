/** Each wait is tested during a stall that only the event loop can end, so blocking would hang. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Database, type Host, RetryableError, StoppedError } from "pagegate";
import { Cluster, isPending, waitUntil } from "./cluster.js";

const cluster = await Cluster.start();
const host = await cluster.connectHost();
after(() => cluster.stop());

async function createDatabase(owner: Host, name: string): Promise<Database> {
  const db = await owner.openOrCreate(name);
  await db.transaction(() => db.exec("CREATE TABLE log (n, data)"));
  await db.flush();
  return db;
}

function appendRow(db: Database, n: number, byteCount = 0) {
  return db.transaction(() =>
    db.prepare("INSERT INTO log VALUES (?, randomblob(?))").run(n, byteCount),
  );
}

async function readStoredRows(name: string): Promise<number[]> {
  const db = await (await cluster.connectHost()).open(name);
  return (
    await db.transaction(() => db.prepare("SELECT n FROM log").pluck<number>().all())
  ).durable();
}

const listIntegers = (length: number) => Array.from({ length }, (_, index) => index);

test("writes, reads and errors wait for the store, and resolve in order", async () => {
  const db = await createDatabase(host, "order");
  const order: number[] = [];
  const { waits } = await cluster.runStalled(async () => {
    const writes = await Promise.all(listIntegers(100).map((n) => appendRow(db, n)));
    const read = await db.transaction(() => db.prepare("SELECT * FROM log").all());
    const failure = assert.rejects(
      db.transaction(() => assert.fail("no funds")),
      /no funds/,
    );
    const tickets = writes.map(({ ticket }, n) => ({ ticket, n })).reverse();
    const waits = [
      read.durable(),
      failure,
      ...tickets.map(({ ticket, n }) => ticket.then(() => order.push(n))),
    ];
    assert(await isPending(Promise.race(waits)));
    assert.equal(db.committed - db.flushed, 100);
    assert.equal(db.getOutcome(read.ticket), "pending");
    assert(!read.ticket.isDurable);
    return { waits };
  });
  await Promise.all(waits);
  assert.deepEqual(order, listIntegers(100));
  assert.equal(db.flushed, db.committed);
  assert.deepEqual(await readStoredRows("order"), listIntegers(100));
});

test("a full backlog delays calls in order, and close() finishes them", async () => {
  const smallHost = await cluster.connectHost("database_backlog_mib = 1");
  const [db, quiet] = [
    await createDatabase(smallHost, "backlog"),
    await createDatabase(smallHost, "quiet"),
  ];
  const { waits } = await cluster.runStalled(async () => {
    const calls = listIntegers(12).map((n) => appendRow(db, n, 300_000));
    const small = appendRow(db, 12);
    assert(await isPending(small));
    await appendRow(quiet, 0);
    const closing = db.close();
    await assert.rejects(appendRow(db, 13), { code: "STOPPED_CLOSED" });
    assert.deepEqual(await smallHost.drain(50), ["backlog", "quiet"]);
    return { waits: [...calls, small, closing] };
  });
  await Promise.all(waits);
  assert.equal(db.stopError?.code, "STOPPED_CLOSED");
  assert.deepEqual(await readStoredRows("backlog"), listIntegers(13));
});

test("a flush covers the earlier calls that are still waiting", async () => {
  const writer = await createDatabase(host, "queued");
  for (const n of listIntegers(8)) await appendRow(writer, n, 1_000_000);
  await writer.close();
  const coldHost = await cluster.connectHost('prefetch_mib_per_s = 0\ndurability_timeout = "60s"');
  const db = await coldHost.open("queued");
  const { call, flush } = await cluster.runStalled(async () => {
    const call = db.transaction(() =>
      db.exec("INSERT INTO log SELECT 8, sum(length(hex(data))) FROM log"),
    );
    const flush = db.flush();
    assert(await isPending(flush));
    return { call, flush };
  });
  await flush;
  assert((await call).ticket.isDurable);
  assert.deepEqual(await readStoredRows("queued"), listIntegers(9));
});

test("a refusal is retryable and applies nothing", async () => {
  const db = await createDatabase(
    await cluster.connectHost('database_backlog_mib = 1\nbacklog_policy = "refuse"'),
    "refusal",
  );
  await cluster.runStalled(async () => {
    await appendRow(db, 0, 700_000);
    await assert.rejects(appendRow(db, 1, 700_000), RetryableError);
  });
  await db.flush();
  await appendRow(db, 2, 700_000);
  await db.close();
  assert.deepEqual(await readStoredRows("refusal"), [0, 2]);
});

test("bodies are deferred while waiting commits fill their memory, and then refused", async () => {
  const owner = await cluster.connectHost("memory_mib = 64\nhost_backlog_mib = 2");
  const rooms = await Promise.all(
    listIntegers(5).map((n) => createDatabase(owner, `deferral/${String(n)}`)),
  );
  const db = await createDatabase(owner, "deferral/small");
  const admitted: PromiseLike<unknown>[] = [];
  let isRefused = false;
  await cluster.runStalled(async () => {
    admitted.push(...rooms.map((room) => appendRow(room, 0, 1_600_000)));
    await waitUntil(() => owner.getStatistics().waitingCommitBytes > 6_400_000);
    for (let n = 0; n < 1000 && !isRefused; n++) {
      const call = appendRow(db, n).then(
        () => n,
        (error: unknown) => {
          assert(error instanceof RetryableError);
          isRefused = true;
        },
      );
      admitted.push(call);
      await sleep(10);
    }
    assert(isRefused && (await isPending(admitted[rooms.length] ?? assert.fail())));
  });
  const results = await Promise.all(admitted);
  await db.close();
  const expected = results.filter((result) => typeof result === "number");
  assert(expected.length > 10);
  assert.deepEqual(await readStoredRows("deferral/small"), expected);
});

test("a synchronous body runs once, when its database is local, or is refused", async () => {
  const writer = await createDatabase(host, "cold");
  for (const n of listIntegers(24)) await appendRow(writer, n, 1_000_000);
  await writer.close();
  const db = await (await cluster.connectHost("prefetch_mib_per_s = 0")).open("cold");
  let runCount = 0;
  const { call } = await cluster.runStalled(async () => {
    const call = db.transaction(() => {
      runCount++;
      try {
        db.exec("INSERT INTO log VALUES (24, NULL)");
        return db.prepare("SELECT sum(length(hex(data))) FROM log").pluck().get();
      } catch {
        return "swallowed";
      }
    });
    assert(await isPending(call));
    return { call };
  });
  assert.equal(await (await call).durable(), 48_000_000);
  assert.equal(runCount, 1);
  assert.deepEqual(await readStoredRows("cold"), listIntegers(25));

  const tinyHost = await cluster.connectHost("page_cache_mib = 1\nlocal_file_limit_mib = 0");
  const starved = await tinyHost.open("cold");
  await assert.rejects(
    starved.synchronousTransaction(() => runCount++),
    /page_cache_mib/,
  );
  assert.equal(runCount, 1);
  const rows = await starved.execute("SELECT sum(length(hex(data))) AS size FROM log").durable();
  assert.deepEqual(rows, [{ size: 48_000_000 }]);
});

test("a fenced generation emits stop, and the next one knows each ticket's outcome", async () => {
  const db = await createDatabase(host, "fenced");
  const { ticket } = await appendRow(db, 0);
  await ticket;
  await db.confirmOwnership();
  const stop = once(db, "stop");
  const successor = await (await cluster.connectHost()).open("fenced");
  assert.equal(((await stop)[0] as StoppedError).code, "STOPPED_FENCED");
  await ticket;
  const calls = [db.flush(), appendRow(db, 1), db.confirmOwnership(), db.close()];
  await Promise.all(
    calls.map((call) => assert.rejects(async () => call, { code: "STOPPED_FENCED" })),
  );
  assert.equal(successor.getOutcome(ticket.id), "survived");
  assert.equal(successor.getOutcome(`${db.generation}:${ticket.sequence + 1}`), "lost");
});

test("a timeout fails every waiter, and warns if nobody listens", async () => {
  const db = await createDatabase(
    await cluster.connectHost('database_backlog_mib = 1\ndurability_timeout = "5s"'),
    "timeout",
  );
  const warning = once(process, "warning");
  await cluster.runStalled(async () => {
    const gated = await appendRow(db, 0, 700_000);
    // It is not awaited. The test runner fails on an unhandled rejection.
    const { ticket } = await appendRow(db, 0);
    await new Promise((resolve) => setTimeout(resolve, 2000));
    const waits = [gated.durable(), appendRow(db, 1, 700_000), appendRow(db, 2), db.flush()];
    await Promise.all(waits.map((wait) => assert.rejects(async () => wait, StoppedError)));
    assert(!ticket.isDurable);
  });
  assert.equal(db.stopError?.code, "STOPPED_DURABILITY_TIMEOUT");
  assert.match(String((await warning)[0]), /2 commit\(s\) of database "timeout" may be lost/);
});

test("an import that times out has an unknown outcome", async () => {
  const path = `${cluster.directory}/import.db`;
  await (await createDatabase(host, "import/source")).close();
  await host.export("import/source", path);
  const importer = await cluster.connectHost('durability_timeout = "100ms"');
  await cluster.injectFault("latency", "1s");
  try {
    const expected = { code: "STOPPED_DURABILITY_TIMEOUT", outcome: "unknown" };
    await assert.rejects(importer.import(path, "import/late"), expected);
  } finally {
    await cluster.injectFault("clear");
  }
});

test("the acknowledgements that arrive while the event loop is blocked are all delivered", async () => {
  const databases = await Promise.all(
    listIntegers(600).map((index) => createDatabase(host, `batch/${index}`)),
  );
  const calls = databases.map((db) => appendRow(db, 0));
  // The event loop is blocked until every acknowledgement has become an event.
  const hasPendingCommit = (db: Database) =>
    db.getOutcome(`${db.generation}:${db.committed}`) === "pending";
  while (databases.some(hasPendingCommit));
  await Promise.all(calls.map(async (call) => (await call).durable()));
  assert(databases.every((db) => db.flushed === 2));
  await Promise.all(databases.map((db) => db.close()));
});

test("no wake-up is lost among many databases", async () => {
  const runActor = async (index: number) => {
    const db = await createDatabase(host, `many/${index}`);
    for (const n of listIntegers(60)) {
      const gated = await appendRow(db, n);
      if ((n + index) % 3 === 0) await gated.durable();
    }
    await db.close();
  };
  await Promise.all(listIntegers(100).map(runActor));
  assert.deepEqual(await readStoredRows("many/99"), listIntegers(60));
});

test("a synchronous body whose pages do not arrive stops the generation", async () => {
  const writer = await createDatabase(host, "unreachable");
  for (const n of listIntegers(8)) await appendRow(writer, n, 1_000_000);
  await writer.close();
  const coldHost = await cluster.connectHost('prefetch_mib_per_s = 0\ndurability_timeout = "1s"');
  const db = await coldHost.open("unreachable");
  const expected = { code: "STOPPED_DURABILITY_TIMEOUT", outcome: "not-applied" };
  await cluster.runStalled(() =>
    Promise.all([0, 1].map((n) => assert.rejects(appendRow(db, n), expected))),
  );
});
