/** The adapters for Drizzle and Kysely, on the real packages. */

import assert from "node:assert/strict";
import { eq, relations, TransactionRollbackError } from "drizzle-orm";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import type { Generated } from "kysely";
import type { Database, Transaction } from "pagegate";
import { createDrizzle } from "pagegate/drizzle";
import { createKysely } from "pagegate/kysely";
import { testBothPaths } from "./paths.js";

const SCHEMA = `
  CREATE TABLE player (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE item (id INTEGER PRIMARY KEY, owner INTEGER, name TEXT);`;

const player = sqliteTable("player", { id: integer().primaryKey(), name: text() });
const item = sqliteTable("item", { id: integer().primaryKey(), owner: integer(), name: text() });
const schema = {
  player,
  item,
  playerRelations: relations(player, ({ many }) => ({ items: many(item) })),
  itemRelations: relations(item, ({ one }) => ({
    player: one(player, { fields: [item.owner], references: [player.id] }),
  })),
};

interface Tables {
  player: { id: Generated<number>; name: string };
}

const readNames = (db: Database) =>
  db.execute(db.prepare("SELECT name FROM player ORDER BY id").pluck()).durable();

testBothPaths("Drizzle reads columns of equal names, relations and missing rows", async (db) => {
  await db.executeScript(SCHEMA);
  const call = db.transaction(async (tx) => {
    const orm = createDrizzle(tx, { schema });
    const ada = await orm.insert(player).values({ name: "ada" }).returning().get();
    const sword = { id: 7, owner: ada.id, name: "sword" };
    await orm.insert(item).values(sword);
    const pairs = await orm.select().from(player).innerJoin(item, eq(item.owner, player.id));
    assert.deepEqual(pairs, [{ player: { id: 1, name: "ada" }, item: sword }]);
    const owner = await orm.query.player.findFirst({ with: { items: true } });
    assert.deepEqual(owner, { ...ada, items: [sword] });
    assert.equal(await orm.select().from(player).where(eq(player.id, 2)).get(), undefined);
  });
  await call.durable();
});

testBothPaths("Drizzle's transactions nest, and roll back only themselves", async (db) => {
  await db.executeScript(SCHEMA);
  await db.transaction(async (tx) => {
    const value = await createDrizzle(tx).transaction(async (outer) => {
      await outer.insert(player).values({ name: "ada" });
      const rolledBack = outer.transaction(async (inner) => {
        await inner.insert(player).values({ name: "never" });
        inner.rollback();
      });
      await assert.rejects(rolledBack, TransactionRollbackError);
      await outer.insert(player).values({ name: "bob" });
      return 7;
    });
    assert.equal(value, 7);
  });
  assert.deepEqual(await readNames(db), ["ada", "bob"]);
});

testBothPaths("Kysely returns rows and counts, and has controlled transactions", async (db) => {
  await db.executeScript(SCHEMA);
  await db.transaction(async (tx) => {
    const orm = createKysely<Tables>(tx);
    const [result] = await orm.insertInto("player").values({ name: "ada" }).execute();
    assert.deepEqual([result?.insertId, result?.numInsertedOrUpdatedRows], [1n, 1n]);
    const controlled = await orm.startTransaction().execute();
    await controlled.deleteFrom("player").execute();
    await controlled.rollback().execute();
    const rows = await orm.selectFrom("player").selectAll().execute();
    assert.deepEqual(rows, [{ id: 1, name: "ada" }]);
  });
});

type Insert = (name: string) => PromiseLike<unknown>;

/** Each runs `body` in the builder's own transaction, with inserts inside and beside that. */
const TRANSACTION_RUNNERS: Record<
  string,
  (tx: Transaction, body: (inside: Insert, beside: Insert) => Promise<unknown>) => Promise<unknown>
> = {
  Drizzle(tx, body) {
    const orm = createDrizzle(tx);
    const bindInsert = (db: Pick<typeof orm, "insert">) => (name: string) =>
      db.insert(player).values({ name });
    return orm.transaction((inner) => body(bindInsert(inner), bindInsert(orm)));
  },
  Kysely(tx, body) {
    const orm = createKysely<Tables>(tx);
    const bindInsert = (db: typeof orm) => (name: string) =>
      db.insertInto("player").values({ name }).execute();
    return orm.transaction().execute((inner) => body(bindInsert(inner), bindInsert(orm)));
  },
};

for (const [title, runTransaction] of Object.entries(TRANSACTION_RUNNERS)) {
  testBothPaths(`a failed transaction of ${title} is undone, and its body goes on`, async (db) => {
    await db.executeScript(SCHEMA);
    await db.transaction(async (tx) => {
      await runTransaction(tx, async (insert) => insert("ada"));
      for (const catchesError of [false, true]) {
        const failure = runTransaction(tx, async (insert) => {
          await insert("never");
          await insert("ada").then(undefined, (error: unknown) =>
            assert(catchesError, error as Error),
          );
        });
        await assert.rejects(failure);
      }
      await runTransaction(tx, async (insert) => insert("bob"));
    });
    assert.deepEqual(await readNames(db), ["ada", "bob"]);
  });

  testBothPaths(`a transaction of ${title} is rolled back with its body`, async (db) => {
    await db.executeScript(SCHEMA);
    const thrown = db.transaction(async (tx) => {
      await runTransaction(tx, async (insert) => insert("never"));
      throw new Error("refused");
    });
    await assert.rejects(thrown, /refused/);
    const misused = db.transaction((tx) =>
      runTransaction(tx, async (insert, insertBeside) => {
        await insert("never");
        await insertBeside("beside");
      }),
    );
    await assert.rejects(misused);
    assert.deepEqual(await readNames(db), []);
  });
}

testBothPaths("an adapter refuses a database in place of a tx", (db) => {
  for (const createAdapter of [createDrizzle, createKysely] as ((tx: Transaction) => unknown)[])
    assert.throws(() => createAdapter(db as never), { code: "USAGE", message: /db\.transaction/ });
  return Promise.resolve();
});
