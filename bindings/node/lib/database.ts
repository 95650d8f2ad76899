import { EventEmitter } from "node:events";
import { AsynchronousBody } from "./asynchronous-body.js";
import { Batch, type BatchEntry, writeBatchRequest } from "./batch.js";
import { Call } from "./call.js";
import { findDeadlock, recordOutgoingCall } from "./deadlocks.js";
import {
  awaitNative,
  checkOptions,
  checkFunction,
  checkInteger,
  MAX_TIMEOUT_MS,
  StoppedError,
  translateError,
  UsageError,
} from "./errors.js";
import { RUN_AUTOCOMMIT, RUN_BATCH } from "./native.js";
import { type GateSocket, OutputGate, type OutputGateOptions } from "./output-gate.js";
import { MODE_ALL, type Operation, Script, writeSharedRequest } from "./query.js";
import { getCurrentScope, type ScopeOwner } from "./scope.js";
import type { Session, Task } from "./session.js";
import { Statement } from "./statement.js";
import { getSynchronousBody, SynchronousBody as SynchronousTask } from "./synchronous-body.js";
import { Ticket } from "./ticket.js";
import type { TransactionBody } from "./transaction.js";
import type { Outcome, QueryResult, SqlArgument, SqlRow } from "./types.js";

/** Rejects an async function at compile time. */
export type SynchronousBody<T> = () => T extends PromiseLike<unknown> ? never : T;

export interface CallOptions {
  /**
   * Whether the generation stops unless this call commits. Set it if the program's memory already
   * holds the change, so that no later call becomes durable without this one.
   */
  required?: boolean;
}

export interface TransactionOptions extends CallOptions {
  /**
   * How long an asynchronous body may await anything but a statement before it is rolled back.
   * Default: the host's `durability_timeout`.
   */
  idleTimeoutMs?: number;
}

type CallTask = Task & { readonly call: Call<unknown> };

/** A bound function has the prototype of its target, so the tag also covers a bound async one. */
function isAsynchronous(body: TransactionBody<unknown>): boolean {
  return body.length > 0 || Symbol.toStringTag in body;
}

/**
 * One generation of a database: its only writer until it stops. It emits `stop` once, when it is
 * fenced, times out or is closed. It stays open, and in memory, until then.
 */
export class Database extends EventEmitter<{ stop: [error: StoppedError] }> {
  readonly #session: Session;
  #closing: Promise<void> | undefined;
  /** Whether the application has called `close()`, which reports a loss to it. */
  #isCloseRequested = false;
  /** The drains that are waiting for this database, and will report a loss. */
  #drainCount = 0;
  #hasDiscardedCall = false;

  /** @internal `recordUnnoticedLoss` is called if a commit or a call is lost and nothing is told. */
  constructor(session: Session, recordUnnoticedLoss: () => void) {
    super();
    this.#session = session;
    session.stopListeners.add((error) => {
      const isUnnoticed =
        !this.#isCloseRequested && this.#drainCount === 0 && this.listenerCount("stop") === 0;
      if (isUnnoticed && this.committed > this.flushed) {
        recordUnnoticedLoss();
        this.#warnOfLoss(error);
      } else if (isUnnoticed) {
        for (const calls of [session.unhandledCalls, session.stoppedCalls])
          calls?.runWhenDecided(() => {
            if (calls.hasUnhandledCall(calls.reportedCount, Infinity)) recordUnnoticedLoss();
          });
      }
      // On its own tick, an exception from a listener does not affect other databases.
      process.nextTick(() => this.emit("stop", error));
    });
    session.pollStop();
  }

  get name(): string {
    return this.#session.name;
  }

  get generation(): string {
    return this.#session.native.getGeneration();
  }

  /**
   * Identifies the database's history. It changes when the name is deleted and created again, or an
   * operator accepts a loss. Sequence numbers are comparable only within one timeline.
   */
  getTimeline(): string {
    return this.#session.native.getTimeline();
  }

  /** The number of local commits, counted over all generations. */
  get committed(): number {
    return this.#session.committed;
  }

  /** How many of `committed` are known to be durable. */
  get flushed(): number {
    return this.#session.flushed;
  }

  /** Why the generation stopped, or `undefined` while it runs. */
  get stopError(): StoppedError | undefined {
    return this.#session.stopError;
  }

  /** @internal Set once `close()` or a drain has begun. */
  get closing(): Promise<void> | undefined {
    return this.#closing;
  }

