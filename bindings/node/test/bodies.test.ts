/** Asynchronous bodies and batches. Each case runs on the event loop and on library threads. */

import assert from "node:assert/strict";
import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";
import { stat } from "node:fs";
import { test } from "node:test";
import { setImmediate as waitForImmediate, setTimeout as sleep } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import { type Database, type PagegateError, type Transaction, UsageError } from "pagegate";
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
    await db.ticket();
    assert.deepEqual(await first.durable(), [[1], [2]]);
    assert.deepEqual(await readLog(db), [1, 2, 3, 4, 5]);
  },
);

testBothPaths("an error that the body did not await rolls it back", async (db) => {
  const bodies: ((tx: Transaction) => unknown)[] = [
    (tx) => discard(tx.run(FAILING_INSERT)),
    async (tx) => {
      discard(tx.run(FAILING_INSERT));
      await tx.run(INSERT, 2);
      await sleep(5);
    },
    (tx) => discard(tx.savepoint(() => tx.run(FAILING_INSERT))),
    (tx) => {
      const insertInTurn = async () => {
        for (const n of [2, 3, -1]) await tx.run(INSERT, n);
      };
      insertInTurn().catch(() => undefined);
    },
  ];
  for (const body of bodies) {
    const call = db.transaction(async (tx) => {
      await tx.run(INSERT, 1);
      await body(tx);
    });
    await assert.rejects(call, CHECK_ERROR);
  }
  await assert.rejects(
    db.transaction((tx) => discard(tx.run(INSERT, NaN))),
    UsageError,
  );
  assert.deepEqual(await readLog(db), []);
});

async function insertThroughHelper(tx: Transaction): Promise<void> {
  try {
    await tx.run(FAILING_INSERT);
  } finally {
    await Promise.resolve();
  }
}

testBothPaths("an error that a promise combinator discards rolls the body back", async (db) => {
  const startFailures: ((tx: Transaction) => Promise<unknown>)[] = [
    (tx) => tx.run(FAILING_INSERT),
    (tx) => tx.run(FAILING_INSERT).then(String),
    (tx) => tx.run(FAILING_INSERT).finally(String),
    (tx) => tx.run(FAILING_INSERT).catch((error: unknown) => Promise.reject(error as Error)),
    (tx) => Promise.resolve().then(() => tx.run(FAILING_INSERT)),
    (tx) => new Promise((resolve, reject) => void tx.run(FAILING_INSERT).then(resolve, reject)),
    (tx) => tx.savepoint(() => tx.run(FAILING_INSERT)),
    insertThroughHelper,
  ];
  const combinators: ((failing: Promise<unknown>) => Promise<unknown>)[] = [
    (failing) => Promise.race([Promise.resolve(), failing]),
    (failing) => Promise.any([failing, sleep(1)]),
    (failing) => Promise.allSettled([failing]),
    (failing) => Promise.all([Promise.reject(new Error("first")), failing]).catch(String),
  ];
  for (const startFailure of startFailures) {
    for (const combine of combinators) {
      const call = db.transaction(async (tx) => {
        await tx.run(INSERT, 1);
        const failing = startFailure(tx);
        await combine(failing);
        await Promise.allSettled([failing]);
        await tx.run(INSERT, 2);
      });
      await assert.rejects(call, CHECK_ERROR, `${String(startFailure)}; ${String(combine)}`);
    }
  }
  assert.deepEqual(await readLog(db), []);
});

test("a statement that fails after the body stopped waiting for it rolls it back", async () => {
  const db = await createDatabase(false);
  const { call } = await cluster.runStalled(async () => {
    let hasTimedOut = false;
    const call = db.transaction(async (tx) => {
      const slow = tx.run("INSERT INTO log SELECT -sum(length(data)) FROM padding");
      await new Promise((resolve, reject) => {
        slow.then(resolve, (error: unknown) => reject(new Error("failed", { cause: error })));
        setTimeout(resolve, 1);
      });
      hasTimedOut = true;
      await tx.run(INSERT, 1);
    });
    await waitUntil(() => hasTimedOut);
    return { call };
  });
  await assert.rejects(call, CHECK_ERROR);
});

