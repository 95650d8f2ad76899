/**
 * Usage: node server.js [PORT]. y-websocket's own server, with one database for each document. An edit
 * reaches the other clients only once it is durable.
 */

import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import type { AddressInfo } from "node:net";
import { type Database, Host } from "pagegate";
import { type WebSocket, WebSocketServer } from "ws";
import type { Doc } from "yjs";

interface YjsServer {
  getYDoc: (name: string) => Doc;
  docs: Map<string, Doc>;
  setupWSConnection: (socket: WebSocket, request: unknown, options: { docName: string }) => void;
}

// y-websocket's server is CommonJS, and Yjs must be loaded only once.
const require = createRequire(import.meta.url);
const { applyUpdate, encodeStateAsUpdate } = require("yjs") as typeof import("yjs");
const { docs, getYDoc, setupWSConnection } = require("y-websocket/bin/utils") as YjsServer;

const migrations = ["CREATE TABLE document_update (bytes BLOB NOT NULL)"];
const INSERT = "INSERT INTO document_update VALUES (?)";
/** After this many updates, one row with the whole document replaces them. */
const MAX_UPDATE_COUNT = 500;

const host = await Host.connect();
/** A document in memory belongs to one generation, whose id is its name in y-websocket. */
const loads = new WeakMap<Database, Promise<void>>();

async function loadDocument(db: Database): Promise<void> {
  const select = db.prepare("SELECT bytes FROM document_update ORDER BY rowid").pluck<Buffer>();
  const updates = await db.transaction((tx) => tx.all(select), { required: true }).durable();
  if (db.stopError) throw db.stopError;
  const doc = getYDoc(db.generation);
  for (const update of updates) applyUpdate(doc, update);
  let updateCount = updates.length;
  // y-websocket has already broadcast the update. The gates hold that back until this call is durable.
  doc.on("update", (update: Uint8Array) => {
    if (++updateCount > MAX_UPDATE_COUNT) updateCount = 1;
    const call =
      updateCount === 1
        ? db.batch([["DELETE FROM document_update"], [INSERT, encodeStateAsUpdate(doc)]], {
            required: true,
          })
        : db.batch([[INSERT, update]], { required: true });
    call.catch((error) => console.error(`${db.name}: ${String(error)}`));
  });
  db.once("stop", () => {
    docs.delete(db.generation);
    doc.destroy();
  });
}

async function openDocument(url = ""): Promise<Database> {
  const db = await host.acquire(`document${url.replace(/\?.*/s, "")}`, {
    create: true,
    migrations,
  });
  if (!loads.has(db)) loads.set(db, loadDocument(db));
  await loads.get(db);
  if (db.stopError) throw db.stopError;
  return db;
}

const sockets = new WebSocketServer({ noServer: true });
const server = createServer().on("upgrade", (request, connection, head) => {
  connection.on("error", () => connection.destroy());
  const acceptSocket = (db: Database) =>
    sockets.handleUpgrade(request, connection, head, (socket) => {
      const gate = db.gate({
        send: socket.send.bind(socket),
        close: socket.close.bind(socket),
        get bufferedAmount() {
          return socket.bufferedAmount;
        },
      });
      socket.on("close", () => gate.closeAfterFlush()).on("error", () => socket.terminate());
      socket.send = (data) => gate.sendAfterFlush(data as Uint8Array);
      setupWSConnection(socket, request, { docName: db.generation });
    });
  // The client reconnects by itself, and then sends the edits that the document lacks.
  openDocument(request.url).then(acceptSocket, () => connection.destroy());
});
await once(server.listen(Number(process.argv[2] ?? 1234), "127.0.0.1"), "listening");
console.log(`ws://127.0.0.1:${(server.address() as AddressInfo).port}`);

await once(process, "SIGTERM");
process.exit((await host.drain(30_000)).length > 0 ? 1 : 0);
