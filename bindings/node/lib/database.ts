import { EventEmitter } from "node:events";
import { isUint8Array } from "node:util/types";
import {
  checkArgumentCount,
  checkBoolean,
  checkFunction,
  checkInteger,
  checkOptions,
  getFunctionKind,
  MAX_TIMEOUT_MS,
} from "./arguments.js";
import { AsynchronousBody } from "./asynchronous-body.js";
import { isCalledByHook } from "./barriers.js";
import { type BatchEntry, writeBatchRequest } from "./batch.js";
import { Call, type Ticket } from "./call.js";
import { type MessageTransport, OutboxSender } from "./delivery.js";
import { awaitNative, StoppedError, translateError, UsageError } from "./errors.js";
import { IdleCloser } from "./idle-closer.js";
import { RUN_AUTOCOMMIT, RUN_BATCH } from "./native.js";
import { type GateSocket, OutputGate, type OutputGateOptions } from "./output-gate.js";
import {
  MODE_ALL,
  type Operation,
  type ResultReader,
  Script,
  writeSharedRequest,
} from "./query.js";
import { UPDATE_OUTBOX } from "./room-functions.js";
import { CallEntry, type QueuedBody, type Session } from "./session.js";
import { getSynchronousBody, Statement } from "./statement.js";
import { SynchronousBody as SynchronousTask } from "./synchronous-body.js";
import {
  BaseTransaction,
  SAVEPOINT_REPLACEMENT,
  type SynchronousBody,
  type Transaction,
  type TransactionBody,
} from "./transaction.js";
import type { Message, Outcome, QueryResult, SqlArgument, SqlRow, SqlValue } from "./types.js";

export interface CallOptions {
  /**
   * Whether the generation stops unless this call commits. Set it if the program's memory already
   * holds the change, so that no later call becomes durable without this one.
   */
  required?: boolean;
  /** If the call's turn comes later than this, it does not run, and fails with `DEADLINE_EXCEEDED`. */
  startTimeoutMs?: number;
}

export interface TransactionOptions extends CallOptions {
  /**
   * How long an asynchronous body may await anything but a statement before it is rolled back.
   * Default: the host's `durability_timeout`.
   */
  idleTimeoutMs?: number;
}

/** What a host needs to know of its databases. */
export interface DatabaseOwner {
  /** A commit or a call was lost, and nothing was told. */
  recordUnnoticedLoss(): void;
  handleStop(): void;
}

const CALL_OPTION_NAMES = ["required", "startTimeoutMs"];
const TRANSACTION_OPTION_NAMES = [...CALL_OPTION_NAMES, "idleTimeoutMs"];

function applyCallOptions(
  entry: CallEntry,
  options: CallOptions | undefined,
  names: readonly string[],
): void {
  if (options === undefined) return;
  checkOptions(options, names);
  if (options.required !== undefined) checkBoolean("required", options.required);
  const { startTimeoutMs } = options;
  if (startTimeoutMs === undefined) return;
  if (entry.isRequired) throw new UsageError("a required call cannot have startTimeoutMs");
  entry.startTimeoutMs = checkInteger("startTimeoutMs", startTimeoutMs, 1, MAX_TIMEOUT_MS);
}

function writeOperation(operation: Operation, sqlArguments: unknown[]): Operation {
  writeSharedRequest(operation, operation.arrangeParameters(sqlArguments));
  return operation;
}

function createNestingError(operation: string): UsageError {
  const reason = "it would wait for that body; use tx.trySavepoint() for a nested transaction";
  return new UsageError(`${operation} cannot be called inside a body of its database: ${reason}`);
}

