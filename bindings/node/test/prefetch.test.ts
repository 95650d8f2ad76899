/** Moves of a database to a host that has prefetched it. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, PADDING_SQL, waitUntil } from "./cluster.js";

const cluster = await Cluster.start();
const owner = await cluster.connectHost();
after(() => cluster.stop());

/** Without the background copy, only a prefetch can make a database local. */
const ON_DEMAND_HOST_TABLE = "prefetch_mib_per_s = 0";

async function createDatabase(name: string) {
  const db = await owner.openOrCreate(name);
  await db.executeScript(PADDING_SQL).durable();
  return db;
}

test("a prefetch fences nobody, and the open finds its pages and the later commits", async () => {
  const [db, host] = [
    await createDatabase("moved"),
    await cluster.connectHost(ON_DEMAND_HOST_TABLE),
  ];
  const prefetch = await host.prefetch("moved");
  assert.equal(prefetch.name, "moved");
  await db.execute("UPDATE padding SET data = 'changed' WHERE id = 700").durable();
  const successor = await host.open("moved");
  prefetch.close();
  const { fetchedPageCount } = host.getStatistics();
  const sql = "SELECT count(*) AS count, sum(data = 'changed') AS changed FROM padding";
  const row = await successor.transaction((tx) => tx.get(sql)).durable();
  assert.deepEqual(row, { count: 1500, changed: 1 });
  // Only the pages of the last commit can be absent, of more than 1,500.
  assert(host.getStatistics().fetchedPageCount - fetchedPageCount < 100);
  assert.equal(successor.getTimeline(), db.getTimeline());
});

test("the last close, or a drain, frees the copy", async () => {
  await createDatabase("cancelled");
  const host = await cluster.connectHost();
  const getLocalBytes = () => host.getStatistics().localFileBytes;
  const [first, second] = await Promise.all([
    host.prefetch("cancelled"),
    host.prefetch("cancelled"),
  ]);
  first.close();
  first.close();
  assert(getLocalBytes() > 4_000_000);
  second[Symbol.dispose]();
  await waitUntil(() => getLocalBytes() === 0);
  await host.prefetch("cancelled");
  const overlapping = assert.rejects(host.prefetch("cancelled"), { code: "STOPPED_CLOSED" });
  assert.deepEqual(await host.drain(60_000), []);
  await overlapping;
  await waitUntil(() => getLocalBytes() === 0);
});

test("a prefetch names the cause of its failure", async () => {
  await assert.rejects(owner.prefetch("absent"), { code: "NOT_FOUND" });
  await assert.rejects(owner.prefetch(""), { code: "INVALID_NAME" });
  await assert.rejects(owner.prefetch(7 as never), { code: "USAGE" });
});

test("a name that is created again has another timeline", async () => {
  const db = await owner.openOrCreate("recreated");
  await owner.delete("recreated");
  assert.match(db.getTimeline(), /^[0-9a-f]{16}$/);
  assert.notEqual((await owner.openOrCreate("recreated")).getTimeline(), db.getTimeline());
});
