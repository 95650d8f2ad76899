/** Seeded random calls, and their results on better-sqlite3. */

import { createRequire } from "node:module";
import type BetterSqlite from "better-sqlite3";
import type { SqlArgument } from "pagegate";
import type { Random } from "./random.js";

/** The extension's tests compile it too, so both use one installation. */
const requireDriver = createRequire(new URL("../../../sqlite-extension/", import.meta.url));
const Sqlite = requireDriver("better-sqlite3") as typeof BetterSqlite;

export const SCHEMA = `
  CREATE TABLE team (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE player (
    id INTEGER PRIMARY KEY, team REFERENCES team ON DELETE CASCADE, gold CHECK (gold >= 0), data);
  CREATE TABLE invite (
    id INTEGER PRIMARY KEY AUTOINCREMENT, team REFERENCES team DEFERRABLE INITIALLY DEFERRED);
  CREATE TABLE audit (player, depth);
  CREATE VIEW roster AS SELECT id, gold FROM player;
  CREATE TRIGGER pay INSTEAD OF UPDATE ON roster
    BEGIN UPDATE player SET gold = new.gold WHERE id = old.id; END;
  CREATE TRIGGER leave AFTER DELETE ON player BEGIN INSERT INTO audit VALUES (old.id, 0); END;
  CREATE TRIGGER repeat AFTER INSERT ON audit WHEN new.depth < 3
    BEGIN INSERT INTO audit VALUES (new.player, new.depth + 1); END;`;

export interface RandomStatement {
  sql: string;
  parameters: SqlArgument[];
  /** `get` abandons the statement after its first row. */
  method: "run" | "get" | "all";
  format: "object" | "pluck" | "raw" | "safeIntegers";
  ignoresError: boolean;
}

/** A transaction or a savepoint. The error of a savepoint is ignored. */
export interface RandomBlock {
  steps: (RandomStatement | RandomBlock)[];
  throwsAtEnd: boolean;
}

/** Returns whether the step runs in a savepoint. */
export function isContained(step: RandomStatement | RandomBlock): boolean {
  return "steps" in step || step.ignoresError;
}

type Template = [sql: string, ...parameters: SqlArgument[]];

/** Integers are bigints, because better-sqlite3 binds every number as a REAL. */
function pickTemplate(random: Random, changesSchema: boolean): Template {
  const getId = () => BigInt(random.getInteger(12));
  const getGold = () => BigInt(random.getInteger(40) - 4);
  const values = [null, 1.5, -1e300, "", "é\0😀", Buffer.alloc(0), Buffer.alloc(5000, 1), -7n];
  const conflict = random.pick(["ABORT", "ABORT", "FAIL", "IGNORE", "REPLACE", "ROLLBACK"]);
  if (changesSchema && random.isOneIn(12)) {
    const setting = random.pick(["ON", "OFF"]);
    return random.pick<Template>([
      [`PRAGMA defer_foreign_keys = ${setting}`],
      [`PRAGMA user_version = ${getId()}`],
      [
        `CREATE TRIGGER IF NOT EXISTS bonus AFTER INSERT ON player
        BEGIN UPDATE player SET gold = gold + 100 WHERE id = new.id; END`,
      ],
      ["DROP TRIGGER IF EXISTS bonus"],
      ["ALTER TABLE team ADD motto DEFAULT 'none'"],
      ["ALTER TABLE team DROP motto"],
      ["CREATE INDEX IF NOT EXISTS by_gold ON player (gold)"],
      ["DROP INDEX IF EXISTS by_gold"],
      ["ANALYZE team"],
    ]);
  }
  return random.pick<Template>([
    [`INSERT OR ${conflict} INTO team (id, name) VALUES (?, ?)`, getId(), `Team ${getId()}`],
    ["INSERT OR IGNORE INTO team (id, name) VALUES (?1, 'team ' || ?1)", [getId()]],
    [
      `INSERT OR ${conflict} INTO player VALUES (?, ?, ?, ?), (NULL, ?, ?, 0) RETURNING id, data`,
      [getId(), getId()],
      getGold(),
      random.pick(values),
      getId(),
      getGold(),
    ],
    [
      `UPDATE OR ${conflict} player SET gold = gold - :price WHERE team < @team RETURNING *`,
      { price: getGold(), team: getId() },
    ],
    [
      "UPDATE roster SET gold = $gold /* :no */ WHERE id = ? AND '?' != $gold -- ?",
      { gold: getGold() },
      getId(),
    ],
    ["INSERT INTO invite VALUES (NULL, ?) RETURNING id", getId()],
    ["DELETE FROM invite WHERE team = ?", getId()],
    ["DELETE FROM team WHERE id = ? RETURNING *", getId()],
    ["DELETE FROM audit WHERE player < ?", getId()],
    ["DROP TABLE IF EXISTS absent"],
    ["SELECT * FROM team WHERE name LIKE 'team%' ORDER BY id"],
    [
      'SELECT *, typeof(data) AS "a:b", 1 AS [?], 2 AS a$b FROM player WHERE id >= ? ORDER BY id',
      getId(),
    ],
    ["SELECT depth, count(*) FROM audit GROUP BY depth ORDER BY depth"],
    ["SELECT rowid FROM audit LIMIT 2"],
    ["SELECT last_insert_rowid(), total_changes(), floor(2.5)"],
    ["SELECT abs(-9223372036854775807 - (id > ?)) > 0 FROM team ORDER BY id", getId()],
    ["SELECT length(data) FROM padding WHERE id = ?", BigInt(random.getInteger(1500))],
    ["UPDATE padding SET data = data || 'y' WHERE id = ?", BigInt(random.getInteger(1500))],
    ["SELECT missing FROM team"],
  ]);
}

