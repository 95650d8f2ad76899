/** A `vm` timeout or a stack overflow can end the package's code at any call. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setImmediate as waitForImmediate } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import type { Call, Database, PagegateError, SynchronousTransaction, Transaction } from "pagegate";
import { Cluster, PADDING_SQL, RecordingSocket, REMOTE_HOST_TABLE } from "./cluster.js";

const cluster = await Cluster.start();
const host = await cluster.connectHost();
after(() => cluster.stop());

const INSERT = "INSERT INTO log VALUES (?) RETURNING n";
const ignoreError = () => undefined;

async function createDatabase(name: string, extraSql = ""): Promise<Database> {
  const db = await host.openOrCreate(name);
  await db.executeScript(`CREATE TABLE log (n); ${extraSql}`);
  return db.on("stop", ignoreError);
}

function readLog(db: Database): Promise<number[]> {
  return db.execute(db.prepare("SELECT n FROM log").pluck<number>()).durable();
}

function repeatUntilTimeout(action: () => unknown, timeout = 1): void {
  const runScript = () => void runInNewContext("for (;;) action()", { action }, { timeout });
  assert.throws(runScript, { code: "ERR_SCRIPT_EXECUTION_TIMEOUT" });
}

/** Replaces `db` if it has stopped, which only an interruption may cause. */
async function reopenIfStopped(db: Database, open = (name: string) => host.open(name)) {
  const error = await db.flush().catch((error: unknown) => error as PagegateError);
  if (!error) return db;
  assert.equal(error.code, "STOPPED_INTERRUPTED");
  await db.close().catch(ignoreError);
  return (await open(db.name)).on("stop", ignoreError);
}

for (const form of ["batch", "synchronous", "asynchronous"] as const) {
  test(`calls get their own results after a vm timeout in a loop of ${form} calls`, async () => {
    let db = await createDatabase(form);
    const bystander = await createDatabase(`${form}/bystander`);
    let [count, stopCount] = [0, 0];
    for (let index = 0; index < 150; index++) {
      const insert = db.prepare(INSERT).pluck<number>();
      const socket = new RecordingSocket();
      const gate = db.gate(socket, { maxMessageCount: 2 ** 30 });
      const startCall = {
        batch: (n: number) => db.batch([[insert, [n]]]),
        synchronous: (n: number) =>
          db.synchronousTransaction((tx) => tx.send(gate, String(insert.get(n)))),
        asynchronous: (n: number) =>
          db.transaction(async (tx) => tx.send(gate, String(await tx.get(insert, n)))),
      }[form];
      await db.execute("DELETE FROM log").durable();
      await waitForImmediate();
      // This begins the run, so that no timeout interrupts Node.js's own `setImmediate`.
      void db.synchronousTransaction(ignoreError);
      const [calls, endCount] = [new Map<number, Call<unknown>>(), count + 5000];
      repeatUntilTimeout(() => count < endCount && calls.set(++count, startCall(count)));
      const results = [...calls].map(([n, call]) => call.durable().then(() => n, ignoreError));
      // Until the next tick, an interrupted body still counts as running, and this call throws.
      const next = (async () => db.execute(insert, -1).durable())().catch(() => [-1]);
      assert.deepEqual(await bystander.execute(INSERT, index).durable(), [{ n: index }]);
      assert.deepEqual(await next, [-1]);
      const durableValues = (await Promise.all(results)).filter((n) => n !== undefined);
      const previous = db;
      if ((db = await reopenIfStopped(db)) !== previous) stopCount++;
      else assert.equal(durableValues.length, calls.size);
      const storedValues = (await readLog(db)).filter((n) => n > 0);
      assert.deepEqual(
        storedValues.filter((n) => calls.has(n)),
        durableValues,
      );
      const sentValues = socket.messages.map(Number);
      assert.deepEqual(sentValues, storedValues.slice(0, sentValues.length));
      if (form !== "batch") assert(sentValues.length >= durableValues.length);
    }
    assert(stopCount > 0, "no timeout interrupted the package");
  });
}

test("a statement on a library thread never gets the result of a terminated one", async () => {
  await (await createDatabase("remote", PADDING_SQL)).close();
  const remoteHost = await cluster.connectHost(REMOTE_HOST_TABLE);
  let db = (await remoteHost.open("remote")).on("stop", ignoreError);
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
      (error: unknown) => assert.equal((error as PagegateError).code, "STOPPED_INTERRUPTED"),
    );
    db = await reopenIfStopped(db, (name) => remoteHost.open(name));
  }
});

test("a vm timeout in a body stops only its own database, and applies nothing", async () => {
  const other = await createDatabase("other");
  const sources = [
    "db.transaction(() => { db.prepare(INSERT).run(1); for (;;); })",
    "db.transaction(async (tx) => { tx.run(INSERT, 1); for (;;); })",
  ];
  for (const [index, source] of sources.entries()) {
    const db = await createDatabase(`endless/${index}`);
    // A body starts inside the script only in a new time slice, and a timer can fire in the old one.
    await waitForImmediate();
    const runScript = () => void runInNewContext(source, { db, INSERT }, { timeout: 200 });
    assert.throws(runScript, { code: "ERR_SCRIPT_EXECUTION_TIMEOUT" });
    await other.transaction(() => other.prepare(INSERT).run(2));
    assert.throws(() => db.prepare(INSERT).run(3), { code: "USAGE" });
    await assert.rejects(db.flush(), { code: "STOPPED_INTERRUPTED" });
    assert.deepEqual(await readLog(await reopenIfStopped(db)), []);
  }
  assert.deepEqual(await readLog(other), [2, 2]);
});

test("a body survives the timeout of a script that is outside the package", async () => {
  const db = await createDatabase("script");
  await db.transaction((tx) => (repeatUntilTimeout(ignoreError), tx.run(INSERT, 1)));
  assert.deepEqual(await readLog(db), [1]);
});

test("a savepoint that a vm timeout has interrupted keeps no write", async () => {
  const db = await createDatabase("savepoint");
  const runScript = (tx: SynchronousTransaction) => {
    let hasBegun = false;
    const action = () =>
      tx.trySavepoint(() => {
        tx.run(INSERT, 2);
        for (hasBegun = true; ;);
      });
    repeatUntilTimeout(action, 1000);
    assert(hasBegun);
  };
  await db.synchronousTransaction((tx) => {
    const { error } = tx.trySavepoint(() => {
      tx.run(INSERT, 1);
      runScript(tx);
    });
    assert.equal((error as PagegateError).code, "INTERRUPTED");
    tx.run(INSERT, 3);
  });
  await assert.rejects(db.synchronousTransaction(runScript), { code: "INTERRUPTED" });
  assert.deepEqual(await readLog(db), [3]);
});
