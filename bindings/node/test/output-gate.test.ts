import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import {
  CLOSE_CODE_OVERFLOW,
  CLOSE_CODE_STOPPED,
  type Database,
  type OutputGate,
  type OutputGateOptions,
} from "pagegate";
import { WebSocket, WebSocketServer } from "ws";
import { Cluster, isPending, RecordingSocket, waitUntil } from "./cluster.js";

const cluster = await Cluster.start();
const host = await cluster.connectHost("database_backlog_mib = 1");
const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
await once(server, "listening");
after(async () => {
  for (const socket of server.clients) socket.terminate();
  server.close();
  await cluster.stop();
});

async function connectClient(db: Database, options?: OutputGateOptions) {
  const client = new WebSocket(`ws://127.0.0.1:${(server.address() as AddressInfo).port}`);
  const messages: string[] = [];
  client.on("message", (data: Buffer) => messages.push(data.toString()));
  const closeCode = once(client, "close").then(([code]) => code as number);
  const [[socket]] = (await Promise.all([once(server, "connection"), once(client, "open")])) as [
    [WebSocket],
    unknown,
  ];
  return { gate: db.gate(socket, options), client, messages, closeCode };
}

function writeBytes(db: Database, byteCount: number): void {
  db.exec("CREATE TABLE IF NOT EXISTS log (data)");
  db.prepare("INSERT INTO log VALUES (randomblob(?))").run(byteCount);
}

test("messages wait for their commits, keep their order and are sent once", async () => {
  const db = await host.openOrCreate("order");
  const { gate, messages, closeCode } = await connectClient(db);
  gate.sendAfterFlush("at once");
  await waitUntil(() => messages.length === 1);
  let runCount = 0;
  const { calls } = await cluster.runStalled(async () => {
    await db.transaction(() => writeBytes(db, 700_000));
    const buffer = Buffer.from("binary");
    gate.sendAfterFlush(buffer);
    buffer.fill(0);
    const rolledBack = db.synchronousTransaction((tx) => {
      tx.send(gate, "rolled back");
      assert.fail("refused");
    });
    const failure = assert.rejects(rolledBack, /refused/);
    const delayed = db.synchronousTransaction((tx) => {
      runCount++;
      writeBytes(db, 700_000);
      tx.send(gate, "delayed");
      const sendAndThrow = () => {
        tx.send(gate, "savepoint");
        assert.fail();
      };
      assert(tx.trySavepoint(sendAndThrow).error);
    });
    gate.sendAfterFlush("after the waiting call");
    gate.closeAfterFlush();
    assert(await isPending(delayed));
    assert.deepEqual(messages, ["at once"]);
    return { calls: [failure, delayed] };
  });
  await Promise.all(calls);
  assert.equal(await closeCode, 1000);
  assert.equal(runCount, 1);
  assert.deepEqual(messages, ["at once", "binary", "delayed", "after the waiting call"]);
});

test("a socket that uses its gate from send does not overtake earlier messages", async () => {
  const db = await host.openOrCreate("reentrant");
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  socket.send = (data) => {
    if (socket.messages.push(String(data)) > 1) return;
    gate.sendAfterFlush("third");
    gate.closeAfterFlush();
  };
  await db.synchronousTransaction((tx) => {
    writeBytes(db, 1);
    for (const text of ["first", "second"]) tx.send(gate, text);
  });
  await waitUntil(() => gate.isClosed);
  assert.deepEqual([socket.messages, socket.closeCode], [["first", "second", "third"], 1000]);
});

test("a failed ticket closes the socket and sends nothing", async () => {
  const db = await (await cluster.connectHost('durability_timeout = "3s"')).openOrCreate("failure");
  db.on("stop", () => undefined);
  const [waiting, idle] = [await connectClient(db), await connectClient(db)];
  await cluster.runStalled(async () => {
    await db.transaction(() => writeBytes(db, 1));
    waiting.gate.sendAfterFlush("not durable");
    assert.equal(await waiting.closeCode, CLOSE_CODE_STOPPED);
  });
  assert.deepEqual(waiting.messages, []);
  assert.equal(await idle.closeCode, CLOSE_CODE_STOPPED);
  assert.equal(await (await connectClient(db)).closeCode, CLOSE_CODE_STOPPED);
});

test("close() of the database delivers the pending messages first", async () => {
  const db = await host.openOrCreate("close");
  const { gate, messages, closeCode } = await connectClient(db);
  await db.transaction(() => writeBytes(db, 1));
  gate.sendAfterFlush("last");
  await db.close();
  assert.equal(await closeCode, CLOSE_CODE_STOPPED);
  assert.deepEqual(messages, ["last"]);
});

test("each bound closes the socket", async () => {
  const db = await host.openOrCreate("bounds");
  for (const options of [{ maxMessageCount: 3 }, { maxBytes: 12 }]) {
    const { gate, messages, closeCode } = await connectClient(db, options);
    await db.transaction(() => writeBytes(db, 1));
    for (let count = 0; count < 3; count++) gate.sendAfterFlush("four");
    assert(!gate.isClosed);
    gate.sendAfterFlush("four");
    assert.equal(await closeCode, CLOSE_CODE_OVERFLOW);
    assert.deepEqual(messages, []);
  }
  await db.flush();
  const { gate, client } = await connectClient(db, { maxBytes: 1 << 20 });
  client.pause();
  for (let count = 0; count < 1000 && !gate.isClosed; count++) {
    gate.sendAfterFlush(Buffer.alloc(1 << 18));
    await db.flush();
  }
  assert(gate.isClosed, "a client that does not read must not grow the socket's buffer");
  client.terminate();
});

test("the messages of a transaction count towards the bounds too", async () => {
  const db = await host.openOrCreate("transaction-bounds");
  const { gate, messages, closeCode } = await connectClient(db, { maxMessageCount: 1 });
  await db.transaction((tx) => ["first", "second"].forEach((text) => tx.send(gate, text)));
  assert.deepEqual([await closeCode, messages], [CLOSE_CODE_OVERFLOW, []]);
});

test("a gate takes any send function, and its own close codes", async () => {
  const closeCodes = { stopped: 4100, closed: 1001, overflow: 4102 };
  const endings: Record<keyof typeof closeCodes, (db: Database, gate: OutputGate) => unknown> = {
    stopped: (db) => host.open(db.name),
    closed: (db) => db.close(),
    overflow: (_db, gate) => gate.sendAfterFlush("unsendable"),
  };
  for (const [name, end] of Object.entries(endings)) {
    const db = await host.openOrCreate(`codes/${name}`);
    const events: unknown[] = [];
    const send = (data: unknown) => (assert.equal(data, "sent"), events.push(data));
    const gate = db.gate({ send, close: (code) => events.push(code) }, { closeCodes });
    gate.sendAfterFlush("sent");
    await db.flush();
    await end(db, gate);
    await waitUntil(() => gate.isClosed);
    assert.deepEqual(events, ["sent", closeCodes[name as keyof typeof closeCodes]]);
  }
});
