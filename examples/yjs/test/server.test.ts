/** The example's server and y-websocket's own client, on a running cluster. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import { Doc } from "yjs";

// The package's own test helpers.
const { Cluster, waitUntil } = (await import(
  new URL("../build/test/cluster.js", import.meta.resolve("pagegate")).href
)) as typeof import("../../../bindings/node/build/test/cluster.js");

const cluster = await Cluster.start();
after(() => cluster.stop());

async function startServer(context: TestContext, port = "0") {
  const path = fileURLToPath(new URL("../src/server.js", import.meta.url));
  const child = spawn(process.execPath, [path, port], {
    env: { ...process.env, PAGEGATE_CLUSTER: cluster.configPath },
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => child.kill("SIGKILL"));
  const [url] = (await once(createInterface(child.stdout), "line")) as [string];
  return { child, url };
}

async function connectClient(context: TestContext, url: string, name: string) {
  const doc = new Doc();
  const options = { WebSocketPolyfill: WebSocket as never, disableBc: true };
  const provider = new WebsocketProvider(url, name, doc, options);
  context.after(() => [provider, doc].forEach((object) => object.destroy()));
  await waitUntil(() => provider.synced);
  return { provider, text: doc.getText() };
}

test("no other client sees an edit that a crash loses, and its author restores it", async (context) => {
  const { child, url } = await startServer(context);
  const writer = await connectClient(context, url, "board");
  const reader = await connectClient(context, url, "board");
  writer.text.insert(0, "for sale");
  await waitUntil(() => reader.text.toJSON() === "for sale");

  await cluster.injectFault("partition", "10m", "--hosts");
  writer.text.insert(8, ": sold");
  await sleep(1000);
  child.kill("SIGKILL");
  await once(child, "exit");
  writer.provider.disconnect();
  await cluster.injectFault("clear");
  assert.equal(reader.text.toJSON(), "for sale");

  await startServer(context, new URL(url).port);
  assert.equal((await connectClient(context, url, "board")).text.toJSON(), "for sale");
  writer.provider.connect();
  await waitUntil(() => reader.text.toJSON() === "for sale: sold");
});

test("a long document is compacted, and moves to another server whole", async (context) => {
  const [oldServer, newServer] = [await startServer(context), await startServer(context)];
  const writer = await connectClient(context, oldServer.url, "notes");
  const reader = await connectClient(context, oldServer.url, "notes");
  for (let index = 0; index < 1200; index++) writer.text.insert(index, String(index % 10));
  await waitUntil(() => reader.text.length === 1200);
  oldServer.child.kill("SIGTERM");
  assert.deepEqual(await once(oldServer.child, "exit"), [0, null]);
  const moved = await connectClient(context, newServer.url, "notes");
  assert.equal(moved.text.toJSON(), writer.text.toJSON());
  moved.provider.disconnect();
  const db = await (await cluster.connectHost()).open("document/notes");
  assert.equal((await db.execute("SELECT 1 FROM document_update").durable()).length, 200);
  await db.close();
});