  /** @internal Closes the database for a drain, which later calls `endDrain`. */
  beginDrain(): Promise<void> {
    this.#drainCount++;
    return (this.#closing ??= this.#flushAndClose());
  }

  /** @internal Returns whether a call that was made so far is queued, unflushed or lost. */
  endDrain(): boolean {
    const session = this.#session;
    this.#drainCount--;
    const flushed = session.stopError ? session.flushed : session.native.getFlushed();
    const { unhandledCalls } = session;
    const hasLostCall =
      session.hasInterruptedCall ||
      this.#hasDiscardedCall ||
      unhandledCalls.hasUnobservedFailure(unhandledCalls.reportedCount, Infinity, false);
    return session.hasCalls || hasLostCall || flushed < session.committed;
  }

  prepare<Row = SqlRow>(sql: string): Statement<Row> {
    return new Statement(this.#session, sql);
  }

  /**
   * Runs `body` in a transaction, at most once. Calls run in the order in which they are made.
   *
   * If `body` throws, the transaction is rolled back, and the call rejects with that error once
   * everything that `body` could have read is durable. A function that is not `async` and has no
   * parameter runs as in `synchronousTransaction`.
   */
  transaction<T>(body: TransactionBody<T>, options?: TransactionOptions): Call<T> {
    return this.#startCall("transaction()", options, (isRequired) => {
      const session = this.#session;
      if (!isAsynchronous(checkFunction("body", body)))
        return new SynchronousTask(session, body as () => unknown, isRequired);
      const timeoutMs = options?.idleTimeoutMs ?? session.durabilityTimeoutMs;
      checkInteger("idleTimeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS);
      return new AsynchronousBody(session, body, isRequired, timeoutMs);
    });
  }

  /**
   * As `transaction`, for a body that calls the methods of `Statement`, `exec` and `savepoint`. It
   * first waits until every page of the database is on this host, and rejects if they do not fit.
   */
  synchronousTransaction<T>(body: SynchronousBody<T>, options?: CallOptions): Call<T> {
    return this.#startCall("synchronousTransaction()", options, (isRequired) => {
      return new SynchronousTask(this.#session, checkFunction("body", body), isRequired);
    });
  }

  /** Runs `entries` in one transaction on a library thread. It costs the event loop least. */
  batch(entries: readonly BatchEntry[], options?: CallOptions): Call<QueryResult[]> {
    return this.#startCall(
      "batch()",
      options,
      (isRequired) =>
        new Batch(this.#session, writeBatchRequest(this.#session, entries), RUN_BATCH, isRequired),
    );
  }

