/**
 * A body that runs to its end on the event loop, once every page of its database is local.
 *
 * An async function that the body calls turns a statement's error into a rejection. Node.js reports
 * an unhandled one after the microtasks, so a body that has created a promise commits in the next
 * phase of the event loop. It is rolled back if by then one of its errors or promises was reported, or
 * such a function has tried to run a further statement, or a promise is pending and so still could.
 */

import { setImmediate } from "node:timers";
import { Body } from "./body.js";
import { createTerminationError, UsageError } from "./errors.js";
import { RUN_STATEMENT, STATUS_OK } from "./native.js";
import { getPromiseState } from "./promise-graph.js";
import { getSavepointOperation, type Operation, writeSharedRequest } from "./query.js";
import {
  clearCallbackOrigin,
  getCurrentScope,
  getUnconfirmedOrigin,
  runInScope,
  Scope,
} from "./scope.js";
import type { Session } from "./session.js";
import { addRejectionObserver, removeRejectionObserver } from "./unhandled-rejections.js";

const PENDING_PROMISE_MESSAGE =
  "the synchronous body left a promise pending, whose code would run after the commit, and was " +
  "rolled back; start that work after the call, or write db.transaction(async (tx) => ...)";

function callSynchronously<T>(body: () => T): T {
  const value = body();
  if (typeof (value as Partial<PromiseLike<unknown>> | undefined)?.then !== "function")
    return value;
  // The rest of an async function fails at its next statement; the error below reports the cause.
  if (value instanceof Promise) value.catch(() => undefined);
  throw new UsageError(
    "the body returned a promise; it must be synchronous, and was rolled back. " +
      "For an asynchronous one, write db.transaction(async (tx) => ...)",
  );
}

export class SynchronousBody extends Body {
  /** The errors that statements and savepoints have thrown to the function. */
  #deliveredErrors: unknown[] | undefined;
  promises: object[] | undefined;
  /** A savepoint stays here if a `vm` timeout or a stack overflow skips its end. */
  #innermostScope = this.scope;

  constructor(
    session: Session,
    private readonly body: () => unknown,
    isRequired: boolean,
  ) {
    super(session, "synchronous", isRequired);
  }

  callFunction(): void {
    this.promises = [];
    try {
      this.recordValue(callSynchronously(this.body));
    } catch (error) {
      this.recordFailure(error);
    }
    this.hasSettled = true;
  }

  protected handleReturn(): void {
    if (this.#innermostScope !== this.scope) this.recordFailure(createTerminationError());
    if (this.hasFailed || !this.promises?.length) {
      this.#finishTransaction();
      return;
    }
    setImmediate(() => {
      clearCallbackOrigin();
      removeRejectionObserver(this);
      if (this.promises?.some((promise) => getPromiseState(promise) === "pending"))
        this.recordFailure(new UsageError(PENDING_PROMISE_MESSAGE));
      this.#finishTransaction();
    });
    addRejectionObserver(this);
  }

  #finishTransaction(): void {
    this.#deliveredErrors = this.promises = undefined;
    if (this.state === "open") this.endTransaction();
  }

  hasCreatedPromise(promise: object): boolean {
    return this.promises?.includes(promise) ?? false;
  }

  hasDeliveredError(isReason: (error: unknown) => boolean): boolean {
    return this.#deliveredErrors?.some(isReason) ?? false;
  }

  handleUnhandledRejection(error: unknown, isReason: (error: unknown) => boolean): void {
    this.recordFailure(this.#deliveredErrors?.find(isReason) ?? error);
  }

  /** Rolls the body back with `error`, unless its transaction has ended. */
  handleLateStatement(error: UsageError): void {
    if (this.state === "open") this.recordFailure(error);
  }

  /** Records that `error` is about to be thrown to the function, and returns it. */
  recordDelivery(error: unknown): unknown {
    (this.#deliveredErrors ??= []).push(error);
    return error;
  }

  runOperation(operation: Operation, parameters?: unknown[]): unknown {
    writeSharedRequest(operation, parameters);
    const record = this.recordSubmission(operation);
    const response = this.session.submitOperation(RUN_STATEMENT);
    if (!response) throw new Error("a statement of a synchronous body left the event loop");
    const status = response.readNumber();
    response.readNumber();
    if (status !== STATUS_OK) throw this.readStatementError(response);
    return this.readResult(operation, record, response);
  }

  runSavepoint<T>(body: () => T): T {
    const parent = this.#innermostScope;
    const scope = (this.#innermostScope = new Scope(this, parent));
    this.runOperation(getSavepointOperation("SAVEPOINT", scope.depth));
    try {
      const value = runInScope(scope, () => callSynchronously(body));
      if (this.#innermostScope !== scope) throw createTerminationError();
      this.runOperation(getSavepointOperation("RELEASE", scope.depth));
      this.#innermostScope = parent;
      return value;
    } catch (error) {
      scope.markRolledBack();
      try {
        this.runOperation(getSavepointOperation("ROLLBACK", scope.depth));
        this.#innermostScope = parent;
      } catch {
        // The savepoint's changes cannot be undone alone, so the whole call must fail.
        this.recordFailure(error);
      }
      throw error;
    }
  }
}

/** Throws unless the running code is a synchronous body of `session`. */
export function getSynchronousBody(session: Session, operation: string): SynchronousBody {
  const owner = getCurrentScope()?.owner;
  if (owner?.session !== session) {
    const message = `${operation} must be called inside a synchronous body of its database`;
    const error = new UsageError(message);
    for (const { scope } of getUnconfirmedOrigin() ?? [])
      if (scope.owner instanceof SynchronousBody && scope.owner.session === session)
        scope.owner.handleLateStatement(error);
    throw error;
  }
  if (owner instanceof SynchronousBody) return owner;
  throw new UsageError(
    `${operation} cannot be called in an asynchronous body; await the method of tx instead`,
  );
}
