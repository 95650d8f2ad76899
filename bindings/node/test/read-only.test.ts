/** Read-only handles, and rollbacks of running rooms. */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./cluster.js";

const cluster = await Cluster.start();
const [gameHost, operator] = [await cluster.connectHost(), await cluster.connectHost()];
const directory = mkdtempSync(join(tmpdir(), "pagegate-test-"));
after(async () => {
  rmSync(directory, { recursive: true });
  await cluster.stop();
});

const SEED_SQL =
  "CREATE TABLE player (name PRIMARY KEY, gold); INSERT INTO player VALUES ('ada', 100)";
const GOLD_SQL = "SELECT gold FROM player";

test("a read-only handle fences nobody, follows the owner, and refuses writes", async () => {
  const db = await gameHost.openOrCreate("read");
  await db.executeScript(SEED_SQL).durable();
  const reader = await operator.openReadOnly("read", { pragmas: { cache_size: 100 } });
  const readGold = async () => (await reader.transaction((tx) => tx.get(GOLD_SQL)).durable())?.gold;
  assert.equal(await readGold(), 100);
  await assert.rejects(reader.execute("DELETE FROM player").durable(), { code: "READ_ONLY" });

  await db.execute("UPDATE player SET gold = 101").durable();
  while ((await readGold()) !== 101) await sleep(20);
  const row = await reader.synchronousTransaction((tx) => tx.get(GOLD_SQL)).durable();
  assert.equal(row?.gold, 101);
  await reader.flush();
  await db.confirmOwnership();

  const stopped = new Promise((resolve) => reader.once("stop", resolve));
  await operator.delete("read");
  await stopped;
  assert.equal(reader.stopError?.code, "STOPPED_REPLACED");
  await assert.rejects(operator.openReadOnly("read"), { code: "NOT_FOUND" });
  await assert.rejects(operator.openReadOnly("read", { epoch: 1 } as never), { code: "USAGE" });
});

test("a room that reopens as soon as it stops finds the contents that replaced it", async () => {
  const path = join(directory, "room.db");
  for (let index = 0; index < 20; index++) {
    const name = `rollback/${index}`;
    const db = await gameHost.openOrCreate(name, { epoch: 5 });
    await db.executeScript(SEED_SQL).durable();
    await operator.export(name, path);
    const stopped = new Promise((resolve) => db.once("stop", resolve));
    const reopened = stopped.then(() => gameHost.openOrCreate(name, { epoch: 6 }));
    db.executeScript("UPDATE player SET gold = 999999").catch(() => {});
    await operator.replace(path, name);
    const row = await (await reopened).transaction((tx) => tx.get(GOLD_SQL)).durable();
    assert.equal(row?.gold, 100, name);
  }
});
