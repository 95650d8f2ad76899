/**
 * The life of a call whose statements come from a JavaScript function, and the rules of its scopes.
 * The function is called at most once, when the call becomes open.
 */

import { AsyncResource } from "node:async_hooks";
import { performance } from "node:perf_hooks";
import { isNativeError } from "node:util/types";
import { createError, PagegateError, RetryableError, StoppedError, UsageError } from "./errors.js";
import {
  BEGIN,
  COMMIT,
  IS_REQUIRED,
  IS_SYNCHRONOUS,
  ROLL_BACK,
  START_WAIT,
  STATUS_OK,
} from "./native.js";
import type { Output } from "./outputs.js";
import { readError } from "./query.js";
import { addReadyBody, enterSection, leaveSection, writeNextDatabaseIds } from "./scheduler.js";
import type { CallEntry, InvokedBody, QueuedBody, Session } from "./session.js";
import type { SavepointResult } from "./types.js";
import { sharedWords, type WordBuffer } from "./words.js";

const CAUGHT_ERROR_NOTE =
  "a failed statement rolls its transaction back even if its error is caught; " +
  "to continue after one, run it in tx.trySavepoint()";
const UNCONTAINED_ERROR_NOTE =
  "SQLite has rolled back the whole transaction, which tx.trySavepoint() cannot prevent";

/** Returns an error of the same class and code, whose message ends with `note`. */
function annotateError(cause: unknown, note: string): Error {
  const isOwn = cause instanceof PagegateError;
  const message = `${cause instanceof Error ? cause.message : "a statement failed"} (${note})`;
  return Object.assign(createError(isOwn ? String(cause.code) : "USAGE", message), { cause });
}

/** A transaction or a savepoint. It is applied only if its function and each of its statements succeed. */
export class Scope {
  readonly depth: number;
  /** The function's value, or its error if `hasThrown`. */
  result: unknown;
  hasThrown = false;
  /** Holds the error of its first failed statement. */
  #failure: { error: unknown } | undefined;
  /** Set once the function has gone on as if that statement had succeeded. */
  #abortError: Error | undefined;

  /** `outputCount` is the number of the body's outputs that precede it. */
  constructor(
    readonly parent?: Scope,
    readonly outputCount = 0,
  ) {
    this.depth = parent ? parent.depth + 1 : 0;
  }

  get hasFailed(): boolean {
    return this.hasThrown || this.#failure !== undefined;
  }

  /** Returns `error`. */
  recordError(error: unknown): unknown {
    this.#failure ??= { error };
    return error;
  }

  /** Fails the transaction, because this savepoint could not be rolled back alone. */
  failTransaction(root: Scope): void {
    const error = this.#failure ? this.#failure.error : this.result;
    root.#failure = { error };
    root.#abortError = annotateError(error, UNCONTAINED_ERROR_NOTE);
  }

