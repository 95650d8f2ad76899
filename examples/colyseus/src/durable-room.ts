/**
 * Stores a Colyseus room's state, which consists of maps of flat schemas, with one row for each entry.
 * Patches and messages leave only once the state behind them is durable.
 */

import { type AuthContext, type Client, type ClientPrivate, Room } from "@colyseus/core";
import type { MapSchema, Schema } from "@colyseus/schema";
import type { Database, GateSocket, Message, Transaction } from "pagegate";

type Write = (tx: Transaction) => Promise<unknown>;

export abstract class DurableRoom<State extends Schema> extends Room<State> {
  /** The class of the entries of each map of the state. */
  protected abstract readonly entryTypes: Record<string, new () => Schema>;
  protected abstract onLoad(): void;
  protected abstract onRoomMessage(payload: string): void;
  #db!: Database;
  #savedRows = new Map<string, string>();
  readonly #writes: Write[] = [];

  override onCreate({ db, rows }: { db: Database; rows: [string, string][] }): void {
    [this.#db, this.#savedRows, this.roomId, this.autoDispose] = [
      db,
      new Map(rows),
      db.name,
      false,
    ];
    for (const [path, json] of rows) {
      const [field, key] = JSON.parse(path) as [string, string];
      const entry = new (this.entryTypes[field] as new () => Schema)();
      this.#getMap(field).set(key, Object.assign(entry, JSON.parse(json) as object));
    }
    db.beforeFlush(() => void db.transaction((tx) => this.#save(tx)));
    db.once("stop", () => void this.disconnect());
    this.onLoad();
  }

  /** Adds `write` to the commit of the state's current changes. */
  protected write(write: Write): void {
    this.#writes.push(write);
    this.#db.afterFlush(() => undefined);
  }

  receiveDelivery(delivery: Uint8Array): Promise<Buffer> {
    const handleMessage = (tx: Transaction, { payload }: Message) => {
      this.onRoomMessage(String(payload));
      return this.#save(tx);
    };
    return this.#db.receiveMessages(delivery, handleMessage, { required: true });
  }

  /** Colyseus has no public hook for the frames that it sends. */
  override _onJoin(client: Client & ClientPrivate, context: AuthContext): Promise<void> {
    const gate = this.#db.gate(client.ref as unknown as GateSocket);
    client.raw = (data, _options, onSent) => {
      gate.sendAfterFlush(data);
      if (onSent) this.#db.afterFlush(onSent);
    };
    client.leave = (code, reason) => gate.closeAfterFlush(code, reason);
    return super._onJoin(client, context);
  }

  #getMap(field: string): MapSchema<Schema> {
    return Reflect.get(this.state, field) as MapSchema<Schema>;
  }

  /** It takes all changes before its first `await`, so a commit never has half of a handler's. */
  async #save(tx: Transaction): Promise<void> {
    const [oldRows, writes] = [this.#savedRows, this.#writes.splice(0)];
    const rows = (this.#savedRows = new Map<string, string>());
    for (const field of Object.keys(this.entryTypes))
      for (const [key, entry] of this.#getMap(field))
        rows.set(JSON.stringify([field, key]), JSON.stringify(entry));
    for (const [path, json] of rows)
      if (oldRows.get(path) !== json) await tx.run("REPLACE INTO state VALUES (?, ?)", path, json);
    for (const path of oldRows.keys())
      if (!rows.has(path)) await tx.run("DELETE FROM state WHERE path = ?", path);
    for (const write of writes) await write(tx);
  }
}
