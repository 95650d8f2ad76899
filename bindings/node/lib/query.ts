/** The request of a statement, and the decoding of its result. */

import { UsageError } from "./errors.js";
import { IS_SCRIPT, READS_ALL_ROWS, READS_FIRST_ROW } from "./native.js";
import { OWN_SAVEPOINT_PREFIX } from "./sql-savepoints.js";
import {
  checkSql,
  type Columns,
  getSqlText,
  parseSavepointCommands,
  type SavepointCommand,
  type SqlText,
} from "./sql-text.js";
import type { SqlValue } from "./types.js";
import { sharedWords, type WordBuffer } from "./words.js";

/** The flags of a mode that the addon ignores. */
export const RETURNS_COUNTS = 16;
export const PLUCKS_ROWS = 32;
export const RETURNS_RAW_ROWS = 64;

export const MODE_RUN = RETURNS_COUNTS;
export const MODE_GET = READS_FIRST_ROW;
export const MODE_ALL = READS_ALL_ROWS;
export const MODE_QUERY = READS_ALL_ROWS | RETURNS_COUNTS;
export const ROW_FORMAT_FLAGS = PLUCKS_ROWS | RETURNS_RAW_ROWS;

export interface ResultReader {
  readResult(response: WordBuffer): unknown;
}

export interface Operation extends ResultReader {
  readonly savepointCommands: SavepointCommand[] | undefined;
  /** Appends the request. It runs no code of the application, which could reuse `words`. */
  writeRequest(words: WordBuffer, parameters?: unknown[]): void;
}

/** Replaces the contents of `sharedWords` with the request of `operation`. */
export function writeSharedRequest(operation: Operation, parameters?: unknown[]): void {
  operation.writeRequest(sharedWords.clear(), parameters);
}

/** Any number of statements without parameters. Their rows are discarded. */
export class Script implements Operation {
  readonly savepointCommands: SavepointCommand[] | undefined;

  /** `extraArguments` are those that a JavaScript caller passed after `sql`. */
  constructor(
    private readonly sql: string,
    extraArguments: unknown[] = [],
  ) {
    this.savepointCommands = parseSavepointCommands(checkSql(sql));
    if (extraArguments.length > 0) throw new UsageError("a script takes no parameters");
  }

  writeRequest(words: WordBuffer): void {
    words.writeNumber(IS_SCRIPT);
    words.writeText(this.sql);
  }

  readResult(): undefined {
    return undefined;
  }
}

/** A statement in one mode. It holds nothing of an execution, so all of them share it. */
export class Query implements Operation {
  /** The columns that the request names. `text.columns` can change before the response arrives. */
  private readonly columns: Columns;

  constructor(
    readonly text: SqlText,
    readonly mode: number,
  ) {
    this.columns = text.columns;
  }

  get savepointCommands(): SavepointCommand[] | undefined {
    return this.text.savepointCommands;
  }

  writeRequest(words: WordBuffer, parameters: unknown[] = [], expectedRowCount = -1): void {
    words.writeNumber(this.mode);
    words.writeNumber(expectedRowCount);
    words.writeWords(this.columns.requestWords);
    words.writeNumber(parameters.length);
    for (let index = 0; index < parameters.length; index++)
      words.writeParameter(parameters[index], index + 1);
  }

  readResult(response: WordBuffer): unknown {
    const { mode } = this;
    const columnCount = response.readNumber();
    const rowCount = response.readNumber();
    const encodedNames = response.readValue() as Buffer | null;
    const { names } = encodedNames ? this.text.updateColumns(encodedNames) : this.columns;
    let rows;
    if (mode & READS_ALL_ROWS) {
      // An array that grows would reserve 17 elements for its first row.
      rows = new Array<unknown>(rowCount);
      for (let index = 0; index < rowCount; index++)
        rows[index] = readRow(response, mode, columnCount, names);
    } else if (rowCount > 0) {
      rows = readRow(response, mode, columnCount, names);
    }
    const changes = response.readValue();
    const lastInsertRowid = response.readValue();
    if (!(mode & RETURNS_COUNTS)) return rows;
    return mode & READS_ALL_ROWS
      ? { rows, changes, lastInsertRowid }
      : { changes, lastInsertRowid };
  }
}

export function getQuery(text: SqlText, mode: number): Query {
  const queries = text.columns.queries as Query[];
  for (const query of queries) if (query.mode === mode) return query;
  const query = new Query(text, mode);
  queries.push(query);
  return query;
}

function readRow(response: WordBuffer, mode: number, count: number, names: readonly string[]) {
  if (mode & ROW_FORMAT_FLAGS) {
    const values = new Array<SqlValue>(count);
    for (let index = 0; index < count; index++) values[index] = response.readValue();
    return mode & PLUCKS_ROWS ? values[0] : values;
  }
  const row: Record<string, SqlValue> = {};
  for (const name of names) {
    const value = response.readValue();
    if (name !== "__proto__") row[name] = value;
    else Object.defineProperty(row, name, { value, ...DATA_PROPERTY });
  }
  return row;
}

const DATA_PROPERTY = { enumerable: true, writable: true, configurable: true };

/** The name of a savepoint has its depth, so no operation hits a level that was not unwound. */
export function getSavepointOperation(
  verb: "SAVEPOINT" | "RELEASE" | "ROLLBACK",
  depth: number,
): Operation {
  const name = `${OWN_SAVEPOINT_PREFIX}${depth}`;
  if (verb === "ROLLBACK") return new Script(`ROLLBACK TO ${name}; RELEASE ${name}`);
  return getQuery(getSqlText(`${verb} ${name}`), 0);
}
