/** Runs a case on a database whose statements run on the event loop, and on one that is remote. */

import { after, test } from "node:test";
import type { Database } from "pagegate";
import { Cluster, PADDING_SQL } from "./cluster.js";

export const cluster = await Cluster.start();
export const host = await cluster.connectHost();
after(() => cluster.stop());

export const INSERT = "INSERT INTO log VALUES (?)";
export const FAILING_INSERT = "INSERT INTO log VALUES (-1)";
export const CHECK_ERROR = { code: "SQLITE_CONSTRAINT_CHECK" };
let databaseCount = 0;

export async function createDatabase(isLocal = true): Promise<Database> {
  const db = await host.openOrCreate(`bodies/${databaseCount++}`);
  const schema = `CREATE TABLE log (n CHECK (n >= 0)); ${isLocal ? "" : PADDING_SQL}`;
  await db.transaction(() => db.exec(schema));
  if (isLocal) return db;
  await db.close();
  return cluster.openRemote(db.name);
}

export function testBothPaths(name: string, runCase: (db: Database) => Promise<void>): void {
  for (const isLocal of [true, false]) {
    test(`${name} (${isLocal ? "local" : "remote"})`, async () => {
      const db = await createDatabase(isLocal);
      await runCase(db);
      await db.close();
    });
  }
}

export function readLog(db: Database): Promise<number[]> {
  return db.execute(db.prepare("SELECT n FROM log").pluck<number>()).durable();
}
