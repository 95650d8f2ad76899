/** Each result describes its own call, also when the generation stops. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import { type Database, type Host, RetryableError, StoppedError } from "pagegate";
import { Cluster, RecordingSocket, waitUntil } from "./cluster.js";

const cluster = await Cluster.start();
const host = await cluster.connectHost();
after(() => cluster.stop());

const INSERT = "INSERT INTO log VALUES (?, randomblob(?))";
const SHORT_TIMEOUT_HOST_TABLE = 'durability_timeout = "2s"\ndatabase_backlog_mib = 1';

async function createDatabase(owner: Host, name: string): Promise<Database> {
  const db = await owner.openOrCreate(name);
  await db.transaction(() => db.exec("CREATE TABLE log (n CHECK (n >= 0), data)"));
  await db.flush();
  return db;
}

function appendRow(db: Database, n: number, byteCount = 0) {
  return db.transaction(() => db.prepare(INSERT).run(n, byteCount));
}

async function readLog(db: Database): Promise<number[]> {
  return (
    await db.transaction(() => db.prepare("SELECT n FROM log").pluck<number>().all())
  ).durable();
}

async function getStoppedError(promise: PromiseLike<unknown>): Promise<StoppedError> {
  const error = await promise.then(
    () => "no error",
    (error: unknown) => error,
  );
  assert(error instanceof StoppedError, String(error));
  return error;
}

test("the next generation resolves each failed call from its error alone", async () => {
  const db = await createDatabase(await cluster.connectHost(SHORT_TIMEOUT_HOST_TABLE), "outcomes");
  db.on("stop", () => undefined);
  await cluster.injectFault("drop-acks", "10m");
  const calls = [
    appendRow(db, 0, 700_000).durable(),
    db.batch([[INSERT, [1, 0]]]).durable(),
    // This call fails its CHECK behind the pending commits, and the next waits for the backlog.
    appendRow(db, -1).durable(),
    appendRow(db, 3, 700_000).durable(),
    db.transaction((tx) => tx.run(INSERT, 4, 0)).durable(),
    db.batch([[INSERT, [5, 0]]]).durable(),
  ];
  const errors = await Promise.all(calls.map(getStoppedError));
  errors.push(await getStoppedError(appendRow(db, 6)));
  await cluster.injectFault("clear");
  const notApplied = Array<string>(5).fill("not-applied");
  assert.deepEqual(
    errors.map(({ outcome }) => outcome),
    ["unknown", "unknown", ...notApplied],
  );
  const successor = await host.open("outcomes");
  const survivors = errors.flatMap((error, n) =>
    successor.getOutcome(error) === "survived" ? n : [],
  );
  assert.equal(survivors[0], 0);
  assert.deepEqual(survivors, await readLog(successor));
});

test("a flush behind an interrupted call fails, and only calls have outcomes", async () => {
  const db = await createDatabase(
    await cluster.connectHost(SHORT_TIMEOUT_HOST_TABLE),
    "interrupted",
  );
  db.on("stop", () => undefined);
  await cluster.injectFault("drop-acks", "10m");
  const { ticket } = await appendRow(db, 0, 700_000);
  const results = [db.flush(), appendRow(db, 1, 700_000), db.flush()] as const;
  const [before, error, behind] = await Promise.all(results.map(getStoppedError));
  await cluster.injectFault("clear");
  const successor = await host.open("interrupted");
  assert.deepEqual(await readLog(successor), [0]);
  assert.deepEqual(
    [ticket, error ?? ""].map((it) => successor.getOutcome(it)),
    ["survived", "lost"],
  );
  for (const flushError of [before, behind, await getStoppedError(db.flush())])
    assert.throws(() => successor.getOutcome(flushError ?? ""), /only the error of a call/);
});

test("a message behind a call that a stop refused is not sent", async () => {
  const owner = await cluster.connectHost();
  const db = await createDatabase(owner, "refused-message");
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  // The event loop has not seen the stop when it makes the call.
  fenceWithoutEvent(owner, db.name);
  const call = appendRow(db, 1);
  gate.sendAfterFlush("done");
  await getStoppedError(call);
  await waitUntil(() => socket.closeCode !== undefined);
  assert.deepEqual(socket.messages, []);
});

/** Fences database `name`, and blocks the event loop until the addon of `owner` has stopped it. */
function fenceWithoutEvent(owner: typeof host, name: string): void {
  cluster.runCommandSynchronously("sql", name, "--create");
  const deadline = Date.now() + 60_000;
  while (!owner.renderMetrics().includes('stops_total{reason="fenced"} 1'))
    assert(Date.now() < deadline, "timed out waiting for the fence");
}

