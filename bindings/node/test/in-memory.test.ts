/** A host for unit tests. This file starts no cluster. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { type Database, getPlacementKey, Host, type StoppedError } from "pagegate";
import { isPending, RecordingSocket } from "./cluster.js";

const OPTIONS = { create: true, migrations: ["CREATE TABLE log (n)"] };
const INSERT = "INSERT INTO log VALUES (?)";

function readLog(db: Database): Promise<number[]> {
  return db.execute(db.prepare("SELECT n FROM log").pluck<number>()).durable();
}

test("a pause holds results and messages, and a loss undoes exactly its commits", async () => {
  const host = Host.createInMemory();
  const [db, idle] = [await host.acquire("room", OPTIONS), await host.acquire("idle", OPTIONS)];
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  const insert = (value: number) =>
    db.transaction(async (tx) => {
      await tx.run(INSERT, value);
      tx.send(gate, String(value));
    });
  host.pauseFlush();
  const held = insert(1).durable();
  assert(await isPending(held));
  assert.deepEqual(socket.messages, []);
  host.resumeFlush();
  await held;

  host.pauseFlush();
  const lost = await insert(2);
  const stops = [db, idle].map((it) => once(it, "stop") as Promise<[StoppedError]>);
  host.loseUnflushed();
  const next = await host.acquire("room", OPTIONS);
  for (const [error] of await Promise.all(stops))
    assert.equal(error.code, "STOPPED_DURABILITY_TIMEOUT");
  await assert.rejects(lost.durable(), { outcome: "unknown" });
  assert.deepEqual([socket.messages, socket.closeCode], [["1"], 4001]);
  assert.deepEqual([await readLog(next), next.getOutcome(lost.ticket)], [[1], "lost"]);
  assert.deepEqual(await host.drain(30_000), []);
});

test("each host has its own store and its own limits", async () => {
  const host = Host.createInMemory({ statement_timeout: "50ms", page_cache_mib: 8 });
  const db = await host.open("room", OPTIONS);
  const sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT max(i) FROM n";
  await assert.rejects(db.execute(sql), { code: "STATEMENT_TIMEOUT" });
  await assert.rejects(Host.createInMemory().open("room"), { code: "NOT_FOUND" });
  assert.throws(() => Host.createInMemory({ timeout: 1 }), { code: "CONFIG", message: /timeout/ });
  assert.throws(() => Host.createInMemory({ idle_timeout: "0s" }), { code: "CONFIG" });
  await db.close();
});

test("a wake time commits with its transaction, and is listed by time and key", async () => {
  const host = Host.createInMemory();
  const [early, late] = [await host.open("early", OPTIONS), await host.open("late", OPTIONS)];
  await late.synchronousTransaction((tx) => tx.setWakeTime(new Date(2000))).durable();
  const call = early.transaction(async (tx) => {
    await tx.setWakeTime(1000.5);
    await tx.trySavepoint(async (inner) => {
      await inner.setWakeTime(null);
      await inner.setWakeTime(new Date(NaN));
    });
    return tx.getWakeTime();
  });
  assert.equal(await call.durable(), 1000);
  const key = getPlacementKey("late");
  const lists = [
    host.listDue({}, 999),
    host.listDue({}, new Date(1000)),
    host.listDue(),
    host.listDue({ start: key, end: key + 1 }),
    host.listDue({ start: key, end: key }),
  ];
  assert.deepEqual(await Promise.all(lists), [[], ["early"], ["early", "late"], ["late"], []]);
  await assert.rejects(host.listDue({ start: 2, end: 1 }), { code: "USAGE" });
  await assert.rejects(
    early.transaction((tx) => tx.setWakeTime(undefined as never)),
    { code: "USAGE" },
  );
  await early.transaction((tx) => tx.setWakeTime(null)).durable();
  assert.deepEqual(await host.listDue(), ["late"]);
  assert.deepEqual(await host.drain(30_000), []);
});
