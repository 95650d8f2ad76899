/**
 * A body that awaits each statement. Its statements run on the event loop if the database is local
 * and on library threads otherwise, and it cannot tell which, even if it forgets an `await`:
 *
 * 1. Statements run, and their promises settle, in the order of the calls.
 * 2. Only the `tx` of the innermost scope may run a statement or send. So each belongs to exactly
 *    the scope whose `tx` it names.
 * 3. A scope ends in a round of the scheduler in which its function has settled and no statement is
 *    pending. So a chain of statements that the function did not await is part of it.
 */

import { setImmediate } from "node:timers";
import { Body, Scope } from "./body.js";
import { PagegateError, UsageError } from "./errors.js";
import { RUN_STATEMENT } from "./native.js";
import type { Output } from "./outputs.js";
import { getSavepointOperation, type Operation, writeSharedRequest } from "./query.js";
import { Queue } from "./queue.js";
import { addRoundListener, enterSection, isTimeSliceOver, leaveSection } from "./scheduler.js";
import type { CallEntry, Session } from "./session.js";
import { Transaction, type TransactionBody, type TransactionScope } from "./transaction.js";
import type { SavepointResult } from "./types.js";
import { sharedWords, type WordBuffer } from "./words.js";

/** The number of statements after which a body checks whether to yield to the event loop. */
const TIME_CHECK_INTERVAL = 32;

const ignoreError = () => undefined;

/** A promise whose rejection is never unhandled, because the call reports that error too. */
class SilentPromise<T> {
  resolve!: (value: T) => void;
  reject!: (error: unknown) => void;
  readonly promise = new Promise<T>((resolve, reject) => {
    this.resolve = resolve;
    this.reject = reject;
  });

  constructor() {
    this.promise.catch(ignoreError);
  }
}

function rejectSilently(error: unknown): Promise<never> {
  const { promise, reject } = new SilentPromise<never>();
  reject(error);
  return promise;
}

/** A statement that is queued or in flight. */
interface PendingStatement {
  readonly result: SilentPromise<unknown>;
  readonly operation: Operation;
  readonly scope: Scope;
  /** Set while it is queued. */
  request: Int32Array | undefined;
}

/** What a `tx` stands for. */
class AsynchronousScope extends Scope implements TransactionScope {
  declare readonly parent: AsynchronousScope | undefined;
  hasSettled = false;
  hasEnded = false;
  /** The result of `trySavepoint`. */
  savepointResult: SilentPromise<SavepointResult<unknown>> | undefined;

  constructor(
    readonly body: AsynchronousBody,
    parent?: AsynchronousScope,
    outputCount?: number,
  ) {
    super(parent, outputCount);
  }

  get session(): Session {
    return this.body.session;
  }

  runOperation(operation: Operation, sqlArguments?: unknown[]): Promise<unknown> {
    const parameters = sqlArguments && operation.arrangeParameters(sqlArguments);
    return this.body.runOperation(this.body.checkScope(this), operation, parameters);
  }

  runSavepoint(body: TransactionBody<unknown>): Promise<SavepointResult<unknown>> {
    return this.body.runSavepoint(this.body.checkScope(this), body);
  }

  addOutput(output: Output): void {
    this.body.checkScope(this);
    this.body.pushOutput(output);
  }

  recordMisuse(error: unknown): boolean {
    return this.body.recordMisuse(this, error);
  }

  rejectStatement(error: unknown): Promise<never> {
    // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- it is rethrown
    return this.recordMisuse(error) ? rejectSilently(error) : Promise.reject(error);
  }
}

export class AsynchronousBody extends Body {
  protected readonly root: AsynchronousScope = new AsynchronousScope(this);
  #innermostScope = this.root;
  /** The savepoint whose function is on the stack. Any `tx` that this code uses stands for it. */
  #invokedScope: AsynchronousScope | undefined;
  #pendingStatements: Queue<PendingStatement> | undefined;
  #statementCount = 0;
  #isRoundRequested = false;
  /** Runs while the function awaits something other than a statement. */
  #timer: NodeJS.Timeout | undefined;
  /** Why the transaction ended before the function did. */
  #abortError: Error | undefined;

