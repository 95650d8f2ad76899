/**
 * A body that awaits each statement. Its statements run on the event loop if the database is local
 * and on library threads otherwise, and it cannot tell which, even if it forgets an `await`:
 *
 * 1. Statements run, and their promises settle, in the order of the calls.
 * 2. The transaction ends in a round of the scheduler in which the function has settled and no
 *    statement is pending. So a chain of statements that the function did not await is part of it.
 * 3. A failure is delivered in a round. If the function has settled by then, or `StatementFailure`
 *    finds no evidence that it handled the failure, the transaction is rolled back with it.
 *    So it is if the failure becomes an unhandled rejection. Node.js reports those after the last
 *    round, so a body that has received a failure commits in the next phase of the event loop.
 */

import { setImmediate } from "node:timers";
import { Body } from "./body.js";
import { createTerminationError, PagegateError, UsageError } from "./errors.js";
import { RUN_STATEMENT, STATUS_OK } from "./native.js";
import { PromiseGraph } from "./promise-graph.js";
import { getSavepointOperation, type Operation, writeSharedRequest } from "./query.js";
import { Queue } from "./queue.js";
import { addChangedBody, isTimeSliceOver } from "./scheduler.js";
import {
  getCurrentScope,
  getPromiseNode,
  getPromiseScope,
  resolveWithoutScope,
  runInScope,
  Scope,
} from "./scope.js";
import type { Session } from "./session.js";
import type { SavepointOperation } from "./sql-savepoints.js";
import { StatementFailure } from "./statement-failure.js";
import { TrackedPromise } from "./tracked-promise.js";
import { Transaction, type TransactionBody } from "./transaction.js";
import { addRejectionObserver, removeRejectionObserver } from "./unhandled-rejections.js";
import { sharedWords, type WordBuffer } from "./words.js";

/** The number of statements after which a body checks whether to yield to the event loop. */
const TIME_CHECK_INTERVAL = 32;

/** A statement whose promise has not settled. It is queued, in flight or failed. */
interface PendingStatement {
  readonly promise: TrackedPromise;
  readonly operation: Operation | undefined;
  readonly record: SavepointOperation | undefined;
  /** Set while it is queued. */
  request: Uint8Array | undefined;
  error: unknown;
  readonly scope: Scope;
  /** Whether the function continued while this statement or an earlier one was in flight. */
  isAbandoned: boolean;
}

export class AsynchronousBody extends Body {
  graph: PromiseGraph | undefined;
  #innermostScope = this.scope;
  #hasUsedSavepoint = false;
  #pendingStatements: Queue<PendingStatement> | undefined;
  #failures: StatementFailure[] | undefined;
  /** The value of `graph.promiseCount` when the function began to wait for a library thread. */
  #waitingPromiseCount: number | undefined;
  /** Whether Node.js may have yet to report a delivered failure as unhandled. */
  #hasUnreportedFailure = false;
  #statementCount = 0;
  /** Whether `runOperation` is on the stack, or was interrupted, so that a response may have no owner. */
  #isSubmitting = false;
  #isRoundRequested = false;
  /** Runs while the function awaits something other than a statement. */
  #timer: NodeJS.Timeout | undefined;
  /** Why the transaction ended before the function did. */
  #abortError: Error | undefined;

  constructor(
    session: Session,
    private readonly body: TransactionBody<unknown>,
    isRequired: boolean,
    private readonly timeoutMs: number,
  ) {
    super(session, "asynchronous", isRequired);
  }

  callFunction(): void {
    const graph = (this.graph = new PromiseGraph());
    try {
      const { body } = this;
      const promise = Promise.resolve(body(new Transaction(this, this.scope)));
      graph.root = getPromiseNode(promise);
      void runInScope(undefined, () =>
        promise.then(
          (value) => this.#handleSettlement(false, value),
          (error: unknown) => this.#handleSettlement(true, error),
        ),
      );
    } catch (error) {
      this.#handleSettlement(true, error);
    }
  }

