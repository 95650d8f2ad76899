/** A message leaves only if every commit that it may describe is durable. */

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { execFile } from "node:child_process";
import { EventEmitter, EventEmitterAsyncResource, on, once } from "node:events";
import { Writable } from "node:stream";
import { test } from "node:test";
import { setImmediate as waitForImmediate } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import { CLOSE_CODE_STOPPED, type Database, type Transaction } from "pagegate";
import { assertKnownIssue, RecordingSocket, waitUntil } from "./cluster.js";
import {
  cluster,
  createDatabase,
  FAILING_INSERT,
  INSERT,
  readLog,
  testBothPaths,
} from "./paths.js";
import { TaskQueue } from "./task-queue.js";

const ignoreError = () => undefined;

function createGate(db: Database) {
  const socket = new RecordingSocket();
  return { socket, gate: db.gate(socket) };
}

/** Runs `action` in a body that then inserts `n`, and so is rolled back if that is negative. */
function runBody(db: Database, n: number, action: () => unknown): Promise<unknown> {
  const body = async (tx: Transaction) => {
    await action();
    await tx.run(INSERT, n);
  };
  return db.transaction(body).catch(ignoreError);
}

test("a bound job belongs to its own body, whichever body started the queue", async () => {
  for (const values of [
    [1, -2],
    [-1, 2],
  ]) {
    const db = await createDatabase();
    const { socket, gate } = createGate(db);
    const jobs: (() => void)[] = [];
    let [start, queue] = [ignoreError as () => void, undefined as Promise<void> | undefined];
    const runJobs = async () => {
      await new Promise<void>((resolve) => (start = resolve));
      for (const job of jobs) job();
    };
    await cluster.runStalled(async () => {
      for (const n of values) {
        void runBody(db, n, () => {
          jobs.push(AsyncResource.bind(() => gate.send(String(n))));
          queue ??= runJobs();
        });
      }
      await db.batch([]);
      start();
      await queue;
    });
    await db.ticket();
    assert.deepEqual(socket.messages, [String(Math.max(...values))]);
  }
});

test("a bound callback that a running body calls depends on both bodies", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  const bindMessage = (text: string) => AsyncResource.bind(() => gate.send(text));
  const callbacks = [bindMessage("no body")];
  for (const n of [1, -1]) await runBody(db, n, () => callbacks.push(bindMessage(String(n))));
  const runCallbacks = () => callbacks.forEach((callback) => callback());
  await runBody(db, -2, runCallbacks);
  await db.transaction(runCallbacks);
  await db.ticket();
  assert.deepEqual(socket.messages, ["no body", "1"]);
});

test("an older bound listener sends nothing for a body that was rolled back", async () => {
  const db = await createDatabase();
  const starters: ((ended: Promise<unknown>, emit: () => void) => unknown)[] = [
    (ended, emit) => ended.then(emit),
    (ended, emit) => ended.then(() => new Promise((resolve) => setImmediate(resolve))).then(emit),
    (_, emit) => setTimeout(emit),
  ];
  for (const start of starters) {
    for (const n of [-1, 1]) {
      const { socket, gate } = createGate(db);
      const emitter = new EventEmitterAsyncResource({ name: "room" });
      let hasEmitted = false;
      emitter.on("saved", () => {
        hasEmitted = true;
        gate.send("saved");
      });
      let markEnded = ignoreError as () => void;
      const ended = new Promise<void>((resolve) => (markEnded = resolve));
      await runBody(db, n, () => {
        Promise.resolve(start(ended, () => void emitter.emit("saved"))).catch(ignoreError);
      });
      markEnded();
      await waitUntil(() => hasEmitted);
      await db.ticket();
      assert.deepEqual(socket.messages, n < 0 ? [] : ["saved"], String(start));
    }
  }
});

test("the microtasks of a vm script do not detach the rest of its body", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  for (const n of [-1, 1]) {
    await runBody(db, n, () => {
      runInNewContext("(async () => { await 0; })()", {}, { microtaskMode: "afterEvaluate" });
      gate.send(String(n));
    });
  }
  await db.ticket();
  assert.deepEqual(socket.messages, ["1"]);
});

test("a message from a process or a call that a rolled-back body started closes the gate", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const starters: ((send: () => void) => unknown)[] = [
    (send) => execFile("true", send),
    (send) => other.transaction(send),
    (send) => other.transaction(() => void setTimeout(send)),
  ];
  for (const start of starters) {
    for (const n of [-1, 1]) {
      const { socket, gate } = createGate(other);
      await runBody(db, n, () => void start(() => gate.send("saved")));
      await waitUntil(() => gate.isClosed || socket.messages.length > 0);
      const expected = n < 0 ? [[], CLOSE_CODE_STOPPED] : [["saved"], undefined];
      assert.deepEqual([socket.messages, socket.closeCode], expected, String(start));
    }
  }
});

