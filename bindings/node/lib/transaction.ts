/** The argument of a body. A method that fails, for any reason, fails its transaction or savepoint. */

import { checkArgumentCount, checkFunction, checkString } from "./arguments.js";
import { UsageError } from "./errors.js";
import { type MessageData, OutputGate } from "./output-gate.js";
import type { Output } from "./outputs.js";
import {
  MODE_ALL,
  MODE_GET,
  MODE_QUERY,
  MODE_RUN,
  type Operation,
  RETURNS_RAW_ROWS,
  Script,
} from "./query.js";
import {
  ACCEPT_DELIVERY,
  checkPayload,
  convertTime,
  GET_WAKE_TIME,
  SEND_TO,
  SET_WAKE_TIME,
} from "./room-functions.js";
import type { Session } from "./session.js";
import { Statement } from "./statement.js";
import type {
  QueryResult,
  RunResult,
  SavepointResult,
  SqlArgument,
  SqlRow,
  SqlValue,
} from "./types.js";

export type TransactionBody<T> = (tx: Transaction) => T | PromiseLike<T>;

/** Rejects an async function at compile time. */
export type SynchronousBody<T> = (
  tx: SynchronousTransaction,
) => T extends PromiseLike<unknown> ? never : T;

/** @internal The body or savepoint behind a `tx`. An asynchronous one returns promises. */
export interface TransactionScope {
  readonly session: Session;
  runOperation(operation: Operation, sqlArguments?: unknown[]): unknown;
  /** `body` is a function of the same kind of `tx`. */
  runSavepoint(body: unknown): unknown;
  addOutput(output: Output): void;
  /** Fails the scope with an error that a method has thrown. */
  recordMisuse(error: unknown): void;
  /** As `recordMisuse`. It then throws `error`, or returns a promise that rejects with it. */
  rejectStatement(error: unknown): unknown;
}

export const SAVEPOINT_REPLACEMENT =
  "savepoint() has been replaced by tx.trySavepoint(), which returns { value } or { error }";

/** What both kinds of `tx` have. */
export abstract class BaseTransaction {
  readonly #scope: TransactionScope;

  /** @internal */
  constructor(scope: TransactionScope) {
    this.#scope = scope;
  }

  /** Sends `data` once this transaction is durable, and never if it or its savepoint is rolled back. */
  send(gate: OutputGate, data: MessageData): void {
    const scope = this.#scope;
    try {
      checkArgumentCount("send()", arguments.length, 2);
      scope.addOutput(OutputGate.createMessage(scope.session, gate, data));
    } catch (error) {
      scope.recordMisuse(error);
      throw error;
    }
  }

  /** As `send`, for a callback. It runs in order with the database's messages and other callbacks. */
  afterDurable(callback: () => void): void {
    const scope = this.#scope;
    try {
      checkArgumentCount("afterDurable()", arguments.length, 1);
      scope.addOutput(
        scope.session.barriers.outputs.createCallback(checkFunction("callback", callback)),
      );
    } catch (error) {
      scope.recordMisuse(error);
      throw error;
    }
  }

  /** @internal */
  savepoint(): never {
    const error = new UsageError(SAVEPOINT_REPLACEMENT);
    this.#scope.recordMisuse(error);
    throw error;
  }

  /** @internal */
  protected runQuery(statement: Statement<unknown> | string, mode: number, values: unknown[]) {
    const scope = this.#scope;
    try {
      return scope.runOperation(Statement.getQuery(scope.session, statement, mode), values);
    } catch (error) {
      return scope.rejectStatement(error);
    }
  }

  /** @internal */
  protected runScript(sql: string, argumentCount: number): unknown {
    try {
      return this.#scope.runOperation(new Script(sql, argumentCount));
    } catch (error) {
      return this.#scope.rejectStatement(error);
    }
  }

  /** `getValues` checks the arguments of the public method. */
  #runRoomFunction(operation: Operation, getValues: () => unknown[]): unknown {
    try {
      return this.#scope.runOperation(operation, getValues());
    } catch (error) {
      return this.#scope.rejectStatement(error);
    }
  }

  /** @internal */
  protected writeWakeTime(time: unknown, argumentCount: number): unknown {
    return this.#runRoomFunction(SET_WAKE_TIME, () => {
      checkArgumentCount("setWakeTime()", argumentCount, 1);
      return [time === null ? null : convertTime("time", time)];
    });
  }

  /** @internal */
  protected readWakeTime(argumentCount: number): unknown {
    return this.#runRoomFunction(GET_WAKE_TIME, () => {
      checkArgumentCount("getWakeTime()", argumentCount, 0);
      return [];
    });
  }

  /** @internal */
  protected writeMessage(name: unknown, payload: unknown, argumentCount: number): unknown {
    this.#scope.session.outboxSender?.requestUpdate();
    return this.#runRoomFunction(SEND_TO, () => {
      checkArgumentCount("sendTo()", argumentCount, 2);
      return [checkString("name", name), checkPayload(payload)];
    });
  }

  /** @internal Returns each row as an array. */
  static runRawQuery(tx: Transaction, sql: string, mode: number, parameters: unknown[]) {
    return tx.runQuery(sql, mode | RETURNS_RAW_ROWS, [parameters]) as Promise<unknown>;
  }

  /** @internal */
  static acceptDelivery(tx: Transaction, delivery: Uint8Array): Promise<SqlValue[]> {
    return tx.#runRoomFunction(ACCEPT_DELIVERY, () => [delivery]) as Promise<SqlValue[]>;
  }

  /** @internal */
  protected runSavepoint(body: (tx: never) => unknown, argumentCount: number): unknown {
    try {
      checkArgumentCount("trySavepoint()", argumentCount, 1);
      return this.#scope.runSavepoint(checkFunction("body", body));
    } catch (error) {
      return this.#scope.rejectStatement(error);
    }
  }
}

