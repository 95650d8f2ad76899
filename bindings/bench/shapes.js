// Times calls of other shapes than those of run.js on better-sqlite3 with :memory: and on each form
// of the package, and checks that all give the same results. It needs PAGEGATE_CLUSTER and a built
// package. The arguments select shapes by name. A cell has the microseconds of CPU for each call
// on the event loop and in the whole process, as the median of three alternating runs.
const assert = require("node:assert/strict");
const { randomUUID } = require("node:crypto");
const { readFileSync } = require("node:fs");
const Sqlite = require("better-sqlite3");

const DATABASE_COUNT = 100;
const ROW_COUNT = 1000;
const RUN_COUNT = 3;
const SCHEMA = `
  CREATE TABLE item (id INTEGER PRIMARY KEY, owner INTEGER, name TEXT, kind TEXT, weight REAL, note);
  CREATE INDEX by_owner ON item (owner);
  CREATE TABLE document (id INTEGER PRIMARY KEY, data);
  WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < ${ROW_COUNT})
  INSERT INTO item SELECT i, i % 50, 'item number ' || i, 'sword', i / 4.0, NULL FROM n;
  INSERT INTO document SELECT id, zeroblob(200) FROM item WHERE id < 100;
  INSERT INTO document VALUES (100, zeroblob(65536)), (101, printf('%.65536c', 'x'));`;

const repeat = (count, createStatement) =>
  Array.from({ length: count }, (_, index) => createStatement(index));

/** The number of calls in a run, and the statements of call number `n`. */
const SHAPES = {
  "one-row": [100_000, (n) => [["get", "SELECT * FROM item WHERE id = ?", n % ROW_COUNT]]],
  "20-rows": [20_000, (n) => [["all", "SELECT * FROM item WHERE owner = ?", n % 50]]],
  "1000-rows": [1000, () => [["all", "SELECT * FROM item"]]],
  aggregate: [10_000, () => [["get", "SELECT sum(weight) FROM item"]]],
  "100-small-blobs": [3000, () => [["all", "SELECT data FROM document WHERE id < 100"]]],
  "read-64-kib-blob": [10_000, () => [["get", "SELECT data FROM document WHERE id = 100"]]],
  "read-64-kib-text": [10_000, () => [["get", "SELECT data FROM document WHERE id = 101"]]],
  "write-64-kib-blob": [
    2000,
    (n) => [["run", "UPDATE document SET data = ? WHERE id = 100", Buffer.alloc(65536, `${n}.`)]],
  ],
  "200-statements": [
    2000,
    (n) =>
      repeat(200, (index) => {
        const parameters = { id: (n + 7 * index) % ROW_COUNT, note: `note ${n}` };
        return index % 4 === 0
          ? ["run", "UPDATE item SET note = :note WHERE id = :id", parameters]
          : ["get", "SELECT id, name, weight FROM item WHERE id = :id", { id: parameters.id }];
      }),
  ],
};

/** Returns a function that runs statements through the prepared statements of `db`. */
function createSynchronousRunner(db) {
  const statements = new Map();
  return (steps) => {
    let result;
    for (const [method, sql, ...parameters] of steps) {
      if (!statements.has(sql)) statements.set(sql, db.prepare(sql));
      result = statements.get(sql)[method](...parameters);
    }
    return result;
  };
}

/** Each returns a function that runs statements in a transaction and gives the last one's result. */
const FORMS = {
  memory: (db) => db.transaction(createSynchronousRunner(db)),
  transaction: (db) => (steps) =>
    db
      .transaction(async (tx) => {
        let result;
        for (const [method, sql, ...parameters] of steps)
          result = await tx[method](sql, ...parameters);
        return result;
      })
      .durable(),
  synchronous: (db) => {
    const runSteps = createSynchronousRunner(db);
    return (steps) => db.synchronousTransaction(() => runSteps(steps)).durable();
  },
  batch: (db) => async (steps) => {
    const results = await db.batch(steps.map((step) => step.slice(1))).durable();
    const { rows, ...counts } = results.at(-1);
    return { get: rows[0], all: rows, run: counts }[steps.at(-1)[0]];
  },
};

const readThreadCpuUs = () => parseInt(readFileSync("/proc/thread-self/schedstat", "ascii")) / 1000;

/** Each database has one call in flight. Returns the CPU times and each database's last result. */
async function measureRun(runners, [callCount, createSteps]) {
  const [startThreadUs, startCpu] = [readThreadCpuUs(), process.cpuUsage()];
  const results = await Promise.all(
    runners.map(async (runSteps, index) => {
      for (let n = index; n + DATABASE_COUNT < callCount; n += DATABASE_COUNT)
        await runSteps(createSteps(n));
      const result = await runSteps(createSteps(index));
      return result.changes ?? result;
    }),
  );
  const { user, system } = process.cpuUsage(startCpu);
  const timesUs = [readThreadCpuUs() - startThreadUs, user + system];
  return { timesUs: timesUs.map((us) => us / callCount), results };
}

async function openRunners(host, form) {
  const openDatabase = async () => {
    if (form === "memory") return new Sqlite(":memory:").exec(SCHEMA);
    const db = await host.openOrCreate(`shapes/${randomUUID()}`);
    await db.executeScript(SCHEMA).durable();
    return db;
  };
  return (await Promise.all(repeat(DATABASE_COUNT, openDatabase))).map(FORMS[form]);
}

async function compareShapes(names) {
  const { Host } = await import("../node/dist/index.js");
  const [host, forms] = [await Host.connect(), Object.keys(FORMS)];
  const runners = await Promise.all(forms.map((form) => openRunners(host, form)));
  console.log(`| Shape | ${forms.join(" | ")} |\n${"|---".repeat(forms.length + 1)}|`);
  for (const name of names) {
    assert(name in SHAPES, `unknown shape ${name}; expected one of ${Object.keys(SHAPES)}`);
    const runs = forms.map(() => []);
    for (let runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      let expectedResults;
      for (const index of forms.keys()) {
        const { timesUs, results } = await measureRun(runners[index], SHAPES[name]);
        assert.deepEqual(results, (expectedResults ??= results));
        runs[index].push(timesUs);
      }
    }
    const medians = runs.map((times) => times.sort((a, b) => a[0] - b[0])[RUN_COUNT >> 1]);
    const cells = medians.map((timesUs) => timesUs.map((us) => us.toFixed(1)).join(" / "));
    console.log(`| ${name} | ${cells.join(" | ")} |`);
  }
}

compareShapes(process.argv.length > 2 ? process.argv.slice(2) : Object.keys(SHAPES));
