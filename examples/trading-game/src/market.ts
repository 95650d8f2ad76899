/** The rules of the game. Every function that takes `tx` runs inside a transaction's body. */

import type { Transaction } from "pagegate";
import {
  type Action,
  MAX_PRICE,
  type Offer,
  type Request,
  type Result,
  type RoomState,
} from "./protocol.js";

const ITEMS = ["wheat", "timber", "iron", "gems"];
const STARTING_GOLD = 100;
const STARTING_ITEM_COUNT = 3;

const SCHEMA = `
  CREATE TABLE IF NOT EXISTS player (name TEXT PRIMARY KEY, gold INTEGER CHECK (gold >= 0));
  CREATE TABLE IF NOT EXISTS credential (player TEXT PRIMARY KEY, token TEXT);
  CREATE TABLE IF NOT EXISTS holding (
    player TEXT, item TEXT, count INTEGER CHECK (count >= 0), PRIMARY KEY (player, item));
  CREATE TABLE IF NOT EXISTS offer (
    id INTEGER PRIMARY KEY AUTOINCREMENT, seller TEXT, item TEXT, price INTEGER);
  -- A page can outlast its game, so the offers of each database begin at a random id.
  INSERT INTO sqlite_sequence SELECT 'offer', random() & 0xffffffffffff
    WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = 'offer');
  CREATE TABLE IF NOT EXISTS trade (
    id INTEGER PRIMARY KEY, seller TEXT, buyer TEXT, item TEXT, price INTEGER);
  CREATE TABLE IF NOT EXISTS request (player TEXT, id TEXT, result TEXT, PRIMARY KEY (player, id));`;

/** A move that the rules forbid. */
class RuleError extends Error {}

/** A name belongs to the token with which it first joined. */
export async function claimName(tx: Transaction, name: string, token: string): Promise<boolean> {
  await tx.exec(SCHEMA);
  await tx.run("INSERT OR IGNORE INTO credential VALUES (?, ?)", name, token);
  const select = "SELECT token FROM credential WHERE player = ?";
  return (await tx.get<{ token: string }>(select, name))?.token === token;
}

export async function addPlayer(tx: Transaction, name: string): Promise<void> {
  const { changes } = await tx.run(
    "INSERT OR IGNORE INTO player VALUES (?, ?)",
    name,
    STARTING_GOLD,
  );
  if (changes === 0) return;
  for (const item of ITEMS)
    await tx.run("INSERT INTO holding VALUES (?, ?, ?)", name, item, STARTING_ITEM_COUNT);
}

/**
 * Applies `request` exactly once. Its result is stored in the same transaction, so after a failure
 * either both survived and a retry reads the result, or neither did and it runs anew.
 */
export async function applyRequest(
  tx: Transaction,
  player: string,
  request: Request,
): Promise<Result> {
  const select = "SELECT result FROM request WHERE player = ? AND id = ?";
  const stored = await tx.get<{ result: string }>(select, player, request.id);
  if (stored) return JSON.parse(stored.result) as Result;
  const { value, error } = await tx.trySavepoint((inner) => applyAction(inner, player, request));
  if (error && !(error instanceof RuleError)) throw error;
  const result: Result = { isAccepted: !error, text: error ? error.message : value };
  await tx.run("INSERT INTO request VALUES (?, ?, ?)", player, request.id, JSON.stringify(result));
  return result;
}

export async function readState(tx: Transaction): Promise<RoomState> {
  const players = await tx.all<{ name: string; gold: number; items: string }>(`
    SELECT name, gold, (SELECT json_group_object(item, count ORDER BY rowid)
      FROM holding WHERE player = name) AS items
    FROM player ORDER BY gold DESC, name`);
  return {
    players: players.map((player) => ({
      ...player,
      items: JSON.parse(player.items) as Record<string, number>,
    })),
    offers: await tx.all("SELECT * FROM offer ORDER BY item, price, id"),
    trades: await tx.all("SELECT * FROM trade ORDER BY id DESC LIMIT 12"),
  };
}

async function applyAction(tx: Transaction, player: string, action: Action): Promise<string> {
  switch (action.type) {
    case "sell": {
      await changeHolding(tx, player, action.item, -1);
      await tx.run("INSERT INTO offer VALUES (NULL, ?, ?, ?)", player, action.item, action.price);
      return `You offered ${action.item} for ${action.price} gold.`;
    }
    case "cancel": {
      const take = "DELETE FROM offer WHERE id = ? AND seller = ? RETURNING *";
      const offer = await tx.get<Offer>(take, action.offerId, player);
      if (!offer) throw new RuleError("That offer is gone.");
      await changeHolding(tx, player, offer.item, 1);
      return `You withdrew your ${offer.item}.`;
    }
    case "buy": {
      // AUTOINCREMENT never reuses an identifier, so it names one seller, item and price.
      const take = "DELETE FROM offer WHERE id = ? AND seller != ? RETURNING *";
      const offer = await tx.get<Offer>(take, action.offerId, player);
      if (!offer) throw new RuleError("Somebody else was faster.");
      await changeGold(tx, player, -offer.price);
      await changeGold(tx, offer.seller, offer.price);
      await changeHolding(tx, player, offer.item, 1);
      const insert = "INSERT INTO trade VALUES (NULL, :seller, :buyer, :item, :price)";
      await tx.run(insert, { ...offer, buyer: player });
      return `You bought ${offer.item} from ${offer.seller} for ${offer.price} gold.`;
    }
  }
}

async function changeGold(tx: Transaction, player: string, amount: number): Promise<void> {
  const update = "UPDATE OR IGNORE player SET gold = gold + ? WHERE name = ?";
  const { changes } = await tx.run(update, amount, player);
  if (changes === 0) throw new RuleError("You cannot afford that.");
}

async function changeHolding(
  tx: Transaction,
  player: string,
  item: string,
  count: number,
): Promise<void> {
  const update = "UPDATE OR IGNORE holding SET count = count + ? WHERE player = ? AND item = ?";
  const { changes } = await tx.run(update, count, player, item);
  if (changes === 0) throw new RuleError(`You have no ${item}.`);
}

/** Returns `undefined` unless `text` is a well-formed request. */
export function parseRequest(text: string): Request | undefined {
  const isAmount = (value: unknown) => Number.isSafeInteger(value) && (value as number) > 0;
  try {
    const fields = JSON.parse(text) as Record<string, unknown>;
    const hasItem = ITEMS.includes(fields.item as string);
    const isValid =
      (fields.type === "sell" &&
        hasItem &&
        isAmount(fields.price) &&
        Number(fields.price) <= MAX_PRICE) ||
      ((fields.type === "buy" || fields.type === "cancel") && isAmount(fields.offerId));
    return isValid && typeof fields.id === "string" ? (fields as Request) : undefined;
  } catch {
    return undefined;
  }
}
