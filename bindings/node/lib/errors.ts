export type StopCode =
  | "STOPPED_FENCED"
  | "STOPPED_DURABILITY_TIMEOUT"
  | "STOPPED_CONTRADICTION"
  | "STOPPED_CREDENTIAL_REVOKED"
  | "STOPPED_INTERNAL_FAILURE"
  | "STOPPED_REQUIRED_CALL"
  | "STOPPED_DISCARDED_CALL"
  | "STOPPED_INTERRUPTED"
  | "STOPPED_REPLACED"
  | "STOPPED_CLOSED";

export type ErrorCode =
  | StopCode
  | `SQLITE_${string}`
  | "REFUSED"
  | "DEADLINE_EXCEEDED"
  | "UNAVAILABLE"
  | "TOO_LARGE"
  | "FILE_TOO_LARGE"
  | "UNSUPPORTED"
  | "ROW_COUNT_MISMATCH"
  | "BODY_TIMEOUT"
  | "STATEMENT_TIMEOUT"
  | "MIGRATION_FAILED"
  | "INTERRUPTED"
  | "PARTLY_APPLIED"
  | "READ_ONLY"
  | "NOT_FOUND"
  | "ALREADY_EXISTS"
  | "STALE_EPOCH"
  | "INVALID_NAME"
  | "INVALID_TICKET"
  | "INVALID_FILE"
  | "CONFIG"
  | "CONNECT"
  | "PERMISSION_DENIED"
  | "IO"
  | "USAGE"
  | "INTERNAL";

/** The base class of the package's errors. A direct instance is a permanent refusal. */
export class PagegateError<Code extends ErrorCode = ErrorCode> extends Error {
  override name = this.constructor.name;
  /** The index of the entry that failed, if the error is that of a batch. */
  declare readonly statementIndex?: number;

  constructor(
    readonly code: Code,
    message: string,
  ) {
    super(message);
  }
}

/** The host is overloaded, a call started too late, or the store did not answer. A transaction was not applied. */
export class RetryableError extends PagegateError<
  "REFUSED" | "DEADLINE_EXCEEDED" | "UNAVAILABLE"
> {}

/** The generation has stopped for good. */
export class StoppedError extends PagegateError<StopCode> {
  constructor(
    code: StopCode,
    message: string,
    /** What is known of the call or import that failed. It is undefined for other errors. */
    readonly outcome?: "unknown" | "not-applied",
    /** The identifier that a later generation's `getOutcome` resolves for that call. */
    readonly ticketId?: string,
  ) {
    super(code, message);
  }
}

/** SQLite rejected a statement or a commit. */
export class SqliteError extends PagegateError<`SQLITE_${string}`> {}

/** The caller passed an invalid argument, or made a call where it is not allowed. */
export class UsageError extends PagegateError<"USAGE"> {
  constructor(message: string) {
    super("USAGE", message);
  }
}

/** Converts an error of the addon to its class. */
export function translateError(error: unknown): Error {
  if (error instanceof PagegateError) return error;
  const { code, message } = error as { code: unknown; message: string };
  return typeof code === "string" ? createError(code, message) : (error as Error);
}

export function createError(code: string, message: string): PagegateError {
  if (code.startsWith("SQLITE_")) return new SqliteError(code as `SQLITE_${string}`, message);
  if (code.startsWith("STOPPED_")) return new StoppedError(code as StopCode, message);
  if (code === "REFUSED" || code === "DEADLINE_EXCEEDED" || code === "UNAVAILABLE")
    return new RetryableError(code, message);
  // Node-API reports an argument of the wrong type with a code such as `StringExpected`.
  if (code === "USAGE" || code !== code.toUpperCase()) return new UsageError(message);
  return new PagegateError(code as ErrorCode, message);
}

/** A result of the addon is never `undefined`, so its absence cannot pass for success. */
export function checkNativeResult<T>(result: T | undefined): T {
  if (result !== undefined) return result;
  throw new PagegateError("INTERRUPTED", "the addon returned no result; the thread is ending");
}

export async function awaitNative<T>(call: () => Promise<T>): Promise<T> {
  try {
    return await checkNativeResult(call());
  } catch (error) {
    throw translateError(error);
  }
}
