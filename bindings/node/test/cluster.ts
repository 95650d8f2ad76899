/** A real `pagegate cluster up` in a temporary directory. */

import assert from "node:assert/strict";
import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { type Database, type GateSocket, Host, type OpenOptions } from "pagegate";

const BINARY = process.env.PAGEGATE_BINARY ?? "pagegate";
export const runProgram = promisify(execFile);

/** A host that fetches pages only on demand, and cannot keep those of `PADDING_SQL`. */
export const REMOTE_HOST_TABLE =
  "prefetch_mib_per_s = 0\npage_cache_mib = 1\nlocal_file_limit_mib = 0";
export const PADDING_SQL = `
  CREATE TABLE padding (id INTEGER PRIMARY KEY, data);
  WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
  INSERT INTO padding SELECT i, printf('%.3000c', 'x') FROM n;`;

export class Cluster {
  readonly configPath: string;
  #configCount = 0;

  private constructor(
    readonly directory: string,
    private readonly child: ChildProcess,
  ) {
    this.configPath = join(directory, "cluster.toml");
  }

  static async start(latency = "0ms"): Promise<Cluster> {
    const directory = mkdtempSync(join(tmpdir(), "pagegate-node-"));
    const child = spawn(BINARY, ["cluster", "up", "--data-dir", directory, "--latency", latency], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    process.on("exit", () => child.kill());
    await new Promise<void>((resolve, reject) => {
      child.on("error", reject).on("exit", () => reject(new Error("the cluster exited")));
      createInterface(child.stdout).on("line", (line) => {
        if (/\bready\b/.test(line)) resolve();
      });
    });
    return new Cluster(directory, child);
  }

  /** Starts a host with no local state. `hostTable` is the text of its `[host]` table. */
  connectHost(hostTable = ""): Promise<Host> {
    const path = join(this.directory, `host-${this.#configCount++}.toml`);
    writeFileSync(path, `${readFileSync(this.configPath, "utf8")}\n[host]\n${hostTable}\n`);
    return Host.connect(path);
  }

  /** Opens `name` on a new host on which it can never be local. It must have `PADDING_SQL`. */
  async openRemote(name: string, options?: OpenOptions): Promise<Database> {
    return (await this.connectHost(REMOTE_HOST_TABLE)).open(name, options);
  }

  runCommandSynchronously(...commandArguments: string[]): void {
    execFileSync(BINARY, [...commandArguments, "--cluster", this.configPath]);
  }

  async injectFault(...faultArguments: string[]): Promise<void> {
    await runProgram(BINARY, ["fault", ...faultArguments, "--cluster", this.configPath]);
  }

  /** Runs `action` while the store answers nothing. */
  async runStalled<T>(action: () => Promise<T>): Promise<T> {
    await this.injectFault("stall", "10m");
    try {
      return await action();
    } finally {
      await this.injectFault("clear");
    }
  }

  async stop(): Promise<void> {
    this.child.kill();
    await once(this.child, "exit");
    rmSync(this.directory, { recursive: true });
  }
}

export async function waitUntil(condition: () => boolean): Promise<void> {
  const deadline = Date.now() + 60_000;
  while (!condition()) {
    assert(Date.now() < deadline, `timed out waiting for ${String(condition)}`);
    await sleep(5);
  }
}

/** Returns whether `promise` is still pending after the event loop has run for a while. */
export async function isPending(promise: PromiseLike<unknown>): Promise<boolean> {
  const isSettled = () => false;
  return Promise.race([promise.then(isSettled, isSettled), sleep(200, true)]);
}

/** An open socket that keeps what a gate sends. */
export class RecordingSocket implements GateSocket {
  readonly messages: string[] = [];
  closeCode: number | undefined;

  send(data: string | Uint8Array): void {
    this.messages.push(String(data));
  }

  close(code?: number): void {
    this.closeCode = code;
  }
}

/** An expected failure: the check against `expected` must fail, and with `knownResult`. */
export function assertKnownIssue(actual: unknown, expected: unknown, knownResult: unknown): void {
  assert.throws(() => assert.deepEqual(actual, expected), { actual: knownResult, expected });
}
