/** Messages between rooms, on a host in memory. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Database, Host, type Message, type Transaction } from "pagegate";
import { isPending, waitUntil } from "./cluster.js";

const OPTIONS = { create: true, migrations: ["CREATE TABLE log (sender, payload)"] };

function storeMessage(tx: Transaction, { sender, payload }: Message): Promise<unknown> {
  return tx.run("INSERT INTO log VALUES (?, ?)", sender, payload);
}

function readPayloads(db: Database): Promise<unknown[]> {
  return db.execute(db.prepare("SELECT payload FROM log").pluck()).durable();
}

async function waitForEmptyOutbox(db: Database): Promise<void> {
  while ((await db.execute("SELECT 1 FROM pagegate_outbox").durable()).length > 0) await sleep(5);
}

test("only the messages of durable commits arrive, once, in order and in their form", async () => {
  const host = Host.createInMemory();
  const attempts: Buffer[] = [];
  const openSender = async () => {
    const db = await host.acquire("sender", OPTIONS);
    db.on("stop", () => undefined).deliverMessages(async (name, delivery) => {
      const attemptCount = attempts.push(delivery);
      const room = await host.acquire(name, OPTIONS);
      const acknowledgement = await room.receiveMessages(delivery, storeMessage);
      if (attemptCount === 1) throw new Error("the acknowledgement is lost");
      return acknowledgement;
    });
    return db;
  };
  let sender = await openSender();
  host.pauseFlush();
  await sender.transaction((tx) => tx.sendTo("receiver", "lost"));
  assert(await isPending(sender.flush().catch(String)));
  host.loseUnflushed();
  assert.equal(attempts.length, 0);

  sender = await openSender();
  await sender.transaction(async (tx) => {
    await tx.sendTo("receiver", "text");
    await tx.trySavepoint(async (inner) => {
      await inner.sendTo("receiver", "rolled back");
      await inner.sendTo("", "invalid name");
    });
    await tx.sendTo("receiver", Uint8Array.of(0, 255));
  });
  await waitUntil(() => attempts.length > 0);
  await sender.synchronousTransaction((tx) => tx.sendTo("receiver", "")).durable();
  await waitForEmptyOutbox(sender);
  const receiver = await host.acquire("receiver", OPTIONS);
  for (const delivery of attempts) await receiver.receiveMessages(delivery, storeMessage);
  assert.deepEqual(await readPayloads(receiver), ["text", Buffer.of(0, 255), ""]);
  assert.deepEqual(await host.drain(30_000), []);
});

test("a failed handler or a wrong reply keeps a message, and delays no other room's", async () => {
  const host = Host.createInMemory();
  const [sender, failing, healthy] = await Promise.all([
    host.acquire("sender", OPTIONS),
    host.acquire("failing", OPTIONS),
    host.acquire("healthy", OPTIONS),
  ]);
  const warning = once(process, "warning") as Promise<[Error]>;
  let attemptCount = 0;
  sender.deliverMessages(async (name, delivery) => {
    if (name === "healthy") return healthy.receiveMessages(delivery, storeMessage);
    if (name === "silent") return new Promise<Buffer>(() => undefined);
    if (++attemptCount === 1) return Buffer.from("ok");
    return failing.receiveMessages(delivery, async (tx, message) => {
      await storeMessage(tx, message);
      assert(attemptCount > 2);
    });
  });
  await sender.synchronousTransaction((tx) => {
    for (const name of ["failing", "silent", "healthy"]) tx.sendTo(name, name);
  });
  for (const db of [failing, healthy]) {
    while ((await readPayloads(db)).length === 0) await sleep(5);
    assert.deepEqual(await readPayloads(db), [db.name]);
  }
  assert.equal(attemptCount, 3);
  assert.match((await warning)[0].message, /not the result of receiveMessages/);
  await assert.rejects(
    healthy.receiveMessages(Buffer.from("x"), storeMessage),
    /cannot be decoded/,
  );
  await assert.rejects(
    sender.transaction((tx) => tx.sendTo("healthy", {} as never)),
    { code: "USAGE" },
  );
  assert.deepEqual(await host.drain(30_000), []);
});
