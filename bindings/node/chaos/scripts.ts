/** Runs a script of the chaos protocol in any form of a body. */

import { crc32 } from "node:zlib";
import {
  type Call,
  type CallOptions,
  type Database,
  SqliteError,
  type SqlParameter,
  type SqlValue,
  type Statement,
  type SynchronousTransaction,
  type Transaction,
  type SavepointResult,
} from "pagegate";

/** A string parameter is a blob in hexadecimal. */
interface ScriptStatement {
  sql: string;
  parameters: (number | string)[];
  mode?: "all" | "first" | "may_fail";
}

export interface Script {
  schema: string | null;
  statements: ScriptStatement[];
}

export interface ScriptResult {
  state: number;
  results: SqlValue[][][];
  run_count: number;
}

type Request =
  | { method: "exec"; sql: string }
  | { method: "trySavepoint"; walker: Walker<unknown> }
  | { method: "get" | "all"; statement: Statement<SqlValue[]>; parameters: SqlParameter[] };

export function isConstraintError(error: unknown): boolean {
  return error instanceof SqliteError && error.code.startsWith("SQLITE_CONSTRAINT");
}

/** Yields each request and receives its result, so that every form shares it. */
type Walker<T> = Generator<Request, T>;

const SAVEPOINT_ROLLBACK = new Error("the script rolls its savepoint back");

function* walkStatement(db: Database, statement: ScriptStatement): Walker<SqlValue[][]> {
  const { sql, parameters: encoded, mode } = statement;
  const parameters = encoded.map((it) => (typeof it === "string" ? Buffer.from(it, "hex") : it));
  const method = mode === "first" ? "get" : "all";
  const result: unknown = yield { method, statement: db.prepare(sql).raw(), parameters };
  const rows = (method === "all" ? result : result ? [result] : []) as SqlValue[][];
  return rows.map((row) => row.map((it) => (Buffer.isBuffer(it) ? crc32(it) : it)));
}

/** A body has `trySavepoint` in place of a caught error, and of `SAVEPOINT` and `ROLLBACK TO`. */
function* walkStatements(
  db: Database,
  rest: ScriptStatement[],
  results: SqlValue[][][],
): Walker<void> {
  for (let statement; (statement = rest.shift());) {
    const { sql, mode } = statement;
    if (mode !== "may_fail" && !/^(SAVEPOINT|ROLLBACK TO|RELEASE) /.test(sql)) {
      results.push(yield* walkStatement(db, statement));
      continue;
    }
    results.push([]);
    if (sql.startsWith("ROLLBACK")) throw SAVEPOINT_ROLLBACK;
    if (sql.startsWith("RELEASE")) continue;
    const walker =
      mode === "may_fail" ? walkStatement(db, statement) : walkStatements(db, rest, results);
    const { error } = (yield { method: "trySavepoint", walker }) as SavepointResult<unknown>;
    const isExpected =
      mode === "may_fail" ? isConstraintError(error) : error === SAVEPOINT_ROLLBACK;
    if (error && !isExpected) throw error;
  }
}

function* walkScript(
  db: Database,
  { schema, statements }: Script,
): Walker<Omit<ScriptResult, "run_count">> {
  function* queryNumber(sql: string): Walker<number> {
    const rows = yield* walkStatement(db, { sql, parameters: [], mode: "first" });
    return Number(rows[0]?.[0]);
  }
  const isEmpty = (yield* queryNumber("SELECT count(*) FROM sqlite_schema")) === 0;
  const state = isEmpty ? 0 : yield* queryNumber("SELECT write_id FROM head");
  const results: SqlValue[][][] = [];
  if (isEmpty) {
    if (schema === null) return { state, results };
    yield { method: "exec", sql: schema };
  }
  yield* walkStatements(db, [...statements], results);
  return { state, results };
}

function runSynchronously<T>(tx: SynchronousTransaction, walker: Walker<T>): T {
  for (let step = walker.next(); ;) {
    if (step.done) return step.value;
    const request = step.value;
    let result;
    if (request.method === "exec") tx.exec(request.sql);
    else if (request.method !== "trySavepoint")
      result = request.statement[request.method](request.parameters);
    else result = tx.trySavepoint((inner) => runSynchronously(inner, request.walker));
    step = walker.next(result);
  }
}

async function runAsynchronously<T>(
  tx: Transaction,
  walker: Walker<T>,
  yields: boolean,
): Promise<T> {
  for (let step = walker.next(); ;) {
    if (step.done) return step.value;
    if (yields) await new Promise(setImmediate);
    const request = step.value;
    let result;
    if (request.method === "exec") await tx.exec(request.sql);
    else if (request.method !== "trySavepoint")
      result = await tx[request.method](request.statement, request.parameters);
    else
      result = await tx.trySavepoint((inner) => runAsynchronously(inner, request.walker, yields));
    step = walker.next(result);
  }
}

/** The form is random unless given. `finishBody` is the last thing that the body does. */
export function callScript(
  db: Database,
  script: Script,
  finishBody: (tx: Transaction | SynchronousTransaction, result: ScriptResult) => void,
  {
    isSynchronous = Math.random() < 0.25,
    ...options
  }: CallOptions & { isSynchronous?: boolean } = {},
): Call<ScriptResult> {
  let runCount = 0;
  const completeResult = (
    tx: Transaction | SynchronousTransaction,
    partial: Omit<ScriptResult, "run_count">,
  ) => {
    const result = { ...partial, run_count: runCount };
    finishBody(tx, result);
    return result;
  };
  if (isSynchronous) {
    return db.synchronousTransaction((tx) => {
      runCount++;
      return completeResult(tx, runSynchronously(tx, walkScript(db, script)));
    }, options);
  }
  const yields = Math.random() < 1 / 3;
  return db.transaction(async (tx) => {
    runCount++;
    return completeResult(tx, await runAsynchronously(tx, walkScript(db, script), yields));
  }, options);
}
