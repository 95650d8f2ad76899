/**
 * A body that runs to its end on the event loop, once every page of its database is local.
 *
 * An async function that the body calls turns a statement's error into a rejection. Node.js reports
 * an unhandled one after the microtasks, so a body that has created a promise commits in the next
 * phase of the event loop. It is rolled back if one of its errors was reported by then, or if such a
 * function has tried to run a further statement.
 */

import { setImmediate } from "node:timers";
import { Body } from "./body.js";
import { clearCallbackOrigin, getUnconfirmedOrigin } from "./callback-origin.js";
import { UsageError } from "./errors.js";
import { RUN_STATEMENT, STATUS_OK } from "./native.js";
import {
  BEGIN_SAVEPOINT,
  type Operation,
  RELEASE_SAVEPOINT,
  ROLL_BACK_SAVEPOINT,
  writeSharedRequest,
} from "./query.js";
import { getCurrentScope, runInScope, Scope } from "./scope.js";
import type { Session } from "./session.js";
import { addRejectionObserver, removeRejectionObserver } from "./unhandled-rejections.js";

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

  constructor(
    session: Session,
    private readonly body: () => unknown,
    isRequired: boolean,
  ) {
    super(session, "synchronous", isRequired);
  }

  callFunction(): void {
    try {
      this.recordValue(callSynchronously(this.body));
    } catch (error) {
      this.recordFailure(error);
    }
    this.hasSettled = true;
  }

  protected handleReturn(): void {
    if (this.hasFailed || this.promiseCount === 0) {
      this.#deliveredErrors = undefined;
      this.endTransaction();
      return;
    }
    addRejectionObserver(this);
    setImmediate(() => {
      clearCallbackOrigin();
      removeRejectionObserver(this);
      this.#deliveredErrors = undefined;
      if (this.state === "open") this.endTransaction();
    });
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
    const response = this.session.submitOperation(RUN_STATEMENT);
    if (!response) throw new Error("a statement of a synchronous body left the event loop");
    const status = response.readNumber();
    response.readNumber();
    if (status !== STATUS_OK) throw this.readStatementError(response);
    return operation.readResult(response);
  }

  runSavepoint<T>(body: () => T): T {
    const scope = new Scope(this, getCurrentScope());
    this.runOperation(BEGIN_SAVEPOINT);
    try {
      const value = runInScope(scope, () => callSynchronously(body));
      this.runOperation(RELEASE_SAVEPOINT);
      return value;
    } catch (error) {
      scope.markRolledBack();
      try {
        this.runOperation(ROLL_BACK_SAVEPOINT);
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
    const [error, origin] = [new UsageError(message), getUnconfirmedOrigin()?.owner];
    if (origin instanceof SynchronousBody && origin.session === session)
      origin.handleLateStatement(error);
    throw error;
  }
  if (owner instanceof SynchronousBody) return owner;
  throw new UsageError(
    `${operation} cannot be called in an asynchronous body; await the method of tx instead`,
  );
}
