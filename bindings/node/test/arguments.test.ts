/** Every function refuses what it does not know, and each removed name gives its replacement. */

import assert from "node:assert/strict";
import { test } from "node:test";
import * as pagegate from "pagegate";
import { RecordingSocket } from "./cluster.js";
import { cluster, createDatabase, host, INSERT, readLog } from "./paths.js";

type Methods = Record<string, (...values: unknown[]) => unknown>;

const ignoreValue = () => undefined;
const EXTRA_ARGUMENT = { code: "USAGE", message: /takes at most|takes no parameters|positional/ };

async function callMethod(object: object, name: string, values: unknown[]): Promise<void> {
  await (object as Methods)[name]?.(...values);
}

/** `validArguments` must name every public method of `object`'s class, apart from `exemptNames`. */
async function checkMethods(
  object: object,
  validArguments: Record<string, unknown[]>,
  exemptNames: string[] = [],
): Promise<void> {
  const descriptors = Object.getOwnPropertyDescriptors(Object.getPrototypeOf(object));
  const names = Object.keys(descriptors).filter(
    (name) => typeof descriptors[name]?.value === "function",
  );
  assert.deepEqual(
    names.sort(),
    ["constructor", ...Object.keys(validArguments), ...exemptNames].sort(),
  );
  for (const [name, values] of Object.entries(validArguments))
    await assert.rejects(callMethod(object, name, [...values, 7]), EXTRA_ARGUMENT, name);
}

test("every function refuses an extra argument", async () => {
  const db = await createDatabase();
  const [name, path, socket] = [db.name, `${cluster.directory}/extra.db`, new RecordingSocket()];
  const gate = db.gate(socket);
  await checkMethods(host, {
    open: [name, {}],
    openOrCreate: [name, {}],
    acquire: [name, {}],
    openReadOnly: [name, {}],
    getBusiestDatabases: ["commits", 1],
    prefetch: [name],
    renderMetrics: [],
    list: [""],
    listDue: [{}, 0],
    delete: [name, {}],
    import: [path, name],
    replace: [path, name],
    export: [name, path],
    drain: [0],
    getStatistics: [],
  });
  const memoryArguments = { pauseFlush: [], resumeFlush: [], loseUnflushed: [] };
  await checkMethods(pagegate.Host.createInMemory(), memoryArguments);
  const databaseArguments = {
    getTimeline: [],
    prepare: [INSERT],
    transaction: [ignoreValue, {}],
    synchronousTransaction: [ignoreValue, {}],
    batch: [[], {}],
    execute: ["SELECT 1"],
    executeScript: ["SELECT 1"],
    flush: [],
    afterFlush: [ignoreValue],
    beforeFlush: [ignoreValue],
    gate: [socket, {}],
    deliverMessages: [ignoreValue],
    receiveMessages: [new Uint8Array(), ignoreValue, {}],
    getOutcome: [""],
    confirmOwnership: [],
    close: [],
  };
  await checkMethods(db, databaseArguments, [
    "exec",
    "ticket",
    "savepoint",
    "beginDrain",
    "endDrain",
    "recordAcquire",
  ]);
  await checkMethods(gate, { sendAfterFlush: [""], closeAfterFlush: [1000, ""] }, [
    "send",
    "close",
    "handleStop",
  ]);
  await checkMethods(db.prepare(INSERT), { pluck: [true], raw: [true], safeIntegers: [true] }, [
    "run",
    "get",
    "all",
  ]);
  const gatedArguments = { durable: [], map: [String], getValueWithoutDurability: [] };
  await checkMethods(await db.batch([]), gatedArguments, ["toJSON"]);
  await checkMethods(await host.prefetch(name), { close: [] });
  const others: [object, string, ...unknown[]][] = [
    [db.batch([]), "durable"],
    [pagegate.Host, "connect", cluster.configPath],
    [pagegate.Host, "createInMemory", {}],
    [pagegate, "getPlacementKey", name],
    [pagegate, "selectHost", name, 1],
  ];
  for (const [object, method, ...values] of others)
    await assert.rejects(callMethod(object, method, [...values, 7]), EXTRA_ARGUMENT, method);
  const queries = Object.fromEntries(
    ["run", "get", "all", "query", "exec"].map((it) => [it, ["SELECT 1"]]),
  );
  const txArguments = {
    ...queries,
    trySavepoint: [ignoreValue],
    setWakeTime: [null],
    getWakeTime: [],
    sendTo: [name, ""],
    send: [gate, ""],
    afterDurable: [ignoreValue],
  };
  for (const [method, values] of Object.entries(txArguments)) {
    const body = (tx: object) => (tx as Methods)[method]?.(...values, 7);
    await assert.rejects(db.transaction(body), EXTRA_ARGUMENT, method);
    await assert.rejects(db.synchronousTransaction(body), EXTRA_ARGUMENT, method);
  }
  await db.confirmOwnership();
  assert.deepEqual(socket.messages, []);
});

