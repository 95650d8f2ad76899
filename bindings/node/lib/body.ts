/**
 * The life of a call whose statements come from a JavaScript function.
 *
 * Its states are queued, beginning (waiting for the lease, or for the pages), open, ending (waiting
 * for the backlog) and ended. The function is called at most once, when the call becomes open.
 */

import { AsyncResource } from "node:async_hooks";
import { performance } from "node:perf_hooks";
import { Call, readError } from "./call.js";
import type { Condition } from "./callback-origin.js";
import { createTerminationError, type StoppedError, UsageError } from "./errors.js";
import { addSqlConditions } from "./message-origin.js";
import {
  ABANDON,
  BEGIN,
  COMMIT,
  IS_REQUIRED,
  NEEDS_LOCAL,
  ROLL_BACK,
  STATUS_FILE_COMMITTED,
  STATUS_OK,
} from "./native.js";
import type { Operation } from "./query.js";
import { isSchedulerOnStack, recordBodyStart, writeNextDatabaseIds } from "./scheduler.js";
import {
  enableHook,
  getCurrentScope,
  invokeOwner,
  recordStatement,
  Scope,
  type ScopeOwner,
} from "./scope.js";
import type { ActiveBody, Session, Task } from "./session.js";
import { isOwnCommand, type SavepointOperation, SqlSavepoints } from "./sql-savepoints.js";
import { sharedWords, type WordBuffer } from "./words.js";

const NO_CALLERS: readonly Condition[] = [];

/** Returns the running body and those of its callers that are still open. */
function listCallers(): readonly Condition[] {
  const scope = getCurrentScope();
  if (!scope) return NO_CALLERS;
  const openCallers = scope.owner.callers.filter((caller) => !caller.scope.owner.hasEnded);
  return [...addSqlConditions({ scope, isIndirect: true }), ...openCallers];
}

export abstract class Body implements Task, ActiveBody, ScopeOwner {
  readonly call: Call<unknown>;
  readonly scope: Scope = new Scope(this);
  protected state: "queued" | "beginning" | "open" | "ending" | "ended" = "queued";
  /** Whether the function has returned or thrown, and any promise of it has settled. */
  protected hasSettled = false;
  /** Set once the call has committed locally. */
  #sequence: number | undefined;
  readonly callers = listCallers();
  sqlSavepoints: SqlSavepoints | undefined;
  startAsyncId = 0;
  protected hasFailed = false;
  /** The function's value, or the error that rolls the call back. */
  protected result: unknown;
  #effects: { scope: Scope; apply: () => void }[] | undefined;
  /** Gives a body that starts later the `AsyncLocalStorage` contexts of its caller. */
  #callerContext: AsyncResource | undefined;
  #queueStartMs = 0;
  /** A stop that a statement found before its event arrived. It replaces the function's error. */
  #stopError: StoppedError | undefined;

  constructor(
    readonly session: Session,
    readonly kind: "synchronous" | "asynchronous",
    private readonly isRequired: boolean,
  ) {
    this.call = new Call(session, isRequired);
    enableHook();
  }

  abstract callFunction(): void;

  /** Called when `callFunction` has returned. */
  protected abstract handleReturn(): void;

  get isSynchronous(): boolean {
    return this.kind === "synchronous";
  }

  get isRunning(): boolean {
    return this.state === "open" || !this.hasSettled;
  }

  get hasEnded(): boolean {
    return this.state === "ended";
  }

  get hasCommitted(): boolean {
    return this.#sequence !== undefined;
  }

