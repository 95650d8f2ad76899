/** A failed statement fails its transaction or its savepoint, whatever the body does with the error. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForImmediate, setTimeout as sleep } from "node:timers/promises";
import pMap from "p-map";
import PQueue from "p-queue";
import type { PagegateError, SynchronousTransaction, Transaction } from "pagegate";
import { RecordingSocket, waitUntil } from "./cluster.js";
import {
  CHECK_ERROR,
  cluster,
  createDatabase,
  FAILING_INSERT,
  INSERT,
  readLog,
  testBothPaths,
} from "./paths.js";

type Action = (tx: Transaction) => Promise<unknown>;

const CAUGHT_ERROR = { ...CHECK_ERROR, name: "SqliteError", message: /tx\.trySavepoint\(\)/ };
const ignoreError = () => undefined;

async function insertThroughHelper(tx: Transaction): Promise<void> {
  try {
    await tx.run(FAILING_INSERT);
  } finally {
    await Promise.resolve();
  }
}

const FAILURES: Action[] = [
  (tx) => tx.run(FAILING_INSERT),
  (tx) => tx.exec(FAILING_INSERT),
  (tx) => tx.run(FAILING_INSERT).then(String),
  (tx) => tx.run(FAILING_INSERT).finally(String),
  (tx) =>
    tx.run(FAILING_INSERT).catch((cause: unknown) => Promise.reject(new Error("", { cause }))),
  (tx) => Promise.resolve().then(() => tx.run(FAILING_INSERT)),
  (tx) => new Promise((resolve, reject) => void tx.run(FAILING_INSERT).then(resolve, reject)),
  insertThroughHelper,
  (tx) => pMap([0], () => tx.run(FAILING_INSERT)),
  (tx) => new PQueue().add(() => tx.run(FAILING_INSERT)),
];

/** Each keeps the error of `failing` from its caller. */
const HANDLERS: ((failing: Promise<unknown>) => Promise<unknown>)[] = [
  (failing) => failing.catch(ignoreError),
  (failing) => failing.catch((error: unknown) => (error as PagegateError).code),
  (failing) => Promise.race([Promise.resolve(), failing]),
  (failing) => Promise.any([failing, sleep(1)]),
  (failing) => Promise.allSettled([failing]),
  (failing) => Promise.all([Promise.reject(new Error("first")), failing]).catch(String),
];

testBothPaths("a caught or discarded error rolls back, and names trySavepoint", async (db) => {
  for (const startFailure of FAILURES) {
    for (const handle of HANDLERS) {
      for (const continues of [false, true]) {
        const call = db.transaction(async (tx) => {
          await tx.run(INSERT, 1);
          const failing = startFailure(tx);
          await handle(failing);
          await Promise.allSettled([failing]);
          if (continues) await tx.run(INSERT, 2).catch(() => assert.fail("the body's own error"));
        });
        await assert.rejects(call, CAUGHT_ERROR, `${String(startFailure)}; ${String(handle)}`);
      }
    }
  }
  assert.deepEqual(await readLog(db), []);
});

testBothPaths("trySavepoint contains each of those errors", async (db) => {
  let count = 0;
  for (const startFailure of FAILURES) {
    for (const handle of [...HANDLERS, (failing: Promise<unknown>) => failing]) {
      await db.transaction(async (tx) => {
        const runTask = () =>
          tx.trySavepoint(async (inner) => {
            await inner.run(INSERT, 1000);
            const failing = startFailure(inner);
            await handle(failing);
            await Promise.allSettled([failing]);
          });
        const { error } = await (count % 2 ? runTask() : new PQueue().add(runTask));
        assert(error);
        await tx.run(INSERT, count++);
      });
    }
  }
  assert.deepEqual(await readLog(db), [...Array(count).keys()]);
});

testBothPaths(
  "a body that passes an error on, or throws its own, rejects with that",
  async (db) => {
    const message = "CHECK constraint failed: n >= 0";
    await assert.rejects(db.transaction(insertThroughHelper), { ...CHECK_ERROR, message });
    const ownError = new RangeError("not enough gold");
    const call = db.transaction((tx) =>
      tx.run(FAILING_INSERT).catch(() => Promise.reject(ownError)),
    );
    await assert.rejects(call, (error) => error === ownError);
  },
);

