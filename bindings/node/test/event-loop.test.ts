/** Neither a queue nor an absent page may keep the event loop from running. */

import assert from "node:assert/strict";
import { existsSync, mkdirSync, readdirSync, readlinkSync, truncateSync } from "node:fs";
import { test } from "node:test";
import { setImmediate as waitForImmediate } from "node:timers/promises";
import { type Database, type Host, RetryableError, type Transaction } from "pagegate";
import { assertKnownIssue, PADDING_SQL } from "./cluster.js";
import { cluster, createDatabase, host } from "./paths.js";

const SCAN = "SELECT sum(length(hex(data))) FROM padding";

/** Starts a body that holds the queue of `db`, and returns the function that ends it. */
async function blockQueue(db: Database): Promise<() => void> {
  return new Promise((reportStart) => {
    const body = async () => new Promise<void>((resolve) => reportStart(resolve));
    void db.transaction(body, { idleTimeoutMs: 600_000 });
  });
}

function queueCalls(db: Database, count: number): void {
  for (let index = 0; index < count; index++) void db.synchronousTransaction(Number);
}

test("a caller that repeats a refused call lets the queue drain", async () => {
  const db = await createDatabase();
  const unblock = await blockQueue(db);
  queueCalls(db, 2 ** 16 - 1);
  setImmediate(unblock);
  const initialCount = host.getStatistics().refusalCount;
  let refusalCount = 0;
  while (
    await db.batch([]).then(
      () => false,
      (error: unknown) => error instanceof RetryableError,
    )
  )
    assert(++refusalCount < 10_000, "the refusals keep the event loop from running");
  assert(refusalCount > 0);
  assert.equal(host.getStatistics().refusalCount - initialCount, refusalCount);
});

test("the host bounds the queued calls of all databases, beyond 64 for each", async () => {
  const owner = await cluster.connectHost();
  const names = Array.from({ length: 18 }, (_, index) => `bound/${index}`);
  const [quiet, ...databases] = await Promise.all(names.map((name) => owner.openOrCreate(name)));
  assert(quiet);
  const unblocks = await Promise.all([quiet, ...databases].map(blockQueue));
  for (const [index, db] of databases.entries()) queueCalls(db, 63 + (index > 0 ? 65_472 : 1024));
  queueCalls(quiet, 63);
  const call = quiet.batch([]);
  for (const unblock of unblocks) unblock();
  await assert.rejects(call, { code: "REFUSED" });
  assert.deepEqual(await owner.drain(600_000), []);
});

test("queued synchronous bodies yield to the event loop", async () => {
  const db = await createDatabase();
  const unblock = await blockQueue(db);
  let hasYielded = false;
  const exceedTimeSlice = () => {
    setImmediate(() => (hasYielded = true));
    for (const endMs = performance.now() + 2; performance.now() < endMs;);
  };
  for (let count = 0; count < 2; count++) void db.synchronousTransaction(exceedTimeSlice);
  const call = db.synchronousTransaction(() => hasYielded);
  await waitForImmediate();
  unblock();
  assert(await call.durable());
});

async function createLargeDatabase(name: string, copyCount: number): Promise<void> {
  const db = await host.openOrCreate(name);
  const copy = "INSERT INTO padding SELECT NULL, data FROM padding LIMIT 1500;";
  await db.executeScript(PADDING_SQL + copy.repeat(copyCount));
  await db.close();
}

/** Scans the table, and returns whether the event loop has waited for a page. */
async function checkBlockingScan(owner: Host, tx: Transaction): Promise<boolean> {
  const initialCount = owner.getStatistics().fetchedPageCount;
  const scan = tx.get(SCAN);
  const hasFetched = owner.getStatistics().fetchedPageCount > initialCount;
  // The result of a library thread arrives only in a later turn.
  const isSettled = await Promise.race([scan.then(() => true), Promise.resolve().then().then()]);
  await scan;
  return hasFetched && isSettled === true;
}

test("a body on the event loop waits for no page while another database fills the cache", async () => {
  await createLargeDatabase("evicted", 3);
  await createLargeDatabase("evicting", 3);
  const owner = await cluster.connectHost(
    "page_cache_mib = 32\nlocal_file_limit_mib = 0\nprefetch_mib_per_s = 0",
  );
  const db = await owner.open("evicted");
  await db.execute(SCAN);
  const body = async (tx: Transaction) => {
    await (await owner.open("evicting")).execute(SCAN);
    // The host trims each cache once a second.
    for (const endMs = Date.now() + 2500; Date.now() < endMs;)
      assert.equal(await checkBlockingScan(owner, tx), false);
  };
  await db.transaction(body, { idleTimeoutMs: 600_000 });
});

test(
  "expected failure: the event loop does not fetch a page whose local file is damaged",
  { skip: process.platform !== "linux" },
  async () => {
    await createLargeDatabase("damaged", 0);
    const directory = `${cluster.directory}/damaged-cache`;
    mkdirSync(directory);
    const owner = await cluster.connectHost(`cache_directory = ${JSON.stringify(directory)}`);
    await owner.prefetch("damaged");
    const db = await owner.open("damaged");
    const call = db.transaction((tx) => {
      for (const entry of readdirSync("/proc/self/fd")) {
        const path = `/proc/self/fd/${entry}`;
        if (existsSync(path) && readlinkSync(path).startsWith(`${directory}/`)) truncateSync(path);
      }
      return checkBlockingScan(owner, tx);
    });
    assertKnownIssue(await call.durable(), false, true);
  },
);

test("the queued bodies of a busy database delay a quiet one by one turn at most", async () => {
  const [busy, quiet] = [await createDatabase(), await createDatabase()];
  const order: Database[] = [];
  const startCall = (db: Database) =>
    db.transaction(async (tx) => (await tx.get("SELECT 1"), order.push(db)));
  await Promise.all([...Array<Database>(1000).fill(busy), quiet].map(startCall));
  assert(order.indexOf(quiet) <= 17, `${order.indexOf(quiet)} bodies preceded the quiet one`);
});
