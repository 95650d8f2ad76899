import { isGeneratorFunction } from "node:util/types";

export type StopCode =
  | "STOPPED_FENCED"
  | "STOPPED_DURABILITY_TIMEOUT"
  | "STOPPED_CONTRADICTION"
  | "STOPPED_INTERNAL_FAILURE"
  | "STOPPED_REQUIRED_CALL"
  | "STOPPED_CONNECTION_STATE"
  | "STOPPED_CLOSED";

export type ErrorCode =
  | StopCode
  | `SQLITE_${string}`
  | "REFUSED"
  | "UNAVAILABLE"
  | "TOO_LARGE"
  | "FILE_TOO_LARGE"
  | "UNSUPPORTED"
  | "ROW_COUNT_MISMATCH"
  | "BODY_TIMEOUT"
  | "DEADLOCK"
  | "DISCARDED_CALL"
  | "INTERRUPTED"
  | "PARTLY_APPLIED"
  | "NOT_FOUND"
  | "ALREADY_EXISTS"
  | "STALE_EPOCH"
  | "INVALID_NAME"
  | "INVALID_TICKET"
  | "INVALID_FILE"
  | "CONFIG"
  | "CONNECT"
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

/** The backlog or the queue is full, or the store did not answer. A transaction was not applied. */
export class RetryableError extends PagegateError<"REFUSED" | "UNAVAILABLE"> {}

/** The generation has stopped for good. */
export class StoppedError extends PagegateError<StopCode> {
  constructor(
    code: StopCode,
    message: string,
    /** What is known of the call, ticket or import that failed. It is undefined for other errors. */
    readonly outcome?: "unknown" | "not-applied",
    /** The identifier that a later generation's `getOutcome` resolves for that call or ticket. */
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
  if (code === "REFUSED" || code === "UNAVAILABLE") return new RetryableError(code, message);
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

/** The error of a call that a `vm` timeout or a stack overflow has interrupted. */
export function createTerminationError(): PagegateError {
  return new PagegateError("INTERRUPTED", "the call was terminated and rolled back");
}

/** The longest delay of `setTimeout`. */
export const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export function checkFunction<T>(name: string, value: T): T {
  if (isGeneratorFunction(value))
    throw new UsageError(`${name} must not be a generator function, because nothing iterates it`);
  if (typeof value === "function") return value;
  throw new UsageError(`${name} must be a function, not ${typeof value}`);
}

/** A misspelled option would otherwise be ignored, and its guarantee with it. */
export function checkOptions(options: unknown, knownNames: readonly string[]): void {
  if (typeof options !== "object" || options === null)
    throw new UsageError("options must be an object");
  const name = Object.keys(options).find((name) => !knownNames.includes(name));
  if (name === undefined) return;
  throw new UsageError(
    `unknown option ${JSON.stringify(name)}; expected one of ${knownNames.join(", ")}`,
  );
}

export function checkInteger(name: string, value: number, min: number, max: number): number {
  if (Number.isInteger(value) && value >= min && value <= max) return value;
  throw new UsageError(`${name} is ${value}; it must be an integer from ${min} to ${max}`);
}

/** UTF-8 has no lone surrogate, and a conversion would replace it. Other types are checked later. */
export function checkWellFormed(name: string, text: string): string {
  if (typeof text !== "string" || text.isWellFormed()) return text;
  const index = text.search(/\p{Surrogate}/u);
  throw new UsageError(`${name} has a lone surrogate at index ${index}; use toWellFormed()`);
}