testBothPaths("an error that the body catches or examines lets it commit", async (db) => {
  const ignoreFailure = async (start: () => Promise<unknown>) => {
    try {
      await start();
    } catch {
      await sleep(1);
    }
  };
  const handlers: ((tx: Transaction) => Promise<unknown>)[] = [
    (tx) => ignoreFailure(() => tx.run(FAILING_INSERT)),
    (tx) => ignoreFailure(() => tx.run(INSERT, NaN)),
    (tx) => ignoreFailure(() => tx.run(FAILING_INSERT).then(String)),
    (tx) => ignoreFailure(() => tx.savepoint(insertThroughHelper)),
    (tx) => ignoreFailure(async () => tx.savepoint(() => Promise.reject(new Error("refused")))),
    (tx) => Promise.all([tx.run(FAILING_INSERT).catch(String), tx.get("SELECT 1")]),
    (tx) => tx.run(FAILING_INSERT).then(String).catch(String),
    (tx) => assert.rejects(insertThroughHelper(tx), CHECK_ERROR),
    async (tx) => {
      const [result] = await Promise.allSettled([tx.run(FAILING_INSERT), tx.get("SELECT 1")]);
      assert(result.status === "rejected");
      assert.equal((result.reason as PagegateError).code, CHECK_ERROR.code);
    },
  ];
  for (const [index, handle] of handlers.entries()) {
    await db.transaction(async (tx) => {
      await handle(tx);
      await tx.run(INSERT, index);
    });
  }
  assert.deepEqual(await readLog(db), [...handlers.keys()]);
});

test("a message for another database's gate waits until its body is durable", async () => {
  for (const isFenced of [false, true]) {
    const [db, other] = [await createDatabase(), await createDatabase()];
    await Promise.all([db.ticket(), other.ticket()]);
    const sockets = [new RecordingSocket(), new RecordingSocket(), new RecordingSocket()];
    const [early, timer, branch] = sockets.map((socket) => other.gate(socket));
    let sendings!: Promise<unknown>[];
    const sendLater = (gate: typeof timer) =>
      new Promise((resolve) => setTimeout(() => resolve(gate?.send("won")), 1));
    const checkWithheld = async () => {
      await db
        .transaction(async (tx) => {
          await sendLater(early);
          if (isFenced) cluster.runCommandSynchronously("delete", db.name);
          sendings = [sendLater(timer).then(() => branch?.send("won"))];
          await tx.run(INSERT, 1);
        })
        .catch(() => undefined);
      await Promise.allSettled(sendings);
      timer?.send("next");
      await other.ticket();
      for (const socket of sockets) assert(!socket.messages.includes("won"));
    };
    await (isFenced ? checkWithheld() : cluster.runStalled(checkWithheld));
    await db.ticket().catch(() => undefined);
    await other.ticket();
    const messages = sockets.map((socket) => socket.messages);
    if (isFenced) assert(!messages.flat().includes("won"));
    else assert.deepEqual(messages, [["won"], ["won", "next"], ["won"]]);
  }
});

test("a message from a running body of another database keeps its position", async () => {
  for (const sql of ["SELECT 1", FAILING_INSERT]) {
    const [db, other] = [await createDatabase(), await createDatabase()];
    const socket = new RecordingSocket();
    const gate = other.gate(socket);
    let resume: (() => void) | undefined;
    const call = db.transaction(async (tx) => {
      await tx.run(INSERT, 1);
      await new Promise<void>((resolve) => {
        setTimeout(() => {
          gate.send("first");
          resume = resolve;
        });
      });
      await tx.exec(sql);
    });
    await waitUntil(() => resume !== undefined);
    gate.send("second");
    await other.ticket();
    resume?.();
    const isDurable = await call.durable().then(
      () => true,
      () => false,
    );
    await waitUntil(() => socket.messages.includes("second"));
    assert.deepEqual(socket.messages, isDurable ? ["first", "second"] : ["second"]);
    assert.equal(isDurable, sql !== FAILING_INSERT);
  }
});