/**
 * The argument of an asynchronous body. Each method takes SQL, or a `Statement` of the same database.
 * The first statement that fails rolls the transaction back, even if its error is caught.
 */
export class Transaction extends BaseTransaction {
  /** Runs a statement and discards any rows. */
  run(statement: Statement<unknown> | string, ...parameters: SqlArgument[]): Promise<RunResult> {
    return this.runQuery(statement, MODE_RUN, parameters) as Promise<RunResult>;
  }

  /** Resolves with the first row. */
  get<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): Promise<Row | undefined> {
    return this.runQuery(statement, MODE_GET, parameters) as Promise<Row | undefined>;
  }

  /** Resolves with every row. */
  all<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): Promise<Row[]> {
    return this.runQuery(statement, MODE_ALL, parameters) as Promise<Row[]>;
  }

  /** Resolves with the rows and the counts, for a query builder that does not know which it needs. */
  query<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): Promise<QueryResult<Row>> {
    return this.runQuery(statement, MODE_QUERY, parameters) as Promise<QueryResult<Row>>;
  }

  /** Runs any number of statements that have no parameters. */
  exec(sql: string): Promise<void> {
    return this.runScript(sql, arguments.length) as Promise<void>;
  }

  /**
   * Sets the time from which `host.listDue` names this database, as a `Date` or in milliseconds since
   * 1970. It is a part of the transaction, and stays until one changes it, or clears it with `null`.
   */
  setWakeTime(time: Date | number | null): Promise<void> {
    return this.writeWakeTime(time, arguments.length) as Promise<void>;
  }

  /** Resolves with the time of `setWakeTime`, in milliseconds since 1970. */
  getWakeTime(): Promise<number | null> {
    return this.readWakeTime(arguments.length) as Promise<number | null>;
  }

  /**
   * Sends `payload`, of at most 1 MiB, to the database `name` if this transaction becomes durable. It
   * arrives exactly once and in order, through `db.deliverMessages`.
   */
  sendTo(name: string, payload: string | Uint8Array): Promise<void> {
    return this.writeMessage(name, payload, arguments.length) as Promise<void>;
  }

  /**
   * Runs `body` with a `tx` of its own. If it throws or one of its statements fails, only its
   * statements, messages and callbacks are undone, and the result has the `error`. The promise
   * rejects only if the transaction around it has failed.
   */
  trySavepoint<T>(body: TransactionBody<T>): Promise<SavepointResult<T>> {
    return this.runSavepoint(body, arguments.length) as Promise<SavepointResult<T>>;
  }
}

/** @internal */
export function checkTransaction(tx: unknown): void {
  if (!(tx instanceof Transaction))
    throw new UsageError("tx must be the argument of a body of db.transaction()");
}

/** The argument of a synchronous body. It has the methods of `Transaction`, without promises. */
export class SynchronousTransaction extends BaseTransaction {
  run(statement: Statement<unknown> | string, ...parameters: SqlArgument[]): RunResult {
    return this.runQuery(statement, MODE_RUN, parameters) as RunResult;
  }

  get<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): Row | undefined {
    return this.runQuery(statement, MODE_GET, parameters) as Row | undefined;
  }

  all<Row = SqlRow>(statement: Statement<Row> | string, ...parameters: SqlArgument[]): Row[] {
    return this.runQuery(statement, MODE_ALL, parameters) as Row[];
  }

  query<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): QueryResult<Row> {
    return this.runQuery(statement, MODE_QUERY, parameters) as QueryResult<Row>;
  }

  exec(sql: string): void {
    this.runScript(sql, arguments.length);
  }

  setWakeTime(time: Date | number | null): void {
    this.writeWakeTime(time, arguments.length);
  }

  getWakeTime(): number | null {
    return this.readWakeTime(arguments.length) as number | null;
  }

  sendTo(name: string, payload: string | Uint8Array): void {
    this.writeMessage(name, payload, arguments.length);
  }

  trySavepoint<T>(body: SynchronousBody<T>): SavepointResult<T> {
    return this.runSavepoint(body, arguments.length) as SavepointResult<T>;
  }
}
