/** A message belongs to a transaction only through its `tx`, and a barrier covers its whole run. */

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { EventEmitter, on, once } from "node:events";
import { stat } from "node:fs";
import { test } from "node:test";
import { setImmediate as waitForImmediate, setTimeout as sleep } from "node:timers/promises";
import {
  type Call,
  CLOSE_CODE_STOPPED,
  type Database,
  RetryableError,
  type StoppedError,
  type Transaction,
} from "pagegate";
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

const ignoreError = () => undefined;

function createGate(db: Database) {
  const socket = new RecordingSocket();
  return { socket, gate: db.gate(socket), messages: socket.messages };
}

/** Each runs a job in code that the body has or has not started. */
function listSchedulers(): ((job: () => void) => unknown)[] {
  const emitter = new EventEmitter();
  void (async () => {
    for await (const [job] of on(emitter, "loop")) (job as () => void)();
  })();
  emitter.on(
    "bound",
    AsyncResource.bind((job: () => void) => job()),
  );
  const sharedJobs: (() => void)[] = [];
  setInterval(() => sharedJobs.splice(0).forEach((job) => job()), 1).unref();
  return [
    (job) => job(),
    (job) => setTimeout(job, 1),
    (job) => process.nextTick(job),
    (job) => queueMicrotask(job),
    (job) => stat(".", job),
    (job) => sharedJobs.push(job),
    (job) => emitter.emit("loop", job),
    (job) => emitter.emit("bound", job),
  ];
}

testBothPaths("whichever code sends through tx, only a commit releases that", async (db) => {
  const { gate, messages } = createGate(db);
  for (const schedule of listSchedulers()) {
    for (const isAwaited of [true, false]) {
      for (const sql of ["SELECT 1", FAILING_INSERT]) {
        let sending!: Promise<boolean>;
        const call = db.transaction(async (tx) => {
          sending = new Promise((resolve) => {
            schedule(() => {
              try {
                tx.send(gate, sql);
                resolve(true);
              } catch (error) {
                assert.match(String(error), /has ended/);
                resolve(false);
              }
            });
          });
          if (isAwaited) assert(await sending);
          await tx.exec(sql);
        });
        const hasCommitted = await call.then(Boolean, () => false);
        assert.equal(hasCommitted, sql !== FAILING_INSERT);
        const isAccepted = await sending;
        gate.sendAfterFlush("next");
        await db.flush();
        assert.deepEqual(messages.splice(0), hasCommitted && isAccepted ? [sql, "next"] : ["next"]);
      }
    }
  }
});

testBothPaths("outside code with a rolled-back body's tx sends nothing", async (db) => {
  const other = await createDatabase();
  const [own, foreign] = [createGate(db), createGate(other)];
  for (const ending of ["error", "commit"]) {
    const driver = new EventEmitter();
    const begun = once(driver, "begin") as Promise<[Transaction]>;
    const call = db.transaction((tx) => (driver.emit("begin", tx), once(driver, "commit")));
    const result = call.durable().catch(ignoreError);
    const [tx] = await begun;
    await waitForImmediate();
    await tx.run(INSERT, 1);
    tx.send(own.gate, ending);
    tx.afterDurable(() => foreign.gate.sendAfterFlush(ending));
    driver.emit(ending, new Error("refused"));
    await result;
    assert.throws(() => tx.send(own.gate, "late"), /has ended/);
    assert.throws(() => tx.afterDurable(() => own.messages.push("late")), /has ended/);
    await Promise.all([db.flush(), other.flush()]);
  }
  assert.deepEqual([own.messages, foreign.messages], [["commit"], ["commit"]]);
  await assert.rejects(
    db.transaction((tx) => tx.send(foreign.gate, "")),
    /afterDurable/,
  );
});

test("a callback for another database waits until its own is durable, or never runs", async () => {
  for (const isFenced of [false, true]) {
    const [db, other] = [await createDatabase(), await createDatabase()];
    await Promise.all([db.flush(), other.flush()]);
    const { gate, messages } = createGate(other);
    const checkWithheld = async () => {
      const body = async (tx: Transaction) => {
        tx.afterDurable(() => gate.sendAfterFlush("won"));
        if (isFenced) cluster.runCommandSynchronously("delete", db.name);
        await tx.run(INSERT, 1);
      };
      await db.on("stop", ignoreError).transaction(body).catch(ignoreError);
      await other.flush();
      assert.deepEqual(messages, []);
    };
    await (isFenced ? checkWithheld() : cluster.runStalled(checkWithheld));
    await db.flush().catch(ignoreError);
    await other.flush();
    assert.deepEqual(messages, isFenced ? [] : ["won"]);
  }
});