function isAsynchronous(body: TransactionBody<unknown>): boolean {
  return getFunctionKind(body) !== undefined || body.length > 0;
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
  #wasStopReceived = false;
  #idleCloser: IdleCloser | undefined;
  readonly #owner: DatabaseOwner;

  /** @internal */
  constructor(session: Session, owner: DatabaseOwner) {
    super();
    this.#session = session;
    this.#owner = owner;
    session.listener = {
      handleStop: (error) => this.#handleStop(error),
      handleDiscardedCall: (call) => {
        if (!this.#hasStopListener) call.exposeError();
        if (this.#isUnobserved) owner.recordUnnoticedLoss();
      },
    };
  }

  get #hasStopListener(): boolean {
    return this.#wasStopReceived || this.listenerCount("stop") > 0;
  }

  /** Whether nothing would tell the application of a stop. */
  get #isUnobserved(): boolean {
    return !this.#isCloseRequested && this.#drainCount === 0 && !this.#hasStopListener;
  }

  #handleStop(error: StoppedError): void {
    const [lostCount, name] = [this.committed - this.flushed, JSON.stringify(this.name)];
    const isOwnStop = ["STOPPED_DISCARDED_CALL", "STOPPED_INTERRUPTED"].includes(error.code);
    if (this.#isUnobserved && (lostCount > 0 || isOwnStop)) {
      this.#owner.recordUnnoticedLoss();
      const subject =
        lostCount > 0
          ? `${lostCount} commit(s) of database ${name} may be lost`
          : `database ${name}`;
      const options = { type: "PagegateWarning", code: error.code };
      process.emitWarning(`${subject}: ${error.message}`, options);
    }
    this.#idleCloser?.restart(Infinity);
    this.#owner.handleStop();
    // On its own tick, an exception from a listener does not affect other databases.
    process.nextTick(() => (this.#wasStopReceived = this.emit("stop", error)));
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
    checkArgumentCount("getTimeline()", arguments.length, 0);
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

  /** @internal Whether it admits calls. It knows of a stop before the event has arrived. */
  get isOpen(): boolean {
    return !this.#closing && this.#session.native.isOpen();
  }

  /** @internal Counts an acquire as a use. Without `idleTimeoutMs`, the earlier one applies. */
  recordAcquire(idleTimeoutMs: number | undefined): void {
    this.#idleCloser ??= new IdleCloser(this.#session, () => {
      if (this.#closing) return;
      this.#session.isIdleClose = true;
      // The `stop` event reports a failure.
      (this.#closing = this.#flushAndClose()).catch(() => undefined);
    });
    this.#idleCloser.restart(idleTimeoutMs);
  }

  /** @internal Closes the database for a drain, which later passes `callCount` to `endDrain`. */
  beginDrain(): { closing: Promise<void>; callCount: number } {
    this.#drainCount++;
    const closing = (this.#closing ??= this.#flushAndClose());
    return { closing, callCount: this.#session.callCount };
  }

  /** @internal Returns whether a call before the drain is queued, unflushed, lost or refused. */
  endDrain(callCount: number): boolean {
    const session = this.#session;
    this.#drainCount--;
    if (session.barriers.outputs.findFailure(callCount)) return true;
    const flushed = session.stopError ? session.flushed : session.native.getFlushed();
    return session.hasRunningCalls || session.hasLostCall || flushed < session.committed;
  }

  prepare<Row = SqlRow>(sql: string): Statement<Row> {
    checkArgumentCount("prepare()", arguments.length, 1);
    return new Statement(this.#session, sql);
  }

  /**
   * Runs `body` in a transaction, at most once. Calls run in the order in which they are made.
   *
   * If `body` throws or one of its statements fails, the transaction is rolled back, and the call
   * rejects once everything that `body` could have read is durable. A function that is not `async`
   * and has no parameter runs as in `synchronousTransaction`.
   */
  transaction<T>(body: TransactionBody<T>, options?: TransactionOptions): Call<T> {
    const argumentCount = arguments.length;
    return this.#startBody("transaction()", options, (session, entry) => {
      checkArgumentCount("transaction()", argumentCount, 2);
      applyCallOptions(entry, options, TRANSACTION_OPTION_NAMES);
      const timeoutMs = options?.idleTimeoutMs ?? session.durabilityTimeoutMs;
      checkInteger("idleTimeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS);
      return isAsynchronous(checkFunction("body", body))
        ? new AsynchronousBody(session, entry, body, timeoutMs)
        : new SynchronousTask(session, entry, body as () => unknown);
    });
  }

  /**
   * As `transaction`, for a body without `await`. It calls the methods of its `tx` or of a
   * `Statement`. It first waits until every page of the database is on this host, and rejects if
   * they do not fit.
   */
  synchronousTransaction<T>(body: SynchronousBody<T>, options?: CallOptions): Call<T> {
    const argumentCount = arguments.length;
    return this.#startBody("synchronousTransaction()", options, (session, entry) => {
      checkArgumentCount("synchronousTransaction()", argumentCount, 2);
      applyCallOptions(entry, options, CALL_OPTION_NAMES);
      return new SynchronousTask(session, entry, checkFunction("body", body));
    });
  }

  /** Runs `entries` in one transaction on a library thread. It costs the event loop least. */
  batch(entries: readonly BatchEntry[], options?: CallOptions): Call<QueryResult[]> {
    const argumentCount = arguments.length;
    return this.#startBatch("batch()", RUN_BATCH, options, (session, entry) => {
      checkArgumentCount("batch()", argumentCount, 2);
      applyCallOptions(entry, options, CALL_OPTION_NAMES);
      return writeBatchRequest(session, entries);
    });
  }

  /** Runs one statement outside a transaction, as `VACUUM` and some pragmas require. */
  execute<Row = SqlRow>(sql: Statement<Row> | string, ...parameters: SqlArgument[]): Call<Row[]> {
    return this.#startBatch("execute()", RUN_AUTOCOMMIT, undefined, (session) =>
      writeOperation(Statement.getQuery(session, sql, MODE_ALL), parameters),
    );
  }

  /**
   * Runs a script that may have its own `BEGIN`, `COMMIT` and pragmas, such as a migration. Either
   * all of its transactions are applied or none.
   */
  executeScript(sql: string): Call<void> {
    const argumentCount = arguments.length;
    return this.#startBatch("executeScript()", RUN_AUTOCOMMIT, undefined, () =>
      writeOperation(new Script(sql, argumentCount), []),
    );
  }

  /** Inside a synchronous body: runs any number of statements that have no parameters. */
  exec(sql: string): void {
    const body = getSynchronousBody(this.#session, "exec()");
    try {
      body.runOperation(new Script(sql, arguments.length));
    } catch (error) {
      body.rejectStatement(error);
    }
  }

  #startBody<T>(
    operation: string,
    options: CallOptions | undefined,
    createBody: (session: Session, entry: CallEntry) => QueuedBody,
  ): Call<T> {
    const entry = this.#createEntry(operation, options);
    const body = this.#prepareCall(entry, createBody);
    if (body) this.#session.submitBody(entry, body);
    return entry.call as Call<T>;
  }

  /** `writeRequest` writes to `sharedWords`. */
  #startBatch<T>(
    operation: string,
    nativeOperation: number,
    options: CallOptions | undefined,
    writeRequest: (session: Session, entry: CallEntry) => ResultReader,
  ): Call<T> {
    const entry = this.#createEntry(operation, options);
    const reader = this.#prepareCall(entry, writeRequest);
    if (reader) this.#session.submitBatch(entry, nativeOperation, reader);
    return entry.call as Call<T>;
  }

  #createEntry(operation: string, options: CallOptions | undefined): CallEntry {
    const session = this.#session;
    const entry = new CallEntry(new Call(session), Boolean(options?.required) || isCalledByHook());
    if (!session.invokedBody) return entry;
    const error = createNestingError(operation);
    // The caller receives the error by the exception.
    entry.call.isObserved = true;
    session.refuseCall(entry, error);
    throw error;
  }

  /** Refuses the call if `prepare` throws. */
  #prepareCall<T>(entry: CallEntry, prepare: (session: Session, entry: CallEntry) => T) {
    try {
      return prepare(this.#session, entry);
    } catch (error) {
      this.#session.refuseCall(entry, error);
      return undefined;
    }
  }

  /**
   * Resolves once the commits of all earlier calls, and of those made before the next
   * `setImmediate`, are durable. Rejects with `StoppedError` if the generation stops first. It claims
   * nothing about a call whose result was asked for: that result tells whether it was applied.
   */
  flush(): Promise<void> {
    checkArgumentCount("flush()", arguments.length, 0);
    const { barriers, invokedBody } = this.#session;
    if (invokedBody) throw createNestingError("flush()");
    return new Promise((resolve, reject) => {
      barriers.addBarrier(barriers.outputs.createCallback(resolve, reject));
    });
  }

  /**
   * Calls `callback` when `flush()` would resolve, in order with the database's messages and other
   * callbacks. After a stop it is never called. Throws `RetryableError` if 65,536 are waiting.
   */
  afterFlush(callback: () => void): void {
    checkArgumentCount("afterFlush()", arguments.length, 1);
    const { barriers } = this.#session;
    barriers.addBarrier(barriers.outputs.createCallback(checkFunction("callback", callback)));
  }

  /**
   * Calls `hook` at the end of each run of the event loop that has used `sendAfterFlush`,
   * `afterFlush` or `flush`, and in `close()`. Those then wait for the calls that it makes, which are
   * required. If it throws, the generation stops. Returns a function that removes the hook.
   */
  beforeFlush(hook: () => void): () => void {
    checkArgumentCount("beforeFlush()", arguments.length, 1);
    if (getFunctionKind(checkFunction("hook", hook)) !== undefined)
      throw new UsageError("hook must not be async, because a flush covers no later call");
    const { hooks } = this.#session.barriers;
    hooks.add(hook);
    return () => void hooks.delete(hook);
  }

  /** @internal */
  ticket(): never {
    throw new UsageError(
      "db.ticket() has been replaced by db.flush(), and by call.durable() for one call's outcome",
    );
  }

  /** @internal */
  savepoint(): never {
    const error = new UsageError(`${SAVEPOINT_REPLACEMENT}; synchronousTransaction() passes a tx`);
    this.#session.invokedBody?.synchronous?.rejectStatement(error);
    throw error;
  }

  /** Wraps an open WebSocket, or any object with `send` and `close`. Send only through the gate. */
  gate(socket: GateSocket, options: OutputGateOptions = {}): OutputGate {
    checkArgumentCount("gate()", arguments.length, 2);
    return new OutputGate(this.#session, socket, options);
  }

  /**
   * Delivers the durable messages of `tx.sendTo` through `transport`, until the database stops. Call it
   * after each open; only the first call has an effect. `transport` runs once at a time for each
   * destination. If it rejects, or takes a minute, it is called again.
   */
  deliverMessages(transport: MessageTransport): void {
    checkArgumentCount("deliverMessages()", arguments.length, 1);
    checkFunction("transport", transport);
    if (this.#session.outboxSender) return;
    const updateOutbox = (values: unknown[]) =>
      this.#startBatch<SqlValue[]>("deliverMessages()", RUN_BATCH, undefined, () =>
        writeOperation(UPDATE_OUTBOX, values),
      ).durable();
    (this.#session.outboxSender = new OutboxSender(updateOutbox, transport)).requestUpdate();
  }

  /**
   * Runs `handleMessage` in one transaction for each message of `delivery` that this database has not
   * received before. Once that is durable, resolves with the acknowledgement for the sender. If it
   * fails, the whole delivery is rolled back, and will be repeated.
   */
  async receiveMessages(
    delivery: Uint8Array,
    handleMessage: (tx: Transaction, message: Message) => unknown,
    options?: TransactionOptions,
  ): Promise<Buffer> {
    checkArgumentCount("receiveMessages()", arguments.length, 3);
    checkFunction("handleMessage", handleMessage);
    if (!isUint8Array(delivery)) throw new UsageError("delivery must be a Uint8Array");
    const bytes = new Uint8Array(delivery);
    const body = async (tx: Transaction) => {
      const [acknowledgement, ...values] = await BaseTransaction.acceptDelivery(tx, bytes);
      for (let index = 0; index < values.length; index += 2)
        await handleMessage(tx, { sender: values[index], payload: values[index + 1] } as Message);
      return acknowledgement as Buffer;
    };
    return this.transaction(body, options).durable();
  }

  /** Returns what became of a ticket, or of the call of an error, of this or an earlier generation. */
  getOutcome(ticket: Ticket | StoppedError | string): Outcome {
    checkArgumentCount("getOutcome()", arguments.length, 1);
    if (this.stopError) throw this.stopError;
    const id = ticket instanceof StoppedError ? ticket.ticketId : String(ticket);
    if (id === undefined) throw new UsageError("only the error of a call has an outcome");
    try {
      return this.#session.native.getOutcome(id);
    } catch (error) {
      throw translateError(error);
    }
  }

  /** Confirms, in one round trip, that no later generation had opened when the call began. */
  async confirmOwnership(): Promise<void> {
    checkArgumentCount("confirmOwnership()", arguments.length, 0);
    if (this.stopError) throw this.stopError;
    await awaitNative(() => this.#session.native.confirmOwnership());
  }

  /**
   * Finishes the calls made so far, waits until every commit is durable and every message has left,
   * and stops the generation. Rejects with `StoppedError` if it stopped for another reason, or if an
   * earlier close, such as that of an idle room, has refused a required or discarded call.
   */
  close(): Promise<void> {
    checkArgumentCount("close()", arguments.length, 0);
    const { barriers, invokedBody, isIdleClose } = this.#session;
    if (invokedBody) throw createNestingError("close()");
    // Memory may have changed since the idle close ran the hooks. Their calls then fail this close.
    if (isIdleClose && !this.#isCloseRequested) barriers.runHooks();
    this.#isCloseRequested = true;
    return barriers.checkCalls((this.#closing ??= this.#flushAndClose()));
  }

  async #flushAndClose(): Promise<void> {
    const session = this.#session;
    await session.finishCalls();
    if (this.stopError) throw this.stopError;
    try {
      await awaitNative(() => session.native.close());
    } catch (error) {
      throw error instanceof StoppedError ? session.explainStop(error) : error;
    } finally {
      session.pollStop();
    }
  }
}