testBothPaths("ROLLBACK TO withdraws the messages whose rows it undoes", async (db) => {
  const { socket, gate } = createGate(db);
  const names = ["a", '"A"', "[b]", "'b'", "`c;`", '"c;"'];
  let [state, count] = [1, 0];
  const pickIndex = (length: number) => (state = (state * 48271) % 2147483647) % length;
  for (let round = 0; round < 20; round++) {
    await db.transaction(async (tx) => {
      const openIndexes: number[] = [];
      for (let step = 0; step < 20; step++) {
        const [index, kind, n] = [pickIndex(names.length), pickIndex(3), count++];
        const depth = openIndexes.lastIndexOf(index >> 1);
        const name = names[index] ?? "";
        if (kind === 0 || depth < 0) {
          openIndexes.push(index >> 1);
          await tx.run(`savepoint ${name} -- RELEASE a`);
        } else {
          openIndexes.length = kind === 1 ? depth : depth + 1;
          const verb = kind === 1 ? "RELEASE" : "ROLLBACK TRANSACTION TO SAVEPOINT";
          await tx.exec(`SELECT '; RELEASE b'; ${verb} /* ; */ ${name};`);
        }
        await tx.run(INSERT, n);
        if (n % 2 === 0) gate.send(String(n));
        else await waitForImmediate(setImmediate(() => gate.send(String(n))));
      }
    });
  }
  const storedValues = await readLog(db);
  await db.ticket();
  assert(storedValues.length > 0 && storedValues.length < count);
  assert.deepEqual(
    socket.messages.map(Number).sort((a, b) => a - b),
    storedValues,
  );
});

/** Returns a promise that code outside of any body resolves after `open` has been called. */
function createLatch() {
  let isOpen = false;
  return { opened: waitUntil(() => isOpen), open: () => (isOpen = true) };
}

testBothPaths("a savepoint does not withdraw the message of an earlier branch", async (db) => {
  for (const isSql of [false, true]) {
    const { socket, gate } = createGate(db);
    const { opened, open } = createLatch();
    await db.transaction(async (tx) => {
      const branch = opened.then(() => gate.send("outer"));
      const failAfterBranch = async () => {
        open();
        await branch;
        gate.send("inner");
        throw new Error("refused");
      };
      if (isSql) {
        await tx.run("SAVEPOINT a");
        await failAfterBranch().catch(() => tx.exec("ROLLBACK TO a; RELEASE a"));
      } else {
        await tx.savepoint(failAfterBranch).catch(ignoreError);
      }
      gate.send("end");
    });
    await db.ticket();
    // The branch cannot be told from one that has polled for the SQL savepoint's row.
    const expected = isSql ? [[], CLOSE_CODE_STOPPED] : [["outer", "end"], undefined];
    assert.deepEqual([socket.messages, socket.closeCode], expected);
  }
});

testBothPaths("a gate closes at the later message of a branch that is undone", async (db) => {
  const { socket, gate } = createGate(db);
  const { opened, open } = createLatch();
  await db.transaction(async (tx) => {
    const runInHelper = async (sql: string) => {
      await waitForImmediate();
      return tx.exec(sql);
    };
    await runInHelper("SAVEPOINT a");
    gate.send("undone");
    const branch = opened.then(() => gate.send("undone later"));
    await runInHelper("ROLLBACK TO a; RELEASE a");
    gate.send("refused");
    open();
    await branch;
    gate.send("end");
  });
  await db.ticket();
  assert.deepEqual([socket.messages, socket.closeCode], [["refused"], CLOSE_CODE_STOPPED]);
});

test("a gate closes if Promise.all hides whether a message is inside an SQL savepoint", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  const { opened, open } = createLatch();
  await db.transaction(async (tx) => {
    const insert = waitForImmediate().then(() =>
      tx.exec("SAVEPOINT a; INSERT INTO log VALUES (1)"),
    );
    await Promise.all([insert.then(open), opened]);
    gate.send("undone");
    await tx.exec("ROLLBACK TO a");
  });
  await waitUntil(() => gate.isClosed || socket.messages.length > 0);
  assert.deepEqual([socket.messages, socket.closeCode], [[], CLOSE_CODE_STOPPED]);
});

