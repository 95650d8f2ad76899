/** Programs that use the packed tarball from a directory outside the checkout. */

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { Cluster, isPending, runProgram } from "./cluster.js";

const packageDirectory = fileURLToPath(new URL("../..", import.meta.url));
const cluster = await Cluster.start("25ms");
after(() => cluster.stop());

const cwd = join(cluster.directory, "application");
mkdirSync(cwd);
writeFileSync(join(cwd, "package.json"), '{ "type": "module" }');
// test.sh has built the package already.
await runProgram("npm", ["pack", "--ignore-scripts", "--pack-destination", cwd], {
  cwd: packageDirectory,
});
await runProgram("npm", ["install", "--offline", "./pagegate-0.1.0.tgz"], { cwd });
for (const name of ["ws", "kysely", "@types"]) {
  symlinkSync(join(packageDirectory, "node_modules", name), join(cwd, "node_modules", name));
}

function runNode(...nodeArguments: string[]) {
  const env = { ...process.env, PAGEGATE_CLUSTER: cluster.configPath };
  return runProgram(process.execPath, nodeArguments, { cwd, env, timeout: 120_000 });
}

/** Writes a program that commits a row to database `name` and then runs `ending`. */
function writeProgram(name: string, ending: string, beforeCommit = ""): string {
  const source = `
    import { Host } from "pagegate";
    const host = await Host.connect();
    const db = await host.openOrCreate("${name}");
    ${beforeCommit}
    await db.transaction(() => db.exec("CREATE TABLE saved AS SELECT 42 AS n"));
    ${ending}`;
  writeFileSync(join(cwd, `${name}.js`), source);
  return `${name}.js`;
}

async function checkStoredRow(name: string): Promise<void> {
  const db = await (await cluster.connectHost()).open(name);
  assert.deepEqual(await (await db.execute("SELECT * FROM saved")).durable(), [{ n: 42 }]);
}

test("the process waits for unflushed commits, and then exits without close()", async () => {
  const pause = 'console.log("opened"); for await (const _ of process.stdin);';
  const program = runNode(writeProgram("idle", "", pause));
  await new Promise((resolve) => program.child.stdout?.once("data", resolve));
  await cluster.runStalled(async () => {
    program.child.stdin?.end();
    for (let count = 0; count < 5; count++) assert(await isPending(program));
  });
  assert.equal((await program).stderr, "");
  await checkStoredRow("idle");
});

test("process.exit() reports unflushed commits", async () => {
  const { stderr } = await runNode(writeProgram("abrupt", "process.exit();"));
  assert.match(stderr, /commits that may be lost in 1 database\(s\): \["abrupt"\]/);
});

test("the error of a discarded call is an unhandled rejection", async () => {
  const calls = [
    'db.transaction((tx) => tx.run("SELECT missing"));',
    'db.transaction(async (tx) => { tx.run("SELECT missing"); });',
    'db.batch([["SELECT missing"]]);',
  ];
  for (const [index, call] of calls.entries())
    await assert.rejects(
      runNode(writeProgram(`discarded-${index}`, call)),
      /no such column: missing/,
    );
});

test("a statement that fails in a function which the body did not await rolls it back", async () => {
  for (const event of ["unhandledRejection", "uncaughtException"]) {
    const ending = `
      process.on("${event}", () => undefined);
      const call = db.transaction(async (tx) => {
        ["n + 1", "missing"].forEach(async (value) => { await tx.run("UPDATE saved SET n = " + value); });
        await tx.run("UPDATE saved SET n = n + 1");
      });
      console.log(await call.durable().catch((error) => error.message));`;
    assert.equal(
      (await runNode(writeProgram(event, ending))).stdout.split(" (")[0],
      "no such column: missing",
    );
    await checkStoredRow(event);
  }
});