  /** Returns why no further statement may run, if one of this scope or of one around it has failed. */
  findAbortError(): Error | undefined {
    const outerError = this.parent?.findAbortError();
    if (outerError || !this.#failure) return outerError;
    return (this.#abortError ??= annotateError(this.#failure.error, CAUGHT_ERROR_NOTE));
  }

  /** Returns the error of a scope that has failed. */
  getError(): unknown {
    return this.hasThrown && !this.#abortError ? this.result : this.findAbortError();
  }

  /** The `error` of a failure is always an `Error`, so that `if (error)` detects it. */
  toResult(): SavepointResult<unknown> {
    if (!this.hasFailed) return { value: this.result };
    const cause = this.getError();
    if (cause instanceof Error || isNativeError(cause)) return { error: cause };
    return { error: new Error("the savepoint's function threw a value; see cause", { cause }) };
  }
}

export abstract class Body implements QueuedBody, InvokedBody {
  /** `beginning` waits for the lease or for the pages, and `committing` for a thread or the backlog. */
  protected state: "queued" | "ready" | "beginning" | "open" | "committing" | "ended" = "queued";
  protected abstract readonly root: Scope;
  #outputs: Output[] | undefined;
  /** Gives a body that starts later the `AsyncLocalStorage` contexts of its caller. */
  #callerContext: AsyncResource | undefined;
  /** A missed deadline, or a stop that a statement found. It replaces the function's error. */
  #ungatedError: Error | undefined;
  readonly #deadlineMs: number | undefined;

  constructor(
    readonly session: Session,
    private readonly entry: CallEntry,
    readonly isSynchronous: boolean,
  ) {
    if (entry.startTimeoutMs > 0) this.#deadlineMs = performance.now() + entry.startTimeoutMs;
  }

  /** Must not throw. */
  protected abstract callFunction(): void;

  /** Called if the transaction ends with `error` although its function may be running. */
  protected abstract handleAbort(error: Error): void;

  captureContext(): void {
    this.#callerContext ??= new AsyncResource("pagegate");
  }

  schedule(): void {
    if (this.state !== "queued") return;
    addReadyBody(this, this.session.id);
    this.state = "ready";
    sharedWords.clear();
    this.session.submitOperation(START_WAIT);
  }

  begin(): void {
    if (this.state === "ended") return;
    this.state = "beginning";
    const flags =
      (this.entry.isRequired ? IS_REQUIRED : 0) | (this.isSynchronous ? IS_SYNCHRONOUS : 0);
    writeNextDatabaseIds(sharedWords.clear());
    const response = this.session.submitOperation(BEGIN | flags);
    if (response) this.handleResponse(response);
    else this.captureContext();
  }

  handleResponse(response: WordBuffer): void {
    const status = response.readNumber();
    const sequence = response.readNumber();
    const { entry, root, session } = this;
    if (status === STATUS_OK && this.state === "beginning") {
      this.state = "open";
      if (this.#deadlineMs !== undefined && performance.now() > this.#deadlineMs)
        this.#missDeadline();
      else if (this.#callerContext) this.#callerContext.runInAsyncScope(this.#invokeFunction, this);
      else this.#invokeFunction();
      return;
    }
    this.state = "ended";
    if (status !== STATUS_OK)
      session.recordErrorResponse(entry, status, sequence, readError(response));
    else if (this.#ungatedError) session.recordFailure(entry, this.#ungatedError);
    else if (root.hasFailed) session.recordRollback(entry, sequence, root.getError());
    else session.recordCommit(entry, sequence, root.result, this.#outputs);
    session.continueCalls();
  }

  #missDeadline(): void {
    const message = "the call had not started by its deadline; nothing was applied";
    this.root.recordError((this.#ungatedError = new RetryableError("DEADLINE_EXCEEDED", message)));
    this.endTransaction();
  }

  #invokeFunction(): void {
    const { session } = this;
    const depth = enterSection(session);
    session.invokedBody = this;
    this.callFunction();
    session.invokedBody = undefined;
    leaveSection(depth);
    if (this.isSynchronous && this.state === "open") this.endTransaction();
  }

  /** Commits, or rolls back if `root` has failed. No statement is in flight. */
  protected endTransaction(): void {
    sharedWords.clear();
    const response = this.session.submitOperation(this.root.hasFailed ? ROLL_BACK : COMMIT);
    this.state = response ? "ended" : "committing";
    if (response) this.handleResponse(response);
  }

  /** Reads the start of a statement's response, and returns its error if it has failed. */
  protected readStatementError(response: WordBuffer): Error | undefined {
    const status = response.readNumber();
    response.index++;
    if (status === STATUS_OK) return undefined;
    const error = readError(response);
    // If a stop has caused it, SQLite's message would mislead.
    const stop = error instanceof StoppedError ? error : this.session.findStopError();
    if (!stop) return error;
    this.root.recordError(stop);
    return (this.#ungatedError = this.session.explainStop(stop));
  }

  protected get outputCount(): number {
    return this.#outputs?.length ?? 0;
  }

  pushOutput(output: Output): void {
    (this.#outputs ??= []).push(output);
  }

  protected withdrawOutputs(scope: Scope): void {
    if (this.#outputs) this.#outputs.length = scope.outputCount;
  }

  protected createEndError(): Error {
    return new UsageError("the transaction of this tx has ended; is an await missing?");
  }

  /** A call that is committing may have committed, so only its response can tell its outcome. */
  handleStop(error: StoppedError): void {
    if (this.state === "committing") return;
    this.state = "ended";
    this.handleAbort(error);
    this.session.recordFailure(this.entry, error);
  }
}
