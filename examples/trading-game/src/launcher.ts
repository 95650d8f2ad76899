/** Starts a cluster and two hosts, serves the page, and assigns each room to a running host. */

import { type ChildProcess, fork } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { Readable } from "node:stream";
import { parseArgs } from "node:util";
import { NAME_PATTERN } from "./protocol.js";

const HOST_NAMES = ["A", "B"];
const RESTART_DELAY_MS = 2000;
/** It exceeds the 5 s for which a stopping host drains. */
const MAX_SILENT_SECONDS = 10;
const FILES = new Map([
  ["/", { type: "text/html", path: "../../public/index.html" }],
  ["/style.css", { type: "text/css", path: "../../public/style.css" }],
  ["/page.js", { type: "text/javascript", path: "page.js" }],
  ["/elements.js", { type: "text/javascript", path: "elements.js" }],
  ["/layout-guard.js", { type: "text/javascript", path: "layout-guard.js" }],
  ["/offer-list.js", { type: "text/javascript", path: "offer-list.js" }],
  ["/protocol.js", { type: "text/javascript", path: "protocol.js" }],
]);

const { values: options } = parseArgs({
  options: {
    port: { type: "string", default: "8080" },
    latency: { type: "string", default: "15ms..40ms" },
    "data-dir": { type: "string" },
    help: { type: "boolean" },
  },
});
if (options.help) {
  console.log("usage: start.sh [--port 8080] [--latency 15ms..40ms] [--data-dir DIR]");
  console.log("Without --data-dir, the game uses a temporary directory and deletes it on exit.");
  process.exit();
}

const dataDirectory = options["data-dir"] ?? mkdtempSync(join(tmpdir(), "trading-game-"));
const configPath = join(dataDirectory, "cluster.toml");
const hosts = new Map<string, { child: ChildProcess; port: number }>();
const hostNamesByRoom = new Map<string, string>();
let isStopping = false;

const cluster = fork(
  new URL("cluster.js", import.meta.url),
  ["cluster", "up", "--nodes", "3", "--data-dir", dataDirectory, "--latency", options.latency],
  // In its own process group, it outlives Ctrl-C until the hosts have flushed.
  {
    stdio: ["ignore", "pipe", "inherit", "ipc"],
    detached: true,
    env: { ...process.env, TEMPORARY_DIRECTORY: options["data-dir"] ? "" : dataDirectory },
  },
);
cluster.on("exit", (exitCode) => process.exit(process.exitCode ?? exitCode ?? 1));

/** Kills a host that has stopped reporting. It counts ticks, so a pause of the launcher kills none. */
function watchHost(name: string, child: ChildProcess): void {
  let silentSeconds = 0;
  const timer = setInterval(() => {
    if (++silentSeconds !== MAX_SILENT_SECONDS) return;
    console.log(`host ${name} has not responded for ${MAX_SILENT_SECONDS} s, and is killed`);
    child.kill("SIGKILL");
  }, 1000);
  child.on("message", () => (silentSeconds = 0)).on("exit", () => clearInterval(timer));
}

function listPageOrigins(): string[] {
  const { port } = server.address() as AddressInfo;
  return ["127.0.0.1", "localhost"].map((hostname) => new URL(`http://${hostname}:${port}`).origin);
}

async function startHost(name: string): Promise<void> {
  if (isStopping) return;
  const env = { ...process.env, PAGEGATE_CLUSTER: configPath };
  const child = fork(new URL("host.js", import.meta.url), listPageOrigins(), { env });
  child.on("exit", () => {
    hosts.delete(name);
    if (!isStopping) console.log(`host ${name} exited; its rooms move to the other host`);
    setTimeout(() => void startHost(name), RESTART_DELAY_MS);
  });
  const [port] = (await once(child, "message")) as [number];
  hosts.set(name, { child, port });
  watchHost(name, child);
  console.log(`host ${name} has pid ${child.pid ?? 0}`);
}

/** Keeps a room on its host while that runs, and otherwise picks the one with the fewest rooms. */
function assignRoom(room: string): { name: string; port: number } | undefined {
  const countRooms = (name: string) =>
    [...hostNamesByRoom.values()].filter((other) => other === name).length;
  let name = hostNamesByRoom.get(room);
  if (!name || !hosts.has(name))
    [name] = [...hosts.keys()].sort((a, b) => countRooms(a) - countRooms(b));
  const port = name && hosts.get(name)?.port;
  if (!name || !port) return undefined;
  hostNamesByRoom.set(room, name);
  return { name, port };
}

async function stopGame(): Promise<void> {
  if (isStopping) return;
  isStopping = true;
  const exits = [...hosts.values()].map(({ child }) => {
    if (child.connected) child.disconnect();
    return once(child, "exit");
  });
  await Promise.all(exits);
  cluster.disconnect();
}
for (const signal of ["SIGHUP", "SIGINT", "SIGTERM"]) process.on(signal, () => void stopGame());

await new Promise<void>((resolve) => {
  createInterface(cluster.stdout as Readable).on("line", (line) => {
    if (/\bready\b/.test(line)) resolve();
  });
});

const server = createServer((request, response) => {
  const [path = "", query] = (request.url ?? "").split("?");
  const file = FILES.get(path);
  const room = new URLSearchParams(query).get("room") ?? "";
  if (file) {
    response.writeHead(200, { "content-type": `${file.type}; charset=utf-8` });
    response.end(readFileSync(new URL(file.path, import.meta.url)));
  } else if (path === "/host" && NAME_PATTERN.test(room)) {
    const host = assignRoom(room);
    response.writeHead(host ? 200 : 503, { "content-type": "application/json" });
    response.end(JSON.stringify(host ?? null));
  } else {
    response.writeHead(404).end();
  }
});
server.on("error", (error) => {
  console.error(`cannot serve the page: ${error.message}; choose another --port`);
  process.exitCode = 1;
  void stopGame();
});
await new Promise<void>((resolve) => server.listen(Number(options.port), "127.0.0.1", resolve));
await Promise.all(HOST_NAMES.map(startHost));

const quote = (text: string) => `'${text.replaceAll("'", "'\\''")}'`;
for (const nodeId of [0, 1, 2]) {
  const path = join(dataDirectory, `node-${nodeId}`);
  const command = `${quote(process.env.PAGEGATE_BINARY ?? "pagegate")} store --config ${quote(`${path}.toml`)}`;
  console.log(
    `storage node ${nodeId} has pid ${readFileSync(`${path}.pid`, "utf8").trim()}; restart it with: ${command}`,
  );
}
console.log(`ready: open http://127.0.0.1:${(server.address() as AddressInfo).port} in two tabs`);