test("a body recovers from a failed script with ROLLBACK TO", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  await db.transaction(() => {
    db.prepare(INSERT).run(1);
    gate.send("before");
    assert.throws(() => db.exec(`SAVEPOINT a; ${FAILING_INSERT}; RELEASE a`));
    process.nextTick(ignoreError);
    db.exec("ROLLBACK TO a; RELEASE a");
    gate.send("after");
  });
  assert.deepEqual(await readLog(db), [1]);
  await db.ticket();
  assert.deepEqual(socket.messages, ["before", "after"]);
});

test("a gate closes if a failed script hides which messages its ROLLBACK TO undoes", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  const call = db.transaction(async (tx) => {
    await tx.exec("SAVEPOINT a");
    gate.send("undone");
    await tx.exec("SELECT missing; SAVEPOINT a").catch(ignoreError);
    await tx.exec("ROLLBACK TO a");
  });
  await call;
  await waitUntil(() => gate.isClosed || socket.messages.length > 0);
  assert.deepEqual([socket.messages, socket.closeCode], [[], CLOSE_CODE_STOPPED]);
});

test("expected failure: a waiting body does not delay the gate of a database that it called", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const { socket, gate } = createGate(other);
  const [called, checked] = [createLatch(), createLatch()];
  const call = db.transaction(
    async (tx) => {
      await other.transaction(() => gate.send("first"));
      called.open();
      await checked.opened;
      await tx.run(INSERT, 1);
    },
    { idleTimeoutMs: 600_000 },
  );
  await called.opened;
  gate.send("unrelated");
  await other.ticket();
  await waitForImmediate();
  const earlyMessages = [...socket.messages];
  checked.open();
  await call;
  await waitUntil(() => socket.messages.length === 2);
  assertKnownIssue(earlyMessages, ["first", "unrelated"], []);
});

/** Returns the gate's socket after a rolled-back body has called a listener that `runBinding` has bound since. */
async function callNewerListener(
  runBinding: (db: Database, bind: () => void) => unknown,
  isTimer = false,
) {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  let [listener, hasSent] = [undefined as (() => void) | undefined, false];
  const pollListener = () => {
    if (listener) listener();
    else setTimeout(pollListener);
  };
  await runBody(db, -1, () => {
    if (isTimer) setTimeout(pollListener);
    else void waitUntil(() => listener !== undefined).then(() => listener?.());
  });
  await runBinding(db, () => {
    listener = AsyncResource.bind(() => {
      hasSent = true;
      gate.send("saved");
    });
  });
  await waitUntil(() => hasSent);
  await db.ticket();
  return socket;
}

test("a listener that is newer than a rolled-back body sends nothing for it", async () => {
  for (const isTimer of [false, true]) {
    const socket = await callNewerListener((_, bind) => bind(), isTimer);
    assert.deepEqual([socket.messages, socket.closeCode], [[], CLOSE_CODE_STOPPED]);
  }
});

test("expected failure: a listener that a later body has bound sends nothing for a rolled-back one", async () => {
  const socket = await callNewerListener((db, bind) => db.transaction(bind));
  assertKnownIssue(socket.messages, [], ["saved"]);
});

test("expected failure: a job of a rolled-back body in a shared queue sends nothing", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  const jobs: (() => void)[] = [];
  await runBody(db, -1, () => jobs.push(() => gate.send("saved")));
  for (const job of jobs) job();
  await db.ticket();
  assertKnownIssue(socket.messages, [], ["saved"]);
});

test("expected failure: a loop that consumes a rolled-back body's event sends nothing", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  const emitter = new EventEmitter();
  const consumer = on(emitter, "saved")
    .next()
    .then(() => gate.send("saved"));
  await waitForImmediate();
  await runBody(db, -1, () => emitter.emit("saved"));
  await consumer;
  await db.ticket();
  assertKnownIssue(socket.messages, [], ["saved"]);
});

/** Begins a transaction as the driver of a query builder does, and inserts a row from outside of its body. */
async function beginOutside(db: Database) {
  const emitter = new EventEmitter();
  const started = once(emitter, "begin") as Promise<[Transaction]>;
  const call = db.transaction((tx) => (emitter.emit("begin", tx), once(emitter, "commit")));
  const [tx] = await started;
  await waitForImmediate();
  await tx.run(INSERT, 1);
  const commit = () => (emitter.emit("commit"), call);
  const rollBack = () => (emitter.emit("error", new Error("refused")), call.catch(ignoreError));
  return { tx, commit, rollBack };
}

type OutsideTransaction = Awaited<ReturnType<typeof beginOutside>>;

