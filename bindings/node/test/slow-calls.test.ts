/** The `slowCall` event and the metrics of a host. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { SlowCall } from "pagegate";
import { Cluster, waitUntil } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

test("a slow body, the body behind it and a stalled batch each have an event", async () => {
  const host = await cluster.connectHost('slow_call_threshold = "200ms"');
  const db = await host.openOrCreate("room");
  const calls: SlowCall[] = [];
  host.on("slowCall", (call) => calls.push(call));
  const queuing = sleep(0);
  const slow = db.transaction(async (tx) => {
    await queuing;
    await sleep(300);
    await tx.run("CREATE TABLE log (n)");
  });
  const queued = db.transaction((tx) => tx.run("INSERT INTO log VALUES (1)"));
  await Promise.all([slow.durable(), queued.durable()]);
  await cluster.runStalled(async () => {
    await db.batch([["INSERT INTO log VALUES (2)"]]);
    await sleep(300);
  });
  await db.close();
  await waitUntil(() => calls.length === 3);
  const stagesMs = [calls[0]?.sqlMs, calls[1]?.queueMs, calls[2]?.replicationMs];
  for (const stageMs of stagesMs) assert((stageMs ?? 0) >= 200, JSON.stringify(calls));
  for (const { database, outcome, nodes } of calls)
    assert.deepEqual([database, outcome, nodes], ["room", "durable", [0, 1, 2]]);
  assert.match(host.renderMetrics(), /^pagegate_host_slow_calls_total\{cause="\w+"\} [1-3]$/m);
});
