import { EventEmitter } from "node:events";
import { awaitNative, StoppedError, translateError, UsageError } from "./errors.js";
import { executeScript } from "./native.js";
import { type GateSocket, OutputGate, type OutputGateOptions } from "./output-gate.js";
import { checkNoActiveCall, getActiveCall, runSynchronousBody, type Session } from "./session.js";
import { Statement, StatementCache } from "./statement.js";
import { type Gated, Ticket } from "./ticket.js";
import type { Outcome, SqlArgument, SqlValue } from "./types.js";

/** Rejects an async function at compile time. */
export type SynchronousBody<T> = () => T extends PromiseLike<unknown> ? never : T;

function checkSql(sql: string): string {
  if (typeof sql !== "string") throw new UsageError(`sql must be a string, not ${typeof sql}`);
  return sql;
}

/**
 * One generation of a database: its only writer until it stops. It emits `stop` once, when it is
 * fenced, times out or is closed. It stays open, and in memory, until then.
 */
export class Database extends EventEmitter<{ stop: [error: StoppedError] }> {
  readonly #session: Session;
  readonly #statements: StatementCache;
  #closing: Promise<void> | undefined;

  /** @internal */
  constructor(session: Session) {
    super();
    this.#session = session;
    this.#statements = new StatementCache(session);
    session.stopListeners.add((error) => {
      // On its own tick, an exception from a listener does not affect other databases.
      process.nextTick(() => {
        this.#reportStop(error);
      });
    });
    session.poll();
  }

  get name(): string {
    return this.#session.name;
  }

  get generation(): string {
    return this.#session.generation;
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

  prepare<Row = Record<string, SqlValue>>(sql: string): Statement<Row> {
    return new Statement(this.#statements, checkSql(sql));
  }

  /**
   * Runs `body` in a transaction, and resolves when that is committed locally. Calls run in the
   * order in which they are made.
   *
   * If the transaction needs a remote page or backlog space, it is rolled back and **`body` runs
   * again** after the wait. It should have no effects other than SQL and `OutputGate.send`.
   *
   * If `body` throws, the transaction is rolled back, and the promise rejects with that error once
   * everything that `body` could have read is durable. Nothing is applied after any rejection.
   */
  transaction<T>(body: SynchronousBody<T>): Promise<Gated<T>> {
    checkNoActiveCall("transaction()");
    return this.#session.startCall(body, false) as Promise<Gated<T>>;
  }

  /** Inside a body: runs `body`, and undoes only its statements and messages if it throws. */
  savepoint<T>(body: SynchronousBody<T>): T {
    const call = getActiveCall(this.#session, "savepoint()");
    const effectCount = call.effects?.length ?? 0;
    this.prepare("SAVEPOINT pagegate").run();
    try {
      const value = runSynchronousBody(body);
      this.prepare("RELEASE pagegate").run();
      return value;
    } catch (error) {
      call.effects?.splice(effectCount);
      try {
        this.exec("ROLLBACK TO pagegate; RELEASE pagegate");
      } catch {
        // The error has rolled back the whole transaction, and the core refuses to commit it.
      }
      throw error;
    }
  }

  /** Inside a body: runs any number of statements that have no parameters. */
  exec(sql: string): void {
    getActiveCall(this.#session, "exec()");
    checkSql(sql);
    try {
      executeScript(sql);
    } catch (error) {
      throw translateError(error);
    }
  }

  /**
   * Runs one statement outside a transaction, as `VACUUM` and some pragmas require, and resolves
   * with its rows. It waits and fails as `transaction` does.
   */
  execute<Row = Record<string, SqlValue>>(
    sql: string,
    ...parameters: SqlArgument[]
  ): Promise<Gated<Row[]>> {
    checkNoActiveCall("execute()");
    const statement = this.prepare<Row>(sql);
    return this.#session.startCall(() => statement.all(...parameters), true) as Promise<
      Gated<Row[]>
    >;
  }

  /**
   * Returns a ticket for the commits of every call made so far, including calls that are waiting.
   * After a stop it fails, even if all were durable.
   */
  ticket(): Ticket {
    checkNoActiveCall("ticket()");
    const session = this.#session;
    const ticket = new Ticket(session);
    session.runAfterCalls(() => {
      ticket.assignSequence(session.committed, session.getStopError() !== undefined);
    });
    return ticket;
  }

  /** Wraps an open WebSocket. From then on, send only through the gate. */
  gate(socket: GateSocket, options: OutputGateOptions = {}): OutputGate {
    return new OutputGate(this.#session, socket, options);
  }

  /** Returns what became of a ticket of this or an earlier generation. */
  getOutcome(ticket: Ticket | string): Outcome {
    if (this.stopError) throw this.stopError;
    try {
      return this.#session.native.getOutcome(String(ticket));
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
   * Rejects with `StoppedError` if it stopped for another reason.
   */
  close(): Promise<void> {
    checkNoActiveCall("close()");
    return (this.#closing ??= this.#flushAndClose());
  }

  async #flushAndClose(): Promise<void> {
    const session = this.#session;
    session.closingError =
      this.stopError ?? new StoppedError("STOPPED_CLOSED", "the database was closed");
    await new Promise((resolve) => {
      session.runAfterCalls(resolve);
    });
    if (this.stopError?.code === "STOPPED_CLOSED" && this.flushed === this.committed) return;
    if (this.stopError) throw this.stopError;
    try {
      await awaitNative(() => session.native.close());
    } finally {
      session.poll();
    }
  }

  #reportStop(error: StoppedError): void {
    const unknownCount = this.committed - this.flushed;
    if (this.emit("stop", error) || unknownCount === 0 || this.#closing) return;
    const name = JSON.stringify(this.name);
    const message = `${unknownCount} commit(s) of database ${name} may be lost: ${error.message}`;
    process.emitWarning(message, { type: "PagegateWarning", code: error.code });
  }
}