/** Runs `statements` in a program that survives `eventName`, and returns what they have recorded. */
async function collectResults(name: string, statements: string, eventName = "unhandledRejection") {
  const ending = `
    process.on("${eventName}", () => undefined);
    const results = [];
    const recordResult = (promise) => promise.then(() => results.push("ok"), (error) => results.push(error.code ?? error));
    const waitForTimer = () => new Promise((resolve) => setTimeout(resolve, 0));
    const waitForReport = () => new Promise((resolve) => process.once("${eventName}", resolve)).then(waitForTimer).then(waitForTimer);
    const recordValue = (value) => results.push(value);
    const socket = { readyState: 1, bufferedAmount: 0, addEventListener() {}, send: recordValue, close: recordValue };
    ${statements}
    console.log(JSON.stringify(results));`;
  return JSON.parse((await runNode(writeProgram(name, ending))).stdout) as unknown[];
}

test("a synchronous body is rolled back if an async function drops a statement's error", async () => {
  const statements = `
    await db.execute("CREATE TABLE item (id INTEGER PRIMARY KEY)");
    const insert = db.prepare("INSERT INTO item VALUES (?)");
    const gate = db.gate(socket);
    const actions = [
      () => insert.run(1),
      () => insert.run(Symbol()),
      () => insert.run({ missing: 1 }),
      () => db.exec("SELECT missing"),
      () => { try { insert.run(1); } catch { insert.run(2); } },
    ];
    for (const action of actions) {
      const call = db.synchronousTransaction((tx) => {
        insert.run(1);
        tx.send(gate, "sent");
        [action].forEach(async (action) => action());
      });
      const count = db.transaction(() => db.prepare("SELECT count(*) AS n FROM item").get().n);
      await recordResult(call.durable());
      results.push(await count.durable());
    }`;
  const errors = [
    "SQLITE_CONSTRAINT_PRIMARYKEY",
    "USAGE",
    "USAGE",
    "SQLITE_ERROR",
    "SQLITE_CONSTRAINT_PRIMARYKEY",
  ];
  const expected = errors.flatMap((error) => [error, 0]);
  assert.deepEqual(await collectResults("unhandled-synchronous", statements), expected);
});

test("a drain that times out lists a database with an unhandled call", async () => {
  const command = JSON.stringify(process.env.PAGEGATE_BINARY ?? "pagegate");
  const statements = `
    const { execFileSync } = await import("node:child_process");
    const injectFault = (...fault) => execFileSync(${command}, ["fault", ...fault, "--cluster", "${cluster.configPath}"]);
    await db.flush();
    db.batch([["SELECT missing"]]);
    await waitForReport();
    injectFault("stall", "10m");
    results.push(...(await host.drain(50)));
    injectFault("clear");`;
  assert.deepEqual(await collectResults("unhandled-drain", statements), ["unhandled-drain"]);
});

test("a drain lists a database that was fenced after an unhandled call", async () => {
  const statements = `
    const handled = await host.openOrCreate("handled-fenced");
    await handled.batch([["SELECT missing"]]).catch(() => undefined);
    db.batch([["SELECT missing"]]);
    await waitForReport();
    for (const database of [db, handled]) {
      await host.delete(database.name);
      while (!database.stopError) await new Promise((resolve) => setTimeout(resolve, 5));
    }
    results.push(await host.drain(5000), await host.drain(5000));`;
  assert.deepEqual(await collectResults("unhandled-fenced", statements), [
    ["unhandled-fenced"],
    [],
  ]);
});

test("a drain lists a database whose fence interrupted an unhandled call", async () => {
  const ending = `
    await db.flush();
    const rejection = new Promise((resolve) => process.on("unhandledRejection", resolve));
    db.transaction(async () => await rejection);
    await (await Host.connect()).open(db.name);
    console.log((await rejection).code, await host.drain(60_000));`;
  const { stdout } = await runNode(writeProgram("interrupted", ending));
  assert.equal(stdout, "STOPPED_FENCED [ 'interrupted' ]\n");
});