testBothPaths("an error that the body did not await rolls it back", async (db) => {
  const bodies: ((tx: Transaction) => unknown)[] = [
    (tx) => void tx.run(FAILING_INSERT),
    async (tx) => {
      void tx.run(FAILING_INSERT);
      await tx.run(INSERT, 2);
      await sleep(5);
    },
    (tx) => {
      const insertInTurn = async () => {
        for (const n of [2, 3, -1]) await tx.run(INSERT, n);
      };
      insertInTurn().catch(ignoreError);
    },
  ];
  for (const body of bodies) {
    const call = db.transaction(async (tx) => {
      await tx.run(INSERT, 1);
      await body(tx);
    });
    await assert.rejects(call, CHECK_ERROR);
  }
  const misuses: ((tx: Transaction) => unknown)[] = [
    (tx) => tx.run(INSERT, NaN),
    (tx) => tx.run(INSERT),
    (tx) => tx.trySavepoint((inner) => inner.run(FAILING_INSERT)),
    (tx) => tx.trySavepoint(7 as never),
    (tx) => assert.throws(() => tx.send(7 as never, "")),
    (tx) => assert.throws(() => tx.afterDurable(7 as never)),
  ];
  for (const misuse of misuses) {
    const call = db.transaction((tx) => void (void tx.run(INSERT, 1), misuse(tx)));
    await assert.rejects(call, { code: "USAGE" }, String(misuse));
  }
  assert.deepEqual(await readLog(db), []);
});

test("a statement that fails after the body stopped waiting for it rolls it back", async () => {
  const db = await createDatabase(false);
  const { failure } = await cluster.runStalled(async () => {
    let hasTimedOut = false;
    const call = db.transaction(async (tx) => {
      await Promise.race([
        tx.run("INSERT INTO log SELECT -sum(length(data)) FROM padding"),
        sleep(1),
      ]);
      hasTimedOut = true;
      await tx.run(INSERT, 1);
    });
    const failure = assert.rejects(call, CHECK_ERROR);
    await waitUntil(() => hasTimedOut);
    return { failure };
  });
  await failure;
});

test("a synchronous body cannot continue after a caught error either", async () => {
  const db = await createDatabase();
  const failures: ((tx: SynchronousTransaction) => unknown)[] = [
    (tx) => tx.run(FAILING_INSERT),
    () => db.prepare(FAILING_INSERT).run(),
    () => db.exec(FAILING_INSERT),
  ];
  for (const fail of failures) {
    const insertAndCatch = (tx: SynchronousTransaction) => {
      tx.run(INSERT, 1);
      assert.throws(() => fail(tx), CHECK_ERROR);
    };
    await assert.rejects(db.synchronousTransaction(insertAndCatch), CAUGHT_ERROR);
    await db.synchronousTransaction((tx) => {
      assert.match(String(tx.trySavepoint(insertAndCatch).error), CAUGHT_ERROR.message);
      assert.deepEqual(
        tx.trySavepoint(() => tx.run(INSERT, 2).changes),
        { value: 1 },
      );
    });
  }
  assert.deepEqual(await readLog(db), [2, 2, 2]);
});

testBothPaths("a failed savepoint undoes only its own statements and outputs", async (db) => {
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  const call = db.transaction(async (tx) => {
    const outer = await tx.trySavepoint(async (middle) => {
      await middle.run(INSERT, 1);
      middle.send(gate, "kept");
      const { error } = await middle.trySavepoint(async (inner) => {
        await inner.trySavepoint((innermost) => innermost.send(gate, "released and then undone"));
        await inner.run(INSERT, 2);
        inner.afterDurable(() => socket.send("undone"));
        await inner.run(FAILING_INSERT);
      });
      return (error as PagegateError).code;
    });
    assert.deepEqual(outer, { value: CHECK_ERROR.code });
    // The outer `tx` stands for the savepoint until its function first awaits.
    assert((await tx.trySavepoint(() => (tx.send(gate, "undone"), tx.run(FAILING_INSERT)))).error);
    // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- it is under test
    const { error } = await tx.trySavepoint(() => Promise.reject(0));
    assert.equal(error?.cause, 0);
    await tx.run(INSERT, 3);
    tx.afterDurable(() => socket.send("last"));
  });
  await call.durable();
  assert.deepEqual(
    [await readLog(db), socket.messages],
    [
      [1, 3],
      ["kept", "last"],
    ],
  );
});

testBothPaths("a savepoint in a callback withdraws only its own messages", async (db) => {
  const runDirectly = (action: () => Promise<unknown>) => action();
  const runDeferred: typeof runDirectly = (action) =>
    new Promise((resolve, reject) => setImmediate(() => void action().then(resolve, reject)));
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  for (const runSavepoint of [runDirectly, runDeferred]) {
    for (const runStatement of [runDirectly, runDeferred]) {
      const insertAndThrow = async (inner: Transaction) => {
        await runStatement(() => inner.run(INSERT, 1).then(() => inner.send(gate, "saved")));
        throw new Error("refused");
      };
      const call = db.transaction(async (tx) => {
        tx.send(gate, "before");
        await runSavepoint(async () => {
          tx.send(gate, String((await tx.trySavepoint(insertAndThrow)).error?.message));
        });
        tx.send(gate, "after");
      });
      await call.durable();
      assert.deepEqual(socket.messages.splice(0), ["before", "refused", "after"]);
    }
  }
  assert.deepEqual([await readLog(db), socket.closeCode], [[], undefined]);
});

