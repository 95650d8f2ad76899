/** One room: a database and its players' sockets. Everything that it sends goes through a gate. */

import type { Database, OutputGate, Transaction } from "pagegate";
import type { WebSocket } from "ws";
import { addPlayer, applyRequest, parseRequest, readState } from "./market.js";
import type { ServerMessage } from "./protocol.js";

const CLOSE_CODE_INVALID_MESSAGE = 1008;
const CLOSE_CODE_TRY_AGAIN = 1013;

function encodeMessage(message: ServerMessage): string {
  return JSON.stringify(message);
}

export class Room {
  private readonly gates = new Set<OutputGate>();

  constructor(private readonly db: Database) {}

  addPlayer(name: string, socket: WebSocket): void {
    const gate = this.db.gate(socket);
    if (gate.isClosed) return;
    this.gates.add(gate);
    socket.on("close", () => this.gates.delete(gate));
    socket.on("message", (data: Buffer) => {
      const request = parseRequest(data.toString());
      if (!request) {
        gate.close(CLOSE_CODE_INVALID_MESSAGE, "invalid request");
        return;
      }
      this.updateRoom(gate, async (tx) => {
        const result = await applyRequest(tx, name, request);
        gate.send(encodeMessage({ type: "reply", id: request.id, ...result }));
      });
    });
    this.updateRoom(gate, (tx) => addPlayer(tx, name));
  }

  /** Commits `update` and broadcasts the new state. The gates withhold it until it is durable. */
  private updateRoom(requester: OutputGate, update: (tx: Transaction) => Promise<void>): void {
    this.db
      .transaction(async (tx) => {
        await update(tx);
        const message = encodeMessage({ type: "state", state: await readState(tx) });
        for (const gate of this.gates) gate.send(message);
      })
      .catch((error) => {
        // Nothing was applied. The page reconnects and repeats its request.
        console.error(`${this.db.name}: ${String(error)}`);
        requester.close(CLOSE_CODE_TRY_AGAIN, "try again");
      });
  }
}
