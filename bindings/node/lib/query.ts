/** The request of a statement, and the decoding of its result. */

import { checkString } from "./arguments.js";
import { createError, UsageError } from "./errors.js";
import { IS_OWN_SAVEPOINT, IS_SCRIPT, READS_ALL_ROWS, READS_FIRST_ROW } from "./native.js";
import { type Columns, getSqlText, type SqlText } from "./sql-text.js";
import type { SqlValue } from "./types.js";
import { sharedWords, type WordBuffer } from "./words.js";

/** The flags of a mode that the addon ignores. */
export const RETURNS_COUNTS = 32;
export const PLUCKS_ROWS = 64;
export const RETURNS_RAW_ROWS = 128;

export const MODE_RUN = RETURNS_COUNTS;
export const MODE_GET = READS_FIRST_ROW;
export const MODE_ALL = READS_ALL_ROWS;
export const MODE_QUERY = READS_ALL_ROWS | RETURNS_COUNTS;
export const ROW_FORMAT_FLAGS = PLUCKS_ROWS | RETURNS_RAW_ROWS;

export interface ResultReader {
  /** Whether an error names the index of its statement. */
  readonly isList?: boolean;
  readResult(response: WordBuffer): unknown;
}

export interface Operation extends ResultReader {
  /** Returns one value for each parameter. It may run getters of the application. */
  arrangeParameters(sqlArguments: unknown[]): unknown[];
  /** Appends the request. It runs no code of the application, which could reuse `words`. */
  writeRequest(words: WordBuffer, parameters?: unknown[]): void;
}

/** Replaces the contents of `sharedWords` with the request of `operation`. */
export function writeSharedRequest(operation: Operation, parameters?: unknown[]): void {
  operation.writeRequest(sharedWords.clear(), parameters);
}

/** Reads the rest of a response whose status is not `STATUS_OK`. */
export function readError(response: WordBuffer, namesStatement = false): Error {
  const [code, message] = [response.readValue() as string, response.readValue() as string];
  const index = response.readNumber();
  if (!namesStatement || index < 0) return createError(code, message);
  return Object.assign(createError(code, `statement ${index}: ${message}`), {
    statementIndex: index,
  });
}

/** Any number of statements without parameters. Their rows are discarded. */
export class Script implements Operation {
  /** `argumentCount` is that of the public function, whose only parameter is `sql`. */
  constructor(
    private readonly sql: string,
    argumentCount: number,
    private readonly flags = 0,
  ) {
    checkString("sql", sql);
    if (argumentCount > 1) throw new UsageError("a script takes no parameters");
  }

  arrangeParameters(): unknown[] {
    return [];
  }

  writeRequest(words: WordBuffer): void {
    words.writeNumber(IS_SCRIPT | this.flags);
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

  arrangeParameters(sqlArguments: unknown[]): unknown[] {
    return this.text.arrangeParameters(sqlArguments);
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
  const name = `pagegate_${depth}`;
  if (verb === "ROLLBACK")
    return new Script(`ROLLBACK TO ${name}; RELEASE ${name}`, 1, IS_OWN_SAVEPOINT);
  return getQuery(getSqlText(`${verb} ${name}`), IS_OWN_SAVEPOINT);
}