testBothPaths("a callback sends only if the body that scheduled it commits", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  const schedulers: ((callback: () => void) => unknown)[] = [
    (callback) => setTimeout(callback, 1),
    (callback) => setImmediate(() => void sleep(1).then(() => setTimeout(callback))),
    (callback) => process.nextTick(callback),
    (callback) => queueMicrotask(callback),
    (callback) => stat(".", callback),
    (callback) => setTimeout(AsyncResource.bind(callback), 1),
    (callback) => setTimeout(() => void sleep(1).then(AsyncLocalStorage.bind(callback))),
  ];
  for (const schedule of schedulers) {
    for (const form of ["synchronous", "asynchronous", "awaited"]) {
      for (const sql of ["SELECT 1", FAILING_INSERT]) {
        let sending!: Promise<void>;
        const scheduleMessage = () => {
          sending = new Promise((resolve) => {
            schedule(() => {
              gate.send(sql);
              resolve();
            });
          });
        };
        const call =
          form === "synchronous"
            ? db.transaction(() => {
                scheduleMessage();
                db.exec(sql);
              })
            : db.transaction(async (tx) => {
                scheduleMessage();
                if (form === "awaited") await sending;
                await tx.exec(sql);
              });
        const hasCommitted = await call.then(Boolean, () => false);
        await sending;
        gate.send("next");
        await db.ticket();
        assert.deepEqual(socket.messages.splice(0), hasCommitted ? [sql, "next"] : ["next"]);
      }
    }
  }
});

testBothPaths("statements that the body did not await are part of it", async (db) => {
  await db.transaction((tx) => {
    const insertInTurn = async () => {
      for (let n = 0; n < 20; n++) await tx.run(INSERT, n);
    };
    discard(insertInTurn());
  });
  assert.equal((await readLog(db)).length, 20);
});

testBothPaths("a branch of a failed savepoint cannot write after its rollback", async (db) => {
  for (let delayCount = 0; delayCount < 8; delayCount++) {
    const insertRows = async (tx: Transaction) => {
      await tx.run(INSERT, 1);
      for (let count = 0; count < delayCount; count++) await Promise.resolve();
      await tx.run(INSERT, 2);
      await tx.run(INSERT, 3);
    };
    await db.transaction(async (tx) => {
      await tx
        .savepoint((inner) => Promise.all([inner.run(FAILING_INSERT), insertRows(inner)]))
        .catch(() => undefined);
      await tx.run(INSERT, 0);
    });
    assert.deepEqual(await readLog(db), Array<number>(delayCount + 1).fill(0));
  }
});

testBothPaths("a failed savepoint does not hide the error of a statement beside it", async (db) => {
  const statements = [
    (tx: Transaction) => tx.run(INSERT, 1),
    (tx: Transaction) => tx.savepoint((inner) => inner.run(INSERT, 1)),
  ];
  for (const startStatement of statements) {
    const call = db.transaction(async (tx) => {
      await tx.run(INSERT, 0);
      const savepoint = tx.savepoint((inner) => inner.run(FAILING_INSERT)).catch(() => undefined);
      discard(startStatement(tx));
      await savepoint;
    });
    await assert.rejects(call, { code: "USAGE", message: /beside a savepoint/ });
  }
  assert.deepEqual(await readLog(db), []);
});

testBothPaths("a handled error and a failed savepoint undo only their own part", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  await db.transaction(async (tx) => {
    await assert.rejects(tx.run(FAILING_INSERT), CHECK_ERROR);
    await tx.savepoint(async (inner) => {
      await inner.run(INSERT, 1);
      gate.send("kept");
      const failing = tx.savepoint(async () => {
        await tx.run(INSERT, 2);
        gate.send("undone");
        await tx.run(FAILING_INSERT);
      });
      await assert.rejects(failing, CHECK_ERROR);
    });
    const [first, second] = await Promise.allSettled([
      tx.savepoint(() => tx.run(INSERT, 3)),
      tx.savepoint(() => tx.run(INSERT, 4)),
    ]);
    assert(first.status === "fulfilled" && second.status === "rejected");
    assert.equal((second.reason as PagegateError).code, "USAGE");
  });
  assert.deepEqual(await readLog(db), [1, 3]);
  assert.deepEqual(socket.messages, ["kept"]);
});

