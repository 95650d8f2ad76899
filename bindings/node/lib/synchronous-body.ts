/** A body that runs to its end on the event loop, once every page of its database is local. */

import { callSynchronously } from "./arguments.js";
import { Body, Scope } from "./body.js";
import { PagegateError } from "./errors.js";
import { RUN_STATEMENT } from "./native.js";
import type { Output } from "./outputs.js";
import { getSavepointOperation, type Operation, writeSharedRequest } from "./query.js";
import { enterSection, leaveSection } from "./scheduler.js";
import type { CallEntry, Session } from "./session.js";
import { SynchronousTransaction, type TransactionScope } from "./transaction.js";
import type { SavepointResult } from "./types.js";

type BodyFunction = (tx: SynchronousTransaction) => unknown;

const PROMISE_ADVICE = "for an asynchronous body, write db.transaction(async (tx) => ...)";

/** No other code runs beside it, so its one `tx` always stands for the innermost scope. */
export class SynchronousBody extends Body implements TransactionScope {
  protected readonly root = new Scope();
  #innermostScope = this.root;
  #hasReturned = false;
  readonly #tx = new SynchronousTransaction(this);

  constructor(
    session: Session,
    entry: CallEntry,
    private readonly body: BodyFunction,
  ) {
    super(session, entry, true);
  }

  get synchronous(): this {
    return this;
  }

  protected callFunction(): void {
    this.#invokeScope(this.root, this.body);
    this.#hasReturned = true;
  }

  #invokeScope(scope: Scope, body: BodyFunction): void {
    try {
      scope.result = callSynchronously("the body", () => body(this.#tx), PROMISE_ADVICE);
    } catch (error) {
      scope.hasThrown = true;
      scope.result = error;
    }
    if (this.#innermostScope === scope) return;
    scope.hasThrown = true;
    scope.result = new PagegateError("INTERRUPTED", "a vm timeout interrupted a savepoint");
    this.#innermostScope = scope;
  }

  protected handleAbort(): void {
    this.#hasReturned = true;
  }

  #checkOpen(): void {
    if (this.#hasReturned) throw this.createEndError();
  }

  recordMisuse(error: unknown): void {
    if (!this.#hasReturned) this.#innermostScope.recordError(error);
  }

  rejectStatement(error: unknown): never {
    this.recordMisuse(error);
    throw error;
  }

  runOperation(operation: Operation, sqlArguments?: unknown[]): unknown {
    const parameters = sqlArguments && operation.arrangeParameters(sqlArguments);
    this.#checkOpen();
    const scope = this.#innermostScope;
    const abortError = scope.findAbortError();
    if (abortError) throw abortError;
    writeSharedRequest(operation, parameters);
    const depth = enterSection(this.session);
    const response = this.session.submitOperation(RUN_STATEMENT);
    if (!response) throw new Error("a statement of a synchronous body left the event loop");
    const error = this.readStatementError(response);
    const result = error ? scope.recordError(error) : operation.readResult(response);
    leaveSection(depth);
    if (error) throw error;
    return result;
  }

  addOutput(output: Output): void {
    this.#checkOpen();
    this.pushOutput(output);
  }

  runSavepoint(body: BodyFunction): SavepointResult<unknown> {
    const parent = this.#innermostScope;
    const scope = new Scope(parent, this.outputCount);
    this.runOperation(getSavepointOperation("SAVEPOINT", scope.depth));
    this.#innermostScope = scope;
    this.#invokeScope(scope, body);
    const { hasFailed } = scope;
    if (hasFailed) this.withdrawOutputs(scope);
    const wasParentIntact = !parent.findAbortError();
    const depth = enterSection(this.session);
    this.#innermostScope = parent;
    try {
      this.runOperation(getSavepointOperation(hasFailed ? "ROLLBACK" : "RELEASE", scope.depth));
    } catch (error) {
      if (hasFailed && wasParentIntact) scope.failTransaction(this.root);
      leaveSection(depth);
      throw parent.findAbortError() ?? error;
    }
    leaveSection(depth);
    return scope.toResult();
  }
}
