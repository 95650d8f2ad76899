/**
 * Usage: node main.js PORT. Tells players which host has their room, and wakes the rooms that are due.
 *
 * It stores nothing about a room. A room belongs to the live host with the highest hash of both, and
 * every change of the live hosts raises the epoch, so a previous owner cannot take a room back.
 */

import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Host } from "pagegate";
import type { Heartbeat, RoomRequest } from "./client.js";
import { callMethod, serveMethods } from "./rpc.js";

const HOST_TIMEOUT_MS = 3000;
const POLL_INTERVAL_MS = 200;

const store = await Host.connect();
const migrations = ["CREATE TABLE epoch (value); INSERT INTO epoch VALUES (0)"];
const db = await store.openOrCreate("scheduler/epoch", { migrations });
db.once("stop", () => process.exit(1));

const heartbeats = new Map<string, Heartbeat & { timeMs: number }>();
let placement: Promise<{ epoch: number; hosts: Heartbeat[] }> | undefined;

function removeHost({ controlUrl }: Heartbeat): void {
  if (heartbeats.delete(controlUrl)) placement = undefined;
}

function recordHeartbeat(heartbeat: Heartbeat): void {
  if (!heartbeats.has(heartbeat.controlUrl)) placement = undefined;
  heartbeats.set(heartbeat.controlUrl, { ...heartbeat, timeMs: Date.now() });
}

async function startEpoch(hosts: Heartbeat[]) {
  const update = db.prepare("UPDATE epoch SET value = value + 1 RETURNING value").pluck<number>();
  const epoch = await db.transaction((tx) => tx.get(update), { required: true }).durable();
  return { epoch: epoch as number, hosts };
}

/** The owner opens the room, unless that is running already. */
async function callOwner(name: string, delivery?: string) {
  if (!/^[\w-]{1,64}$/.test(name)) throw new Error(`${JSON.stringify(name)} is not a room's name`);
  const { epoch, hosts } = await (placement ??= startEpoch([...heartbeats.values()]));
  const getRank = ({ controlUrl }: Heartbeat) =>
    createHash("sha256").update(`${controlUrl} ${name}`).digest().readUInt32BE();
  const [owner] = hosts.toSorted((left, right) => getRank(right) - getRank(left));
  if (!owner) throw new Error("no host is running");
  const request: RoomRequest = { name, epoch, delivery };
  return { owner, reply: await callMethod<string | null>(owner.controlUrl, "openRoom", request) };
}

const url = await serveMethods(Number(process.argv[2]), {
  recordHeartbeat,
  removeHost,
  locateRoom: async ({ name }: RoomRequest) => (await callOwner(name)).owner.playerUrl,
  deliver: async ({ name, delivery }: RoomRequest) => (await callOwner(name, delivery)).reply,
});
console.log(url);

setInterval(() => {
  for (const host of heartbeats.values())
    if (Date.now() - host.timeMs > HOST_TIMEOUT_MS) removeHost(host);
}, POLL_INTERVAL_MS);

// A room is due once its auction has ended, or once a crash has left it with undelivered payments.
const wakingNames = new Set<string>();
for (;;) {
  await sleep(POLL_INTERVAL_MS);
  for (const name of await store.listDue().catch(() => [])) {
    if (wakingNames.has(name)) continue;
    wakingNames.add(name);
    const finish = () => wakingNames.delete(name);
    callOwner(name).then(finish, finish);
  }
}
