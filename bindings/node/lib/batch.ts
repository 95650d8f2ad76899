/** A call whose statements are all known, so that it runs on a library thread in one step. */

import { checkInteger } from "./arguments.js";
import { UsageError } from "./errors.js";
import { MODE_QUERY, type Query, type ResultReader } from "./query.js";
import type { Session } from "./session.js";
import { Statement } from "./statement.js";
import type { SqlArgument } from "./types.js";
import { sharedWords, type WordBuffer } from "./words.js";

/**
 * A statement, its parameters, and the number of rows that it must return. For a statement without
 * result columns, that is the number of rows that it must change.
 */
export type BatchEntry = readonly [
  statement: Statement<unknown> | string,
  parameters?: SqlArgument,
  expectedRowCount?: number,
];

/** Unlike `Array.isArray`, it does not narrow the type to `any[]`. */
const isArray: (value: unknown) => boolean = Array.isArray;

/** The statements of `Database.batch`. Its result is an array of theirs. */
class QueryList implements ResultReader {
  readonly isList = true;

  constructor(private readonly queries: Query[]) {}

  readResult(response: WordBuffer): unknown[] {
    return this.queries.map((query) => query.readResult(response));
  }
}

/** Writes the request of `Database.batch` to `sharedWords`, once no getter of `entries` can run. */
export function writeBatchRequest(session: Session, entries: readonly BatchEntry[]): ResultReader {
  if (!isArray(entries)) throw new UsageError("entries must be an array");
  const entryCount = entries.length;
  const queries = new Array<Query>(entryCount);
  const parameterLists = new Array<unknown[]>(entryCount);
  const rowCounts = new Array<number | undefined>(entryCount);
  for (let index = 0; index < entryCount; index++) {
    const entry = entries[index];
    if (!entry || !isArray(entry) || entry.length > 3)
      throw new UsageError("each entry must be [statement, parameters?, expectedRowCount?]");
    const parameters = entry[1];
    const count = (rowCounts[index] = entry[2]);
    if (count !== undefined) checkInteger("expectedRowCount", count, 0, Number.MAX_SAFE_INTEGER);
    const { text } = (queries[index] = Statement.getQuery(session, entry[0], MODE_QUERY));
    parameterLists[index] = text.arrangeParameters(parameters === undefined ? [] : [parameters]);
  }
  sharedWords.clear();
  for (let index = 0; index < entryCount; index++)
    queries[index]?.writeRequest(sharedWords, parameterLists[index], rowCounts[index]);
  return new QueryList(queries);
}
