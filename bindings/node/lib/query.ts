/** One execution of a statement: its request, and the decoding of its result. */

import { UsageError } from "./errors.js";
import { IS_SCRIPT, READS_ALL_ROWS, READS_FIRST_ROW } from "./native.js";
import { checkSql, type Columns, getSqlText, type SqlText } from "./sql-text.js";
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

export interface Operation {
  /** Appends the request. It runs no code of the application, which could reuse `words`. */
  writeRequest(words: WordBuffer): void;
  readResult(response: WordBuffer): unknown;
}

/** Replaces the contents of `sharedWords` with the request of `operation`. */
export function writeSharedRequest(operation: Operation): void {
  operation.writeRequest(sharedWords.clear());
}

/** Any number of statements without parameters. Their rows are discarded. */
export class Script implements Operation {
  /** `extraArguments` are those that a JavaScript caller passed after `sql`. */
  constructor(
    private readonly sql: string,
    extraArguments: unknown[] = [],
  ) {
    checkSql(sql);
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

export class Query implements Operation {
  /** The columns that the request names. `text.columns` can change before the response arrives. */
  private readonly columns: Columns;
  private readonly parameters: unknown[];

  constructor(
    private readonly text: SqlText,
    private readonly mode: number,
    sqlArguments: unknown[],
    private readonly expectedRowCount = -1,
  ) {
    this.parameters = text.arrangeParameters(sqlArguments);
    this.columns = text.columns;
  }

  writeRequest(words: WordBuffer): void {
    words.writeNumber(this.mode);
    words.writeNumber(this.expectedRowCount);
    words.writeWords(this.columns.requestWords);
    words.writeNumber(this.parameters.length);
    let position = 0;
    for (const value of this.parameters) words.writeParameter(value, ++position);
  }

  readResult(response: WordBuffer): unknown {
    const { mode } = this;
    const [columnCount, rowCount] = [response.readNumber(), response.readNumber()];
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
    const [changes, lastInsertRowid] = [response.readValue(), response.readValue()];
    if (!(mode & RETURNS_COUNTS)) return rows;
    return mode & READS_ALL_ROWS
      ? { rows, changes, lastInsertRowid }
      : { changes, lastInsertRowid };
  }
}

function readRow(response: WordBuffer, mode: number, count: number, names: readonly string[]) {
  if (mode & ROW_FORMAT_FLAGS) {
    const values = [];
    while (values.length < count) values.push(response.readValue());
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

export const BEGIN_SAVEPOINT = new Query(getSqlText("SAVEPOINT pagegate"), 0, []);
export const RELEASE_SAVEPOINT = new Query(getSqlText("RELEASE pagegate"), 0, []);
export const ROLL_BACK_SAVEPOINT = new Script("ROLLBACK TO pagegate; RELEASE pagegate");