  get isDurable(): boolean {
    return (this.#sequence ?? Infinity) <= this.session.flushed;
  }

  addProgressWaiter(resolve: () => void, reject: () => void): void {
    if (this.#sequence === undefined) this.session.runAfterCalls(resolve);
    else this.session.addWaiter(this.#sequence, undefined, resolve, reject);
  }

  addEffect(scope: Scope, apply: () => void): void {
    if (this.state === "ended" && this.hasSettled)
      throw new UsageError("the body or savepoint that this code belongs to was rolled back");
    (this.#effects ??= []).push({ scope, apply });
  }

  handleQueued(): void {
    this.#callerContext ??= new AsyncResource("pagegate");
    this.#queueStartMs = performance.now();
  }

  start(): void {
    const { session } = this;
    if (session.stopError) {
      this.call.fail(session.stopError);
      return;
    }
    session.beginBody(this);
    this.state = "beginning";
    const flags = (this.isRequired ? IS_REQUIRED : 0) | (this.isSynchronous ? NEEDS_LOCAL : 0);
    const queuedMs = this.#callerContext ? performance.now() - this.#queueStartMs : 0;
    sharedWords.clear().writeNumber(Math.floor(queuedMs * 1000));
    writeNextDatabaseIds(sharedWords);
    this.#submitOperation(BEGIN | flags);
  }

  #submitOperation(operation: number): void {
    const response = this.session.submitOperation(operation);
    if (response) this.handleResponse(response);
    else if (this.state === "beginning") this.handleQueued();
  }

  handleResponse(response: WordBuffer): void {
    const status = response.readNumber();
    const sequence = response.readNumber();
    const { call, session } = this;
    if (status === STATUS_OK && this.state === "beginning") {
      this.state = "open";
      recordBodyStart(this.isSynchronous);
      if (this.#callerContext) this.#callerContext.runInAsyncScope(this.#invokeFunction, this);
      else this.#invokeFunction();
      this.handleReturn();
      return;
    }
    this.state = "ended";
    if (status !== STATUS_OK && status !== STATUS_FILE_COMMITTED) {
      call.handleFailure(status, sequence, readError(response));
    } else if (this.#stopError) {
      call.fail(this.#stopError);
    } else if (this.hasFailed) {
      call.failWhenDurable(sequence, this.result);
    } else {
      this.#sequence = sequence;
      session.recordCommitted(sequence);
      if (this.#effects)
        for (const { scope, apply } of this.#effects) if (!scope.isRolledBack) apply();
      call.complete(sequence, this.result, status);
    }
    session.endBody();
    this.#effects = this.result = undefined;
  }

  #invokeFunction(): void {
    invokeOwner(this.scope, !isSchedulerOnStack());
  }

  protected recordValue(value: unknown): void {
    if (!this.hasFailed) this.result = value;
  }

  /** The first error is the one that the call reports. */
  protected recordFailure(error: unknown): void {
    if (this.hasFailed) return;
    this.hasFailed = true;
    this.result = error;
  }

  /** Called for each statement that is submitted or queued, in the order of the calls. */
  protected recordSubmission(operation: Operation): SavepointOperation | undefined {
    const commands = operation.savepointCommands;
    const isOwn = commands?.every(isOwnCommand);
    if (isOwn === false) this.sqlSavepoints ??= new SqlSavepoints();
    const record = commands && this.sqlSavepoints?.recordOperation(commands);
    if (this.sqlSavepoints && !isOwn) recordStatement(this.sqlSavepoints);
    return record;
  }

  /** Returns the result of a statement that has succeeded. `record` is that of `recordSubmission`. */
  protected readResult(
    operation: Operation,
    record: SavepointOperation | undefined,
    response: WordBuffer,
  ): unknown {
    if (record) record.hasSucceeded = true;
    return operation.readResult(response);
  }

  /** Commits, or rolls back after `recordFailure`. No statement is in flight. */
  protected endTransaction(): void {
    this.state = "ending";
    sharedWords.clear();
    this.#submitOperation(this.hasFailed ? ROLL_BACK : COMMIT);
  }

  /** Returns the error of a statement. If a stop caused it, SQLite's message would mislead. */
  protected readStatementError(response: WordBuffer): Error {
    const error = readError(response);
    return (this.#stopError = this.session.getStopError()) ?? error;
  }

  handleTermination(): void {
    // The caller has received the termination's error, and usually not this call.
    this.call.catch(() => undefined);
    this.hasSettled = true;
    this.recordFailure(createTerminationError());
    this.handleReturn();
  }

  recoverStart(): void {
    this.call.catch(() => undefined);
    if (this.session.activeBody !== this) this.call.failInterrupted();
    else if (this.state === "ending" || this.state === "ended") this.endTransaction();
    else this.abandon();
  }

  /** Rolls back a body that is not ending, whatever the addon has received of it. */
  protected abandon(): void {
    sharedWords.clear();
    this.session.submitOperation(ABANDON);
    this.state = "ended";
    this.handleAbort?.(createTerminationError());
    this.call.failInterrupted();
    this.session.endBody();
  }

  /** A call that is ending may have committed, so only its response can tell its outcome. */
  handleStop(error: StoppedError): void {
    if (this.state === "ending") return;
    this.state = "ended";
    this.handleAbort?.(error);
    this.call.fail(error);
    this.session.endBody();
  }

  /** The transaction has ended with `error` although the function may be running. */
  protected handleAbort?(error: Error): void;
}