testBothPaths("a branch of a failed savepoint cannot write after its rollback", async (db) => {
  const waits = [Promise.resolve.bind(Promise), waitForImmediate] as (() => Promise<unknown>)[];
  let count = 0;
  for (const wait of waits) {
    for (let delayCount = 0; delayCount < 8; delayCount++) {
      const insertRows = async (tx: Transaction) => {
        await tx.run(INSERT, 1);
        for (let count = 0; count < delayCount; count++) await wait();
        await tx.run(INSERT, 2);
      };
      await db.transaction(async (tx) => {
        let branch: Promise<void> | undefined;
        await tx.trySavepoint((inner) =>
          Promise.all([(branch = insertRows(inner)), inner.run(FAILING_INSERT)]),
        );
        await branch?.catch(ignoreError);
        await tx.run(INSERT, 0);
      });
      assert.deepEqual(await readLog(db), Array<number>(++count).fill(0));
    }
  }
});

testBothPaths("a statement or a message beside a savepoint fails the transaction", async (db) => {
  const gate = db.gate(new RecordingSocket());
  const actions: ((tx: Transaction) => unknown)[] = [
    (tx) => tx.run(INSERT, 1),
    (tx) => tx.trySavepoint((inner) => inner.run(INSERT, 1)),
    (tx) => assert.throws(() => tx.send(gate, "beside")),
  ];
  for (const action of actions) {
    const bodies: Action[] = [
      (tx) => Promise.allSettled([tx.trySavepoint((it) => it.run(FAILING_INSERT)), action(tx)]),
      (tx) => tx.trySavepoint(() => sleep(1).then(() => action(tx))).catch(ignoreError),
    ];
    for (const body of bodies) {
      const call = db.transaction((tx) => tx.run(INSERT, 0).then(() => body(tx)));
      await assert.rejects(call, { code: "USAGE", message: /beside an open savepoint/ });
    }
  }
  const late = db.transaction(async (tx) => {
    const { value: inner } = await tx.trySavepoint((inner) => inner);
    await inner?.run(INSERT, 1).catch(ignoreError);
  });
  await assert.rejects(late, { code: "USAGE", message: /savepoint of this tx has ended/ });
  assert.deepEqual(await readLog(db), []);
});

testBothPaths("trySavepoint cannot contain a rollback of the whole transaction", async (db) => {
  await db.execute("CREATE UNIQUE INDEX by_n ON log (n)");
  const call = db.transaction(async (tx) => {
    await tx.run(INSERT, 1);
    const conflict = "INSERT OR ROLLBACK INTO log VALUES (1)";
    await assert.rejects(tx.trySavepoint((it) => it.trySavepoint((it) => it.run(conflict))));
    await tx.run(INSERT, 2).catch(ignoreError);
  });
  await assert.rejects(call, { code: "SQLITE_CONSTRAINT_UNIQUE", message: /whole transaction/ });
  assert.deepEqual(await readLog(db), []);
});

testBothPaths("a body cannot run SQL savepoints, which would not withdraw messages", async (db) => {
  const expected = { code: "USAGE", message: /trySavepoint/ };
  const texts = [
    "SAVEPOINT pagegate_1",
    "savepoint[b]",
    "release pagegate_1",
    "ROLLBACK TO pagegate_1",
    "ROLLBACK TRANSACTION TO SAVEPOINT /* ; */ `pagegate_1`",
  ];
  for (const text of texts) {
    for (const prefix of ["", ";; -- a\n/* b */", " \v", "\ufeff"]) {
      const actions: Action[] = [
        (tx) => tx.run(prefix + text),
        (tx) => tx.exec(`SELECT ';'; ${prefix}${text}`),
      ];
      for (const action of actions) {
        await assert.rejects(db.transaction(action), expected);
        const { error } = await db.transaction((tx) => tx.trySavepoint(action)).durable();
        assert.match(String(error), expected.message);
      }
    }
  }
  await db.batch([["SAVEPOINT a"], [INSERT, 1], ["ROLLBACK TO a"], ["RELEASE a"], [INSERT, 2]]);
  assert.deepEqual(await readLog(db), [2]);
});
