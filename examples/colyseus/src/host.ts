/** Usage: node host.js SCHEDULER_URL [MIGRATION_COUNT]. Runs the rooms that the scheduler asks for. */

import assert from "node:assert";
import { matchMaker, Server } from "@colyseus/core";
import { WebSocketTransport } from "@colyseus/ws-transport";
import { type Database, Host } from "pagegate";
import { MarketRoom, MIGRATIONS } from "./market-room.js";
import { deliverThroughScheduler, joinScheduler } from "./scheduler/client.js";

const [schedulerUrl = "", migrationCount = Infinity] = process.argv.slice(2);
const migrations = MIGRATIONS.slice(0, Number(migrationCount));
const [host, transport] = [await Host.connect(), new WebSocketTransport()];
const server = new Server({ transport, greet: false, gracefullyShutdown: false });
server.define("market", MarketRoom);
matchMaker.controller.exposedMethods = ["joinById"];
await server.listen(0, "127.0.0.1");

/** A room lives as long as its database, which closes once it has neither a player nor a call. */
const rooms = new WeakMap<Database, Promise<MarketRoom>>();

async function createRoom(db: Database): Promise<MarketRoom> {
  const select = db.prepare("SELECT path, json FROM state").raw();
  const rows = await db.transaction((tx) => tx.all(select), { required: true }).durable();
  if (db.stopError) throw db.stopError;
  await matchMaker.handleCreateRoom("market", { db, rows });
  db.deliverMessages(deliverThroughScheduler(schedulerUrl));
  const room = matchMaker.getLocalRoomById(db.name);
  assert(room instanceof MarketRoom);
  return room;
}

async function openRoom(name: string, newEpoch: number): Promise<MarketRoom> {
  // A running room keeps its epoch, because a higher one would restart it.
  const epoch = (matchMaker.getLocalRoomById(name) as unknown) ? undefined : newEpoch;
  const db = await host.acquire(name, { create: true, epoch, migrations, idleTimeoutMs: 2000 });
  if (!rooms.has(db)) rooms.set(db, createRoom(db));
  return rooms.get(db) as Promise<MarketRoom>;
}

const leaveScheduler = await joinScheduler(schedulerUrl, transport.server, openRoom);
await new Promise((resolve) => process.once("SIGTERM", resolve));
await leaveScheduler();
process.exit((await host.drain(30_000)).length > 0 ? 1 : 0);
