/** `acquire`, migrations, sleeping rooms, the busiest databases and the limits of a call. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { type Database, RetryableError, type StoppedError } from "pagegate";
import { RecordingSocket, waitUntil } from "./cluster.js";
import { cluster, host, INSERT, readLog } from "./paths.js";

const MIGRATIONS = [
  "CREATE TABLE log (n); INSERT INTO log VALUES (1)",
  "INSERT INTO log VALUES (2)",
];
const OPTIONS = { create: true, migrations: MIGRATIONS };

async function waitForStop(db: Database): Promise<string> {
  await waitUntil(() => db.stopError !== undefined);
  return (db.stopError as StoppedError).code;
}

test("concurrent acquires share one database, and run each migration once", async () => {
  const acquire = (_: unknown, index: number) =>
    host.acquire("shared", { create: true, migrations: MIGRATIONS.slice(0, 1 + (index % 2)) });
  const rooms = new Set(await Promise.all(Array.from({ length: 20 }, acquire)));
  const room = await host.acquire("shared");
  assert.deepEqual([...rooms], [room]);
  assert.deepEqual(await readLog(room), [1, 2]);
  await assert.rejects(
    host.acquire("shared", { pragmas: { foreign_keys: false } }),
    /other pragmas/,
  );
  await assert.rejects(host.acquire("absent"), { code: "NOT_FOUND" });
  for (const options of [{ migrations: "x" }, { migrations: [1] }, { idleTimeoutMs: 0 }, { x: 1 }])
    await assert.rejects(host.acquire("shared", options as never), { code: "USAGE" });
  const migrations = [...MIGRATIONS, "INSERT INTO log VALUES (3); SELECT * FROM absent"];
  await assert.rejects(host.acquire("shared", { migrations }), {
    code: "MIGRATION_FAILED",
    message: /migration 3 failed: no such table: absent/,
  });
  assert.deepEqual(await readLog(room), [1, 2]);
  await room.close();
});

test("an acquire after a close, a stop or with a higher epoch starts another generation", async () => {
  const rooms = [await host.acquire("epochs", { ...OPTIONS, epoch: 5 })];
  const endGeneration = [
    (room: Database) => void room.close(),
    (room: Database) => room.batch([["SELECT * FROM absent"]], { required: true }).catch(String),
    async (room: Database) => {
      await (await (await cluster.connectHost()).open("epochs")).close();
      await waitForStop(room);
    },
    async () => assert.deepEqual(await host.drain(30_000), []),
  ];
  for (const end of endGeneration) {
    await end(rooms.at(-1) as Database);
    rooms.push(await host.acquire("epochs", { epoch: 5 }));
  }
  await assert.rejects(host.acquire("epochs", { epoch: 4 }), { code: "STALE_EPOCH" });
  const queued = (rooms.at(-1) as Database).transaction(async (tx) => {
    await sleep(100);
    await tx.run(INSERT, 3);
  });
  const [newest] = await Promise.all([host.acquire("epochs", { epoch: 6 }), queued.durable()]);
  assert.equal(new Set([...rooms, newest].map(({ generation }) => generation)).size, 6);
  for (const room of rooms)
    await assert.rejects(room.execute("SELECT 1"), { name: "StoppedError" });
  assert.deepEqual(await readLog(newest), [1, 2, 3]);
  await newest.close();
});

test("a room closes once it has no acquire, call or gate, and saves its memory first", async () => {
  const room = await host.acquire("idle", { ...OPTIONS, idleTimeoutMs: 200 });
  await room.transaction(async () => sleep(600));
  const socket = new RecordingSocket();
  const gate = room.gate(socket);
  await sleep(600);
  assert.equal(await host.acquire("idle"), room);
  gate.closeAfterFlush();
  await waitUntil(() => gate.isClosed);
  room.beforeFlush(() => void room.batch([[INSERT, 4]]));
  assert.equal(await waitForStop(room), "STOPPED_CLOSED");
  const next = await host.acquire("idle", { idleTimeoutMs: Infinity });
  assert.deepEqual(await readLog(next), [1, 2, 4]);
  await next.close();
});

test("close() fails behind a discarded call that an earlier close has refused", async () => {
  const beginCloses: ((room: Database) => unknown)[] = [
    waitForStop,
    (room) => void room.close(),
    () => void host.drain(30_000),
    (room) => {
      void host.acquire(room.name, { epoch: 1 }).then((next) => next.close());
      // The event of the stop cannot arrive during this loop.
      return Promise.resolve().then(() => {
        while ((room as unknown as { isOpen: boolean }).isOpen);
      });
    },
  ];
  for (const [index, beginClose] of beginCloses.entries()) {
    for (const isDiscarded of [false, true]) {
      const name = `refused/${index}/${isDiscarded}`;
      const room = await host.acquire(name, { ...OPTIONS, idleTimeoutMs: 200 });
      await beginClose(room.on("stop", String));
      const call = room.batch([[INSERT, 3]]);
      const closing = room.close();
      if (isDiscarded) await assert.rejects(closing, { code: "STOPPED_CLOSED" }, name);
      else await Promise.all([closing, assert.rejects(call, { code: "STOPPED_CLOSED" })]);
      await sleep(10);
    }
  }
});

test("close() fails if a hook has a change that the idle close has not saved", async () => {
  for (const lateValues of [[], [4]]) {
    const name = `late-change/${lateValues.length}`;
    const room = await host.acquire(name, { ...OPTIONS, idleTimeoutMs: 20 });
    const unsavedValues = [3];
    room.on("stop", String).beforeFlush(() => {
      for (const n of unsavedValues.splice(0)) void room.batch([[INSERT, n]]);
    });
    await waitForStop(room);
    unsavedValues.push(...lateValues);
    if (lateValues.length === 0) await room.close();
    else await assert.rejects(room.close(), { code: "STOPPED_CLOSED" });
    assert.deepEqual(await readLog(await host.acquire(name)), [1, 2, 3]);
  }
});

test("requests that race with idle closes lose nothing", async () => {
  const generations = new Set<string>();
  const runClient = async (client: number) => {
    for (let index = 0; index < 40; index++) {
      const room = await host.acquire("racing", { ...OPTIONS, idleTimeoutMs: 4 });
      generations.add(room.generation);
      await room.transaction((tx) => tx.run(INSERT, 3)).durable();
      await sleep(((client + 1) * index * 7) % 40);
    }
  };
  await Promise.all([0, 1, 2].map(runClient));
  assert.equal((await readLog(await host.acquire("racing"))).length, 2 + 3 * 40);
  assert(generations.size > 1);
});

test("a socket stays open while its room sleeps, and never skips a message", async () => {
  const [kept, stale] = [new RecordingSocket(), new RecordingSocket()];
  const room = await host.acquire("sleeping", { ...OPTIONS, idleTimeoutMs: 100 });
  const options = { allowsSleep: true, closeCodes: { closed: 4100 } };
  const [keptGate, staleGate] = [room.gate(kept, options), room.gate(stale, options)];
  room.transaction((tx) => tx.run(INSERT, 3)).catch(assert.ifError);
  keptGate.sendAfterFlush("before");
  await waitForStop(room);
  assert.deepEqual(
    [keptGate.isClosed, kept.closeCode, stale.closeCode],
    [true, undefined, undefined],
  );
  staleGate.sendAfterFlush("never");
  assert.deepEqual([stale.messages, stale.closeCode], [[], 4100]);

  const woken = await host.acquire("sleeping");
  const gate = woken.gate(kept, options);
  await woken.synchronousTransaction((tx) => tx.send(gate, "after")).durable();
  assert.deepEqual([kept.messages, kept.closeCode], [["before", "after"], undefined]);
  // Only an idle close is a sleep. After any other, the room may run elsewhere.
  await woken.close();
  assert.equal(kept.closeCode, 4100);
});

test("gate.close() names its replacements", async () => {
  const room = await host.acquire("renamed", OPTIONS);
  const gate = room.gate(new RecordingSocket()) as unknown as { close(): void };
  assert.throws(() => gate.close(), { code: "USAGE", message: /afterDurable.*closeAfterFlush/ });
  await room.close();
});

test("the busiest databases are ranked by each metric", async () => {
  const ownHost = await cluster.connectHost();
  const [frequent, large, slow] = await Promise.all([
    ownHost.openOrCreate("frequent", { migrations: MIGRATIONS }),
    ownHost.openOrCreate("large", { migrations: MIGRATIONS }),
    ownHost.openOrCreate("slow"),
  ]);
  for (let index = 0; index < 20; index++) await frequent.batch([[INSERT, index]]);
  await large.execute("INSERT INTO log VALUES (randomblob(200000))");
  await slow.transaction(async () => sleep(2000));
  const metrics = ["commits", "bytes", "sqlTime"] as const;
  const [first, ...others] = metrics.flatMap((metric) => ownHost.getBusiestDatabases(metric, 1));
  assert.deepEqual([first?.name, first?.commitCount], ["frequent", 22]);
  assert.deepEqual(
    others.map(({ name }) => name),
    ["large", "slow"],
  );
  assert.throws(() => ownHost.getBusiestDatabases("rows" as never, 1), /expected commits, bytes/);
  assert.deepEqual(await ownHost.drain(30_000), []);
});

test("statement_timeout fails a call of any form, even inside trySavepoint", async () => {
  const ownHost = await cluster.connectHost('statement_timeout = "100ms"');
  const db = await ownHost.openOrCreate("timeout", { migrations: MIGRATIONS });
  const sql =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
  const calls = [
    () => db.batch([[INSERT, 3], [sql]]),
    () => db.execute(sql),
    () => db.synchronousTransaction((tx) => [tx.run(INSERT, 3), tx.get(sql)]),
    () =>
      db.transaction(async (tx) => {
        await tx.run(INSERT, 3);
        await tx.trySavepoint((inner) => inner.get(sql));
      }),
  ];
  for (const startCall of calls) await assert.rejects(startCall(), { code: "STATEMENT_TIMEOUT" });
  assert.deepEqual(await readLog(db), [1, 2]);
  await db.close();
});

test("an overloaded event loop refuses new bodies, except required ones", async () => {
  const ownHost = await cluster.connectHost();
  const databases = await Promise.all(
    Array.from({ length: 8 }, (_, index) => ownHost.openOrCreate(`overloaded/${index}`)),
  );
  const runBusyBody = async () => {
    await Promise.resolve();
    for (const endMs = performance.now() + 2; performance.now() < endMs;);
  };
  const [calls, errors] = [[] as Promise<unknown>[], [] as unknown[]];
  const deadlineMs = Date.now() + 30_000;
  while (errors.length === 0 && Date.now() < deadlineMs) {
    // Each run starts one body, and admits two.
    for (const offset of [0, 1]) {
      const db = databases[(calls.length + offset) % databases.length] as Database;
      calls.push(db.transaction(runBusyBody).catch((error) => errors.push(error)));
    }
    await setImmediate();
  }
  await Promise.all(databases.map((db) => db.transaction(runBusyBody, { required: true })));
  await Promise.all(calls);
  assert(errors.length > 0 && errors.every((error) => error instanceof RetryableError));
  assert.equal(ownHost.getStatistics().refusalCount, errors.length);

  // The time in a database's own bodies is no overload.
  const [db] = databases as [Database];
  const slowCalls = [];
  for (let index = 0; index < 30; index++) {
    slowCalls.push(db.transaction(async () => sleep(100)).durable());
    await sleep(50);
  }
  await Promise.all([...slowCalls, once(db, "stop"), db.close()]);
});