  #handleSettlement(hasFailed: boolean, result: unknown): void {
    this.hasSettled = true;
    if (this.state !== "open") return;
    if (hasFailed) this.recordFailure(result);
    else this.recordValue(result);
    this.#requestRound();
  }

  protected handleReturn(): void {
    this.#requestRound();
  }

  #requestRound(): void {
    if (this.#isRoundRequested) return;
    addChangedBody(this);
    this.#isRoundRequested = true;
  }

  handleRound(): void {
    this.#isRoundRequested = false;
    if (this.state !== "open") return;
    this.graph?.handleRound();
    const statement = this.#pendingStatements?.first;
    if (this.#isSubmitting) {
      this.abandon();
    } else if (statement) {
      if (statement.error === undefined) {
        this.#waitingPromiseCount ??= this.graph?.promiseCount;
        return;
      }
      this.#pendingStatements?.shift();
      this.#deliverFailure(
        statement.promise,
        statement.error,
        statement.scope,
        statement.isAbandoned,
      );
      this.#startQueuedStatements();
    } else if (this.hasSettled && (this.hasFailed || !this.#hasUnreportedFailure)) {
      this.#finishTransaction();
    } else if (this.hasSettled) {
      setImmediate(() => {
        this.#hasUnreportedFailure = false;
        for (const failure of this.#failures ?? []) failure.checkReceivers();
        this.#requestRound();
      });
    } else {
      this.#timer = this.#timer?.refresh() ?? setTimeout(() => this.#expire(), this.timeoutMs);
    }
  }

  #deliverFailure(
    promise: TrackedPromise,
    error: unknown,
    scope: Scope,
    isAbandoned: boolean,
  ): void {
    if (this.hasSettled && this.state === "open" && !scope.isRolledBack) this.recordFailure(error);
    promise.rejectSilently(error);
    if (this.state !== "open") return;
    this.graph?.startTracing();
    (this.#failures ??= []).push(new StatementFailure(error, promise, scope, isAbandoned));
    this.#hasUnreportedFailure = true;
    addRejectionObserver(this);
  }

  hasDeliveredError(isReason: (error: unknown) => boolean): boolean {
    return this.#failures?.some((failure) => isReason(failure.error)) ?? false;
  }

  hasCreatedPromise(promise: object): boolean {
    return getPromiseScope(promise)?.owner === this;
  }

  handleUnhandledRejection(error: unknown, isReason: (error: unknown) => boolean): void {
    const failure = this.#failures?.find((failure) => isReason(failure.error));
    this.recordFailure(failure ? failure.error : error);
  }

  #stopObserving(): void {
    this.graph?.close();
    this.graph = undefined;
    if (this.#timer) clearTimeout(this.#timer);
    if (!this.#failures) return;
    removeRejectionObserver(this);
    for (const failure of this.#failures.splice(0).reverse()) failure.stopObserving();
  }

  #finishTransaction(): void {
    let isComplete: boolean | undefined;
    const isGraphComplete = () => (isComplete ??= this.graph?.isComplete() ?? false);
    const unhandled =
      !this.hasFailed && this.#failures?.find((it) => !it.isHandled(this.graph, isGraphComplete));
    if (unhandled) this.recordFailure(unhandled.describeUnhandled());
    if (this.#innermostScope !== this.scope)
      this.recordFailure(new UsageError("the body ended before its savepoint; await savepoint()"));
    this.#stopObserving();
    this.endTransaction();
  }

  #expire(): void {
    if (this.#pendingStatements?.first || this.state !== "open") return;
    this.#abortError = new PagegateError(
      "BODY_TIMEOUT",
      `the body awaited something other than a statement for ${this.timeoutMs} ms, and was ` +
        "rolled back; it may be waiting for a call that is queued behind it",
    );
    this.recordFailure(this.#abortError);
    this.#stopObserving();
    this.endTransaction();
  }

  protected override handleAbort(error: Error): void {
    this.#abortError = error;
    this.#stopObserving();
    for (let statement; (statement = this.#pendingStatements?.shift());)
      statement.promise.rejectSilently(error);
  }

  /** Throws unless a call through the `tx` of `scope` would belong to the innermost savepoint. */
  checkScope(scope: Scope, isRollback = false): void {
    if (this.state !== "open")
      throw (
        this.#abortError ?? new UsageError("the body of this tx has ended; is an await missing?")
      );
    if (!this.#hasUsedSavepoint) return;
    const current = getCurrentScope();
    const effective = current?.owner === this && current.depth > scope.depth ? current : scope;
    // A branch of a failed savepoint would otherwise write behind its rollback.
    if (effective === this.#innermostScope && (isRollback || !effective.isRolledBack)) return;
    throw new UsageError(
      "a statement ran beside a savepoint, or after its own; await each in turn",
    );
  }

  /** Returns the promise of a statement that could not be submitted through the `tx` of `scope`. */
  failStatement(error: unknown, scope: Scope): Promise<unknown> {
    if (this.state !== "open") {
      // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- it is rethrown
      const promise = Promise.reject(error);
      // The call has reported that error, and a statement need not be awaited.
      if (error === this.#abortError) promise.catch(() => undefined);
      return promise;
    }
    this.#requestRound();
    const reason = error ?? new UsageError("a parameter's getter threw undefined");
    // The rollback of a savepoint must not discard the failure of a statement beside it.
    const current = getCurrentScope();
    const callerScope = current?.owner === this ? current : scope;
    return this.#addPendingStatement(undefined, undefined, undefined, reason, callerScope);
  }

  #addPendingStatement(
    operation: Operation | undefined,
    record: SavepointOperation | undefined,
    request: Uint8Array | undefined,
    error: unknown,
    scope = this.#innermostScope,
  ): Promise<unknown> {
    const promise = TrackedPromise.create();
    const statement = { promise, operation, record, request, error, scope, isAbandoned: false };
    (this.#pendingStatements ??= new Queue()).push(statement);
    return promise;
  }

  /** The caller has checked the scope. Throws if a parameter is invalid. */
  runOperation(operation: Operation, parameters?: unknown[]): Promise<unknown> {
    if (this.#isSubmitting) throw createTerminationError();
    writeSharedRequest(operation, parameters);
    this.#requestRound();
    this.#isSubmitting = true;
    const record = this.recordSubmission(operation);
    const promise = this.#submitStatement(operation, record);
    this.#isSubmitting = false;
    return promise;
  }

  #submitStatement(operation: Operation, record: SavepointOperation | undefined): Promise<unknown> {
    const isQueued = this.#pendingStatements?.first !== undefined;
    const yields =
      !isQueued && ++this.#statementCount % TIME_CHECK_INTERVAL === 0 && isTimeSliceOver();
    if (yields) setImmediate(() => this.#startQueuedStatements());
    if (isQueued || yields)
      return this.#addPendingStatement(operation, record, sharedWords.copyWords(), undefined);
    const response = this.session.submitOperation(RUN_STATEMENT);
    const error = response && this.#readStatus(response);
    if (!response || error) return this.#addPendingStatement(operation, record, undefined, error);
    return resolveWithoutScope(this.readResult(operation, record, response));
  }

  #readStatus(response: WordBuffer): Error | undefined {
    const status = response.readNumber();
    response.readNumber();
    return status === STATUS_OK ? undefined : this.readStatementError(response);
  }

  override handleResponse(response: WordBuffer): void {
    if (this.state !== "open") {
      super.handleResponse(response);
      return;
    }
    if ((this.#waitingPromiseCount ?? Infinity) < (this.graph?.promiseCount ?? 0))
      for (const statement of this.#pendingStatements ?? []) statement.isAbandoned = true;
    this.#completeFirstStatement(response);
    this.#startQueuedStatements();
  }

  #completeFirstStatement(response: WordBuffer): void {
    const statement = this.#pendingStatements?.first;
    if (!statement) return;
    statement.error = this.#readStatus(response);
    if (statement.error) return;
    this.#pendingStatements?.shift();
    statement.promise.resolve(
      statement.operation && this.readResult(statement.operation, statement.record, response),
    );
  }

  #startQueuedStatements(): void {
    this.#waitingPromiseCount = undefined;
    for (let statement; (statement = this.#pendingStatements?.first)?.request;) {
      sharedWords.clear().writeWords(statement.request);
      statement.request = undefined;
      const response = this.session.submitOperation(RUN_STATEMENT);
      if (response) this.#completeFirstStatement(response);
    }
    this.#requestRound();
  }

  /** The caller has checked the scope. */
  runSavepoint(body: TransactionBody<unknown>): Promise<unknown> {
    const promise = TrackedPromise.create();
    const parent = this.#innermostScope;
    const scope = (this.#innermostScope = new Scope(this, parent));
    this.#hasUsedSavepoint = true;
    void this.#runInSavepoint(scope, body).then(
      (value) => {
        this.#leaveScope(scope);
        promise.resolve(value);
      },
      (error: unknown) => {
        this.#leaveScope(scope);
        // A timeout may have expired while the savepoint's function awaited.
        this.#deliverFailure(promise, error, parent, getPromiseScope(promise) !== undefined);
      },
    );
    return promise;
  }

  #leaveScope(scope: Scope): void {
    if (this.#innermostScope === scope) this.#innermostScope = scope.parent ?? this.scope;
    this.#requestRound();
  }

  async #runInSavepoint(scope: Scope, body: TransactionBody<unknown>): Promise<unknown> {
    const runOwnOperation = (verb: Parameters<typeof getSavepointOperation>[0]) => {
      this.checkScope(scope, verb === "ROLLBACK");
      return this.runOperation(getSavepointOperation(verb, scope.depth));
    };
    await runOwnOperation("SAVEPOINT");
    try {
      const value = await runInScope(scope, () => body(new Transaction(this, scope)));
      await runOwnOperation("RELEASE");
      return value;
    } catch (error) {
      scope.markRolledBack();
      try {
        await runOwnOperation("ROLLBACK");
      } catch {
        // The savepoint's changes cannot be undone alone, so the whole call must fail.
        if (this.state === "open") this.recordFailure(error);
      }
      throw error;
    }
  }
}
