/** Whether a body has handled an error must not depend on the thread that runs its statements. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate as waitForImmediate, setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import type { Transaction } from "pagegate";
import { assertKnownIssue, waitUntil } from "./cluster.js";
import {
  CHECK_ERROR,
  cluster,
  createDatabase,
  FAILING_INSERT,
  host,
  INSERT,
  readLog,
  runLinkedTask,
  testBothPaths,
} from "./paths.js";
import { TaskQueue } from "./task-queue.js";

type Action = (tx: Transaction) => Promise<unknown>;

const SLOW_FAILING_INSERT = "INSERT INTO log SELECT -sum(length(data)) FROM padding";
const ignoreError = () => undefined;

async function catchError(start: () => Promise<unknown>): Promise<void> {
  try {
    await start();
  } catch {
    // It reads nothing of the error.
  }
}

async function translateError(tx: Transaction): Promise<void> {
  try {
    await tx.run(FAILING_INSERT);
  } catch {
    throw new Error("refused");
  }
}

async function failSavepoint(tx: Transaction): Promise<void> {
  await tx.savepoint(async (inner) => {
    await inner.run(INSERT, 99);
    throw new Error("refused");
  });
}

/** Runs both tasks in a queue and awaits its idle state. A handler receives the error of `firstTask`. */
async function runBeforeLastTask(
  firstTask: () => Promise<unknown>,
  lastTask: () => Promise<unknown>,
): Promise<void> {
  const queue = new TaskQueue(2);
  let hasEnded = false;
  void queue
    .add(firstTask)
    .catch(ignoreError)
    .then(() => (hasEnded = true));
  void queue.add(() => waitUntil(() => hasEnded).then(lastTask));
  await queue.waitUntilIdle();
}

testBothPaths("an error of the application may be caught in any function above", async (db) => {
  const handlers: ((start: () => Promise<unknown>) => Promise<unknown>)[] = [
    catchError,
    (start) => start().catch(ignoreError),
    (start) => catchError(async () => start().finally(waitForImmediate)),
    (start) =>
      catchError(() => Promise.all([start(), waitForImmediate()])).then(() => waitForImmediate()),
  ];
  let count = 0;
  for (const action of [translateError, failSavepoint]) {
    for (const handle of handlers) {
      await db.transaction(async (tx) => {
        await handle(() => action(tx));
        await Promise.all([tx.run(INSERT, count++), tx.get("SELECT 1")]);
      });
    }
  }
  assert.deepEqual(await readLog(db), [...Array(count).keys()]);
});

testBothPaths("a body catches any number of errors one function up", async (db) => {
  const actions = [translateError, failSavepoint, translateError, failSavepoint];
  await db.transaction(async (tx) => {
    for (const [index, action] of actions.entries()) {
      try {
        await action(tx).finally(waitForImmediate);
      } catch {
        await tx.run(INSERT, index);
      }
    }
  });
  assert.deepEqual(await readLog(db), [0, 1, 2, 3]);
});

testBothPaths(
  "a body catches an error through a runner that leaves a promise pending",
  async (db) => {
    const actions = [failSavepoint, translateError, failSavepoint];
    await db.transaction(async (tx) => {
      for (const [index, action] of actions.entries()) {
        try {
          await runLinkedTask(() => action(tx));
        } catch {
          await runLinkedTask(() => tx.run(INSERT, index));
        }
      }
    });
    assert.deepEqual(await readLog(db), [0, 1, 2]);
  },
);

testBothPaths("a task that catches a statement's error may reject other promises", async (db) => {
  const catchAndAbort = async (tx: Transaction) => {
    const controller = new AbortController();
    sleep(600_000, undefined, { signal: controller.signal }).catch(ignoreError);
    try {
      await tx.run(FAILING_INSERT);
    } catch {
      // It reads nothing of the error.
    } finally {
      controller.abort();
    }
  };
  const rejectOrder = async (tx: Transaction, reject: (error: Error) => void) => {
    try {
      await tx.run(FAILING_INSERT);
    } catch {
      reject(new Error("refused"));
    }
  };
  const tasks: Action[] = [
    catchAndAbort,
    (tx) => tx.run(FAILING_INSERT),
    (tx) => new Promise((_, reject) => void rejectOrder(tx, reject)),
  ];
  for (const [index, task] of tasks.entries()) {
    await db.transaction((tx) =>
      runBeforeLastTask(
        () => task(tx),
        () => tx.run(INSERT, index),
      ),
    );
  }
  assert.deepEqual(await readLog(db), [0, 1, 2]);
});

testBothPaths(
  "expected failure: a savepoint's error may be caught above a queue's task",
  async (db) => {
    const call = db.transaction((tx) =>
      runBeforeLastTask(
        () => catchError(() => failSavepoint(tx)),
        () => tx.run(INSERT, 1),
      ),
    );
    assertKnownIssue(await call.then(() => "committed", String), "committed", "Error: refused");
  },
);

