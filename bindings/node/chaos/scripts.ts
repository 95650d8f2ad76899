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
} from "pagegate";

/** A string parameter is a blob in hexadecimal. */
export interface Script {
  schema: string | null;
  statements: {
    sql: string;
    parameters: (number | string)[];
    mode?: "all" | "first" | "may_fail";
  }[];
}

export interface ScriptResult {
  state: number;
  results: SqlValue[][][];
  run_count: number;
}

type Request =
  | { method: "exec"; sql: string }
  | { method: "get" | "all"; statement: Statement<SqlValue[]>; parameters: SqlParameter[] };

export function isConstraintError(error: unknown): boolean {
  return error instanceof SqliteError && error.code.startsWith("SQLITE_CONSTRAINT");
}

/** Yields each statement and receives its result or its error, so that every form shares it. */
function* walkScript(
  db: Database,
  { schema, statements }: Script,
): Generator<Request, Omit<ScriptResult, "run_count">> {
  function* queryNumber(sql: string): Generator<Request, number> {
    const row: unknown = yield { method: "get", statement: db.prepare(sql).raw(), parameters: [] };
    return Number((row as SqlValue[])[0]);
  }
  const isEmpty = (yield* queryNumber("SELECT count(*) FROM sqlite_schema")) === 0;
  const state = isEmpty ? 0 : yield* queryNumber("SELECT write_id FROM head");
  const results: SqlValue[][][] = [];
  if (isEmpty) {
    if (schema === null) return { state, results };
    yield { method: "exec", sql: schema };
  }
  for (const { sql, parameters: encoded, mode } of statements) {
    const parameters = encoded.map((it) => (typeof it === "string" ? Buffer.from(it, "hex") : it));
    const method = mode === "first" ? "get" : "all";
    let rows: SqlValue[][] = [];
    try {
      const result: unknown = yield { method, statement: db.prepare(sql).raw(), parameters };
      if (mode !== "may_fail" && result)
        rows = (method === "get" ? [result] : result) as SqlValue[][];
    } catch (error) {
      if (mode !== "may_fail" || !isConstraintError(error)) throw error;
    }
    results.push(rows.map((row) => row.map((it) => (Buffer.isBuffer(it) ? crc32(it) : it))));
  }
  return { state, results };
}

/** The form is random unless given. `finishBody` is the last thing that the body does. */
export function callScript(
  db: Database,
  script: Script,
  finishBody: (result: ScriptResult) => void,
  {
    isSynchronous = Math.random() < 0.25,
    ...options
  }: CallOptions & { isSynchronous?: boolean } = {},
): Call<ScriptResult> {
  let runCount = 0;
  const completeResult = (partial: Omit<ScriptResult, "run_count">) => {
    const result = { ...partial, run_count: runCount };
    finishBody(result);
    return result;
  };
  if (isSynchronous) {
    return db.synchronousTransaction(() => {
      runCount++;
      const walker = walkScript(db, script);
      for (let step = walker.next(); ;) {
        if (step.done) return completeResult(step.value);
        const request = step.value;
        let result;
        try {
          if (request.method === "exec") db.exec(request.sql);
          else result = request.statement[request.method](request.parameters);
        } catch (error) {
          step = walker.throw(error);
          continue;
        }
        step = walker.next(result);
      }
    }, options);
  }
  const yieldsToEventLoop = Math.random() < 1 / 3;
  return db.transaction(async (tx) => {
    runCount++;
    const walker = walkScript(db, script);
    for (let step = walker.next(); ;) {
      if (step.done) return completeResult(step.value);
      if (yieldsToEventLoop) await new Promise(setImmediate);
      const request = step.value;
      const promise: Promise<unknown> =
        request.method === "exec"
          ? tx.exec(request.sql)
          : tx[request.method](request.statement, request.parameters);
      step = await promise.then(
        (result) => walker.next(result),
        (error: unknown) => walker.throw(error),
      );
    }
  }, options);
}
