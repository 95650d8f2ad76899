import { setTimeout as sleep } from "node:timers/promises";
import { Database } from "./database.js";
import { awaitNative, checkInteger, UsageError } from "./errors.js";
import { allocateDatabaseId, dispatchEvents } from "./event-loop.js";
import { connect, type NativeHost } from "./native.js";
import { Session } from "./session.js";
import type { DatabaseInfo, HostStatistics } from "./types.js";

export interface OpenOptions {
  /** Whether to create an empty database if none has the name. */
  create?: boolean;
  /** The scheduler's epoch. An open with a lower one than the database's fails, and fences nobody. */
  epoch?: number | bigint;
}

function convertEpoch(epoch: number | bigint): bigint {
  if (typeof epoch !== "bigint")
    return BigInt(checkInteger("epoch", epoch, 0, Number.MAX_SAFE_INTEGER));
  if (BigInt.asUintN(64, epoch) === epoch) return epoch;
  throw new UsageError(`epoch is ${epoch}; it must fit 64 unsigned bits`);
}

/** The threads, connections, page cache and backlog that the databases of a process share. */
export class Host {
  readonly #native: NativeHost;
  readonly #databases = new Set<Database>();

  private constructor(native: NativeHost) {
    this.#native = native;
  }

  /** Starts a host from `cluster.toml`, whose optional `[host]` table sets its limits. */
  static async connect(configPath = process.env.PAGEGATE_CLUSTER): Promise<Host> {
    if (!configPath) throw new UsageError("pass the path of cluster.toml, or set PAGEGATE_CLUSTER");
    return new Host(await awaitNative(() => connect(configPath, dispatchEvents)));
  }

  /** Starts a new generation, which fences the previous one on any host, this one included. */
  async open(name: string, { create = false, epoch }: OpenOptions = {}): Promise<Database> {
    const id = allocateDatabaseId();
    const nativeEpoch = epoch === undefined ? undefined : convertEpoch(epoch);
    const native = await awaitNative(() => this.#native.open(id, name, create, nativeEpoch));
    const session = new Session(id, name, native);
    const database = new Database(session);
    if (database.stopError) throw database.stopError;
    this.#databases.add(database);
    session.stopListeners.add(() => this.#databases.delete(database));
    return database;
  }

  openOrCreate(name: string): Promise<Database> {
    return this.open(name, { create: true });
  }

  /** Lists the databases in the order of their names, without fencing any. */
  list(): Promise<DatabaseInfo[]> {
    return awaitNative(() => this.#native.list());
  }

  /** Fences the owner and deletes the database. After `RetryableError` the outcome is unknown. */
  delete(name: string): Promise<void> {
    return awaitNative(() => this.#native.delete(name));
  }

  /** Creates database `name` from an SQLite file, atomically and durably. */
  import(path: string, name: string): Promise<void> {
    return awaitNative(() => this.#native.import(path, name));
  }

  /** Writes database `name` to an SQLite file, atomically and without fencing its owner. */
  export(name: string, path: string): Promise<void> {
    return awaitNative(() => this.#native.export(name, path));
  }

  /**
   * Closes every open database. Resolves with the sorted names of those whose calls or commits
   * were not all durable within `timeoutMs`; their flush continues in the background.
   */
  async drain(timeoutMs: number): Promise<string[]> {
    checkInteger("timeoutMs", timeoutMs, 0, 2 ** 31 - 1);
    const unfinished = new Set(this.#databases);
    const closes = [...unfinished].map((database) =>
      database.close().then(() => unfinished.delete(database)),
    );
    const timer = new AbortController();
    await Promise.race([Promise.allSettled(closes), sleep(timeoutMs, undefined, timer)]);
    timer.abort();
    return [...new Set([...unfinished].map(({ name }) => name))].sort();
  }

  getStatistics(): HostStatistics {
    return this.#native.getStatistics();
  }
}
