/** One room: a database and its players' sockets. Everything that it sends goes through a gate. */

import type { Database, OutputGate, Transaction } from "pagegate";
import type { WebSocket } from "ws";
import { addPlayer, applyRequest, claimName, parseRequest, readState } from "./market.js";
import { CLOSE_CODE_NAME_IN_USE, PING, type ServerMessage } from "./protocol.js";

const CLOSE_CODE_INVALID_MESSAGE = 1008;
const CLOSE_CODE_TRY_AGAIN = 1013;

function encodeMessage(message: ServerMessage): string {
  return JSON.stringify(message);
}

export class Room {
  private readonly gates = new Set<OutputGate>();
  /** The gates whose ping waits for the storage nodes. */
  private readonly pingingGates = new Set<OutputGate>();

  constructor(private readonly db: Database) {}

  addPlayer(name: string, token: string, socket: WebSocket): void {
    const gate = this.db.gate(socket);
    if (gate.isClosed) return;
    // Calls run in order, so every request sees the result of the claim.
    let isOwner = false;
    socket.on("close", () => this.gates.delete(gate));
    socket.on("message", (data: Buffer) => {
      if (data.toString() === PING) {
        this.answerPing(gate);
        return;
      }
      const request = parseRequest(data.toString());
      if (!request) {
        gate.closeAfterFlush(CLOSE_CODE_INVALID_MESSAGE, "invalid request");
        return;
      }
      this.updateRoom(gate, async (tx) => {
        if (!isOwner) return;
        const result = await applyRequest(tx, name, request);
        tx.send(gate, encodeMessage({ type: "reply", id: request.id, ...result }));
      });
    });
    this.updateRoom(gate, async (tx) => {
      if (!(await claimName(tx, name, token))) {
        tx.afterDurable(() => gate.closeAfterFlush(CLOSE_CODE_NAME_IN_USE, "the name is in use"));
        return;
      }
      await addPlayer(tx, name);
      isOwner = true;
      if (!gate.isClosed) this.gates.add(gate);
    });
  }

  private answerPing(gate: OutputGate): void {
    if (this.pingingGates.has(gate)) return;
    this.pingingGates.add(gate);
    this.db
      .confirmOwnership()
      .finally(() => this.pingingGates.delete(gate))
      .then(
        () => gate.sendAfterFlush(encodeMessage({ type: "pong" })),
        () => gate.closeAfterFlush(CLOSE_CODE_TRY_AGAIN, "try again"),
      );
  }

  /** Commits `update` and broadcasts the new state. The gates withhold it until it is durable. */
  private updateRoom(requester: OutputGate, update: (tx: Transaction) => Promise<void>): void {
    this.db
      .transaction(async (tx) => {
        await update(tx);
        const message = encodeMessage({ type: "state", state: await readState(tx) });
        for (const gate of this.gates) tx.send(gate, message);
      })
      .catch((error) => {
        // Nothing was applied. The page reconnects and repeats its request.
        console.error(`${this.db.name}: ${String(error)}`);
        requester.closeAfterFlush(CLOSE_CODE_TRY_AGAIN, "try again");
      });
  }
}