test("a call whose acknowledgement arrives together with the stop is durable", async () => {
  const [owner, name] = [await cluster.connectHost(), "late-acknowledgement"];
  const db = await createDatabase(owner, name);
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  await cluster.injectFault("stall", "10m");
  const call = await appendRow(db, 1);
  gate.sendAfterFlush("saved");
  const failure = assert.rejects(db.batch([["SELECT missing"]]), /no such column/);
  await db.batch([["SELECT 1"]]);
  await new Promise(setImmediate);
  // The event loop is blocked, so it sees the acknowledgement only after the stop.
  cluster.runCommandSynchronously("fault", "clear");
  while (owner.getStatistics().backlogBytes > 0);
  fenceWithoutEvent(owner, name);
  await Promise.all([call.durable(), failure, once(db, "stop")]);
  assert.deepEqual([socket.messages, socket.closeCode], [["saved"], 4001]);
});

test("a stop fails a running body and its later statements", async () => {
  const db = await createDatabase(host, "running");
  let lateStatement!: Promise<unknown>;
  const call = db.transaction(async (tx) => {
    await tx.run(INSERT, 1, 0);
    await once(db, "stop");
    await (lateStatement = tx.run(INSERT, 2, 0));
  });
  const failure = getStoppedError(call);
  const successor = await (await cluster.connectHost()).open("running");
  assert.equal(successor.getOutcome(await failure), "lost");
  await waitUntil(() => Boolean(lateStatement));
  await assert.rejects(lateStatement, { code: "STOPPED_FENCED" });
  assert.deepEqual(await readLog(successor), []);
});

test("a body whose first statement precedes the stop event has an outcome", async () => {
  for (const isSynchronous of [false, true]) {
    const [owner, name] = [await cluster.connectHost(), `early-stop/${isSynchronous}`];
    const db = await createDatabase(owner, name);
    const call = isSynchronous
      ? db.transaction(() => {
          fenceWithoutEvent(owner, name);
          db.prepare(INSERT).run(1, 0);
        })
      : db.transaction(async (tx) => {
          fenceWithoutEvent(owner, name);
          await tx.run(INSERT, 1, 0).catch(() => assert.fail("the body's own error"));
        });
    const errors = await Promise.all([getStoppedError(call), getStoppedError(db.flush())]);
    const successor = await host.open(name);
    assert.deepEqual([errors[0].outcome, successor.getOutcome(errors[0])], ["not-applied", "lost"]);
  }
});

test("a stop that hides a call's own error leaves that call not applied", async () => {
  const db = await createDatabase(await cluster.connectHost(SHORT_TIMEOUT_HOST_TABLE), "hidden");
  db.on("stop", () => undefined);
  const errors = await cluster.runStalled(async () => {
    await appendRow(db, 1);
    return Promise.all([db.flush(), appendRow(db, -1), db.flush()].map(getStoppedError));
  });
  const outcomes = errors.map((error) => error.outcome);
  assert.deepEqual(outcomes, [undefined, "not-applied", undefined]);
});

test("a body that throws the error of another call does not take its outcome", async () => {
  const db = await createDatabase(await cluster.connectHost(SHORT_TIMEOUT_HOST_TABLE), "rethrown");
  db.on("stop", () => undefined);
  const cause = await cluster.runStalled(() => getStoppedError(appendRow(db, 1).durable()));
  const successor = await host.open("rethrown");
  const error = await getStoppedError(
    successor.transaction(async (tx) => {
      await tx.run(INSERT, 2, 0);
      throw cause;
    }),
  );
  assert.deepEqual([cause.outcome, error.outcome], ["unknown", "not-applied"]);
  assert.deepEqual([error.code, error.cause], [cause.code, cause]);
  assert.equal(successor.getOutcome(error), "lost");
  assert(!(await readLog(successor)).includes(2));
});

