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

/** The result of `trySavepoint`. A thrown value that is not an `Error` is the `cause` of one. */
export type SavepointResult<T> =
  { value: T; error?: undefined } | { value?: undefined; error: Error };

/**
 * What became of a ticket. `expired`: the database has no record of that generation. `pending`:
 * it belongs to the current generation and has not resolved.
 */
export type Outcome = "survived" | "lost" | "expired" | "pending";

/** What `tx.sendTo` has sent. The payload is a string if it was sent as one. */
export interface Message {
  sender: string;
  payload: string | Buffer;
}

/** The results of `getPlacementKey` from `start`, or 0, up to but excluding `end`, or 2^32. */
export interface KeyRange {
  start?: number;
  end?: number;
}

export interface DatabaseInfo {
  name: string;
  fileSize: number;
}

export type ActivityMetric = "commits" | "bytes" | "sqlTime";

/** The work of one open database in the last 10 to 20 seconds. */
export interface DatabaseActivity {
  name: string;
  commitCount: number;
  /** The changes that those commits send to each replica. */
  byteCount: number;
  /** The time in which its calls ran, with whatever their bodies awaited. It is sampled. */
  sqlMs: number;
}

export interface HostStatistics {
  backlogBytes: number;
  peakBacklogBytes: number;
  refusalCount: number;
  cachedBytes: number;
  waitingCommitBytes: number;
  sqliteBytes: number;
  localFileBytes: number;
  fetchedPageCount: number;
  openDatabaseCount: number;
}

/** The argument of a host's `slowCall` event. The five stages add up to `totalMs`. */
export interface SlowCall {
  database: string;
  /** It is `stopped` if the generation stopped before the call's result was durable. */
  outcome: "durable" | "stopped";
  /** The longest stage. */
  cause: "queue" | "pages" | "backlog" | "sql" | "replication";
  totalMs: number;
  queueMs: number;
  pagesMs: number;
  backlogMs: number;
  /** It includes whatever else the body ran or awaited. */
  sqlMs: number;
  replicationMs: number;
  /** The database's replicas. */
  nodes: number[];
  /** If replication is the cause: the node that completed the quorum, and those that were later. */
  lateNodes: number[];
  /** The slow calls since the previous event that got none. */
  suppressedCount: number;
}
