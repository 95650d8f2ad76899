/** A column's value. An integer is a `bigint` if a `number` would not be exact. */
export type SqlValue = number | bigint | string | Buffer | null;

export type SqlParameter = number | bigint | string | Uint8Array | null;

/** A positional parameter, an array of them, or an object with the named parameters. */
export type SqlArgument =
  SqlParameter | readonly SqlParameter[] | Readonly<Record<string, SqlParameter>>;

export type SqlRow = Record<string, SqlValue>;

export interface RunResult {
  /** The number of rows that the statement inserted, updated or deleted. */
  changes: number;
  lastInsertRowid: number | bigint;
}

export interface QueryResult<Row = SqlRow> extends RunResult {
  rows: Row[];
}

/**
 * What became of a ticket. `expired`: the database has no record of that generation. `pending`:
 * it belongs to the current generation and has not resolved.
 */
export type Outcome = "survived" | "lost" | "expired" | "pending";

export interface DatabaseInfo {
  name: string;
  fileSize: number;
}

export interface HostStatistics {
  backlogBytes: number;
  peakBacklogBytes: number;
  refusalCount: number;
  cachedBytes: number;
  localFileBytes: number;
  fetchedPageCount: number;
  openDatabaseCount: number;
}
