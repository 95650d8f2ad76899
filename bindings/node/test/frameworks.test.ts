/** The package under real query builders, and under y-websocket's server. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createRequire } from "node:module";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { sqliteTable, text } from "drizzle-orm/sqlite-core";
import { drizzle } from "drizzle-orm/sqlite-proxy";
import {
  type CompiledQuery,
  type DatabaseConnection,
  DummyDriver,
  Kysely,
  SqliteAdapter,
  SqliteIntrospector,
  SqliteQueryCompiler,
} from "kysely";
import type { PagegateError, SqlParameter, Transaction } from "pagegate";
import { WebSocket, WebSocketServer } from "ws";
import type { Doc } from "yjs";
import { waitUntil } from "./cluster.js";
import { cluster, createDatabase, testBothPaths } from "./paths.js";

const player = sqliteTable("player", { name: text() });

function createKysely(tx: Transaction) {
  const executeQuery = ({ sql, parameters }: CompiledQuery) =>
    tx.query(sql, parameters as SqlParameter[]);
  const acquireConnection = () =>
    Promise.resolve({ executeQuery } as unknown as DatabaseConnection);
  return new Kysely<{ player: { name: string } }>({
    dialect: {
      createAdapter: () => new SqliteAdapter(),
      createQueryCompiler: () => new SqliteQueryCompiler(),
      createIntrospector: (db) => new SqliteIntrospector(db),
      createDriver: () => Object.assign(new DummyDriver(), { acquireConnection }),
    },
  });
}

const INSERTERS: Record<string, (tx: Transaction, name: string) => PromiseLike<unknown>> = {
  direct: (tx, name) => tx.run("INSERT INTO player VALUES (?)", name),
  helper: async (tx, name) => {
    await tx.run("INSERT INTO player VALUES (?)", name);
  },
  drizzle: (tx, name) =>
    drizzle((sql, parameters) => tx.query(sql, parameters as SqlParameter[]))
      .insert(player)
      .values({ name }),
  kysely: (tx, name) => createKysely(tx).insertInto("player").values({ name }).execute(),
};

testBothPaths(
  "reading a caught error does not decide whether its transaction commits",
  async (db) => {
    await db.executeScript(
      "CREATE TABLE player (name TEXT PRIMARY KEY); INSERT INTO player VALUES ('ada')",
    );
    for (const [title, insertPlayer] of Object.entries(INSERTERS)) {
      for (const isLogged of [false, true]) {
        const call = db.transaction(async (tx) => {
          try {
            await insertPlayer(tx, "ada");
          } catch (error) {
            if (isLogged)
              assert.match((((error as Error).cause ?? error) as PagegateError).code, /CONSTRAINT/);
            await insertPlayer(tx, "never");
          }
        });
        await assert.rejects(call, {
          code: "SQLITE_CONSTRAINT_PRIMARYKEY",
          message: /trySavepoint/,
        });
      }
      await db.transaction(async (tx) => {
        const { error } = await tx.trySavepoint((inner) => insertPlayer(inner, "ada"));
        if (error) await insertPlayer(tx, title);
      });
    }
    const names = await db
      .execute(db.prepare("SELECT name FROM player ORDER BY rowid").pluck())
      .durable();
    assert.deepEqual(names, ["ada", ...Object.keys(INSERTERS)]);
  },
);

interface YjsServer {
  docs: Map<string, Doc>;
  setPersistence(hooks: {
    bindState(name: string, doc: Doc): void;
    writeState(): Promise<void>;
  }): void;
  setupWSConnection(socket: WebSocket, request: unknown): void;
}

// y-websocket's server is CommonJS, and Yjs must be loaded only once.
const require = createRequire(import.meta.url);
const yjs = require("yjs") as typeof import("yjs");
const { WebsocketProvider } = require("y-websocket") as typeof import("y-websocket");
const yjsServer = require("y-websocket/bin/utils") as YjsServer;

test("a Yjs edit, which is broadcast before it is persisted, waits for the store", async (context) => {
  const db = await createDatabase();
  await db.executeScript("CREATE TABLE document_update (bytes)").durable();
  yjsServer.setPersistence({
    bindState: (_name, doc) =>
      doc.on("update", (bytes: Uint8Array) => {
        void db.batch([["INSERT INTO document_update VALUES (?)", [bytes]]], { required: true });
      }),
    writeState: () => Promise.resolve(),
  });
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (socket, request) => {
    const gate = db.gate({ send: socket.send.bind(socket), close: socket.close.bind(socket) });
    socket.on("close", () => gate.closeAfterFlush());
    socket.send = (data) => gate.sendAfterFlush(data as Uint8Array);
    yjsServer.setupWSConnection(socket, request);
  });
  await once(server, "listening");
  const url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const [writer, reader] = [new yjs.Doc(), new yjs.Doc()];
  const options = { WebSocketPolyfill: WebSocket as never, disableBc: true };
  const providers = [writer, reader].map(
    (doc) => new WebsocketProvider(url, "board", doc, options),
  );
  context.after(() => {
    for (const object of [...providers, writer, reader, ...yjsServer.docs.values()])
      object.destroy();
    for (const socket of server.clients) socket.terminate();
    server.close();
  });
  await waitUntil(() => providers.every(({ synced }) => synced));
  await cluster.runStalled(async () => {
    writer.getText().insert(0, "sold");
    await waitUntil(() => db.committed > db.flushed);
    await sleep(500);
    assert.equal(reader.getText().toJSON(), "");
  });
  await waitUntil(() => reader.getText().toJSON() === "sold");
  assert.equal(db.flushed, db.committed);
});