export function createStatement(random: Random, changesSchema: boolean): RandomStatement {
  const [sql, ...parameters] = pickTemplate(random, changesSchema);
  const hasRows = /^SELECT|RETURNING/.test(sql);
  return {
    sql,
    parameters,
    method: hasRows ? random.pick(["run", "get", "all"]) : "run",
    format: hasRows ? random.pick(["object", "pluck", "raw", "safeIntegers"]) : "object",
    ignoresError: !random.isOneIn(4),
  };
}

export function createBlock(random: Random, changesSchema: boolean, depth = 0): RandomBlock {
  const createStep = () =>
    depth < 2 && random.isOneIn(8)
      ? createBlock(random, changesSchema, depth + 1)
      : createStatement(random, changesSchema);
  const steps = Array.from({ length: random.getInteger(6) }, createStep);
  return { steps, throwsAtEnd: random.isOneIn(6) };
}

export const APPLICATION_ERROR = Object.assign(new Error("requested"), { code: "APPLICATION" });

export function describeError(error: unknown): string {
  const { code, message } = error as { code: string; message: string };
  return `${code}: ${message.replace(/^statement \d+: /, "")}`;
}

/** What a call's statements returned, in order, and how it ended. */
export interface CallRecord {
  results: unknown[];
  end: string;
}

/** The end of a call whose transaction SQLite rolled back. Its later results are not compared. */
export const END_ABORTED = "aborted";

export class Reference {
  #db = new Sqlite(":memory:");

  constructor(
    sql: string,
    private readonly pragmas: Record<string, boolean>,
  ) {
    this.#db.exec(sql);
    this.reopen();
  }

  /** A new generation has a new connection. */
  reopen(): void {
    const previous = this.#db;
    this.#db = new Sqlite(previous.serialize());
    previous.close();
    for (const [name, value] of Object.entries(this.pragmas))
      this.#db.pragma(`${name} = ${Number(value)}`);
  }

  readRows(sql: string): unknown[] {
    return this.#db.prepare(sql).all();
  }

  runCall(block: RandomBlock): CallRecord {
    const [db, results] = [this.#db, []];
    db.exec("BEGIN");
    try {
      this.#runBlock(block, results);
      db.exec("COMMIT");
      return { results, end: "committed" };
    } catch (error) {
      if (!db.inTransaction) return { results, end: END_ABORTED };
      db.exec("ROLLBACK");
      return { results, end: describeError(error) };
    }
  }

  #runBlock({ steps, throwsAtEnd }: RandomBlock, results: unknown[]): void {
    const db = this.#db;
    for (const step of steps) {
      const runStep = () => {
        if ("steps" in step) this.#runBlock(step, results);
        else results.push(this.#runStatement(step));
      };
      try {
        (isContained(step) ? db.transaction(runStep) : runStep)();
      } catch (error) {
        if (!db.inTransaction || !isContained(step)) throw error;
        results.push(describeError(error));
      }
    }
    if (throwsAtEnd) throw APPLICATION_ERROR;
  }

  #runStatement({ sql, parameters, method, format }: RandomStatement): unknown {
    const statement = this.#db.prepare(sql.replaceAll("?1", ":one"));
    if (format !== "object") statement[format]();
    const sqlArguments = sql.includes("?1") ? [{ one: parameters.flat()[0] }] : parameters;
    if (method !== "run" || !statement.reader) return statement[method](...sqlArguments);
    // This package's run() steps through every row; that of better-sqlite3 stops at the first.
    if (statement.readonly) statement.all(...sqlArguments);
    return statement.run(...sqlArguments);
  }
}
