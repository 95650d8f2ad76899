/** Asynchronous bodies and batches. Each case runs on the event loop and on library threads. */

import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate as waitForImmediate, setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { type CallOptions, type Database, type Transaction, UsageError } from "pagegate";
import { isPending, RecordingSocket, waitUntil } from "./cluster.js";
import {
  CHECK_ERROR,
  cluster,
  createDatabase,
  FAILING_INSERT,
  host,
  INSERT,
  readLog,
  testBothPaths,
} from "./paths.js";

/** Forgets to await `promise`. */
function discard(promise: Promise<unknown>): void {
  void promise;
}

testBothPaths(
  "a body awaits statements and other promises, and calls keep their order",
  async (db) => {
    const first = db.transaction(async (tx) => {
      assert.deepEqual(await tx.run(INSERT, 1), { changes: 1, lastInsertRowid: 1 });
      await sleep(20);
      await tx.exec("INSERT INTO log VALUES (2); INSERT INTO log VALUES (3)");
      assert.deepEqual(await tx.get("SELECT n FROM log WHERE n > :low", { low: 1 }), { n: 2 });
      const result = await tx.query("DELETE FROM log WHERE n = 3 RETURNING n");
      assert.deepEqual(result, { rows: [{ n: 3 }], changes: 1, lastInsertRowid: 3 });
      return tx.all(db.prepare("SELECT n FROM log").raw());
    });
    const parameters = [3];
    void db.batch([[INSERT, parameters]]);
    parameters[0] = 99;
    void db.transaction((tx) => tx.run(INSERT, 4));
    void db.execute(INSERT, 5);
    await db.flush();
    assert.deepEqual(await first.durable(), [[1], [2]]);
    assert.deepEqual(await readLog(db), [1, 2, 3, 4, 5]);
  },
);

testBothPaths("statements that the body did not await are part of it", async (db) => {
  await db.transaction((tx) => {
    const insertInTurn = async () => {
      for (let n = 0; n < 20; n++) await tx.run(INSERT, n);
    };
    discard(insertInTurn());
  });
  assert.equal((await readLog(db)).length, 20);
});

testBothPaths("a message leaves only if the body that sent it commits", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  const failing = db.transaction(async (tx) => {
    await tx.run(INSERT, 1);
    await sleep(30);
    tx.send(gate, "rolled back");
    await tx.run(FAILING_INSERT);
  });
  const failure = assert.rejects(failing, CHECK_ERROR);
  await sleep(5);
  gate.sendAfterFlush("from another handler");
  await failure;
  await db.flush();
  assert.deepEqual(socket.messages, ["from another handler"]);
});

testBothPaths("a branch that outlives its failed body sends nothing", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  let branch!: Promise<void>;
  const call = db.transaction(async (tx) => {
    branch = tx.run(INSERT, 1).then(async () => {
      await call.catch(() => sleep(5));
      tx.send(gate, "bought");
    });
    await Promise.all([branch, tx.run(FAILING_INSERT)]);
  });
  await assert.rejects(call, CHECK_ERROR);
  await assert.rejects(branch, /has ended/);
  await db.flush();
  assert.deepEqual(socket.messages, []);
});

testBothPaths("of two bodies that wait for each other, one times out", async (db) => {
  const other = await createDatabase();
  const transfer = (source: Database, target: Database, idleTimeoutMs: number) =>
    source.transaction(
      async (tx) => {
        await tx.run(INSERT, 1);
        await target.batch([[INSERT, 2]]);
      },
      { idleTimeoutMs },
    );
  const [first, second] = [transfer(db, other, 50), transfer(other, db, 600_000)];
  await Promise.all([assert.rejects(first, { code: "BODY_TIMEOUT" }), second]);
  assert.deepEqual([await readLog(db), await readLog(other)], [[2], [1, 2]]);
  for (const wait of [() => db.flush(), () => db.batch([])]) {
    const call = db.transaction((tx) => tx.run(INSERT, 3).then<unknown>(wait), {
      idleTimeoutMs: 50,
    });
    await assert.rejects(call, { code: "BODY_TIMEOUT", message: /queued behind it/ });
  }
  assert.deepEqual(await readLog(db), [2]);
});

testBothPaths("a body that never finishes is rolled back, and stays without effect", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  let resume!: () => void;
  let lateStatement!: Promise<unknown>;
  const body = async (tx: Transaction) => {
    await tx.run(INSERT, 1);
    await new Promise<void>((resolve) => (resume = resolve));
    assert.throws(() => tx.send(gate, "late"), { code: "BODY_TIMEOUT" });
    await (lateStatement = tx.run(INSERT, 2));
  };
  const stuck = db.transaction(body, { idleTimeoutMs: 50 });
  const next = db.batch([[INSERT, [3]]]);
  await assert.rejects(stuck, { code: "BODY_TIMEOUT" });
  await next;
  resume();
  await sleep(5);
  await assert.rejects(lateStatement, { code: "BODY_TIMEOUT" });
  assert.deepEqual([await readLog(db), socket.messages], [[3], []]);
});

