/** A game host: a WebSocket server that opens each room when its first player arrives. */

import type { IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { Host } from "pagegate";
import { type WebSocket, WebSocketServer } from "ws";
import { NAME_PATTERN } from "./protocol.js";
import { Room } from "./room.js";

const HEARTBEAT_INTERVAL_MS = 500;
const PAGE_ORIGINS = process.argv.slice(2);

const host = await Host.connect();
const rooms = new Map<string, Promise<Room>>();

async function openRoom(name: string): Promise<Room> {
  try {
    // This fences the room's previous host, even one that is still running.
    const db = await host.openOrCreate(`trading-game/${name}`);
    db.on("stop", () => rooms.delete(name));
    return new Room(db);
  } catch (error) {
    rooms.delete(name);
    throw error;
  }
}

async function acceptPlayer(socket: WebSocket, request: IncomingMessage): Promise<void> {
  const query = new URLSearchParams(request.url?.split("?")[1]);
  const [roomName, player] = [query.get("room") ?? "", query.get("player") ?? ""];
  if (!NAME_PATTERN.test(roomName) || !NAME_PATTERN.test(player)) {
    throw new Error(`room and player must match ${String(NAME_PATTERN)}`);
  }
  const room = rooms.get(roomName) ?? openRoom(roomName);
  rooms.set(roomName, room);
  (await room).addPlayer(player, query.get("token") ?? "", socket);
}

/** A browser lets any site connect, and names that site. Other clients name none. */
function isAllowedClient({ origin }: { origin: string | undefined }): boolean {
  return origin === undefined || PAGE_ORIGINS.includes(origin);
}

const server = new WebSocketServer({
  host: "127.0.0.1",
  port: 0,
  maxPayload: 1024,
  verifyClient: isAllowedClient,
});
server.on("listening", () => {
  const reportPort = () =>
    process.connected && process.send?.((server.address() as AddressInfo).port);
  reportPort();
  setInterval(reportPort, HEARTBEAT_INTERVAL_MS);
});
server.on("connection", (socket, request) => {
  socket.on("error", () => socket.terminate());
  acceptPlayer(socket, request).catch((error: unknown) => {
    console.error(`cannot accept a player: ${String(error)}`);
    socket.close(1011, "cannot open the room");
  });
});

// The launcher has exited or is stopping.
const stopHost = () => void host.drain(5000).then(() => process.exit());
process.on("disconnect", stopHost);
if (process.send && !process.connected) stopHost();
// Ctrl-C reaches the whole process group; the launcher decides the order of the shutdown.
process.on("SIGINT", () => undefined);
