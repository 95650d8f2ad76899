/** The game: moves, payments to players of other rooms, and an auction. */

import type { Client } from "@colyseus/core";
import { schema } from "@colyseus/schema";
import { DurableRoom } from "./durable-room.js";

export const INITIAL_GOLD = 1000;

/** Each release of the game appends to this list. */
export const MIGRATIONS = [
  "CREATE TABLE state (path TEXT PRIMARY KEY, json TEXT); CREATE TABLE ledger (player, amount)",
  "ALTER TABLE ledger ADD currency DEFAULT 'gold'; CREATE INDEX ledger_player ON ledger (player)",
];

const Player = schema({ gold: "number", moveCount: "number", lastRequestId: "number" });
const Auction = schema({ endTime: "float64", endCount: "number", delayMs: "number" });
const MarketState = schema({ players: { map: Player }, auctions: { map: Auction } });
export type MarketState = InstanceType<typeof MarketState>;

export interface Payment {
  requestId: number;
  room: string;
  player: string;
  amount: number;
}

type PlayerClient = Client<string>;

export class MarketRoom extends DurableRoom<MarketState> {
  override state = new MarketState();
  protected readonly entryTypes = { players: Player, auctions: Auction };

  protected onLoad(): void {
    this.onMessage("move", (client: PlayerClient, sendTime: number) => {
      client.send("moved", { sendTime, moveCount: ++this.#getPlayer(client.userData).moveCount });
    });
    this.onMessage("pay", (client: PlayerClient, payment?: Payment) =>
      payment ? this.#pay(client, payment) : client.leave(),
    );
    this.onMessage("startAuction", (client: PlayerClient, endTime: number) => {
      if (!Number.isSafeInteger(endTime) || endTime <= 0 || endTime > Date.now() + 86_400_000) {
        client.leave();
        return;
      }
      if (!this.state.auctions.has("sword"))
        this.state.auctions.set("sword", new Auction({ endTime, endCount: 0, delayMs: 0 }));
      this.#updateWakeTime();
      client.send("auctionStarted");
    });
    this.clock.setInterval(() => this.#endAuctions(), 100);
  }

  override onJoin(client: PlayerClient, { player }: { player: unknown }): void {
    this.#getPlayer((client.userData = String(player).toWellFormed()));
  }

  protected onRoomMessage(payload: string): void {
    const { player, amount } = JSON.parse(payload) as Payment;
    this.#addGold(player, amount);
  }

  #getPlayer(name = ""): InstanceType<typeof Player> {
    const player = this.state.players.get(name);
    if (player) return player;
    this.state.players.set(
      name,
      new Player({ gold: INITIAL_GOLD, moveCount: 0, lastRequestId: 0 }),
    );
    return this.#getPlayer(name);
  }

  #addGold(name: string, amount: number): void {
    this.#getPlayer(name).gold += amount;
    this.write((tx) => tx.run("INSERT INTO ledger (player, amount) VALUES (?, ?)", name, amount));
  }

  /** A client repeats a payment until it is answered. Its `requestId` identifies a repetition. */
  #pay(client: PlayerClient, { requestId, room, player, amount }: Payment): void {
    const payer = this.#getPlayer(client.userData);
    const isName = (name: unknown) => typeof name === "string" && /^[\w-]{1,64}$/.test(name);
    const isValid = [requestId, amount].every(Number.isSafeInteger) && [room, player].every(isName);
    if (!isValid || amount <= 0) {
      client.leave();
      return;
    }
    if (requestId > payer.lastRequestId) {
      if (amount > payer.gold) {
        client.send("refused", requestId);
        return;
      }
      payer.lastRequestId = requestId;
      this.#addGold(client.userData ?? "", -amount);
      this.write((tx) => tx.sendTo(room, JSON.stringify({ player, amount })));
    }
    client.send("paid", requestId);
  }

  #endAuctions(): void {
    for (const auction of this.state.auctions.values()) {
      const delayMs = Date.now() - auction.endTime;
      if (auction.endTime === 0 || delayMs < 0) continue;
      Object.assign(auction, { endTime: 0, endCount: auction.endCount + 1, delayMs });
      this.#updateWakeTime();
    }
  }

  #updateWakeTime(): void {
    const times = [...this.state.auctions.values()].map(({ endTime }) => endTime).filter(Boolean);
    this.write((tx) => tx.setWakeTime(times.length > 0 ? Math.min(...times) : null));
  }
}
