/**
 * Runs seeded random calls on this package and on better-sqlite3, and compares every result and the
 * stored contents. The databases start with one schema, so they share connections until a call
 * changes its own. PAGEGATE_SEEDS is the number of seeds (default: 3).
 */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setImmediate as yieldEventLoop } from "node:timers/promises";
import type {
  Database,
  SavepointResult,
  Statement,
  SynchronousTransaction,
  Transaction,
} from "pagegate";
import { Cluster, PADDING_SQL, REMOTE_HOST_TABLE } from "./cluster.js";
import { Random } from "./random.js";
import {
  APPLICATION_ERROR,
  type CallRecord,
  createBlock,
  describeError,
  END_ABORTED,
  isContained,
  type RandomBlock,
  type RandomStatement,
  Reference,
  SCHEMA,
} from "./random-calls.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

const DATABASE_COUNT = 6;
const CALLS_PER_PHASE = 600;
const FORMS = ["synchronous", "asynchronous", "yielding", "batch"] as const;
type Form = (typeof FORMS)[number];

/** Each phase has a new host. On the second the pages are cold, and on the third never all local. */
const PHASES = [
  { hostTable: "", forms: FORMS },
  { hostTable: "prefetch_mib_per_s = 0", forms: FORMS },
  { hostTable: REMOTE_HOST_TABLE, forms: FORMS.slice(1) },
];

const CONTENT_QUERIES = [
  "PRAGMA integrity_check",
  "PRAGMA user_version",
  "SELECT name, sql FROM sqlite_schema WHERE name NOT LIKE 'sqlite_stat%' ORDER BY name",
  "SELECT total(id * length(data)) FROM padding",
  ...["team", "player", "invite", "audit"].map((name) => `SELECT * FROM ${name} ORDER BY rowid`),
];

function prepareStatement(db: Database, { sql, format }: RandomStatement): Statement<unknown> {
  const statement = db.prepare(sql);
  return format === "object" ? statement : statement[format]();
}

/** It changes no row count, so later calls still match the reference. It must not be applied. */
const WRITE_AFTER_ABORT = "CREATE TABLE written_after_abort (n)";

/**
 * A statement whose error is ignored runs in a savepoint of its own. Once SQLite has rolled the
 * transaction back, the body ignores that, tries one more write and returns.
 */
async function runCall(db: Database, form: Form, block: RandomBlock): Promise<CallRecord> {
  const results: unknown[] = [];
  const recordError = ({ error }: SavepointResult<unknown>) => {
    if (error) results.push(describeError(error));
  };
  const runSynchronously = (tx: SynchronousTransaction, { steps, throwsAtEnd }: RandomBlock) => {
    for (const step of steps) {
      const runStep = (): void => {
        if ("steps" in step) runSynchronously(tx, step);
        else results.push(prepareStatement(db, step)[step.method](...step.parameters));
      };
      if (!isContained(step)) {
        runStep();
        continue;
      }
      try {
        recordError(tx.trySavepoint(runStep));
      } catch {
        assert.throws(() => db.exec(WRITE_AFTER_ABORT));
        return;
      }
    }
    if (throwsAtEnd) throw APPLICATION_ERROR;
  };
  const runAsynchronously = async (tx: Transaction, { steps, throwsAtEnd }: RandomBlock) => {
    for (const step of steps) {
      if (form === "yielding") await yieldEventLoop();
      const runStep = async (tx: Transaction): Promise<void> => {
        if ("steps" in step) await runAsynchronously(tx, step);
        else results.push(await tx[step.method](prepareStatement(db, step), ...step.parameters));
      };
      if (!isContained(step)) await runStep(tx);
      else if (await tx.trySavepoint(runStep).then(recordError, () => true))
        return tx.exec(WRITE_AFTER_ABORT).catch(() => undefined);
    }
    if (throwsAtEnd) throw APPLICATION_ERROR;
  };
  try {
    if (form === "batch") {
      const statements = block.steps as RandomStatement[];
      const entries = statements.map(
        (step) => [prepareStatement(db, step), step.parameters[0]] as const,
      );
      for (const [index, { rows, ...counts }] of (await db.batch(entries).durable()).entries())
        results.push(statements[index]?.method === "all" ? rows : counts);
    } else if (form === "synchronous") {
      await (await db.synchronousTransaction((tx) => runSynchronously(tx, block))).durable();
    } else {
      await db.transaction((tx) => runAsynchronously(tx, block)).durable();
    }
    return { results, end: "committed" };
  } catch (error) {
    return { results, end: describeError(error) };
  }
}

