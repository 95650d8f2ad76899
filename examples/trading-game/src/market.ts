/** The rules of the game. Every method runs inside a transaction's body. */

import type { Database } from "pagegate";
import type { Action, Offer, Request, Result, RoomState } from "./protocol.js";

const ITEMS = ["wheat", "timber", "iron", "gems"];
const STARTING_GOLD = 100;
const STARTING_ITEM_COUNT = 3;

const SCHEMA = `
  CREATE TABLE IF NOT EXISTS player (name TEXT PRIMARY KEY, gold INTEGER CHECK (gold >= 0));
  CREATE TABLE IF NOT EXISTS holding (
    player TEXT, item TEXT, count INTEGER CHECK (count >= 0), PRIMARY KEY (player, item));
  CREATE TABLE IF NOT EXISTS offer (
    id INTEGER PRIMARY KEY AUTOINCREMENT, seller TEXT, item TEXT, price INTEGER);
  CREATE TABLE IF NOT EXISTS trade (
    id INTEGER PRIMARY KEY, seller TEXT, buyer TEXT, item TEXT, price INTEGER);
  CREATE TABLE IF NOT EXISTS request (player TEXT, id TEXT, result TEXT, PRIMARY KEY (player, id));`;

/** A move that the rules forbid. */
class RuleError extends Error {}

export class Market {
  constructor(private readonly db: Database) {}

  createSchema(): void {
    this.db.exec(SCHEMA);
  }

  addPlayer(name: string): void {
    const insert = this.db.prepare("INSERT OR IGNORE INTO player VALUES (?, ?)");
    if (insert.run(name, STARTING_GOLD).changes === 0) return;
    for (const item of ITEMS) {
      this.db.prepare("INSERT INTO holding VALUES (?, ?, ?)").run(name, item, STARTING_ITEM_COUNT);
    }
  }

  /**
   * Applies `request` exactly once. Its result is stored in the same transaction, so after a
   * failure either both survived and a retry reads the result, or neither did and it runs anew.
   */
  applyRequest(player: string, request: Request): Result {
    const { db } = this;
    const select = db.prepare("SELECT result FROM request WHERE player = ? AND id = ?");
    const stored = select.pluck<string>().get(player, request.id);
    if (stored !== undefined) return JSON.parse(stored) as Result;
    let result: Result;
    try {
      result = { isAccepted: true, text: db.savepoint(() => this.applyAction(player, request)) };
    } catch (error) {
      if (!(error instanceof RuleError)) throw error;
      result = { isAccepted: false, text: error.message };
    }
    db.prepare("INSERT INTO request VALUES (?, ?, ?)").run(
      player,
      request.id,
      JSON.stringify(result),
    );
    return result;
  }

  readState(): RoomState {
    const { db } = this;
    const holdings = db
      .prepare("SELECT item, count FROM holding WHERE player = ? ORDER BY rowid")
      .raw<[string, number]>();
    const players = db.prepare<{ name: string; gold: number }>(
      "SELECT * FROM player ORDER BY gold DESC, name",
    );
    return {
      players: players
        .all()
        .map((player) => ({ ...player, items: Object.fromEntries(holdings.all(player.name)) })),
      offers: db.prepare<Offer>("SELECT * FROM offer ORDER BY item, price, id").all(),
      trades: db
        .prepare<Offer & { buyer: string }>("SELECT * FROM trade ORDER BY id DESC LIMIT 12")
        .all(),
    };
  }

  private applyAction(player: string, action: Action): string {
    const { db } = this;
    switch (action.type) {
      case "sell": {
        this.changeHolding(player, action.item, -1);
        db.prepare("INSERT INTO offer VALUES (NULL, ?, ?, ?)").run(
          player,
          action.item,
          action.price,
        );
        return `You offered ${action.item} for ${action.price} gold.`;
      }
      case "cancel": {
        const take = db.prepare<Offer>("DELETE FROM offer WHERE id = ? AND seller = ? RETURNING *");
        const offer = take.get(action.offerId, player);
        if (!offer) throw new RuleError("That offer is gone.");
        this.changeHolding(player, offer.item, 1);
        return `You withdrew your ${offer.item}.`;
      }
      case "buy": {
        // AUTOINCREMENT never reuses an identifier, so it names one seller, item and price.
        const take = db.prepare<Offer>(
          "DELETE FROM offer WHERE id = ? AND seller != ? RETURNING *",
        );
        const offer = take.get(action.offerId, player);
        if (!offer) throw new RuleError("Somebody else was faster.");
        this.changeGold(player, -offer.price);
        this.changeGold(offer.seller, offer.price);
        this.changeHolding(player, offer.item, 1);
        db.prepare("INSERT INTO trade VALUES (NULL, :seller, :buyer, :item, :price)").run({
          ...offer,
          buyer: player,
        });
        return `You bought ${offer.item} from ${offer.seller} for ${offer.price} gold.`;
      }
    }
  }

  private changeGold(player: string, amount: number): void {
    const update = this.db.prepare("UPDATE OR IGNORE player SET gold = gold + ? WHERE name = ?");
    if (update.run(amount, player).changes === 0) throw new RuleError("You cannot afford that.");
  }

  private changeHolding(player: string, item: string, count: number): void {
    const update = this.db.prepare(
      "UPDATE OR IGNORE holding SET count = count + ? WHERE player = ? AND item = ?",
    );
    if (update.run(count, player, item).changes === 0) throw new RuleError(`You have no ${item}.`);
  }
}

/** Returns `undefined` unless `text` is a well-formed request. */
export function parseRequest(text: string): Request | undefined {
  const isAmount = (value: unknown) => Number.isSafeInteger(value) && (value as number) > 0;
  try {
    const fields = JSON.parse(text) as Record<string, unknown>;
    const hasItem = ITEMS.includes(fields.item as string);
    const isValid =
      (fields.type === "sell" && hasItem && isAmount(fields.price)) ||
      ((fields.type === "buy" || fields.type === "cancel") && isAmount(fields.offerId));
    return isValid && typeof fields.id === "string" ? (fields as Request) : undefined;
  } catch {
    return undefined;
  }
}
