// Times each call of the room layer, as crates/pagegate/examples/time_room_calls.rs does in Rust.
// Usage: node room-calls.js CLUSTER_TOML ROOM_COUNT, on an empty cluster and with a built package.
const assert = require("node:assert/strict");

const CONCURRENCY = 100;
const CALL_COUNT = 100_000;
const DUE_COUNT = 10;
const MIGRATION_COUNT = 20;

/** Prints the elapsed time of `count` calls, of which `concurrency` run at once, for each call. */
async function timeCalls(label, [count, concurrency], call) {
  const startMs = performance.now();
  let nextIndex = 0;
  const runCalls = async () => {
    while (nextIndex < count) await call(nextIndex++);
  };
  await Promise.all(Array.from({ length: concurrency }, runCalls));
  console.log(
    `${label}: ${(((performance.now() - startMs) * 1000) / count).toFixed(2)} µs`,
  );
}

async function timeRoomCalls(configPath, roomCount) {
  const { Host } = await import("../node/dist/index.js");
  const host = await Host.connect(configPath);
  const names = Array.from(
    { length: roomCount },
    (_, index) => `room/${index}`,
  );
  const scripts = Array(MIGRATION_COUNT).fill(`SELECT '${"x".repeat(500)}'`);
  scripts[0] = "CREATE TABLE account (gold)";
  const acquireRoom = (index, migrations) =>
    host.acquire(names[index % roomCount], {
      create: true,
      migrations,
      idleTimeoutMs: 600_000,
    });
  const [eachRoom, load, rooms] = [
    [roomCount, CONCURRENCY],
    [CALL_COUNT, CONCURRENCY],
    [],
  ];
  const runBody = (index, body) =>
    rooms[index % roomCount].transaction(body).durable();

  await timeCalls("acquire, new", eachRoom, async (index) => {
    rooms[index] = await acquireRoom(index, scripts);
  });
  for (const migrations of [[], scripts]) {
    const label = `acquire, open, ${migrations.length} migrations`;
    await timeCalls(label, [CALL_COUNT, 1], (index) =>
      acquireRoom(index, migrations),
    );
  }
  const sql = "INSERT OR REPLACE INTO account (rowid, gold) VALUES (1, ?)";
  await timeCalls("update", load, (index) =>
    runBody(index, (tx) => tx.run(sql, index)),
  );
  for (const label of ["first setWakeTime", "setWakeTime"]) {
    await timeCalls(label, load, (index) => {
      const time = Date.now() + (index % roomCount < DUE_COUNT ? 0 : 3_600_000);
      return runBody(index, (tx) => tx.setWakeTime(time));
    });
  }
  await timeCalls("listDue", [100, 1], async () => {
    assert.equal((await host.listDue()).length, DUE_COUNT);
  });
  await timeCalls("getBusiestDatabases", [20, 1], () =>
    host.getBusiestDatabases("commits", 10),
  );
  for (const label of ["first sendTo", "sendTo"])
    await timeCalls(label, load, (index) =>
      runBody(index, (tx) => tx.sendTo("room/0", "7")),
    );
  await timeCalls("close", eachRoom, (index) => rooms[index].close());
  await timeCalls("acquire, closed", eachRoom, (index) =>
    acquireRoom(index, scripts),
  );
  await timeCalls("createInMemory", [100, 1], () => Host.createInMemory());
}

timeRoomCalls(process.argv[2], Number(process.argv[3])).then(() =>
  process.exit(),
);