test("it works in worker threads, and one can be terminated with a commit in flight", async () => {
  const ending = '(await import("node:worker_threads")).parentPort.postMessage(0);';
  const source = `
    const { Worker } = require("node:worker_threads");
    require("pagegate");
    new Worker("./${writeProgram("worker", "")}");
    const worker = new Worker("./${writeProgram("terminated", ending)}");
    worker.on("message", () => worker.terminate());`;
  writeFileSync(join(cwd, "workers.cjs"), source);
  await runNode("workers.cjs");
  await checkStoredRow("worker");
});

test("no call of a terminated worker commits without a body that was queued before it", async () => {
  const ending = `
    db.transaction(async () => new Promise(() => undefined));
    db.transaction((tx) => tx.run("UPDATE saved SET n = 1"), { required: true });
    db.batch([["UPDATE saved SET n = 2"]]);
    (await import("node:worker_threads")).parentPort.postMessage(0);`;
  const source = `
    import { once } from "node:events";
    import { Worker } from "node:worker_threads";
    const worker = new Worker("./${writeProgram("abandoned", `await db.flush(); ${ending}`)}");
    await once(worker, "message");
    await worker.terminate();
    setTimeout(() => undefined, 1000);`;
  writeFileSync(join(cwd, "abandoning.js"), source);
  await runNode("abandoning.js");
  await checkStoredRow("abandoned");
});

test("a worker can load the addon after the only other one has ended", async () => {
  const source = `
    import { once } from "node:events";
    import { Worker } from "node:worker_threads";
    await once(new Worker("./${writeProgram("first", "")}"), "exit");
    await once(new Worker("./${writeProgram("second", "")}"), "exit");`;
  writeFileSync(join(cwd, "successive.js"), source);
  assert.equal((await runNode("successive.js")).stderr, "");
  await checkStoredRow("first");
  await checkStoredRow("second");
});

test("process.exit() reports the unflushed commits of a worker thread", async () => {
  const pause = `
    const { parentPort } = await import("node:worker_threads");
    console.log("opened");
    await new Promise((resolve) => parentPort.once("message", resolve));`;
  const source = `
    import { once } from "node:events";
    import { Worker } from "node:worker_threads";
    const worker = new Worker("./${writeProgram("exiting", "parentPort.postMessage(0);", pause)}");
    for await (const _ of process.stdin);
    worker.postMessage(0);
    await once(worker, "message");
    process.exit();`;
  writeFileSync(join(cwd, "exiting-main.js"), source);
  const program = runNode("exiting-main.js");
  await new Promise((resolve) => program.child.stdout?.once("data", resolve));
  const { stderr } = await cluster.runStalled(() => (program.child.stdin?.end(), program));
  assert.match(stderr, /may be lost in 1 database\(s\) of worker threads: \["exiting"\]/);
});

test("a discarded call fails the next flush in each mode that is not fatal", async () => {
  const ending = `
    db.execute("SELECT missing");
    console.log(await db.flush().catch((error) => error.code));`;
  const path = writeProgram("modes", ending, 'db.executeScript("DROP TABLE IF EXISTS saved");');
  for (const mode of ["warn", "none"])
    assert.equal(
      (await runNode("--unhandled-rejections", mode, path)).stdout,
      "STOPPED_DISCARDED_CALL\n",
    );
  const expected = {
    code: 1,
    stdout: "STOPPED_DISCARDED_CALL\n",
    stderr: /no such column: missing/,
  };
  await assert.rejects(runNode("--unhandled-rejections=warn-with-error-code", path), expected);
});

test("an unhandled rejection is fatal again once the application's listener is gone", async () => {
  const ending = `
    const reported = new Promise((resolve) => process.once("unhandledRejection", resolve));
    db.execute("SELECT missing");
    await reported;
    Promise.reject(new Error("second"));`;
  await assert.rejects(runNode(writeProgram("listener", ending)), { code: 1, stderr: /second/ });
});