test("a generator function, whose statements would never run, is refused as a body", async () => {
  const db = await createDatabase(host, "generator");
  function* appendRows() {
    yield db.prepare(INSERT).run(1, 0);
  }
  async function* appendRowsAsynchronously() {
    yield await Promise.resolve(db.prepare(INSERT).run(1, 0));
  }
  for (const body of [
    appendRows,
    appendRows.bind(null),
    appendRowsAsynchronously,
  ] as (() => unknown)[]) {
    await assert.rejects(db.transaction(body).durable(), { code: "USAGE" });
    await assert.rejects(db.synchronousTransaction(body).durable(), { code: "USAGE" });
  }
});

test("a required call that fails, in any way, stops the generation before the next call", async () => {
  const required = { required: true };
  const failingCalls: ((db: Database) => Promise<unknown>)[] = [
    (db) => db.transaction((tx) => tx.run(INSERT, -1, 0), required),
    (db) => db.synchronousTransaction(() => assert.fail(), required),
    (db) => db.batch([[INSERT, [-1, 0]]], required),
    (db) => db.batch([[INSERT, [NaN, 0]]], required),
  ];
  for (const [index, makeFailingCall] of failingCalls.entries()) {
    const db = await createDatabase(host, `required/${index}`);
    const socket = new RecordingSocket();
    const gate = db.gate(socket);
    const stop = once(db, "stop");
    const first = db.batch([[INSERT, [5, 0]]], required).durable();
    const failure = assert.rejects(makeFailingCall(db));
    gate.sendAfterFlush("tick 6");
    const later = [db.flush(), db.batch([[INSERT, [7, 0]]]), appendRow(db, 8)];
    const errors = await Promise.all(later.map(getStoppedError));
    assert.deepEqual(
      errors.map(({ code, outcome }) => [code, outcome]),
      [undefined, "not-applied", "not-applied"].map((outcome) => [
        "STOPPED_REQUIRED_CALL",
        outcome,
      ]),
    );
    await Promise.all([first, failure, stop]);
    assert.deepEqual([await readLog(await host.open(db.name)), socket.messages], [[5], []]);
  }
});

test("a full queue refuses a call at once, and keeps the earlier ones", async () => {
  const db = await createDatabase(host, "queue");
  let [isStarted, isRefused] = [false, false];
  const calls = [
    db.transaction(async (tx) => {
      isStarted = true;
      await waitUntil(() => isRefused);
      return tx.run(INSERT, 1, 0);
    }),
  ];
  await waitUntil(() => isStarted);
  while (calls.length < 2 ** 16) calls.push(db.transaction((tx) => tx.run("SELECT 1")));
  await assert.rejects(db.batch([[INSERT, [2, 0]]]), RetryableError);
  isRefused = true;
  await Promise.all(calls);
  assert.deepEqual(await readLog(db), [1]);
});

test("map runs its function only once the value is durable", async () => {
  const db = await createDatabase(host, "map");
  const published: unknown[] = [];
  const { durable } = await cluster.runStalled(async () => {
    const durable = (await appendRow(db, 1))
      .map(({ changes }) => published.push(changes))
      .durable();
    await appendRow(db, 2);
    assert.deepEqual(published, []);
    return { durable };
  });
  await durable;
  assert.deepEqual(published, [1]);
});

test("drain fails an open in flight", async () => {
  const drainedHost = await cluster.connectHost();
  const opening = assert.rejects(drainedHost.openOrCreate("late"), { code: "STOPPED_CLOSED" });
  assert.deepEqual(await drainedHost.drain(5000), []);
  await opening;
  await waitUntil(() => drainedHost.getStatistics().openDatabaseCount === 0);
});

test("drain lists a database only if a call of it is not durable", async () => {
  const drainedHost = await cluster.connectHost();
  await createDatabase(drainedHost, "drain/durable");
  const pending = await createDatabase(drainedHost, "drain/pending");
  await cluster.runStalled(async () => {
    await appendRow(pending, 1);
    assert.deepEqual(await drainedHost.drain(0), ["drain/pending"]);
  });
  await pending.close();
});

test("drain lists a database that lost a commit unnoticed", async () => {
  const drainedHost = await cluster.connectHost(SHORT_TIMEOUT_HOST_TABLE);
  const db = await createDatabase(drainedHost, "drain/lost");
  await cluster.runStalled(async () => {
    await appendRow(db, 1);
    await once(process, "warning");
  });
  assert.deepEqual([await drainedHost.drain(0), await drainedHost.drain(0)], [["drain/lost"], []]);
});

