/** The module `pagegate/kysely`. */

import {
  type CompiledQuery,
  type DatabaseConnection,
  type Driver,
  Kysely,
  type KyselyConfig,
  type QueryResult,
  SqliteAdapter,
  SqliteIntrospector,
  SqliteQueryCompiler,
} from "kysely";
import { checkArgumentCount } from "./arguments.js";
import { UsageError } from "./errors.js";
import { checkTransaction, type Transaction } from "./transaction.js";
import type { SavepointResult, SqlParameter } from "./types.js";

/** Each has its own `tx`, so a statement beside an open transaction fails, and does not join it. */
class BodyConnection implements DatabaseConnection {
  #savepointResult: Promise<SavepointResult<void>> | undefined;
  #settleSavepoint: ((commits: boolean) => void) | undefined;
  #savepointTx: Transaction | undefined;

  constructor(private readonly tx: Transaction) {}

  async executeQuery<Row>({ sql, parameters }: CompiledQuery): Promise<QueryResult<Row>> {
    const tx = this.#savepointTx ?? this.tx;
    const result = await tx.query<Row>(sql, parameters as SqlParameter[]);
    const { rows, changes, lastInsertRowid } = result;
    return { rows, numAffectedRows: BigInt(changes), insertId: BigInt(lastInsertRowid) };
  }

  streamQuery(): never {
    throw new UsageError("stream() is not supported; use execute()");
  }

  async beginSavepoint(): Promise<void> {
    this.#savepointResult = this.tx.trySavepoint(async (tx) => {
      this.#savepointTx = tx;
      const commits = await new Promise<boolean>((resolve) => (this.#settleSavepoint = resolve));
      if (!commits) throw new Error("the transaction was rolled back");
    });
    if (!this.#savepointTx) await this.#savepointResult;
  }

  /** Kysely rolls back after a failed commit, which then changes nothing. */
  async endSavepoint(commits: boolean): Promise<void> {
    this.#settleSavepoint?.(commits);
    this.#savepointTx = undefined;
    const error = (await this.#savepointResult)?.error;
    if (commits && error) throw error;
  }
}

function createDriver(tx: Transaction): Driver {
  const doNothing = () => Promise.resolve();
  return {
    init: doNothing,
    acquireConnection: () => Promise.resolve(new BodyConnection(tx)),
    beginTransaction: (connection: BodyConnection) => connection.beginSavepoint(),
    commitTransaction: (connection: BodyConnection) => connection.endSavepoint(true),
    rollbackTransaction: (connection: BodyConnection) => connection.endSavepoint(false),
    releaseConnection: doNothing,
    destroy: doNothing,
  };
}

/**
 * Returns a Kysely database whose statements run in `tx`, and which is valid until that body ends.
 * Its `transaction` is a savepoint, so the body's call alone tells when anything is durable.
 */
export function createKysely<Schema>(
  tx: Transaction,
  config: Omit<KyselyConfig, "dialect"> = {},
): Kysely<Schema> {
  checkArgumentCount("createKysely()", arguments.length, 2);
  checkTransaction(tx);
  return new Kysely<Schema>({
    ...config,
    dialect: {
      createAdapter: () => new SqliteAdapter(),
      createQueryCompiler: () => new SqliteQueryCompiler(),
      createIntrospector: (db) => new SqliteIntrospector(db),
      createDriver: () => createDriver(tx),
    },
  });
}
