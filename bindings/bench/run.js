// One run of compare.py in Node.js, with the load and the report of run.py. The argument is the
// engine, or "verify" to read every database from the store.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { readFileSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");
const Sqlite = require("better-sqlite3");

const engine = process.argv[2];
const workload = JSON.parse(readFileSync("workload.json"));
// As millions of small arrays, the arrivals would be most of the garbage collector's work.
for (const key of ["warmup_arrivals", "arrivals"]) {
  workload[key] = {
    length: workload[key].length,
    timesMs: Float64Array.from(workload[key], ([timeMs]) => timeMs),
    roomIndexes: Uint32Array.from(workload[key], ([, roomIndex]) => roomIndex),
  };
}
const { sql, moves, moves_per_commit: movesPerCommit, event_count: eventCount } = workload;
const OPEN_CONCURRENCY = 50;

const PACKAGE_ENGINES = ["transaction", "synchronous", "batch"];

let moveIndex = 0;
/** The tokens of the extension, with their arrival times, oldest first. */
const pendingTickets = [];

/** Returns the index of a transaction's first move. It is fixed at the arrival, in every engine. */
function takeMoves() {
  return (moveIndex += movesPerCommit) - movesPerCommit;
}

/** Returns a synchronous body for `db`, which is a database of either driver. */
function prepareMoves(db) {
  const [select, update, insert] = [sql.select, sql.update, sql.insert].map((s) => db.prepare(s));
  let eventId = 0;
  return (firstIndex) => {
    for (let count = 0; count < movesPerCommit; count++) {
      const move = moves[(firstIndex + count) % moves.length];
      const { id, gold } = select.get(move[0]);
      update.run(gold + 1, id);
      insert.run(eventId++ % eventCount, id, move[1]);
    }
  };
}

/** Returns a function that makes one call in the form `engine`. */
function prepareCall(db) {
  if (engine === "synchronous") {
    const runMoves = prepareMoves(db);
    return (firstIndex) => db.synchronousTransaction(() => runMoves(firstIndex));
  }
  let eventId = 0;
  if (engine === "transaction") {
    return (firstIndex) =>
      db.transaction(async (tx) => {
        for (let count = 0; count < movesPerCommit; count++) {
          const move = moves[(firstIndex + count) % moves.length];
          const { id, gold } = await tx.get(sql.select, move[0]);
          await tx.run(sql.update, gold + 1, id);
          await tx.run(sql.insert, eventId++ % eventCount, id, move[1]);
        }
      });
  }
  // A batch cannot use what it reads, so its update adds to the stored value.
  return (firstIndex) => {
    const entries = [];
    for (let count = 0; count < movesPerCommit; count++) {
      const move = moves[(firstIndex + count) % moves.length];
      entries.push(
        [sql.select, move[0], 1],
        [sql.increment, move[0], 1],
        [sql.insert, [eventId++ % eventCount, move[0], move[1]]],
      );
    }
    return db.batch(entries);
  };
}

function openDriverRoom(index) {
  const db = new Sqlite(engine === "memory" ? ":memory:" : `file:room/${index}?vfs=pagegate`);
  db.exec(sql.schema);
  const runMoves = prepareMoves(db);
  if (engine !== "extension-tickets") {
    const runTransaction = db.transaction(runMoves);
    return { db, commit: () => runTransaction(takeMoves()) };
  }
  const getToken = db.prepare("SELECT pagegate_generation()").pluck();
  const runTransaction = db.transaction((firstIndex) => {
    runMoves(firstIndex);
    return getToken.get();
  });
  const commitWithTicket = (arrivalMs) => {
    pendingTickets.push({ token: runTransaction(takeMoves()), arrivalMs });
  };
  return { db, commit: commitWithTicket };
}

async function openPackageRoom(host, index) {
  const db = await host.openOrCreate(`room/${index}`);
  await db.executeScript(sql.schema).durable();
  const makeCall = prepareCall(db);
  const commit = async (arrivalMs, recordDurable) => {
    await makeCall(takeMoves()).durable();
    recordDurable(arrivalMs);
  };
  return { db, commit };
}

async function readStoredDigest(host, index) {
  const db = await host.open(`room/${index}`);
  const [digest] = await db.execute(db.prepare(sql.digest).pluck()).durable();
  await db.close();
  return digest;
}

/** Returns the results of `operation(host, index)` for every database. */
async function mapWithHost(operation) {
  const { Host } = await import("../node/dist/index.js");
  const [host, results] = [await Host.connect(), []];
  while (results.length < workload.database_count) {
    const length = Math.min(OPEN_CONCURRENCY, workload.database_count - results.length);
    const batch = Array.from({ length }, (_, index) => operation(host, results.length + index));
    results.push(...(await Promise.all(batch)));
  }
  return results;
}

const readThreadCpuUs = () => parseInt(readFileSync("/proc/thread-self/schedstat", "ascii")) / 1000;

async function applyLoad(rooms, arrivals, getStatus) {
  const hasTickets = PACKAGE_ENGINES.includes(engine) || getStatus;
  const latenciesMs = new Float64Array(hasTickets ? arrivals.length : 0);
  const { timesMs, roomIndexes } = arrivals;
  let [index, durableCount] = [0, 0];
  const recordDurable = (arrivalMs) => {
    latenciesMs[durableCount++] = performance.now() - arrivalMs;
  };
  const [startMs, startCpu] = [performance.now(), process.cpuUsage()];
  const startThreadCpuUs = readThreadCpuUs();
  for (; index < arrivals.length || durableCount < latenciesMs.length; await sleep(1)) {
    const nowMs = performance.now() - startMs;
    for (; index < arrivals.length && timesMs[index] <= nowMs; index++)
      rooms[roomIndexes[index]].commit(startMs + timesMs[index], recordDurable);
    while (pendingTickets.length > 0) {
      const status = getStatus.get(pendingTickets[0].token);
      if (status === "pending") break;
      assert.equal(status, "durable");
      recordDurable(pendingTickets.shift().arrivalMs);
    }
  }
  const { user, system } = process.cpuUsage(startCpu);
  const threadCpuUs = readThreadCpuUs() - startThreadCpuUs;
  latenciesMs.sort();
  return {
    cpu_us: (user + system) / arrivals.length,
    thread_cpu_us: threadCpuUs / arrivals.length,
    p50_ms: latenciesMs[Math.floor(durableCount * 0.5)],
    p99_ms: latenciesMs[Math.floor(durableCount * 0.99)],
  };
}

async function runEngine() {
  if (engine === "verify") return { digests: await mapWithHost(readStoredDigest) };
  const poller = new Sqlite(":memory:");
  if (engine.startsWith("extension")) poller.loadExtension(process.env.PAGEGATE_EXTENSION);
  const getStatus =
    engine === "extension-tickets" &&
    poller.prepare("SELECT pagegate_status(pagegate_ticket(?))").pluck();
  const rooms = PACKAGE_ENGINES.includes(engine)
    ? await mapWithHost(openPackageRoom)
    : Array.from({ length: workload.database_count }, (_, index) => openDriverRoom(index));
  console.log("opened");
  await once(process.stdin.resume(), "end");
  await applyLoad(rooms, workload.warmup_arrivals, getStatus);
  const report = await applyLoad(rooms, workload.arrivals, getStatus);
  if (engine === "memory")
    report.digests = rooms.map(({ db }) => db.prepare(sql.digest).pluck().get());
  if (engine === "extension")
    for (const { db } of rooms) db.exec("SELECT pagegate_wait(pagegate_flush())");
  return report;
}

runEngine().then((report) => console.log(JSON.stringify(report)));