  /** Runs one statement outside a transaction, as `VACUUM` and some pragmas require. */
  execute<Row = SqlRow>(sql: Statement<Row> | string, ...parameters: SqlArgument[]): Call<Row[]> {
    return this.#startCall("execute()", undefined, () => {
      const query = Statement.getQuery(this.#session, sql, MODE_ALL);
      return this.#createAutocommit(query, query.text.arrangeParameters(parameters));
    });
  }

  /**
   * Runs a script that may have its own `BEGIN`, `COMMIT` and pragmas, such as a migration. Either
   * all of its transactions are applied or none.
   */
  executeScript(sql: string, ...extraArguments: never[]): Call<void> {
    return this.#startCall("executeScript()", undefined, () =>
      this.#createAutocommit(new Script(sql, extraArguments)),
    );
  }

  /** Inside a synchronous body: runs any number of statements that have no parameters. */
  exec(sql: string, ...extraArguments: never[]): void {
    const owner = getSynchronousBody(this.#session, "exec()");
    try {
      owner.runOperation(new Script(sql, extraArguments));
    } catch (error) {
      throw owner.recordDelivery(error);
    }
  }

  /** Inside a synchronous body: runs `body`, and undoes only its statements and messages if it throws. */
  savepoint<T>(body: SynchronousBody<T>): T {
    const owner = getSynchronousBody(this.#session, "savepoint()");
    try {
      return owner.runSavepoint<T>(checkFunction("body", body));
    } catch (error) {
      throw owner.recordDelivery(error);
    }
  }

  #createAutocommit(operation: Operation, parameters?: unknown[]): Batch {
    writeSharedRequest(operation, parameters);
    return new Batch(this.#session, operation, RUN_AUTOCOMMIT, false);
  }

  /** Queues the task of `createTask`, or refuses the call if that throws or the queue is full. */
  #startCall<T>(
    operation: string,
    options: CallOptions | undefined,
    createTask: (isRequired: boolean) => CallTask,
  ): Call<T> {
    const session = this.#session;
    const isRequired = Boolean(options?.required);
    const caller = getCurrentScope()?.owner;
    const nestingError = caller && this.#findNestingError(caller, operation);
    let task;
    try {
      const refusal =
        nestingError ?? (caller && findDeadlock(caller, session)) ?? session.getRefusal();
      if (refusal) throw refusal;
      if (options !== undefined) checkOptions(options, ["required", "idleTimeoutMs"]);
      task = createTask(isRequired);
    } catch (error) {
      if (isRequired) session.stopForRefusal(error);
      if (nestingError) throw nestingError;
      const call = new Call<T>(session, false);
      call.reject(error);
      return call;
    }
    if (caller) recordOutgoingCall(caller, session, task.call);
    session.enqueueTask(task);
    return task.call as Call<T>;
  }

  #findNestingError(owner: ScopeOwner, operation: string): UsageError | undefined {
    if (owner.session === this.#session) {
      const reason = "it would wait for that body; use savepoint() for a nested transaction";
      return new UsageError(
        `${operation} cannot be called inside a body of its database: ${reason}`,
      );
    }
    if (!owner.isSynchronous) return undefined;
    return new UsageError(`${operation} cannot be called inside a synchronous body`);
  }

  /** Throws if a wait for the calls made so far would wait for the calling body. */
  #admitBarrier(operation: string): void {
    const caller = getCurrentScope()?.owner;
    if (!caller) return;
    const session = this.#session;
    const error = this.#findNestingError(caller, operation) ?? findDeadlock(caller, session);
    if (error) throw error;
    const barrier = { hasEnded: false };
    recordOutgoingCall(caller, session, barrier);
    session.runAfterCalls(() => (barrier.hasEnded = true));
  }

  /**
   * Returns a ticket for the commits of every call made so far, including those that are queued.
   * After a stop it fails, even if all were durable. It fails with `DISCARDED_CALL` if one of them
   * was rejected, nothing handled that, and no earlier ticket has reported it.
   */
  ticket(): Ticket {
    this.#admitBarrier("ticket()");
    const session = this.#session;
    const ticket = new Ticket(session, true);
    session.runAfterCalls((isInterrupted) => {
      let stopError = session.getStopError();
      if (isInterrupted)
        stopError ??=
          session.closingError ??
          new StoppedError("STOPPED_INTERNAL_FAILURE", "an earlier call was not applied");
      ticket.assignSequence(session.committed, stopError, !isInterrupted);
    });
    return ticket;
  }

  /** Wraps an open WebSocket. From then on, send only through the gate. */
  gate(socket: GateSocket, options: OutputGateOptions = {}): OutputGate {
    return new OutputGate(this.#session, socket, options);
  }

  /** Returns what became of a ticket, or of the call of an error, of this or an earlier generation. */
  getOutcome(ticket: Ticket | StoppedError | string): Outcome {
    if (this.stopError) throw this.stopError;
    const id = ticket instanceof StoppedError ? ticket.ticketId : String(ticket);
    if (id === undefined) throw new UsageError("the error is not that of a call or a ticket");
    try {
      return this.#session.native.getOutcome(id);
    } catch (error) {
      throw translateError(error);
    }
  }

  /** Confirms, in one round trip, that no later generation had opened when the call began. */
  async confirmOwnership(): Promise<void> {
    if (this.stopError) throw this.stopError;
    await awaitNative(() => this.#session.native.confirmOwnership());
  }

  /**
   * Finishes the calls made so far, waits until every commit is durable, and stops the generation.
   * Rejects with `StoppedError` if it stopped for another reason, and with `DISCARDED_CALL` as
   * `ticket` does.
   */
  close(): Promise<void> {
    this.#admitBarrier("close()");
    this.#isCloseRequested = true;
    return (this.#closing ??= this.#flushAndClose());
  }

  async #flushAndClose(): Promise<void> {
    const session = this.#session;
    const { unhandledCalls } = session;
    const { reportedCount } = unhandledCalls;
    session.closingError ??= new StoppedError("STOPPED_CLOSED", "the database was closed");
    await new Promise((resolve) => session.runAfterCalls(resolve));
    if (this.stopError) throw this.stopError;
    try {
      await awaitNative(() => session.native.close());
    } finally {
      session.pollStop();
    }
    await new Promise<void>((resolve) => unhandledCalls.runWhenDecided(resolve));
    const error = unhandledCalls.takeError(reportedCount, Infinity);
    this.#hasDiscardedCall = error !== undefined;
    if (error) throw error;
  }

  #warnOfLoss(error: StoppedError): void {
    const [count, name] = [this.committed - this.flushed, JSON.stringify(this.name)];
    const message = `${count} commit(s) of database ${name} may be lost: ${error.message}`;
    process.emitWarning(message, { type: "PagegateWarning", code: error.code });
  }
}