testBothPaths("a message leaves only if the body that sent it commits", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  const failing = db.transaction(async (tx) => {
    await tx.run(INSERT, 1);
    await sleep(30);
    gate.send("rolled back");
    await tx.run(FAILING_INSERT);
  });
  await sleep(5);
  gate.send("from another handler");
  await assert.rejects(failing, CHECK_ERROR);
  await db.ticket();
  assert.deepEqual(socket.messages, ["from another handler"]);
});

testBothPaths("a branch that outlives its failed body sends nothing", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  let branch!: Promise<void>;
  const call = db.transaction(async (tx) => {
    branch = tx.run(INSERT, 1).then(async () => {
      await call.catch(() => sleep(5));
      gate.send("bought");
    });
    await Promise.all([branch, tx.run(FAILING_INSERT)]);
  });
  await assert.rejects(call, CHECK_ERROR);
  await assert.rejects(branch, /rolled back/);
  await db.ticket();
  assert.deepEqual(socket.messages, []);
});

testBothPaths("of two bodies that wait for each other, one fails at once", async (db) => {
  const other = await createDatabase();
  const transfer = (source: Database, target: Database) =>
    source.transaction(async (tx) => {
      await tx.run(INSERT, 1);
      await sleep(5);
      await target.batch([[INSERT, 2]]);
    });
  const results = await Promise.allSettled([transfer(db, other), transfer(other, db)]);
  const codes = results.map((it) =>
    it.status === "rejected" ? (it.reason as PagegateError).code : "committed",
  );
  assert.deepEqual(codes.sort(), ["DEADLOCK", "committed"]);
  const cycle = db.transaction(async () => other.transaction(async () => db.batch([])));
  await assert.rejects(cycle, { code: "DEADLOCK" });
  for (const method of ["ticket", "close"] as const) {
    const lastWait = db.transaction(async () => other.transaction(async () => db[method]()));
    await assert.rejects(lastWait, { code: "DEADLOCK" });
    const calling = other.transaction(async () => sleep(5).then(() => db.batch([])));
    const waiting = db.transaction(async () => other[method]());
    await assert.rejects(calling, { code: "DEADLOCK" });
    await waiting;
  }
});

testBothPaths("a body that never finishes is rolled back, and stays without effect", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  let resume!: () => void;
  let lateStatement!: Promise<unknown>;
  const body = async (tx: Transaction) => {
    await tx.run(INSERT, 1);
    await new Promise<void>((resolve) => (resume = resolve));
    gate.send("late");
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

testBothPaths("calls that would wait for their own body are refused", async (db) => {
  const other = await createDatabase();
  const misuses: (() => unknown)[] = [
    () => db.transaction((tx) => tx.run(INSERT, 1)),
    () => db.batch([]),
    () => db.execute("SELECT 1"),
    () => db.ticket(),
    () => db.close(),
    () => db.prepare(INSERT).run(1),
    () => db.exec("SELECT 1"),
    () => host.drain(0),
    () => other.gate(new RecordingSocket()).send("wrong database"),
  ];
  for (const misuse of misuses) {
    const call = db.transaction(async (tx) => {
      await tx.run(INSERT, 1);
      await sleep(1);
      await misuse();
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
      if (index === 1) await sleep(10);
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

test("a vm timeout fails only the body that it interrupts", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const sources = [
    "db.transaction(() => { db.prepare(INSERT).run(1); for (;;); })",
    "db.transaction(async (tx) => { tx.run(INSERT, 1); for (;;); })",
  ];
  for (const source of sources) {
    // A body starts inside the script only in a new time slice, and a timer can fire in the old one.
    await waitForImmediate();
    const runScript = () => void runInNewContext(source, { db, INSERT }, { timeout: 200 });
    assert.throws(runScript, { code: "ERR_SCRIPT_EXECUTION_TIMEOUT" });
    await other.transaction(() => other.prepare(INSERT).run(2));
    assert.throws(() => db.prepare(INSERT).run(3), UsageError);
    await db.transaction(() => db.prepare(INSERT).run(4));
  }
  assert.deepEqual(await readLog(db), [4, 4]);
  assert.deepEqual(await host.drain(60_000), []);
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