testBothPaths("a body cannot call its own database", async (db) => {
  const other = await createDatabase();
  const misuses: (() => unknown)[] = [
    () => db.transaction((tx) => tx.run(INSERT, 1)),
    () => db.batch([]),
    () => db.execute("SELECT 1"),
    () => db.flush(),
    () => db.close(),
    () => db.prepare(INSERT).run(1),
    () => db.exec("SELECT 1"),
    () => host.drain(0),
  ];
  for (const misuse of misuses) {
    const call = db.transaction(async (tx) => {
      await Promise.all([tx.run(INSERT, 1), misuse()]);
    });
    await assert.rejects(call, UsageError);
  }
  await assert.rejects(
    db.transaction((tx) => tx.run(other.prepare(INSERT), 1)),
    UsageError,
  );
  const ended = await db.transaction((tx) => ({ tx })).durable();
  await db.transaction(async () => assert.rejects(ended.tx.run(INSERT, 1), /has ended/));
  assert.deepEqual(await readLog(db), []);
});

testBothPaths("a body may use another database, and its timers may use its own", async (db) => {
  const other = await createDatabase();
  await db.transaction(async (tx) => {
    await other.transaction((otherTx) => otherTx.run(INSERT, 7)).durable();
    setTimeout(() => void db.batch([[INSERT, [2]]]));
    await sleep(20);
    await tx.run(INSERT, 1);
  });
  assert.deepEqual([await readLog(db), await readLog(other)], [[1, 2], [7]]);
});

testBothPaths("a batch is atomic, and checks its row counts", async (db) => {
  const results = await db
    .batch([
      [INSERT, 1, 1],
      ["SELECT n FROM log WHERE n = :n", { n: 1 }, 1],
      ["DELETE FROM log WHERE 0"],
    ])
    .durable();
  assert.deepEqual(results, [
    { rows: [], changes: 1, lastInsertRowid: 1 },
    { rows: [{ n: 1 }], changes: 0, lastInsertRowid: 1 },
    { rows: [], changes: 0, lastInsertRowid: 1 },
  ]);
  const mismatch = db.batch([
    [INSERT, [2]],
    ["UPDATE log SET n = 5", [], 1],
  ]);
  await assert.rejects(mismatch, { code: "ROW_COUNT_MISMATCH", statementIndex: 1 });
  await assert.rejects(db.batch([[INSERT, [2]], [FAILING_INSERT]]), CHECK_ERROR);
  await assert.rejects(
    db.batch([
      [INSERT, [2]],
      [INSERT, [NaN]],
    ]),
    UsageError,
  );
  await assert.rejects(db.batch([INSERT, [2]] as never), UsageError);
  assert.deepEqual(await readLog(db), [1]);
});

testBothPaths("large values make a round trip", async (db) => {
  const [text, blob] = ["é".repeat(700_001), Buffer.alloc(2_000_003, 7)];
  const select = db.prepare("SELECT ?, ?").raw();
  assert.deepEqual(await db.transaction((tx) => tx.get(select, text, blob)).durable(), [
    text,
    blob,
  ]);
  assert.deepEqual(await db.execute(select, text, blob).durable(), [[text, blob]]);
});

test("a body on cold pages runs once, and delays no other database", async () => {
  const db = await createDatabase(false);
  const other = await createDatabase();
  let gold = 100;
  const { call } = await cluster.runStalled(async () => {
    const call = db.transaction(async (tx) => {
      gold -= 10;
      await tx.run("INSERT INTO log SELECT ? + 0 * sum(length(data)) FROM padding", gold);
    });
    assert(await isPending(call));
    await other.transaction((tx) => tx.run(INSERT, 1));
    await other.batch([[INSERT, [2]]]);
    return { call };
  });
  await call;
  assert.deepEqual(await readLog(db), [90]);
});

test("bodies start one at a time, and the next when one awaits anything else", async () => {
  const databases = await Promise.all([0, 1, 2].map(() => createDatabase()));
  const events: string[] = [];
  const calls = databases.map((db, index) =>
    db.transaction(async (tx) => {
      events.push(`begin ${index}`);
      for (const n of [1, 2]) await tx.run(INSERT, n);
      while (index === 1 && !events.includes("end 2")) await sleep(10);
      events.push(`end ${index}`);
    }),
  );
  await Promise.all(calls);
  assert.deepEqual(events, ["begin 0", "end 0", "begin 1", "begin 2", "end 2", "end 1"]);
});