test("every function refuses an unknown option, and a value of another type", async () => {
  const db = await createDatabase();
  const [name, socket] = [db.name, new RecordingSocket()];
  const cases: [object, string, ...unknown[]][] = [
    [host, "open", name, { epoc: 3 }],
    [host, "open", name, { create: "false" }],
    [host, "open", name, { pragmas: new Map([["foreign_keys", false]]) }],
    [host, "open", name, true],
    [host, "openOrCreate", name, { create: false }],
    [host, "delete", name, { force: true }],
    [host, "delete", name, Promise.resolve({ epoch: 1 })],
    [host, "list", { prefix: "a" }],
    [host, "list", undefined],
    [host, "drain"],
    [db, "transaction", ignoreValue, { timeoutMs: 1 }],
    [db, "transaction", ignoreValue, { required: 0 }],
    [db, "transaction", ignoreValue, true],
    [db, "synchronousTransaction", ignoreValue, { idleTimeoutMs: 1 }],
    [db, "batch", [], { idleTimeoutMs: 1 }],
    [db, "batch", [], Object.create({ require: true })],
    [db, "afterFlush", "callback"],
    [db, "gate", socket, { maxMessages: 1 }],
    [db, "gate", socket, { closeCodes: { stop: 4000 } }],
    [db, "gate", socket, { closeCodes: { stopped: 1006 } }],
    [db, "gate", { send: ignoreValue }],
    [db, "gate", ignoreValue],
    [db.gate(socket), "sendAfterFlush", { type: "state" }],
    [db.gate(socket), "close", "1000"],
  ];
  for (const [index, [object, method, ...values]] of cases.entries())
    await assert.rejects(callMethod(object, method, values), { code: "USAGE" }, `case ${index}`);
  await db.confirmOwnership();
});

test("list returns only the databases with its prefix", async () => {
  const names = ["studio-a/1", "studio-a/2", "studio-ab/1", "studio-b/1"];
  for (const name of names) await (await host.openOrCreate(name)).close();
  const listNames = async (prefix: string) => (await host.list(prefix)).map(({ name }) => name);
  assert.deepEqual(await listNames("studio-a/"), names.slice(0, 2));
  assert.deepEqual(await listNames("studio"), names);
  assert.deepEqual(await listNames("studio-c"), []);
  assert.deepEqual(await host.list(""), await host.list());
});

test("each removed method throws an error that names its replacement", async () => {
  const db = await createDatabase();
  const gate = db.gate(new RecordingSocket());
  await assert.rejects(callMethod(gate, "send", ["saved"]), /tx\.send\(.*gate\.sendAfterFlush\(/);
  await assert.rejects(callMethod(db, "ticket", []), /db\.flush\(/);
  // An old program catches the error of a savepoint, and must not commit without it.
  const catchSavepoint = (owner: object) =>
    assert.throws(() => (owner as Methods).savepoint?.(ignoreValue));
  const calls = [
    db.transaction((tx) => tx.run(INSERT, 1).then(() => catchSavepoint(tx))),
    db.transaction(() => {
      db.prepare(INSERT).run(1);
      catchSavepoint(db);
    }),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, /replaced by tx\.trySavepoint\(/)));
  assert.deepEqual(await readLog(db), []);
});
