/** The errors of read-only and revoked credentials. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { Host } from "pagegate";
import { Cluster } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

/** Returns the path of the credential's `cluster.toml`. */
function createCredential(id: string, ...options: string[]): string {
  const directory = join(cluster.directory, id);
  cluster.runCommandSynchronously(
    "credential",
    "create",
    id,
    "--output-dir",
    directory,
    ...options,
  );
  return join(directory, "cluster.toml");
}

test("a read-only credential lists its own namespace, and cannot fence or delete", async () => {
  const writer = await Host.connect(createCredential("writer", "--namespace", "a"));
  const reader = await Host.connect(createCredential("reader", "--namespace", "a", "--read-only"));
  const db = await writer.openOrCreate("room");
  await (await cluster.connectHost()).openOrCreate("of-default");
  assert.deepEqual(
    (await reader.list()).map((info) => info.name),
    ["room"],
  );
  const expected = { name: "PagegateError", code: "PERMISSION_DENIED", message: /read-only/ };
  await assert.rejects(reader.open("room"), expected);
  await assert.rejects(reader.delete("room"), expected);
  await db.execute("CREATE TABLE item (id)").durable();
});

test("a revocation stops a database, and fails opens and new hosts with the cause", async () => {
  const path = createCredential("leaked");
  const host = await Host.connect(path);
  const db = await host.openOrCreate("leaked-room");
  cluster.runCommandSynchronously("credential", "revoke", "leaked");
  const message = /credential "leaked" is revoked/;
  await assert.rejects(db.execute("CREATE TABLE item (id)").durable(), {
    name: "StoppedError",
    code: "STOPPED_CREDENTIAL_REVOKED",
    message,
  });
  await assert.rejects(host.open("leaked-room"), { code: "PERMISSION_DENIED", message });
  await assert.rejects(Host.connect(path), { code: "PERMISSION_DENIED", message });
});
