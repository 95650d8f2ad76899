import { translateError, UsageError } from "./errors.js";
import { compile, execute, PREFERS_BIGINT, READS_ALL_ROWS, READS_FIRST_ROW } from "./native.js";
import { getActiveCall, type Session } from "./session.js";
import type { RunResult, SqlArgument, SqlValue } from "./types.js";

/** The compiled statements that one database keeps. The oldest is replaced first. */
const MAX_COMPILED_COUNT = 256;

const MAX_SHARED_COLUMN_LIST_COUNT = 1024;

interface Compiled {
  /** -1 after its slot has been reused. */
  slot: number;
  readonly parameterCount: number;
  /** The name of each parameter without its prefix, or "" for a positional one. */
  readonly parameterNames: readonly string[] | undefined;
  columnNames: readonly string[];
}

/** The statements that the addon has compiled for one database, by their text. */
export class StatementCache {
  readonly #entries = new Map<string, Compiled>();

  constructor(readonly session: Session) {}

  getCompiled(sql: string): Compiled {
    let compiled = this.#entries.get(sql);
    if (compiled) return compiled;
    const [oldest] = this.#entries.size < MAX_COMPILED_COUNT ? [] : this.#entries;
    const slot = oldest ? oldest[1].slot : this.#entries.size;
    let names;
    try {
      names = compile(slot, sql, (...names) => names);
    } catch (error) {
      throw translateError(error);
    }
    if (oldest) {
      oldest[1].slot = -1;
      this.#entries.delete(oldest[0]);
    }
    names = names.map((name) => (name.startsWith("?") ? "" : name.slice(1)));
    const parameterNames = names.some((name) => name !== "") ? names : undefined;
    compiled = { slot, parameterCount: names.length, parameterNames, columnNames: [] };
    this.#entries.set(sql, compiled);
    return compiled;
  }
}

// The addon delivers results through these functions. They run no user code, so one set of
// variables serves every statement.
let reading: Compiled;
let rows: unknown[] = [];

/** Databases with the same statements share these arrays, which then stay in the CPU's cache. */
const sharedColumnNames = new Map<string, string[]>();

function receiveColumnNames(...names: string[]): void {
  const key = names.join("\0");
  if (sharedColumnNames.size >= MAX_SHARED_COLUMN_LIST_COUNT) sharedColumnNames.clear();
  if (!sharedColumnNames.has(key)) sharedColumnNames.set(key, names);
  reading.columnNames = sharedColumnNames.get(key) ?? names;
}

function buildRunResult(changes: SqlValue, lastInsertRowid: SqlValue): RunResult {
  return { changes, lastInsertRowid } as RunResult;
}

type Receiver = (...values: SqlValue[]) => unknown;

function createRowFormat(buildRow: Receiver): { buildRow: Receiver; appendRow: Receiver } {
  return { buildRow, appendRow: (...values) => rows.push(buildRow(...values)) };
}

const OBJECT_ROWS = createRowFormat((...values) => {
  const row: Record<string, SqlValue | undefined> = {};
  let index = 0;
  for (const name of reading.columnNames) {
    const value = values[index++];
    if (name !== "__proto__") row[name] = value;
    else
      Object.defineProperty(row, name, {
        value,
        enumerable: true,
        writable: true,
        configurable: true,
      });
  }
  return row;
});
const PLUCKED_ROWS = createRowFormat((value) => value);
const RAW_ROWS = createRowFormat((...values) => values);

function isContainer(argument: unknown): argument is Record<string, unknown> {
  return typeof argument === "object" && argument !== null && !ArrayBuffer.isView(argument);
}

/** Returns one value for each parameter of `compiled`. The addon checks their types. */
function arrangeParameters(compiled: Compiled, sqlArguments: unknown[]): unknown[] {
  const { parameterCount, parameterNames } = compiled;
  if (
    !parameterNames &&
    sqlArguments.length === parameterCount &&
    !sqlArguments.some(isContainer)
  ) {
    return sqlArguments;
  }
  const positional: unknown[] = [];
  let named: Record<string, unknown> | undefined;
  for (const argument of sqlArguments) {
    if (Array.isArray(argument)) positional.push(...(argument as unknown[]));
    else if (parameterNames && !named && isContainer(argument)) named = argument;
    else positional.push(argument);
  }
  let expectedCount = parameterNames ? 0 : parameterCount;
  const values = parameterNames?.map((name) => {
    if (name === "") return positional[expectedCount++];
    if (named && Object.hasOwn(named, name)) return named[name];
    throw new UsageError(`the named parameter ${JSON.stringify(name)} is missing`);
  });
  if (positional.length === expectedCount) return values ?? positional;
  throw new UsageError(
    `expected ${expectedCount} positional parameter(s), got ${positional.length}`,
  );
}

/**
 * One SQL statement. It can be created anywhere, is compiled on first use, and runs synchronously
 * inside a body of its database.
 */
export class Statement<Row = Record<string, SqlValue>> {
  readonly #cache: StatementCache;
  readonly #session: Session;
  #compiled: Compiled | undefined;
  #rowFormat = OBJECT_ROWS;
  #integerFlag = 0;
  readonly source: string;

  /** @internal */
  constructor(cache: StatementCache, source: string) {
    this.#cache = cache;
    this.#session = cache.session;
    this.source = source;
  }

  /** Runs the statement and discards any rows. */
  run(...parameters: SqlArgument[]): RunResult {
    const result = this.#execute(0, buildRunResult, parameters) as RunResult | number | bigint;
    return typeof result === "object" ? result : buildRunResult(1, result);
  }

  /** Returns the first row. */
  get(...parameters: SqlArgument[]): Row | undefined {
    return this.#execute(READS_FIRST_ROW, this.#rowFormat.buildRow, parameters) as Row | undefined;
  }

  /** Returns every row. */
  all(...parameters: SqlArgument[]): Row[] {
    try {
      this.#execute(READS_ALL_ROWS, this.#rowFormat.appendRow, parameters);
      return rows as Row[];
    } finally {
      rows = [];
    }
  }

  /** Makes each row the value of its first column. */
  pluck<Value = SqlValue>(): Statement<Value> {
    this.#rowFormat = PLUCKED_ROWS;
    return this as Statement<unknown> as Statement<Value>;
  }

  /** Makes each row an array. */
  raw<Values extends unknown[] = SqlValue[]>(): Statement<Values> {
    this.#rowFormat = RAW_ROWS;
    return this as Statement<unknown> as Statement<Values>;
  }

  /** Makes every integer a `bigint`, not only those beyond `Number.MAX_SAFE_INTEGER`. */
  safeIntegers(isEnabled = true): this {
    this.#integerFlag = isEnabled ? PREFERS_BIGINT : 0;
    return this;
  }

  #execute(flags: number, receive: Receiver, sqlArguments: unknown[]): unknown {
    getActiveCall(this.#session, "a statement's run(), get() or all()");
    let compiled = this.#compiled;
    if (!compiled || compiled.slot < 0)
      compiled = this.#compiled = this.#cache.getCompiled(this.source);
    const parameters = arrangeParameters(compiled, sqlArguments);
    reading = compiled;
    try {
      return execute(
        compiled.slot,
        flags | this.#integerFlag,
        receiveColumnNames,
        receive,
        ...parameters,
      );
    } catch (error) {
      throw translateError(error);
    }
  }
}