/** Each catches the error where it awaits the task, and rejects the promise that it has returned. */
const RUNNERS: Record<string, (start: () => Promise<unknown>) => Promise<unknown>> = {
  "at once": runLinkedTask,
  "before the next task": (start) => {
    const queue = new TaskQueue(1);
    const result = queue.add(start);
    void queue.add(() => waitForImmediate());
    return result;
  },
  "in a later job": (start) =>
    new Promise((resolve, reject) => {
      const runTask = async () => {
        try {
          resolve(await start());
        } catch (cause) {
          await Promise.resolve();
          reject(new AggregateError([cause]));
        }
      };
      void runTask().then(ignoreError);
    }),
  "before its cleanup": (start) =>
    new Promise((resolve, reject) => {
      const runTask = async () => {
        try {
          resolve(await start());
        } catch (cause) {
          reject(new Error("failed", { cause }));
        } finally {
          await Promise.resolve();
        }
      };
      void runTask().then(ignoreError);
    }),
};

for (const [name, runTask] of Object.entries(RUNNERS)) {
  testBothPaths(
    `expected failure: an error that a runner passes to a race's loser ${name} rolls back`,
    async (db) => {
      const actions: Action[] = [
        (tx) => tx.run(FAILING_INSERT),
        (tx) => tx.savepoint(() => Promise.reject(new Error("refused"))),
      ];
      for (const [index, action] of actions.entries()) {
        const call = db.transaction(async (tx) => {
          await tx.run(INSERT, index);
          let hasFailed = false;
          const loser = runTask(() => action(tx)).finally(() => (hasFailed = true));
          await Promise.race([Promise.resolve(), loser]);
          await waitUntil(() => hasFailed);
        });
        await call.catch(ignoreError);
      }
      assertKnownIssue(await readLog(db), [], [0, 1]);
    },
  );
}

testBothPaths("a branch that the body does not await catches several errors", async (db) => {
  await db.transaction(async (tx) => {
    let hasEnded = false;
    const runBranch = async () => {
      for (let count = 0; count < 2; count++) {
        await catchError(() => tx.run(FAILING_INSERT));
        await catchError(() => tx.savepoint(() => Promise.reject(new Error("refused"))));
      }
      hasEnded = true;
    };
    void runBranch();
    await waitUntil(() => hasEnded);
    await tx.run(INSERT, 1);
  });
  assert.deepEqual(await readLog(db), [1]);
});

testBothPaths(
  "a body is rolled back while a function that has woken it can rethrow",
  async (db) => {
    const waitForever = () => new Promise<never>(ignoreError);
    const holders: ((failing: Promise<unknown>, wakeBody: () => void) => Promise<unknown>)[] = [
      (failing, wakeBody) => failing.finally(() => (wakeBody(), waitForever())),
      ...[waitForever, (): PromiseLike<void> => ({ then: waitForever })].map(
        (cleanUp) => async (failing: Promise<unknown>, wakeBody: () => void) => {
          try {
            await failing;
          } finally {
            await waitForImmediate();
            wakeBody();
            await Promise.resolve();
            await cleanUp();
          }
        },
      ),
      async (failing, wakeBody) => {
        try {
          return await failing;
        } catch {
          wakeBody();
          return waitForever();
        }
      },
    ];
    for (const holdError of holders) {
      const call = db.transaction(async (tx) => {
        await tx.run(INSERT, 1);
        await new Promise<void>((resolve) => void holdError(failSavepoint(tx), resolve));
      });
      await assert.rejects(call, /refused/, String(holdError));
    }
    assert.deepEqual(await readLog(db), []);
  },
);

testBothPaths("Promise.allSettled reports an error of the application in any order", async (db) => {
  for (const isLast of [true, false]) {
    await db.transaction(async (tx) => {
      let release = ignoreError as () => void;
      const other = isLast
        ? Promise.resolve()
        : new Promise<void>((resolve) => (release = resolve));
      const failing = failSavepoint(tx).finally(() => setImmediate(release));
      const [, result] = await Promise.allSettled([Promise.resolve(), failing, other]);
      if (result.status === "rejected") await tx.run(INSERT, Number(isLast));
    });
  }
  assert.deepEqual(await readLog(db), [1, 0]);
});

/** Passes the result of `loser` to a hand-written timeout that has expired. */
async function applyExpiredTimeout(loser: Promise<unknown>): Promise<void> {
  let hasSettled = false;
  await new Promise((resolve, reject) => {
    void loser.then(resolve, reject).finally(() => (hasSettled = true));
    resolve(undefined);
  });
  await waitUntil(() => hasSettled);
}

testBothPaths("a wrapped error of a statement that nothing receives rolls back", async (db) => {
  const discards = [applyExpiredTimeout, (loser: Promise<unknown>) => Promise.allSettled([loser])];
  for (const discard of discards) {
    const call = db.transaction(async (tx) => {
      await tx.run(INSERT, 1);
      await discard(translateError(tx));
    });
    await assert.rejects(call, CHECK_ERROR, String(discard));
  }
  assert.deepEqual(await readLog(db), []);
});

test("a savepoint's error behind an expired timeout rolls back", async () => {
  const db = await createDatabase();
  const call = db.transaction(async (tx) => {
    await tx.run(INSERT, 1);
    await applyExpiredTimeout(failSavepoint(tx));
  });
  await assert.rejects(call, /refused/);
  assert.deepEqual(await readLog(db), []);
});

