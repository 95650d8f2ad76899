import { checkArgumentCount, checkBoolean } from "./arguments.js";
import { UsageError } from "./errors.js";
import { PREFERS_BIGINT } from "./native.js";
import {
  getQuery,
  MODE_ALL,
  MODE_GET,
  MODE_RUN,
  PLUCKS_ROWS,
  type Query,
  RETURNS_RAW_ROWS,
  ROW_FORMAT_FLAGS,
} from "./query.js";
import type { Session } from "./session.js";
import { getSqlText, type SqlText } from "./sql-text.js";
import type { RunResult, SqlArgument, SqlRow, SqlValue } from "./types.js";

/** @internal Throws unless a synchronous body of `session` is on the stack. */
export function getSynchronousBody(session: Session, operation: string) {
  const body = session.invokedBody?.synchronous;
  if (body) return body;
  throw new UsageError(
    `${operation} must be called inside a synchronous body of its database; ` +
      "one that has returned is committed without this statement, so to await in a body, write " +
      "db.transaction(async (tx) => ...) and use the methods of tx",
  );
}

/**
 * One SQL statement and the format of its rows. It can be created anywhere, and is compiled on
 * first use. A synchronous body calls its methods; an asynchronous one passes it to those of `tx`.
 */
export class Statement<Row = SqlRow> {
  readonly #session: Session;
  readonly #text: SqlText;
  #formatFlags = 0;

  /** @internal */
  constructor(session: Session, sql: string) {
    this.#session = session;
    this.#text = getSqlText(sql);
  }

  /** @internal `statement` is a `Statement` of `session`, or SQL. */
  static getQuery(session: Session, statement: Statement<unknown> | string, mode: number): Query {
    if (!(statement instanceof Statement)) return getQuery(getSqlText(statement), mode);
    if (statement.#session !== session)
      throw new UsageError("the statement was prepared by another database");
    return getQuery(statement.#text, mode | statement.#formatFlags);
  }

  get source(): string {
    return this.#text.sql;
  }

  /** Runs the statement and discards any rows. */
  run(...parameters: SqlArgument[]): RunResult {
    return this.#execute(MODE_RUN, parameters) as RunResult;
  }

  /** Returns the first row. */
  get(...parameters: SqlArgument[]): Row | undefined {
    return this.#execute(MODE_GET, parameters) as Row | undefined;
  }

  /** Returns every row. */
  all(...parameters: SqlArgument[]): Row[] {
    return this.#execute(MODE_ALL, parameters) as Row[];
  }

  /** Makes each row the value of its first column. `false` restores objects. */
  pluck<Value = SqlValue>(isEnabled = true): Statement<Value> {
    checkArgumentCount("pluck()", arguments.length, 1);
    this.#setFlag(PLUCKS_ROWS, isEnabled, ROW_FORMAT_FLAGS);
    return this as Statement<unknown> as Statement<Value>;
  }

  /** Makes each row an array. `false` restores objects. */
  raw<Values = SqlValue[]>(isEnabled = true): Statement<Values> {
    checkArgumentCount("raw()", arguments.length, 1);
    this.#setFlag(RETURNS_RAW_ROWS, isEnabled, ROW_FORMAT_FLAGS);
    return this as Statement<unknown> as Statement<Values>;
  }

  /** Makes every integer a `bigint`, not only those beyond `Number.MAX_SAFE_INTEGER`. */
  safeIntegers(isEnabled = true): this {
    checkArgumentCount("safeIntegers()", arguments.length, 1);
    return this.#setFlag(PREFERS_BIGINT, isEnabled, PREFERS_BIGINT);
  }

  #setFlag(flag: number, isEnabled: unknown, replacedFlags: number): this {
    checkBoolean("isEnabled", isEnabled);
    const flags = this.#formatFlags;
    this.#formatFlags = isEnabled ? (flags & ~replacedFlags) | flag : flags & ~flag;
    return this;
  }

  #execute(mode: number, sqlArguments: unknown[]): unknown {
    const body = getSynchronousBody(this.#session, "a statement's run(), get() or all()");
    try {
      return body.runOperation(getQuery(this.#text, mode | this.#formatFlags), sqlArguments);
    } catch (error) {
      return body.rejectStatement(error);
    }
  }
}