test("a waiting body does not delay the gate of a database that it called", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const { gate, messages } = createGate(other);
  await db.transaction(async (tx) => {
    await other.synchronousTransaction((otherTx) => otherTx.send(gate, "first"));
    gate.sendAfterFlush("unrelated");
    await other.flush();
    assert.deepEqual(messages, ["first", "unrelated"]);
    await tx.run(INSERT, 1);
  });
});

testBothPaths("messages and callbacks leave in the order of their calls", async (db) => {
  const { gate, messages } = createGate(db);
  const first = db.transaction(async (tx) => {
    await sleep(20);
    tx.send(gate, "1");
    tx.afterDurable(() => messages.push("2"));
  });
  gate.sendAfterFlush("3");
  const failing = db.transaction((tx) => (tx.send(gate, "rolled back"), tx.run(FAILING_INSERT)));
  const failure = assert.rejects(failing, CHECK_ERROR);
  db.afterFlush(() => messages.push("4"));
  const second = db.transaction((tx) => tx.send(gate, "5"));
  // A call's result does not wait for a barrier, so this body cannot deadlock with "3".
  void db.transaction(async () => Promise.all([first.durable(), second.durable()]));
  await db.flush();
  await failure;
  assert.deepEqual(messages, ["1", "2", "3", "4", "5"]);
});

test("a barrier waits for the calls that its run makes after it, and for no later ones", async () => {
  const db = await createDatabase();
  const { gate, messages } = createGate(db);
  const writers: (() => unknown)[] = [
    () => db.batch([[INSERT, 1]]),
    () => db.transaction((tx) => tx.run(INSERT, 1)),
    () => db.synchronousTransaction((tx) => tx.run(INSERT, 1)),
    () => queueMicrotask(() => process.nextTick(() => void db.execute(INSERT, 1))),
  ];
  for (const write of writers) {
    await db.flush();
    const { flush } = await cluster.runStalled(async () => {
      gate.sendAfterFlush("message");
      db.afterFlush(() => messages.push("callback"));
      const flush = db.flush();
      write();
      assert(await isPending(flush));
      assert.deepEqual(messages, []);
      return { flush };
    });
    await flush;
    assert.deepEqual(messages.splice(0), ["message", "callback"]);
  }
  await cluster.runStalled(async () => {
    const flush = db.flush();
    await waitForImmediate();
    await db.batch([[INSERT, 1]]);
    await flush;
  });
});

test("a barrier that a callback makes covers the calls of that callback's microtasks", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  await Promise.all([db.flush(), other.flush()]);
  const { gate, messages } = createGate(other);
  await cluster.runStalled(async () => {
    db.afterFlush(() => {
      gate.sendAfterFlush("saved");
      queueMicrotask(() => void other.batch([[INSERT, 1]]));
    });
    gate.sendAfterFlush("earlier run");
    await sleep(200);
    assert.deepEqual(messages, ["earlier run"]);
  });
  await other.flush();
  assert.deepEqual(messages, ["earlier run", "saved"]);
});

const FAILING_CALLS: ((db: Database) => Call<unknown>)[] = [
  (db) => db.transaction((tx) => tx.run(FAILING_INSERT)),
  (db) => db.transaction(async (tx) => sleep(20).then(() => tx.run(FAILING_INSERT))),
  (db) => db.transaction(() => db.exec(FAILING_INSERT)),
  // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- it is under test
  (db) => db.transaction(async () => Promise.reject(undefined)),
  (db) => db.batch([[FAILING_INSERT]]),
  (db) => db.execute(FAILING_INSERT),
  (db) => db.batch("not an array" as never),
  (db) => db.batch([], { require: true } as never),
];

test("a discarded call that fails stops the generation, and no barrier of its run passes", async () => {
  for (const startCall of FAILING_CALLS) {
    for (const isAskedLate of [false, true]) {
      const db = await createDatabase();
      const { socket, gate, messages } = createGate(db);
      const stop = once(db, "stop") as Promise<[StoppedError]>;
      void db.batch([[INSERT, 1]]);
      gate.sendAfterFlush("earlier run");
      await waitForImmediate();
      gate.sendAfterFlush("before");
      const call = startCall(db);
      gate.sendAfterFlush("after");
      db.afterFlush(() => messages.push("callback"));
      const failure = assert.rejects(db.flush(), { code: "STOPPED_DISCARDED_CALL" });
      await waitForImmediate();
      if (isAskedLate) await assert.rejects(call);
      gate.sendAfterFlush("later run");
      const [[error]] = await Promise.all([stop, failure]);
      assert.equal(error.code, "STOPPED_DISCARDED_CALL");
      assert.deepEqual([messages, socket.closeCode], [["earlier run"], CLOSE_CODE_STOPPED]);
      await assert.rejects(db.batch([]), { code: error.code, outcome: "not-applied" });
      await assert.rejects(db.close(), { code: error.code });
      assert.deepEqual(await readLog(await host.open(db.name)), [1]);
    }
  }
});