test("no reply is false, whichever promise discards a call's error", async () => {
  const statements = `
    const gate = db.gate(socket);
    const save = async () => {
      try {
        await db.transaction((tx) => (tx.send(gate, "saved"), tx.run("SELECT missing"))).durable();
        gate.sendAfterFlush("saved");
      } finally {
        await waitForTimer();
      }
    };
    const discards = [
      (promise) => undefined,
      (promise) => Promise.race([0, promise]),
      (promise) => Promise.all([Promise.reject(new Error("first")), promise]).catch(String),
    ];
    for (const discard of discards) {
      await discard(save());
      await recordResult((async () => db.ticket())());
      await recordResult((async () => gate.send("saved"))());
      await db.flush();
    }`;
  assert.deepEqual(await collectResults("combinator", statements), Array(6).fill("USAGE"));
});

test("a statement after the end of its body is an unhandled rejection", async () => {
  const endings = [
    'db.transaction((tx) => void setTimeout(() => tx.run("DELETE FROM saved")));',
    'db.transaction(() => [0].forEach(async () => (await 0, db.exec("DELETE FROM saved"))));',
  ];
  for (const [index, ending] of endings.entries()) {
    const program = runNode(writeProgram(`late-${index}`, `await db.flush(); ${ending}`));
    await assert.rejects(program, /this tx has ended|inside a synchronous body/);
    await checkStoredRow(`late-${index}`);
  }
});

test("a callback that throws is an uncaught exception, and later ones still run", async () => {
  const statements = `
    process.on("uncaughtException", (error) => results.push(error.message));
    db.afterFlush(() => { throw new Error("thrown"); });
    db.afterFlush(() => results.push("next"));
    await db.flush().then(waitForTimer);`;
  assert.deepEqual(await collectResults("callback", statements), ["next", "thrown"]);
});

test("the package installs no promise hook, and no listener for rejections", async () => {
  const ending = `
    const { executionAsyncId } = await import("node:async_hooks");
    await db.transaction((tx) => tx.trySavepoint((inner) => inner.run("SELECT missing"))).durable();
    await db.batch([["SELECT missing"]]).catch(String);
    console.log(executionAsyncId(), process.listenerCount("unhandledRejection"));`;
  // With a hook, a promise's job has an identifier of its own.
  assert.equal((await runNode(writeProgram("no-hooks", ending))).stdout, "0 0\n");
});

test("a required call stops the generation even if nothing receives its error", async () => {
  const statements = `
    db.on("stop", () => undefined).gate(socket);
    await Promise.race([0, db.batch([["SELECT missing"]], { required: true })]);
    await recordResult(db.flush());`;
  const results = await collectResults("required-race", statements);
  assert(results.includes("STOPPED_REQUIRED_CALL"), String(results));
});

test("a stack overflow in an async function can be caught after a body has run", async () => {
  const ending = `
    const validate = async (value) => { for (const child of value) await validate(child); };
    const message = JSON.parse("[".repeat(20000) + "]".repeat(20000));
    console.log(await db.transaction((tx) => validate(message)).catch((error) => error.name));
    console.log(await validate(message).catch((error) => error.name));`;
  assert.equal(
    (await runNode(writeProgram("overflow", ending))).stdout,
    "RangeError\nRangeError\n",
  );
});

test("the process survives a vm timeout inside a script's microtask", async () => {
  const ending = `
    await db.flush();
    const { runInNewContext } = await import("node:vm");
    const options = { microtaskMode: "afterEvaluate", timeout: 1000 };
    setImmediate(() => {
      try {
        runInNewContext("(async () => { await 0; for (;;); })()", {}, options);
      } catch {}
    });`;
  const result = await runNode(writeProgram("microtask", ending)).then(
    () => "survived",
    (error: unknown) => /async hook stack has become corrupted/.exec(String(error))?.[0],
  );
  assert.equal(result, "survived");
});