  constructor(
    session: Session,
    entry: CallEntry,
    private readonly body: TransactionBody<unknown>,
    private readonly timeoutMs: number,
  ) {
    super(session, entry, false);
  }

  protected callFunction(): void {
    this.#requestRound();
    this.#invokeScope(this.root, this.body);
  }

  #invokeScope(scope: AsynchronousScope, body: TransactionBody<unknown>): void {
    try {
      Promise.resolve(body(new Transaction(scope))).then(
        (value) => this.#handleSettlement(scope, false, value),
        (error: unknown) => this.#handleSettlement(scope, true, error),
      );
    } catch (error) {
      this.#handleSettlement(scope, true, error);
    }
  }

  #handleSettlement(scope: AsynchronousScope, hasThrown: boolean, result: unknown): void {
    if (this.state !== "open" || scope.hasEnded) return;
    scope.hasSettled = true;
    scope.hasThrown = hasThrown;
    scope.result = result;
    this.#requestRound();
    if (scope === this.#innermostScope) return;
    const error = new UsageError("a function ended before its savepoint; await trySavepoint()");
    this.#abandonSavepoints(scope, scope.recordError(error));
  }

  /** Ends the savepoints inside `scope`, which has failed and will be rolled back with them. */
  #abandonSavepoints(scope: AsynchronousScope, error: unknown): void {
    for (let inner; (inner = this.#innermostScope) !== scope && inner.parent;) {
      inner.hasEnded = true;
      inner.recordError(error);
      inner.savepointResult?.reject(error);
      this.#innermostScope = inner.parent;
    }
  }

  #requestRound(): void {
    if (this.#isRoundRequested) return;
    addRoundListener(this);
    this.#isRoundRequested = true;
  }

  handleRound(): void {
    this.#isRoundRequested = false;
    if (this.state !== "open" || this.#pendingStatements?.first) return;
    const scope = this.#innermostScope;
    if (!scope.hasSettled) {
      this.#timer = this.#timer?.refresh() ?? setTimeout(() => this.#expire(), this.timeoutMs);
    } else if (scope.parent) {
      this.#endSavepoint(scope, scope.parent);
    } else {
      if (this.#timer) clearTimeout(this.#timer);
      this.endTransaction();
    }
  }

  #expire(): void {
    if (this.#pendingStatements?.first || this.state !== "open") return;
    const error = new PagegateError(
      "BODY_TIMEOUT",
      `the body awaited something other than a statement for ${this.timeoutMs} ms, and was rolled ` +
        "back; it may be waiting for a call or a flush that is queued behind it",
    );
    this.root.hasThrown = true;
    this.root.result = error;
    this.handleAbort(error);
    this.endTransaction();
  }

  protected handleAbort(error: Error): void {
    this.#abortError = error;
    if (this.#timer) clearTimeout(this.#timer);
    for (let statement; (statement = this.#pendingStatements?.shift());)
      statement.result.reject(error);
    this.#abandonSavepoints(this.root, error);
  }

  /** Returns the scope to which a call through the `tx` of `scope` belongs, or throws. */
  checkScope(scope: AsynchronousScope): AsynchronousScope {
    if (this.state !== "open") throw this.#abortError ?? this.createEndError();
    if (scope.hasEnded)
      throw new UsageError("the savepoint of this tx has ended; is an await missing?");
    const effectiveScope = this.#invokedScope ?? scope;
    if (effectiveScope === this.#innermostScope) return effectiveScope;
    throw new UsageError(
      "tx was used beside an open savepoint; await trySavepoint(), and inside it use the tx " +
        "that its function receives",
    );
  }

  /** Fails the scope in which a method of `tx` has thrown. Returns whether a result reports that. */
  recordMisuse(scope: AsynchronousScope, error: unknown): boolean {
    if (this.state !== "open") return this.#abortError !== undefined || this.root.hasFailed;
    // A branch of a savepoint that was rolled back has no effect. One that was released is incomplete.
    if (!scope.hasEnded) (this.#invokedScope ?? scope).recordError(error);
    else if (!scope.hasFailed) this.root.recordError(error);
    return true;
  }

  /** Throws if a parameter is invalid. */
  runOperation(scope: Scope, operation: Operation, parameters?: unknown[]): Promise<unknown> {
    this.#requestRound();
    const isQueued = this.#pendingStatements?.first !== undefined;
    const abortError = isQueued ? undefined : scope.findAbortError();
    if (abortError) return rejectSilently(abortError);
    writeSharedRequest(operation, parameters);
    const depth = enterSection(this.session);
    const promise = this.#submitStatement(scope, operation, isQueued);
    leaveSection(depth);
    return promise;
  }

  #submitStatement(scope: Scope, operation: Operation, isQueued: boolean): Promise<unknown> {
    const yields =
      !isQueued && ++this.#statementCount % TIME_CHECK_INTERVAL === 0 && isTimeSliceOver();
    if (yields) setImmediate(() => this.#startQueuedStatements());
    if (isQueued || yields) return this.#queueStatement(scope, operation, sharedWords.copyWords());
    const response = this.session.submitOperation(RUN_STATEMENT);
    if (!response) return this.#queueStatement(scope, operation, undefined);
    const error = this.readStatementError(response);
    if (error) return rejectSilently(scope.recordError(error));
    return Promise.resolve(operation.readResult(response));
  }

  #queueStatement(scope: Scope, operation: Operation, request: Int32Array | undefined) {
    const result = new SilentPromise();
    (this.#pendingStatements ??= new Queue()).push({ result, operation, scope, request });
    return result.promise;
  }

  override handleResponse(response: WordBuffer): void {
    if (this.state !== "open") {
      super.handleResponse(response);
      return;
    }
    this.#completeFirstStatement(response);
    this.#startQueuedStatements();
  }

  #completeFirstStatement(response: WordBuffer): void {
    const { result, operation, scope } = this.#pendingStatements?.shift() as PendingStatement;
    const error = this.readStatementError(response);
    if (error) result.reject(scope.recordError(error));
    else result.resolve(operation.readResult(response));
  }

  #startQueuedStatements(): void {
    for (let statement; (statement = this.#pendingStatements?.first)?.request;) {
      const abortError = statement.scope.findAbortError();
      if (abortError) {
        this.#pendingStatements?.shift()?.result.reject(abortError);
        continue;
      }
      sharedWords.clear().writeWords(statement.request);
      statement.request = undefined;
      const response = this.session.submitOperation(RUN_STATEMENT);
      if (response) this.#completeFirstStatement(response);
    }
    this.#requestRound();
  }

  runSavepoint(
    parent: AsynchronousScope,
    body: TransactionBody<unknown>,
  ): Promise<SavepointResult<unknown>> {
    const scope = new AsynchronousScope(this, parent, this.outputCount);
    const { promise } = (scope.savepointResult = new SilentPromise());
    const depth = enterSection(this.session);
    void this.runOperation(parent, getSavepointOperation("SAVEPOINT", scope.depth));
    const outerScope = this.#invokedScope;
    this.#innermostScope = this.#invokedScope = scope;
    this.#invokeScope(scope, body);
    this.#invokedScope = outerScope;
    leaveSection(depth);
    return promise;
  }

  #endSavepoint(scope: AsynchronousScope, parent: AsynchronousScope): void {
    scope.hasEnded = true;
    this.#innermostScope = parent;
    const { hasFailed, savepointResult } = scope;
    const wasParentIntact = !parent.findAbortError();
    if (hasFailed) this.withdrawOutputs(scope);
    const operation = getSavepointOperation(hasFailed ? "ROLLBACK" : "RELEASE", scope.depth);
    this.runOperation(parent, operation).then(
      () => savepointResult?.resolve(scope.toResult()),
      (error: unknown) => {
        if (hasFailed && wasParentIntact && this.state === "open") scope.failTransaction(this.root);
        savepointResult?.reject(this.#abortError ?? parent.findAbortError() ?? error);
      },
    );
  }
}