const OUTSIDE_WAITS: Record<string, (transaction: OutsideTransaction) => Promise<unknown>> = {
  "its statement": ({ tx }) => tx.run(INSERT, 2),
  "Promise.all": ({ tx }) => Promise.all([tx.run(INSERT, 2), waitForImmediate()]),
  "another transaction": async () => (await beginOutside(await createDatabase())).commit(),
  "the rollback": ({ rollBack }) => rollBack(),
};

for (const [name, wait] of Object.entries(OUTSIDE_WAITS)) {
  test(`expected failure: outside code with a rolled-back body's tx sends nothing after ${name}`, async () => {
    const db = await createDatabase();
    const { socket, gate } = createGate(db);
    const transaction = await beginOutside(db);
    await wait(transaction);
    gate.send("saved");
    if (name !== "the rollback") await transaction.rollBack();
    await db.ticket();
    assert.deepEqual(await readLog(db), []);
    assertKnownIssue(socket.messages, [], ["saved"]);
  });
}

test("expected failure: outside code with a rolled-back body's tx sends nothing to another room", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const { socket, gate } = createGate(other);
  const { rollBack } = await beginOutside(db);
  gate.send("saved");
  await rollBack();
  await Promise.all([db.ticket(), other.ticket()]);
  assertKnownIssue(socket.messages, [], ["saved"]);
});

test("outside code sends a refusal once the body's function has failed", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  const { rollBack } = await beginOutside(db);
  void rollBack();
  for (let count = 0; count < 10; count++) await Promise.resolve();
  gate.send("refused");
  await waitUntil(() => socket.messages.length > 0 || gate.isClosed);
  assert.deepEqual(socket.messages, ["refused"]);
});

test("a job behind another body's statement in a shared queue keeps its gate", async () => {
  for (const isCommitted of [false, true]) {
    const db = await createDatabase();
    const { socket, gate } = createGate(db);
    const queue = new TaskQueue(1);
    const [enqueued, sent] = [createLatch(), createLatch()];
    void queue.add(() => enqueued.opened);
    const failLater = () => sent.opened.then(() => Promise.reject(new Error("refused")));
    const call = db.transaction(async (tx) => {
      const inserted = queue.add(() => tx.run(INSERT, 1));
      enqueued.open();
      await inserted;
      await (isCommitted ? tx.savepoint(failLater).catch(ignoreError) : failLater());
    });
    await enqueued.opened;
    await queue.add(() => waitForImmediate());
    gate.send("pong");
    sent.open();
    await (isCommitted ? call : assert.rejects(call, /refused/));
    await waitUntil(() => socket.messages.length > 0 || gate.isClosed);
    assert.deepEqual([socket.messages, socket.closeCode], [["pong"], undefined]);
  }
});

test("code that awaits a cached promise of a rolled-back request keeps its gate", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  const [cached, sent] = [createLatch(), createLatch()];
  let prices: Promise<void> | undefined;
  const request = beginOutside(db).then(async ({ rollBack }) => {
    await (prices = (async () => await waitForImmediate())());
    cached.open();
    await sent.opened;
    await rollBack();
  });
  await cached.opened;
  await prices;
  gate.send("pong");
  sent.open();
  await request;
  await waitUntil(() => socket.messages.length > 0 || gate.isClosed);
  assert.deepEqual([socket.messages, socket.closeCode], [["pong"], undefined]);
});

test("code that awaits its log line behind that of a rolled-back body keeps its gate", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const { socket, gate } = createGate(other);
  const [logged, sent] = [createLatch(), createLatch()];
  // As a file's stream does, it starts the buffered write from the callback of the body's.
  const logStream: Writable = new Writable({
    write(line: Buffer, _, callback) {
      const timer = setInterval(() => {
        if (String(line) === "purchase" && logStream.writableLength === line.length) return;
        clearInterval(timer);
        callback();
      }, 1);
    },
  });
  const call = runBody(db, -1, () => (logStream.write("purchase"), logged.open(), sent.opened));
  await logged.opened;
  await new Promise((resolve) => logStream.write("chat", resolve));
  gate.send("pong");
  sent.open();
  await call;
  await waitUntil(() => socket.messages.length > 0 || gate.isClosed);
  assert.deepEqual([socket.messages, socket.closeCode], [["pong"], undefined]);
});

test("a body that releases a lock neither delays nor closes the next holder's gate", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const { socket, gate } = createGate(other);
  const lock = new EventEmitter();
  void once(lock, "release").then(() => gate.send("next holder"));
  await runBody(db, -1, () => (lock.emit("release"), waitUntil(() => socket.messages.length > 0)));
  assert.deepEqual([socket.messages, socket.closeCode], [["next holder"], undefined]);
});

