/** A call whose statements are all known, so that it runs on a library thread in one step. */

import { Call, readError } from "./call.js";
import { EncodedResult } from "./encoded-result.js";
import { checkInteger, UsageError } from "./errors.js";
import { IS_REQUIRED, RUN_BATCH, STATUS_FILE_COMMITTED, STATUS_OK } from "./native.js";
import { MODE_QUERY, type Query, type ResultReader } from "./query.js";
import type { Session, StepHandler, Task } from "./session.js";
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

export class Batch implements Task, StepHandler {
  readonly kind = "batch";
  readonly call: Call<unknown>;
  /** Set while the batch is queued. Otherwise its request is in `sharedWords` when it starts. */
  #request: Uint8Array | undefined;

  /** `nativeOperation` is `RUN_BATCH` or `RUN_AUTOCOMMIT`. */
  constructor(
    private readonly session: Session,
    private readonly reader: ResultReader,
    private readonly nativeOperation: number,
    private readonly isRequired: boolean,
  ) {
    this.call = new Call(session, isRequired);
  }

  handleQueued(): void {
    this.#request = sharedWords.copyWords();
  }

  start(): void {
    const { session } = this;
    if (session.stopError) {
      this.call.fail(session.stopError);
      return;
    }
    if (this.#request) sharedWords.clear().writeWords(this.#request);
    this.#request = undefined;
    const flags = this.isRequired ? IS_REQUIRED : 0;
    session.submitBatch(this.nativeOperation | flags, this);
  }

  recoverStart(): void {
    const { call, session } = this;
    call.catch(() => undefined);
    if (!session.recoverBatch(this)) call.failInterrupted();
  }

  /** A successful response is an event, whose memory is never reused. */
  handleResponse(response: WordBuffer): void {
    const status = response.readNumber();
    const sequence = response.readNumber();
    if (status === STATUS_OK || status === STATUS_FILE_COMMITTED) {
      this.session.recordCommitted(sequence);
      this.call.complete(sequence, new EncodedResult(this.reader, response), status);
    } else {
      const error = readError(response, this.nativeOperation === RUN_BATCH);
      this.call.handleFailure(status, sequence, error);
    }
  }
}
