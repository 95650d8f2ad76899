/** A body that runs to its end on the event loop, once every page of its database is local. */

import { Body } from "./body.js";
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
    this.endTransaction();
  }

  runOperation(operation: Operation, parameters?: unknown[]): unknown {
    writeSharedRequest(operation, parameters);
    const response = this.session.submitOperation(RUN_STATEMENT, this);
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
  if (owner?.session !== session)
    throw new UsageError(`${operation} must be called inside a synchronous body of its database`);
  if (owner instanceof SynchronousBody) return owner;
  throw new UsageError(
    `${operation} cannot be called in an asynchronous body; await the method of tx instead`,
  );
}