test("a call whose result is asked for in its run stops nothing", async () => {
  const db = await createDatabase();
  const { gate, messages } = createGate(db);
  const requests: ((call: Call<unknown>) => Promise<unknown>)[] = [
    (call) => call,
    (call) => call.durable(),
    (call) => call.finally(ignoreError),
    (call) => Promise.all([call]),
    (call) => new Promise((resolve) => process.nextTick(resolve, call)),
    async (call) => {
      for (let count = 0; count < 100; count++) await Promise.resolve();
      return call;
    },
  ];
  for (const startCall of FAILING_CALLS) {
    for (const request of requests) {
      const failure = assert.rejects(request(startCall(db)));
      gate.sendAfterFlush("tick");
      await Promise.all([failure, db.flush()]);
      assert.deepEqual(messages.splice(0), ["tick"]);
    }
  }
});

test("the error of a stop has the discarded call's error as its cause", async () => {
  const db = await createDatabase();
  void db.batch([[FAILING_INSERT]]);
  const [error] = (await once(db, "stop")) as [StoppedError];
  assert.match(String(error.cause), /CHECK constraint failed/);
});

test("a barrier does not pass a discarded call that close() refused", async () => {
  const db = await createDatabase();
  const { gate, messages } = createGate(db.on("stop", ignoreError));
  gate.sendAfterFlush("saved");
  const closing = db.close();
  void db.batch([[INSERT, 1]]);
  await closing;
  assert.deepEqual([messages, gate.isClosed], [[], true]);
  await assert.rejects(db.flush(), { code: "STOPPED_CLOSED" });
});

test("beforeFlush runs once in each run that sends, and barriers wait for its calls", async () => {
  const db = await createDatabase();
  await db.flush();
  const { gate, messages } = createGate(db);
  let [score, runCount] = [0, 0];
  const removeHook = db.beforeFlush(() => {
    runCount++;
    gate.sendAfterFlush("from the hook");
    void db.batch([[INSERT, score]]);
  });
  await db.transaction((tx) => tx.send(gate, "transaction")).durable();
  await sleep(5);
  assert.equal(runCount, 0);
  await cluster.runStalled(async () => {
    for (const text of ["first", "second"]) gate.sendAfterFlush(text);
    queueMicrotask(() => (score = 7));
    await sleep(200);
    assert.deepEqual([runCount, messages.splice(0)], [1, ["transaction"]]);
  });
  await waitUntil(() => messages.length === 3);
  assert.deepEqual([runCount, messages], [1, ["first", "second", "from the hook"]]);
  removeHook();
  await db.flush();
  db.beforeFlush(() => void db.execute(INSERT, ++score));
  await db.close();
  assert.deepEqual(await readLog(await host.open(db.name)), [7, 8]);
});

test("a hook that throws, or whose call fails, stops the generation", async () => {
  const hooks: ((db: Database) => unknown)[] = [
    () => assert.fail("the hook's error"),
    () => Promise.resolve(),
    ...FAILING_CALLS.map((startCall) => (db: Database) => {
      startCall(db).catch(ignoreError);
      void db.batch([[INSERT, 2]]);
    }),
  ];
  for (const hook of hooks) {
    const db = await createDatabase();
    const { gate, messages } = createGate(db);
    db.beforeFlush(() => hook(db));
    gate.sendAfterFlush("saved");
    const expected = { code: "STOPPED_REQUIRED_CALL" };
    await Promise.all([assert.rejects(db.flush(), expected), once(db, "stop")]);
    assert.deepEqual([messages, await readLog(await host.open(db.name))], [[], []]);
  }
  const db = await createDatabase();
  // eslint-disable-next-line @typescript-eslint/no-misused-promises -- it is under test
  assert.throws(() => db.beforeFlush(async () => db.flush()), /must not be async/);
});

test("the waiting callbacks are bounded, and none is skipped", async () => {
  const db = await createDatabase();
  let count = 0;
  for (let index = 0; index < 2 ** 16; index++) db.afterFlush(() => assert.equal(count++, index));
  assert.throws(() => db.afterFlush(() => count++), RetryableError);
  await assert.rejects(db.flush(), RetryableError);
  await waitUntil(() => count === 2 ** 16);
  await db.flush();
});
