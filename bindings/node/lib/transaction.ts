import type { AsynchronousBody } from "./asynchronous-body.js";
import { checkFunction } from "./errors.js";
import { MODE_ALL, MODE_GET, MODE_QUERY, MODE_RUN, Script } from "./query.js";
import type { Scope } from "./scope.js";
import { Statement } from "./statement.js";
import type { QueryResult, RunResult, SqlArgument, SqlRow } from "./types.js";

export type TransactionBody<T> = (tx: Transaction) => T | PromiseLike<T>;

/**
 * The argument of an asynchronous body. Each method takes SQL, or a `Statement` of the same database.
 * If a statement fails and the body does not await it, the transaction is rolled back.
 */
export class Transaction {
  readonly #body: AsynchronousBody;
  readonly #scope: Scope;

  /** @internal */
  constructor(body: AsynchronousBody, scope: Scope) {
    this.#body = body;
    this.#scope = scope;
  }

  /** Runs a statement and discards any rows. */
  run(statement: Statement<unknown> | string, ...parameters: SqlArgument[]): Promise<RunResult> {
    return this.#runQuery(statement, MODE_RUN, parameters) as Promise<RunResult>;
  }

  /** Resolves with the first row. */
  get<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): Promise<Row | undefined> {
    return this.#runQuery(statement, MODE_GET, parameters) as Promise<Row | undefined>;
  }

  /** Resolves with every row. */
  all<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): Promise<Row[]> {
    return this.#runQuery(statement, MODE_ALL, parameters) as Promise<Row[]>;
  }

  /** Resolves with the rows and the counts, for a query builder that does not know which it needs. */
  query<Row = SqlRow>(
    statement: Statement<Row> | string,
    ...parameters: SqlArgument[]
  ): Promise<QueryResult<Row>> {
    return this.#runQuery(statement, MODE_QUERY, parameters) as Promise<QueryResult<Row>>;
  }

  /** Runs any number of statements that have no parameters. */
  exec(sql: string, ...extraArguments: never[]): Promise<void> {
    return this.#start(() =>
      this.#body.runOperation(new Script(sql, extraArguments)),
    ) as Promise<void>;
  }

  /** Runs `body`, and undoes only its statements and messages if it throws. */
  savepoint<T>(body: TransactionBody<T>): Promise<T> {
    const start = () => this.#body.runSavepoint(checkFunction("body", body));
    return this.#start(start) as Promise<T>;
  }

  /** As `#start`, without a closure. */
  #runQuery(statement: Statement<unknown> | string, mode: number, sqlArguments: unknown[]) {
    const body = this.#body;
    try {
      body.checkScope(this.#scope);
      const query = Statement.getQuery(body.session, statement, mode);
      return body.runOperation(query, query.text.arrangeParameters(sqlArguments));
    } catch (error) {
      return body.failStatement(error, this.#scope);
    }
  }

  #start(startStatement: () => Promise<unknown>): Promise<unknown> {
    try {
      this.#body.checkScope(this.#scope);
      return startStatement();
    } catch (error) {
      return this.#body.failStatement(error, this.#scope);
    }
  }
}