test("a wrapped error in Promise.allSettled of a generator rolls back", async () => {
  function* startStatements(tx: Transaction): Generator<Promise<unknown>> {
    yield (async () => await tx.run(INSERT, 1))();
    yield translateError(tx);
  }
  const db = await createDatabase();
  const arrayCall = db.transaction(async (tx) => {
    await Promise.allSettled([...startStatements(tx)]);
  });
  await assert.rejects(arrayCall, /refused|CHECK/);
  const generatorCall = db.transaction(async (tx) => {
    await Promise.allSettled(startStatements(tx));
  });
  await assert.rejects(generatorCall, CHECK_ERROR);
  assert.deepEqual(await readLog(db), []);
});

testBothPaths("a body does not retain the results of its statements", async (db) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc") as () => void;
  const readRows = async (tx: Transaction) => await tx.all("SELECT 1");
  const readWeakly = async (tx: Transaction) => new WeakRef(await readRows(tx));
  await db.transaction(async (tx) => {
    const results: WeakRef<object>[] = [];
    for (let count = 0; count < 20; count++) results.push(await readWeakly(tx));
    await waitForImmediate();
    collectGarbage();
    assert.equal(results.slice(0, 10).filter((result) => result.deref()).length, 0);
  });
});

testBothPaths("an error of the application that loses a race rolls the body back", async (db) => {
  const actions: Action[] = [
    translateError,
    failSavepoint,
    (tx) => tx.savepoint(() => Promise.reject(new Error("refused"))),
  ];
  const races: ((loser: Promise<unknown>) => Promise<unknown>)[] = [
    (loser) => Promise.race([Promise.resolve(), loser]),
    (loser) => Promise.race([Promise.resolve(), loser.finally(() => new Promise(ignoreError))]),
    (loser) => new Promise((resolve, reject) => resolve(void loser.catch(reject))),
    (loser) => new Promise((resolve) => resolve(void catchError(() => loser))),
  ];
  for (const action of actions) {
    for (const race of action === actions[2] ? races.slice(0, 2) : races) {
      const call = db.transaction(async (tx) => {
        await tx.run(INSERT, 1);
        const loser = action(tx);
        await race(loser);
        await Promise.allSettled([loser]);
      });
      await assert.rejects(call, /refused|CHECK/, `${String(action)}; ${String(race)}`);
    }
  }
  assert.deepEqual(await readLog(db), []);
});

testBothPaths(
  "a handler that passes a statement's error to a race's loser does not count",
  async (db) => {
    const call = db.transaction(async (tx) => {
      const loser = new Promise((resolve, reject) => {
        tx.run(FAILING_INSERT).then(resolve, (cause: unknown) =>
          reject(new Error("failed", { cause })),
        );
      });
      await Promise.race([Promise.resolve(), loser]);
      await tx.run(INSERT, 1);
    });
    await assert.rejects(call, CHECK_ERROR);
  },
);

testBothPaths("the handler of a lock's queue neither loses nor handles an error", async (db) => {
  for (const isCaught of [true, false]) {
    let tail: Promise<unknown> = Promise.resolve();
    const runLocked = (action: () => Promise<unknown>) => {
      const result = tail.then(action);
      tail = result.catch(ignoreError);
      return result;
    };
    const call = db.transaction(async (tx) => {
      const start = () => runLocked(() => failSavepoint(tx));
      await (isCaught ? catchError(start) : applyExpiredTimeout(start()));
      await (isCaught ? tx.run(INSERT, 1) : runLocked(() => tx.run(INSERT, 2)));
    });
    await (isCaught ? call : assert.rejects(call, /refused/));
  }
  assert.deepEqual(await readLog(db), [1]);
});

test("a handler counts although another branch continued while its statement was remote", async () => {
  const actions: Action[] = [
    (tx) => tx.run(SLOW_FAILING_INSERT).catch(ignoreError),
    (tx) => catchError(() => tx.run(SLOW_FAILING_INSERT)),
  ];
  for (const action of actions) {
    const db = await createDatabase(false);
    const { call } = await cluster.runStalled(async () => {
      let hasContinued = false;
      const runBranch = async () => {
        for (let count = 0; count < 3; count++) await waitForImmediate();
        hasContinued = true;
      };
      const call = db.transaction((tx) => Promise.all([runBranch(), action(tx)]));
      await waitUntil(() => hasContinued);
      return { call };
    });
    await call.durable();
    await assert.rejects(db.execute(SLOW_FAILING_INSERT), CHECK_ERROR);
  }
});

test("the handler of a hand-written timeout that has expired does not count", async () => {
  const db = await createDatabase(false);
  const { call } = await cluster.runStalled(async () => {
    let hasTimedOut = false;
    const call = db.transaction(async (tx) => {
      await new Promise((resolve, reject) => {
        tx.run(SLOW_FAILING_INSERT)
          .then(resolve)
          .catch((cause: unknown) => reject(new Error("failed", { cause })));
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
