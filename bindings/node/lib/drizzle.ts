/** The module `pagegate/drizzle`. */

import { type DrizzleConfig, TransactionRollbackError } from "drizzle-orm";
import { drizzle, type SqliteRemoteDatabase } from "drizzle-orm/sqlite-proxy";
import { checkArgumentCount } from "./arguments.js";
import { MODE_GET, MODE_QUERY } from "./query.js";
import { BaseTransaction, checkTransaction, type Transaction } from "./transaction.js";
import type { QueryResult } from "./types.js";

function throwRollbackError(): never {
  throw new TransactionRollbackError();
}

/**
 * Returns a Drizzle database whose statements run in `tx`, and which is valid until that body ends.
 * Its `transaction` is a savepoint, so the body's call alone tells when anything is durable.
 */
export function createDrizzle<Schema extends Record<string, unknown> = Record<string, never>>(
  tx: Transaction,
  config: DrizzleConfig<Schema> = {},
): SqliteRemoteDatabase<Schema> {
  checkArgumentCount("createDrizzle()", arguments.length, 2);
  checkTransaction(tx);
  const db = drizzle(async (sql, parameters, method) => {
    const mode = method === "get" ? MODE_GET : MODE_QUERY;
    const result = await BaseTransaction.runRawQuery(tx, sql, mode, parameters);
    return method === "get" ? { rows: result as unknown[] } : (result as QueryResult<unknown[]>);
  }, config);
  db.transaction = async (body) => {
    const result = await tx.trySavepoint((inner) => {
      const innerDb = Object.assign(createDrizzle(inner, config), { rollback: throwRollbackError });
      return body(innerDb as unknown as Parameters<typeof body>[0]);
    });
    if (result.error) throw result.error;
    return result.value;
  };
  return db;
}