test("another body's SQL savepoint does not move the position of a branch that it wakes", async () => {
  const [db, other] = [await createDatabase(), await createDatabase()];
  const { socket, gate } = createGate(db);
  const lock = new EventEmitter();
  const released = once(lock, "release");
  await db.transaction(async (tx) => {
    await tx.exec("SAVEPOINT a");
    void released.then(() => gate.send("undone"));
    await tx.exec("ROLLBACK TO a");
  });
  await other.transaction(async (tx) => {
    for (let count = 0; count < 3; count++) await tx.exec("SAVEPOINT b; RELEASE b");
    lock.emit("release");
  });
  await waitUntil(() => gate.isClosed || socket.messages.length > 0);
  assert.deepEqual([socket.messages, socket.closeCode], [[], CLOSE_CODE_STOPPED]);
});

test("a failed script in a loop of SQL savepoints leaves the other messages certain", async () => {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  await db.transaction(() => {
    for (const n of [1, -2, 3, -4]) {
      try {
        db.exec(`SAVEPOINT a; INSERT INTO log VALUES (${n}); RELEASE a`);
        gate.send(String(n));
      } catch {
        db.exec("ROLLBACK TO a; RELEASE a");
      }
    }
  });
  await db.ticket();
  assert.deepEqual([socket.messages, socket.closeCode], [["1", "3"], undefined]);
});

/** Calls `action` from a `setImmediate` callback, and settles with its result. */
function runDeferred(action: () => Promise<unknown>): Promise<unknown> {
  return new Promise((resolve, reject) => setImmediate(() => void action().then(resolve, reject)));
}

/** Returns the messages that `body` sends. It must commit no row, and leave the gate open. */
async function collectMessages(
  body: (tx: Transaction, send: (text: string) => void) => Promise<unknown>,
): Promise<string[]> {
  const db = await createDatabase();
  const { socket, gate } = createGate(db);
  await db.transaction(async (tx) => await body(tx, (text) => gate.send(text)));
  gate.send("end");
  await waitUntil(() => gate.isClosed || socket.messages.includes("end"));
  assert.deepEqual([await readLog(db), socket.closeCode], [[], undefined]);
  return socket.messages.slice(0, -1);
}

test("ROLLBACK TO withdraws a message after a deferred SAVEPOINT", async () => {
  const messages = await collectMessages(async (tx, send) => {
    await runDeferred(() => tx.exec("SAVEPOINT a"));
    await runDeferred(() => tx.run(INSERT, 1));
    send("saved");
    await runDeferred(() => tx.exec("ROLLBACK TO a"));
    send("refused");
  });
  assert.deepEqual(messages, ["refused"]);
});

test("a message after a deferred ROLLBACK TO is sent", async () => {
  const messages = await collectMessages(async (tx, send) => {
    await tx.exec("SAVEPOINT a");
    await tx.run(INSERT, 1);
    await runDeferred(() => tx.exec("ROLLBACK TO a"));
    send("refused");
  });
  assert.deepEqual(messages, ["refused"]);
});

test("ROLLBACK TO in a callback withdraws that callback's message", async () => {
  const messages = await collectMessages((tx, send) =>
    runDeferred(async () => {
      await tx.exec("SAVEPOINT a");
      await tx.run(INSERT, 1);
      send("saved");
      await tx.exec("ROLLBACK TO a");
    }),
  );
  assert.deepEqual(messages, []);
});

test("ROLLBACK TO withdraws a message of a savepoint named pagegate_a", async () => {
  const messages = await collectMessages(async (tx, send) => {
    await tx.exec("SAVEPOINT pagegate_a");
    await tx.run(INSERT, 1);
    send("saved");
    await tx.exec("ROLLBACK TO pagegate_a");
  });
  assert.deepEqual(messages, []);
});

test("savepoint() withdraws only its own messages if it or its statement is deferred", async () => {
  const runDirectly: typeof runDeferred = (action) => action();
  for (const runSavepoint of [runDirectly, runDeferred]) {
    for (const runStatement of [runDirectly, runDeferred]) {
      const messages = await collectMessages(async (tx, send) => {
        const insertAndThrow = async (inner: Transaction) => {
          await runStatement(() => inner.run(INSERT, 1));
          send("saved");
          throw new Error("refused");
        };
        await runSavepoint(async () => {
          try {
            await tx.savepoint(insertAndThrow);
          } catch {
            send("refused");
          }
        });
        send("after");
      });
      // A callback's message follows the body's direct messages, so the order varies by case.
      const caseName = `${runSavepoint.name} ${runStatement.name}`;
      assert.deepEqual(messages.sort(), ["after", "refused"], caseName);
    }
  }
});