test("a loop of calls or statements lets the event loop run", async () => {
  const db = await createDatabase();
  let hasTimerFired = false;
  const repeatUntilTimer = async (action: () => Promise<unknown>) => {
    hasTimerFired = false;
    setTimeout(() => (hasTimerFired = true));
    for (let count = 0; count < 200_000 && !(hasTimerFired as boolean); count++) await action();
    assert(hasTimerFired);
  };
  await repeatUntilTimer(() => db.transaction((tx) => tx.get("SELECT 1")));
  await repeatUntilTimer(() => db.synchronousTransaction(() => 1).durable());
  await db.transaction((tx) => repeatUntilTimer(() => tx.get("SELECT 1")));
});

test("synchronous bodies that are not awaited do not fill the queue", async () => {
  const db = await createDatabase();
  await sleep(1);
  await Promise.all(Array.from({ length: 70_000 }, () => db.synchronousTransaction(() => 1)));
});

test("a queued body keeps the asynchronous context of its caller", async () => {
  const [db, storage] = [await createDatabase(), new AsyncLocalStorage<number>()];
  const readStore = async (tx: Transaction) => tx.get("SELECT 1").then(() => storage.getStore());
  const calls = [1, 2, 3].map((id) => storage.run(id, () => db.transaction(readStore).durable()));
  assert.deepEqual(await Promise.all(calls), [1, 2, 3]);
  storage.disable();
});

testBothPaths(
  "a forgotten chain through thenables and microtasks is committed whole",
  async (db) => {
    await db
      .transaction((tx) => {
        // A query builder's query is such an object, and runs when it is subscribed to.
        const query: PromiseLike<unknown> = {
          then: (onFulfilled, onRejected) => tx.run(INSERT, 2).then(onFulfilled, onRejected),
        };
        const runLater = () => queueMicrotask(() => discard(tx.run(INSERT, 3)));
        discard(
          tx
            .run(INSERT, 1)
            .then(() => query)
            .then(runLater),
        );
      })
      .durable();
    await db
      .transaction((tx) => {
        const runLater = () => queueMicrotask(() => discard(tx.run(INSERT, 5)));
        discard(tx.run(INSERT, 4).then(runLater));
      })
      .durable();
    assert.deepEqual(await readLog(db), [1, 2, 3, 4, 5]);
  },
);

testBothPaths("a statement reads the view that its body has replaced", async (db) => {
  const replaceView = (n: number) =>
    `DROP VIEW IF EXISTS price; CREATE VIEW price AS WITH list(n) AS (VALUES (${n}), (9)) SELECT * FROM list`;
  await db.executeScript(replaceView(0));
  const readPrice = (tx: Transaction) => tx.get("SELECT n FROM price WHERE n < 9");
  await db.transaction(readPrice);
  await db.transaction(async (tx) => {
    for (const n of [1, 2]) {
      await tx.exec(replaceView(n));
      assert.deepEqual(await readPrice(tx), { n });
    }
  });
});

testBothPaths("a body does not retain the results of its statements", async (db) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  const readWeakly = async (tx: Transaction) => new WeakRef(await tx.all("SELECT 1"));
  await db.transaction(async (tx) => {
    const results: WeakRef<object>[] = [];
    for (let count = 0; count < 20; count++) results.push(await readWeakly(tx));
    await waitForImmediate();
    collectGarbage();
    assert.equal(results.slice(0, 10).filter((result) => result.deref()).length, 0);
  });
});

test("a statement that is not awaited has no effect after a stop or a timeout", async () => {
  for (const code of ["STOPPED_FENCED", "BODY_TIMEOUT"]) {
    const db = await createDatabase();
    let savedTx: Transaction | undefined;
    const body = (tx: Transaction) => new Promise(() => (savedTx = tx));
    const call = db.transaction(body, { idleTimeoutMs: code === "BODY_TIMEOUT" ? 1 : 600_000 });
    const failure = assert.rejects(call, { code });
    await waitUntil(() => savedTx !== undefined);
    if (code === "STOPPED_FENCED") await Promise.all([once(db, "stop"), host.open(db.name)]);
    await failure;
    // The test runner fails on an unhandled rejection.
    void savedTx?.run(INSERT, 1);
    await waitForImmediate();
  }
});

test("a call whose turn comes after its deadline does not run", async () => {
  const db = await createDatabase();
  const startCalls = (options: CallOptions) => [
    db.transaction((tx) => tx.run(INSERT, 1), options),
    db.synchronousTransaction((tx) => tx.run(INSERT, 2), options),
    db.batch([[INSERT, 3]], options),
  ];
  void db.transaction(async () => sleep(50));
  const expected = { name: "RetryableError", code: "DEADLINE_EXCEEDED" };
  const failures = startCalls({ startTimeoutMs: 10 }).map((call) => assert.rejects(call, expected));
  await Promise.all([...failures, ...startCalls({ startTimeoutMs: 600_000 })]);
  assert.deepEqual(await readLog(db), [1, 2, 3]);
  const required = db.batch([], { required: true, startTimeoutMs: 10 });
  await assert.rejects(required, /required call cannot have startTimeoutMs/);
});