test("drain lists a database that refused an earlier discarded call, and ignores a later one", async () => {
  for (const ending of ["fence", "close"]) {
    for (const isEarlier of [true, false]) {
      const owner = await cluster.connectHost();
      const db = await createDatabase(owner, `drain/refused/${ending}/${isEarlier}`);
      db.on("stop", () => undefined);
      if (ending === "fence") fenceWithoutEvent(owner, db.name);
      else void db.close();
      if (isEarlier) void appendRow(db, 1);
      const names = owner.drain(60_000);
      void appendRow(db, 2);
      assert.deepEqual(await names, isEarlier ? [db.name] : [], ending);
    }
  }
});

test("an open waits for the queued calls of a database that is closing", async () => {
  const db = await createDatabase(host, "reopen");
  const call = db.transaction(async (tx) => {
    await new Promise((resolve) => setTimeout(resolve, 100));
    await tx.run(INSERT, 1, 0);
  });
  const [, successor] = await Promise.all([db.close(), host.open("reopen"), call]);
  assert.deepEqual(await readLog(successor), [1]);
});

test("drain ends an open and a prefetch that no node answers", async () => {
  const drainedHost = await cluster.connectHost('open_timeout = "10m"');
  await cluster.runStalled(async () => {
    const codes: string[] = [];
    for (const promise of [drainedHost.openOrCreate("stalled"), drainedHost.prefetch("stalled")])
      promise.catch((error: unknown) => codes.push((error as StoppedError).code));
    await drainedHost.drain(0);
    assert.deepEqual(codes, ["STOPPED_CLOSED", "STOPPED_CLOSED"]);
  });
});

test("drain lists a database that lost a commit after an earlier drain timed out", async () => {
  const drainedHost = await cluster.connectHost(SHORT_TIMEOUT_HOST_TABLE);
  const db = await createDatabase(drainedHost, "drain/twice");
  await cluster.runStalled(async () => {
    await appendRow(db, 1);
    assert.deepEqual(await drainedHost.drain(0), [db.name]);
    await waitUntil(() => db.stopError !== undefined);
  });
  assert.deepEqual(await drainedHost.drain(0), [db.name]);
});

test("openOrCreate applies its options, and refuses others", async () => {
  const owner = await host.openOrCreate("epoch", { epoch: 5 });
  await assert.rejects(host.openOrCreate("epoch", { epoch: 1 }), { code: "STALE_EPOCH" });
  await assert.rejects(host.openOrCreate("epoch", { create: false } as never), { code: "USAGE" });
  await owner.confirmOwnership();
});

test("a string with a lone surrogate is refused", async () => {
  const db = await createDatabase(host, "surrogate");
  const text = "room 😀".slice(0, -1);
  const actions = [
    () => db.execute("SELECT ?", text),
    () => db.execute(`SELECT '${text}'`),
    () => db.transaction((tx) => tx.exec(`SELECT '${text}'`)),
    () => host.openOrCreate(text),
    () => host.openOrCreate("surrogate", { pragmas: { encoding: text } }),
    () => host.prefetch(text),
    () => host.delete(text),
    () => host.import("absent.db", text),
    () => host.export("surrogate", `${cluster.directory}/${text}`),
  ];
  for (const action of actions)
    await assert.rejects(action, { code: "USAGE", message: /lone surrogate/ });
  assert.deepEqual(await db.execute("SELECT ? AS text", "😀").durable(), [{ text: "😀" }]);
});

test("an open or a delete behind a close that outlasts open_timeout fences nothing", async () => {
  const owner = await cluster.connectHost('open_timeout = "3s"\ndurability_timeout = "10m"');
  const db = await createDatabase(owner, "slow-close");
  let resume!: () => void;
  const signal = new Promise<void>((resolve) => (resume = resolve));
  void db.transaction((tx) => signal.then(() => tx.run(INSERT, 1, 0)));
  const closing = db.close();
  const attempts = [owner.open(db.name), owner.delete(db.name)];
  await Promise.all(attempts.map((attempt) => assert.rejects(attempt, { code: "UNAVAILABLE" })));
  resume();
  await closing;
  assert.deepEqual(await readLog(await host.open(db.name)), [1]);
});
