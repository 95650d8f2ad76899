/**
 * Plays on a running cluster through a partition, a killed host, a deploy and a paused host, and then
 * ends an auction in every sleeping room. ROOM_COUNT sets the size.
 */

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Database, Host } from "pagegate";
import { MIGRATIONS } from "../src/market-room.js";
import { Player } from "./player.js";

// The package's own test helpers.
const { Cluster, waitUntil } = (await import(
  new URL("../build/test/cluster.js", import.meta.resolve("pagegate")).href
)) as typeof import("../../../bindings/node/build/test/cluster.js");
const { Random } = (await import(
  new URL("../build/test/random.js", import.meta.resolve("pagegate")).href
)) as typeof import("../../../bindings/node/build/test/random.js");

const ROOM_NAMES = Array.from(
  { length: Number(process.env.ROOM_COUNT ?? 20) },
  (_, i) => `market-${i}`,
);
const END_OF_TIME = 8.64e15;

// colyseus.js logs every abnormal close.
console.warn = () => undefined;

const cluster = await Cluster.start("25ms");
const children = new Set<ChildProcess>();
process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));

function startProgram(file: string, ...programArguments: string[]) {
  const path = fileURLToPath(new URL(`../src/${file}`, import.meta.url));
  const child = spawn(process.execPath, [path, ...programArguments], {
    env: { ...process.env, PAGEGATE_CLUSTER: cluster.configPath },
    stdio: ["ignore", "pipe", "inherit"],
  });
  children.add(child);
  return child;
}

async function startScheduler(port: string) {
  const child = startProgram("scheduler/main.js", port);
  const [url] = (await once(createInterface(child.stdout), "line")) as [string];
  return { child, url };
}

async function waitUntilNoneIsDue(host: Host): Promise<void> {
  const deadline = Date.now() + 120_000;
  for (let names; (names = await host.listDue({}, END_OF_TIME)).length > 0;) {
    assert(Date.now() < deadline, `these rooms stay due: ${names.join(", ")}`);
    await sleep(100);
  }
}

function formatTimes(timesMs: number[]): string {
  const sorted = timesMs.toSorted((left, right) => left - right);
  const format = (fraction: number) =>
    sorted[Math.floor((sorted.length - 1) * fraction)]?.toFixed();
  return `${sorted.length}, p50 ${format(0.5) ?? "-"} ms, p99 ${format(0.99) ?? "-"} ms`;
}

async function readRoom(db: Database) {
  return db
    .transaction(async (tx) => {
      const rows = await tx.all<{ path: string; json: string }>("SELECT * FROM state");
      const entries = new Map(
        rows.map(({ path, json }) => [path, JSON.parse(json) as Record<string, number>]),
      );
      const ledgerSql = "SELECT player, sum(amount) FROM ledger WHERE currency = 'gold' GROUP BY 1";
      return {
        getEntry: (field: string, key: string) => entries.get(JSON.stringify([field, key])) ?? {},
        ledger: new Map(await tx.all(db.prepare(ledgerSql).raw<[string, number]>())),
        version: await tx.get(db.prepare("PRAGMA user_version").pluck()),
      };
    })
    .durable();
}

test("no player sees a lost value, and every payment and auction happens once", async (context) => {
  context.after(async () => {
    children.forEach((child) => child.kill("SIGKILL"));
    await cluster.stop();
  });
  const observer = await cluster.connectHost();
  const scheduler = await startScheduler("0");
  const startHost = (migrationCount: number) =>
    startProgram("host.js", scheduler.url, String(migrationCount));
  const [killedHost, ...oldHosts] = [startHost(1), startHost(1), startHost(1)];
  const players = ROOM_NAMES.flatMap((room, index) =>
    ["a", "b"].map(
      (name, offset) => new Player(scheduler.url, room, name, new Random(2 * index + offset)),
    ),
  );
  const game = new AbortController();
  const plays = players.map((player) => player.play(players, game.signal));

  /** A phase ends once every player has an answer to a move that it made afterwards. */
  const runPhase = async (title: string, action: () => Promise<unknown>) => {
    await action();
    const endTime = performance.now();
    await waitUntil(() => players.every(({ answeredSendTime }) => answeredSendTime > endTime));
    context.diagnostic(
      `${title}: replies ${formatTimes(players.flatMap((it) => it.latenciesMs.splice(0)))}`,
    );
  };
  await runPhase("start", () => sleep(3000));
  await runPhase("steady", () => sleep(3000));
  await runPhase("stall", async () => {
    await cluster.runStalled(async () => {
      const startTime = performance.now();
      await sleep(2000);
      assert(players.every(({ answeredSendTime }) => answeredSendTime < startTime));
    });
  });
  await runPhase("partition from the store, in which a host is killed", async () => {
    await cluster.injectFault("partition", "10m", "--hosts");
    const startTime = performance.now();
    await sleep(2000);
    assert(players.every(({ answeredSendTime }) => answeredSendTime < startTime));
    killedHost.kill("SIGKILL");
    await cluster.injectFault("clear");
  });
  const newHosts = [startHost(2), startHost(2), startHost(2)] as const;
  await runPhase("deploy with a migration", async () => {
    await sleep(3000);
    for (const child of oldHosts) {
      child.kill("SIGTERM");
      await once(child, "exit");
    }
  });
  await runPhase("paused host", async () => {
    newHosts[0].kill("SIGSTOP");
    await sleep(8000);
    newHosts[0].kill("SIGCONT");
    await sleep(2000);
  });
  game.abort();
  await Promise.all(plays);
  await waitUntilNoneIsDue(observer);

  // Only the wake times know of the auctions: the rooms close, and every process is replaced.
  const endTime = Date.now() + 5000 + 20 * ROOM_NAMES.length;
  await Promise.all(
    players.filter(({ name }) => name === "a").map((it) => it.startAuction(endTime)),
  );
  for (const child of [scheduler.child, ...newHosts]) child.kill("SIGKILL");
  await once(scheduler.child, "exit");
  await startScheduler(new URL(scheduler.url).port);
  const lastHost = startHost(2);
  await waitUntilNoneIsDue(observer);
  lastHost.kill("SIGKILL");

  const delaysMs: number[] = [];
  const checkRoom = async (name: string) => {
    const db = await observer.open(name);
    const { getEntry, ledger, version } = await readRoom(db);
    const { endCount, delayMs = -1 } = getEntry("auctions", "sword");
    assert.deepEqual([endCount, delayMs >= 0, version], [1, true, MIGRATIONS.length], name);
    delaysMs.push(delayMs);
    for (const player of players.filter(({ roomName }) => roomName === name)) {
      const { gold, moveCount = -1 } = getEntry("players", player.name);
      assert.deepEqual(
        [gold, 1000 + (ledger.get(player.name) ?? 0)],
        [player.gold, player.gold],
        name,
      );
      assert(moveCount >= player.moveCount && player.regressionCount === 0, `${name} lost a move`);
    }
    await db.close();
  };
  await Promise.all(ROOM_NAMES.map(checkRoom));
  const paymentCount = players.reduce((sum, player) => sum + player.paymentCount, 0);
  context.diagnostic(`payments: ${paymentCount}; auction delays: ${formatTimes(delaysMs)}`);
  assert(paymentCount > players.length && players.every(({ joinCount }) => joinCount > 1));
});
