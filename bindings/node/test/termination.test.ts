/** A `vm` timeout or a stack overflow can end the package's code at any call. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setImmediate as waitForImmediate } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import type { Database, PagegateError, Transaction } from "pagegate";
import { Cluster, PADDING_SQL, RecordingSocket } from "./cluster.js";

const cluster = await Cluster.start();
const host = await cluster.connectHost();
after(() => cluster.stop());

const INSERT = "INSERT INTO log VALUES (?) RETURNING n";
const ignoreError = () => undefined;

async function createDatabase(name: string, extraSql = ""): Promise<Database> {
  const db = await host.openOrCreate(name);
  await db.executeScript(`CREATE TABLE log (n); ${extraSql}`);
  return db;
}

function readLog(db: Database): Promise<number[]> {
  return db.execute(db.prepare("SELECT n FROM log").pluck<number>()).durable();
}

function repeatUntilTimeout(action: () => unknown, timeout = 1): void {
  const runScript = () => void runInNewContext("for (;;) action()", { action }, { timeout });
  assert.throws(runScript, { code: "ERR_SCRIPT_EXECUTION_TIMEOUT" });
}

for (const form of ["batch", "synchronous", "asynchronous"] as const) {
  test(`calls get their own results after a vm timeout in a loop of ${form} calls`, async () => {
    const db = await createDatabase(form);
    const insert = db.prepare(INSERT).pluck();
    const socket = new RecordingSocket();
    const gate = db.gate(socket, { maxMessageCount: 2 ** 30 });
    let count = 0;
    const startCall = {
      batch: (n: number) => db.batch([[insert, [n]]]),
      synchronous: (n: number) => db.transaction(() => gate.send(String(insert.get(n)))),
      asynchronous: (n: number) =>
        db.transaction(async (tx) => gate.send(String(await tx.get(insert, n)))),
    }[form];
    for (let index = 0; index < 150; index++) {
      await waitForImmediate();
      // This begins the time slice, so that no timeout interrupts Node.js's own `setImmediate`.
      void db.synchronousTransaction(ignoreError);
      const endCount = count + 5000;
      repeatUntilTimeout(() => count < endCount && startCall(++count).catch(ignoreError));
      assert.deepEqual(await db.execute(insert, -index - 1).durable(), [-index - 1]);
      await db.ticket();
      assert.equal(db.committed, db.flushed);
    }
    const storedValues = (await readLog(db)).filter((n) => n > 0);
    if (form !== "batch") assert.deepEqual(socket.messages.map(Number), storedValues);
  });
}

test("a statement on a library thread never gets the result of a terminated one", async () => {
  await (await createDatabase("remote", PADDING_SQL)).close();
  const db = await cluster.openRemote("remote");
  for (let index = 0; index < 150; index++) {
    const body = async (tx: Transaction) => {
      // Only the first statement reaches the addon inside the script, so that is its last action.
      const endMs = performance.now() + 0.9 + index / 500;
      let isSubmitted = false;
      repeatUntilTimeout(() => {
        if (isSubmitted || performance.now() < endMs) return;
        isSubmitted = true;
        void tx.get("SELECT 'script' AS source");
      });
      return tx.get("SELECT 'body' AS source");
    };
    await db.transaction(body).then(
      (gated) => assert.deepEqual(gated.getValueWithoutDurability(), { source: "body" }),
      (error: unknown) => assert.equal((error as PagegateError).code, "INTERRUPTED"),
    );
  }
});

test("a savepoint that a vm timeout has interrupted keeps no write", async () => {
  const db = await createDatabase("savepoint");
  const runScript = () => {
    let hasBegun = false;
    const action = () =>
      db.savepoint(() => {
        db.prepare(INSERT).run(2);
        for (hasBegun = true; ;);
      });
    repeatUntilTimeout(action, 1000);
    assert(hasBegun);
  };
  await db.transaction(() => {
    const writeAndFail = () => {
      db.prepare(INSERT).run(1);
      runScript();
      throw new Error("undone");
    };
    assert.throws(() => db.savepoint(writeAndFail), /undone/);
    db.prepare(INSERT).run(3);
  });
  for (const body of [runScript, () => db.savepoint(runScript)])
    await assert.rejects(db.synchronousTransaction(body), { code: "INTERRUPTED" });
  assert.deepEqual(await readLog(db), [3]);
});
