/** Programs that use the packed tarball from a directory outside the checkout. */

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { assertKnownIssue, Cluster, isPending, runProgram } from "./cluster.js";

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
for (const name of ["ws", "@types"]) {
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
    assert.equal((await runNode(writeProgram(event, ending))).stdout, "no such column: missing\n");
    await checkStoredRow(event);
  }
});

test("a call whose failure nothing handled fails the next ticket, message and close", async () => {
  const ending = `
    process.on("unhandledRejection", () => undefined);
    const report = (promise) => promise.then(() => "ok", (error) => error.code + " " + error.cause.code);
    const results = [];
    const calls = [
      () => db.transaction((tx) => tx.run("SELECT missing")),
      () => db.transaction(() => db.exec("SELECT missing")).durable(),
      () => db.batch([["SELECT missing"]]).then(String),
      () => db.batch("not an array"),
      () => db.batch([["SELECT missing"]]).catch(String),
    ];
    for (const startCall of calls) {
      const socket = { readyState: 1, bufferedAmount: 0, addEventListener() {} };
      socket.send = socket.close = (value) => results.push(value);
      const held = startCall();
      db.gate(socket).send("sent");
      results.push(await report(db.ticket()), await report(db.ticket()));
    }
    const held = calls[0]();
    results.push(await report(db.close()));
    const other = await host.openOrCreate("unhandled-other");
    other.batch([["SELECT missing"]]);
    results.push(await host.drain(60_000));
    console.log(JSON.stringify(results));`;
  const failed = [4001, "DISCARDED_CALL SQLITE_ERROR", "ok"];
  assert.deepEqual(JSON.parse((await runNode(writeProgram("unhandled", ending))).stdout), [
    ...[...failed, ...failed, ...failed, 4001, "DISCARDED_CALL USAGE", "ok", "sent", "ok", "ok"],
    ...[4001, "DISCARDED_CALL SQLITE_ERROR", ["unhandled-other"]],
  ]);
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

test("an unhandled rejection counts even if its reason is not an Error", async () => {
  const statements = `
    for (const reason of ["refused", { reason: "refused" }]) {
      db.transaction(() => { throw reason; }).durable();
      db.gate(socket).send("sent");
      await recordResult(db.ticket());
    }
    await recordResult(db.transaction(async (tx) => {
      const report = waitForReport();
      (async () => { await tx.savepoint(() => { throw "refused"; }); })();
      await report;
    }));`;
  const failed = [4001, "DISCARDED_CALL"];
  const results = await collectResults("unhandled-value", statements, "uncaughtException");
  assert.deepEqual(results, [...failed, ...failed, "refused"]);
});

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
      () => db.savepoint(() => { throw "refused"; }),
      () => { try { insert.run(1); } catch { insert.run(2); } },
    ];
    for (const action of actions) {
      const call = db.transaction(() => {
        insert.run(1);
        gate.send("sent");
        [action].forEach(async (action) => action());
      });
      const count = db.transaction(() => db.prepare("SELECT count(*) AS n FROM item").get().n);
      await recordResult(call.durable());
      results.push(await count.durable());
    }`;
  const errors = ["SQLITE_CONSTRAINT_PRIMARYKEY", "USAGE", "USAGE", "SQLITE_ERROR", "refused"];
  const expected = [...errors.flatMap((error) => [error, 0]), "sent", "ok", 2];
  assert.deepEqual(await collectResults("unhandled-synchronous", statements), expected);
});

test("a synchronous body is rolled back if an async function continues its statements", async () => {
  const statements = `
    const gate = db.gate(socket);
    const call = db.transaction(() => {
      [1].forEach(async () => {
        await db.exec("UPDATE saved SET n = n - 1");
        await db.exec("INSERT INTO saved VALUES (1)");
      });
      gate.send("transferred");
    });
    await recordResult(call.durable());
    await recordResult(db.transaction(() => void Promise.resolve().then(recordValue)).durable());
    results.push(await db.execute("SELECT n FROM saved").durable());`;
  const expected = ["USAGE", null, "ok", [{ n: 42 }]];
  assert.deepEqual(await collectResults("late-statement", statements), expected);
});

test("a rolled-back body's timer does not send through the first gate of the process", async () => {
  const statements = `
    let sending;
    await recordResult(db.transaction(() => {
      sending = new Promise((resolve) => setTimeout(() => resolve(db.gate(socket).send("sent")), 1));
      throw "refused";
    }));
    await sending;
    await recordResult(db.ticket());`;
  assert.deepEqual(await collectResults("first-gate", statements), ["refused", "ok"]);
});

test("a message does not follow an unhandled call that failed in an earlier turn", async () => {
  const statements = `
    const [gate, idleGate] = [db.gate(socket), db.gate(socket)];
    db.batch([["SELECT missing"]]);
    await waitForReport();
    gate.send("after the failure");
    db.gate(socket).send("new gate");
    await recordResult(db.ticket());
    idleGate.send("after the ticket");
    await recordResult(db.ticket());`;
  const expected = [4001, 4001, "DISCARDED_CALL", "after the ticket", "ok"];
  assert.deepEqual(await collectResults("unhandled-earlier", statements), expected);
});

test("a ticket does not take the failure of a later call", async () => {
  const statements = `
    db.batch([["SELECT 1"]]);
    const earlier = recordResult(db.ticket());
    db.batch("not an array");
    await earlier;
    await recordResult(db.ticket());`;
  assert.deepEqual(await collectResults("unhandled-later", statements), ["ok", "DISCARDED_CALL"]);
});

test("a drain that times out lists a database with an unhandled call", async () => {
  const command = JSON.stringify(process.env.PAGEGATE_BINARY ?? "pagegate");
  const statements = `
    const { execFileSync } = await import("node:child_process");
    const injectFault = (...fault) => execFileSync(${command}, ["fault", ...fault, "--cluster", "${cluster.configPath}"]);
    await db.ticket();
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
    await db.ticket();
    const rejection = new Promise((resolve) => process.on("unhandledRejection", resolve));
    db.transaction(async () => await rejection);
    await (await Host.connect()).open(db.name);
    console.log((await rejection).code, await host.drain(60_000));`;
  const { stdout } = await runNode(writeProgram("interrupted", ending));
  assert.equal(stdout, "STOPPED_FENCED [ 'interrupted' ]\n");
});

test("the identifier of a ticket behind a call whose failure nothing handled is lost", async () => {
  const ending = `
    process.on("unhandledRejection", () => undefined);
    const tickets = [db.ticket()];
    for (const isHandled of [false, true]) {
      const call = db.batch([["SELECT missing"]]);
      if (isHandled) call.catch(() => undefined);
      tickets.push(db.ticket());
      await tickets.at(-1).catch(() => undefined);
    }
    tickets.push(await db.batch([["SELECT missing"]]).catch(async () => {
      const ticket = db.ticket();
      await ticket;
      return ticket.id;
    }));
    const dropped = db.batch([["SELECT missing"]]);
    const barrier = db.ticket();
    dropped.durable();
    await dropped.catch(() => {
      try {
        console.log(barrier.id);
      } catch (error) {
        console.log(error.code, /just rejected/.test(error.message));
      }
    });
    await barrier.catch(() => undefined);
    tickets.push(barrier.id);
    const successor = await host.open(db.name);
    console.log(tickets.map((ticket) => successor.getOutcome(ticket)).join());`;
  const { stdout } = await runNode(writeProgram("unhandled-outcome", ending));
  assert.equal(stdout, "USAGE true\nsurvived,lost,survived,survived,lost\n");
});

test("a function that caught a statement's error still reports a later one", async () => {
  const ending = `
    let resume;
    await db.transaction(async (tx) => {
      await new Promise((reportCaught) => {
        [1].forEach(async () => {
          try {
            await tx.run("SELECT missing");
          } catch (error) {
            reportCaught(error.code);
          }
          await new Promise((resolve) => (resume = resolve));
          await tx.run("DELETE FROM saved");
        });
      });
    });
    resume();`;
  await assert.rejects(runNode(writeProgram("later-error", ending)), /this tx has ended/);
});

test("an unhandled call does not fail another database that handled an equal reason", async () => {
  const ending = `
    process.on("unhandledRejection", () => undefined);
    const other = await host.openOrCreate("equal-reason/other");
    await db.ticket();
    for (const subscribe of [() => undefined, (call) => call.durable()]) {
      const request = new Promise((resolve) => setTimeout(resolve, 50));
      const body = async () => { await request; throw "not enough gold"; };
      db.transaction(body).catch(() => undefined);
      subscribe(other.transaction(body));
      const results = await Promise.allSettled([db.ticket(), other.ticket()]);
      console.log(results.map(({ status }) => status).join());
    }`;
  const { stdout } = await runNode(writeProgram("equal-reason", ending));
  assert.equal(stdout, "fulfilled,rejected\n".repeat(2));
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

test("an unhandled call fails the next ticket in each mode that is not fatal", async () => {
  const ending = `
    (async () => { await db.execute("SELECT missing"); })();
    console.log(await db.ticket().catch((error) => error.code));`;
  const path = writeProgram("modes", ending, 'db.executeScript("DROP TABLE IF EXISTS saved");');
  for (const mode of ["warn", "none"])
    assert.equal((await runNode("--unhandled-rejections", mode, path)).stdout, "DISCARDED_CALL\n");
  const expected = { code: 1, stdout: "DISCARDED_CALL\n", stderr: /no such column: missing/ };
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

const SAVE_WITH_CLEANUP = `
  let endCleanup;
  await new Promise((reportCleanup) => (async () => {
    try {
      await db.execute("SELECT missing");
    } finally {
      await new Promise((resolve) => reportCleanup(endCleanup = resolve));
    }
  })());
  await waitForTimer().then(waitForTimer);`;

test("a failure that is reported as unhandled in a later turn fails the next ticket", async () => {
  for (const eventName of ["unhandledRejection", "uncaughtException"]) {
    const statements = `${SAVE_WITH_CLEANUP}
      endCleanup();
      await waitForReport();
      db.gate(socket).send("saved");
      await recordResult(db.ticket());
      await recordResult(db.ticket());`;
    const results = await collectResults(`late-${eventName}`, statements, eventName);
    assert.deepEqual(results, [4001, "DISCARDED_CALL", "ok"]);
  }
});

test("expected failure: a ticket fails while a finally block holds an unhandled error", async () => {
  const statements = `${SAVE_WITH_CLEANUP} await recordResult(db.ticket());`;
  assertKnownIssue(await collectResults("finally", statements), ["DISCARDED_CALL"], ["ok"]);
});

test("a ticket fails behind a call whose error a combinator discarded", async () => {
  const statements = `
    const gate = db.gate(socket);
    const combinators = [
      (call) => Promise.all([Promise.reject(new Error("first")), call]),
      (call) => Promise.race([0, call]),
      (call) => Promise.any([call, 0]),
      (call) => Promise.any([call, db.batch("not an array")]),
      (call) => Promise.all([0, call]),
      (call) => Promise.race([call, new Promise(() => undefined)]),
      (call) => Promise.allSettled([call, db.batch([])]),
      async (call) => { await Promise.race([0, call]); await call; },
      (call) => (call.catch(() => undefined), Promise.race([0, call])),
      (call) => Promise.all([Promise.resolve().then(() => call).catch(() => undefined)]),
    ];
    const starters = [() => db.execute("SELECT missing"), () => db.transaction(() => db.exec("SELECT missing"))];
    for (const startCall of [...starters, ...starters.map((start) => () => start().durable())])
      for (const combine of combinators) {
        await combine(startCall()).catch(() => undefined);
        gate.send("refused");
        await recordResult(db.ticket());
      }`;
  const codes = [...Array<string>(2).fill("DISCARDED_CALL"), ...Array<string>(8).fill("ok")];
  const expected = Array<string[]>(4)
    .fill(codes.flatMap((code) => ["refused", code]))
    .flat();
  assert.deepEqual(await collectResults("combinator", statements), expected);
});

test("expected failure: a ticket fails behind a helper whose error Promise.all discarded", async () => {
  const statements = `
    const save = async () => await db.execute("SELECT missing");
    await Promise.all([Promise.reject(new Error("first")), save()]).catch(() => undefined);
    await recordResult(db.ticket());`;
  assertKnownIssue(await collectResults("helper", statements), ["DISCARDED_CALL"], ["ok"]);
});

test("expected failure: a gate closes behind a call whose error Promise.race discarded", async () => {
  const statements = `
    const gate = db.gate(socket);
    await Promise.race([0, db.execute("SELECT missing")]);
    gate.send("saved");
    await recordResult(db.ticket());`;
  const results = await collectResults("discarded-message", statements);
  assertKnownIssue(results, [4001, "DISCARDED_CALL"], ["saved", "DISCARDED_CALL"]);
});

test("a required call stops the generation even if nothing receives its error", async () => {
  const statements = `
    db.on("stop", () => undefined).gate(socket);
    await Promise.race([0, db.batch([["SELECT missing"]], { required: true })]);
    await recordResult(db.ticket());`;
  const results = await collectResults("required-race", statements);
  assert(results.includes("STOPPED_REQUIRED_CALL"), String(results));
});

test("a synchronous body is rolled back if it leaves a promise pending or unhandled", async () => {
  for (const eventName of ["unhandledRejection", "uncaughtException"]) {
    const statements = `
      const helpers = [
        async () => { await new Promise(() => undefined); db.exec("DELETE FROM saved"); },
        async () => { try { db.exec("SELECT missing"); } catch { throw new Error("wrapped"); } },
      ];
      for (const helper of helpers) {
        const call = db.transaction(() => { db.exec("UPDATE saved SET n = 0"); helper(); });
        results.push(await call.then(() => "ok", (error) => error.code ?? error.message));
      }
      results.push(await db.execute("SELECT n FROM saved").durable());`;
    const results = await collectResults(`pending-${eventName}`, statements, eventName);
    assert.deepEqual(results, ["USAGE", "wrapped", [{ n: 42 }]]);
  }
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

test("expected failure: the process survives a vm timeout inside a script's microtask", async () => {
  const ending = `
    await db.ticket();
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
  assertKnownIssue(result, "survived", "async hook stack has become corrupted");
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

test("a gate follows the bodies of another instance of the package", async () => {
  await runProgram("cp", ["-al", "node_modules/pagegate", "node_modules/second"], { cwd });
  const statements = `
    const other = await (await (await import("second")).Host.connect()).openOrCreate("followed/other");
    const gate = db.gate(socket);
    for (const sql of ["SELECT missing", "SELECT 1"])
      await other.transaction(async (tx) => { gate.send(sql); await tx.exec(sql); }).catch(String);
    await other.ticket();
    await db.ticket();
    await waitForTimer();`;
  assert.deepEqual(await collectResults("followed", statements), ["SELECT 1"]);
});

test("a method of the addon that returns nothing, as in a terminated worker, has failed", async () => {
  const statements = `
    const { createRequire } = await import("node:module");
    const addonName = "pagegate." + process.platform + "-" + process.arch + ".node";
    const { NativeDatabase } = createRequire(import.meta.url)("./node_modules/pagegate/dist/" + addonName);
    for (const name of ["confirmOwnership", "checkRunning", "close"]) NativeDatabase.prototype[name] = () => undefined;
    await recordResult(db.confirmOwnership());
    await recordResult(db.ticket());
    await recordResult(db.close());`;
  assert.deepEqual(await collectResults("no-result", statements), Array(3).fill("INTERRUPTED"));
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
  const expectedLines = [...source.matchAll(/console\.log.*\/\/ (.*)/g)].map(([, line]) => line);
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