test("two instances of the package that share the addon keep their databases apart", async () => {
  await runProgram("cp", ["-al", "node_modules/pagegate", "node_modules/linked"], { cwd });
  const ending = `
    const other = await (await (await import("linked")).Host.connect()).openOrCreate("instances/other");
    await other.executeScript("CREATE TABLE saved AS SELECT 1 AS n").durable();
    const calls = [db, other].map((it) => it.transaction((tx) => tx.get("SELECT n FROM saved")));
    for (const call of calls) console.log((await call).getValueWithoutDurability().n);`;
  assert.equal((await runNode(writeProgram("instances", ending))).stdout, "42\n1\n");
});

test("a method of the addon that returns nothing, as in a terminated worker, has failed", async () => {
  const statements = `
    const { createRequire } = await import("node:module");
    const addonName = "pagegate." + process.platform + "-" + process.arch + ".node";
    const { NativeDatabase } = createRequire(import.meta.url)("./node_modules/pagegate/dist/" + addonName);
    for (const name of ["confirmOwnership", "close"]) NativeDatabase.prototype[name] = () => undefined;
    await recordResult(db.confirmOwnership());
    await recordResult(db.close());`;
  assert.deepEqual(await collectResults("no-result", statements), Array(2).fill("INTERRUPTED"));
});

test("an unreachable host ends its threads once its databases are closed", async () => {
  const source = `
    import { readdirSync, readFileSync } from "node:fs";
    import { setTimeout as sleep } from "node:timers/promises";
    import { Host } from "pagegate";
    const isFlusher = (id) => {
      try {
        return readFileSync("/proc/self/task/" + id + "/comm", "utf8").includes("pagegate-flush");
      } catch {
        return false;
      }
    };
    await (async () => {
      const db = await (await Host.connect()).openOrCreate("collected");
      console.log(readdirSync("/proc/self/task").some(isFlusher));
      await db.close();
    })();
    while (readdirSync("/proc/self/task").some(isFlusher)) await sleep(10, gc());`;
  writeFileSync(join(cwd, "collected.js"), source);
  assert.equal((await runNode("--expose-gc", "collected.js")).stdout, "true\n");
});

test("the manual's snippets type-check and print what their comments say", async () => {
  const manual = readFileSync(join(packageDirectory, "../../docs/node.md"), "utf8");
  const source = [...manual.matchAll(/^```ts\n(.*?)^```/gms)].map(([, code]) => code).join("\n");
  const expectedLines = [...source.matchAll(/(?:console\.log.*\/\/|\/\/ Prints) (.*)/g)].map(
    ([, line]) => line,
  );
  assert(expectedLines.length > 0);
  writeFileSync(join(cwd, "manual.ts"), source);
  const compiler = join(packageDirectory, "node_modules/typescript/bin/tsc");
  await runNode(compiler, "--strict", "--module", "nodenext", "--types", "node", "manual.ts");
  const { stdout, stderr } = await runNode("manual.js");
  assert.deepEqual([stdout.trimEnd().split("\n"), stderr], [expectedLines, ""]);
});

test("the Rust actor example keeps its scores", async () => {
  const path = join(process.env.PAGEGATE_OUTPUT_DIRECTORY ?? "", "pagegate-actor-example");
  const runExample = async () => (await runProgram(path, [cluster.configPath])).stdout;
  assert.equal(await runExample(), "ada has 3 points\ngrace has 5 points\nada has 7 points\n");
  assert.match(await runExample(), /ada has 14 points\n$/);
});

test("the Rust transfer example moves gold across a deploy", async () => {
  const path = join(process.env.PAGEGATE_OUTPUT_DIRECTORY ?? "", "pagegate-transfer-example");
  const { stdout } = await runProgram(path, [cluster.configPath]);
  assert.equal(stdout, "example/market has 999970 gold, and example/castle has 1000030\n");
});

test(
  "loading the addon keeps the process's setting of huge pages",
  { skip: process.platform !== "linux" },
  () => {
    // This process inherited it from the test runner, which has not loaded the addon.
    const [own, parent] = [process.pid, process.ppid].map(
      (pid) => /THP_enabled.*/.exec(readFileSync(`/proc/${pid}/status`, "ascii"))?.[0],
    );
    assert.equal(own, parent);
  },
);