/** Keeps what a batch can express: statements with one argument, whose errors end the call. */
function restrictToBatch({ steps }: RandomBlock): RandomBlock {
  const statements = steps.flatMap((step): RandomStatement[] => {
    if ("steps" in step || step.sql.includes("$gold")) return [];
    const parameters =
      step.parameters.length > 1 ? [step.parameters.flat() as bigint[]] : step.parameters;
    return [
      {
        ...step,
        parameters,
        method: step.method === "get" ? "all" : step.method,
        ignoresError: false,
      },
    ];
  });
  return { steps: statements, throwsAtEnd: false };
}

function compareRecords(actual: CallRecord, expected: CallRecord, form: Form): void {
  const results = form === "batch" && expected.end !== "committed" ? [] : expected.results;
  if (expected.end !== END_ABORTED) {
    assert.deepEqual(actual, { ...expected, results });
    return;
  }
  assert.notEqual(actual.end, "committed");
  assert.deepEqual(actual.results.slice(0, results.length), results);
}

async function runSeed(seed: number): Promise<void> {
  const random = new Random(seed);
  const rooms = Array.from({ length: DATABASE_COUNT }, (_, index) => {
    const pragmas: Record<string, boolean> =
      index % 3 === 2 ? { recursive_triggers: true, foreign_keys: false } : {};
    const reference = new Reference(SCHEMA + PADDING_SQL, pragmas);
    return {
      name: `differential/${seed}/${index}`,
      pragmas,
      reference,
      changesSchema: index >= 3,
    };
  });
  const creator = await cluster.connectHost();
  for (const { name } of rooms) {
    const db = await creator.openOrCreate(name);
    await db.transaction(() => db.exec(SCHEMA + PADDING_SQL));
    await db.close();
  }
  const endCounts = new Map<string, number>();
  for (const [phaseIndex, { hostTable, forms }] of PHASES.entries()) {
    const host = phaseIndex === 0 ? creator : await cluster.connectHost(hostTable);
    const openRooms = await Promise.all(
      rooms.map(async (room) => ({
        ...room,
        db: await host.open(room.name, { pragmas: room.pragmas }),
      })),
    );
    const checks: (() => Promise<void>)[] = [];
    for (let index = 0; index < CALLS_PER_PHASE; index++) {
      const { db, reference, changesSchema } = random.pick(openRooms);
      const [form, fullBlock] = [random.pick(forms), createBlock(random, changesSchema)];
      const block = form === "batch" ? restrictToBatch(fullBlock) : fullBlock;
      const expected = reference.runCall(block);
      const actual = runCall(db, form, block);
      const end = expected.end.split(":")[0] ?? "";
      endCounts.set(end, (endCounts.get(end) ?? 0) + 1);
      checks.push(async () => {
        try {
          compareRecords(await actual, expected, form);
        } catch (error) {
          console.dir({ phaseIndex, index, name: db.name, form, block }, { depth: 8 });
          throw error;
        }
      });
      if (random.isOneIn(20)) for (const check of checks.splice(0)) await check();
    }
    for (const check of checks) await check();
    assert.deepEqual(await host.drain(60_000), []);
    const verifier = await cluster.connectHost();
    for (const { name, reference } of rooms) {
      reference.reopen();
      const db = await verifier.open(name);
      for (const sql of CONTENT_QUERIES)
        assert.deepEqual(await (await db.execute(sql)).durable(), reference.readRows(sql));
      await db.close();
    }
  }
  for (const end of ["committed", END_ABORTED, "APPLICATION", "SQLITE_CONSTRAINT_FOREIGNKEY"])
    assert(endCounts.has(end), `no call ended as ${end}`);
}

for (let seed = 1; seed <= Number(process.env.PAGEGATE_SEEDS ?? 3); seed++)
  test(`every result equals that of better-sqlite3 (seed ${seed})`, () => runSeed(seed));
