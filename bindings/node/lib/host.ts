import { EventEmitter } from "node:events";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import {
  checkArgumentCount,
  checkInteger,
  checkOptions,
  checkRecord,
  checkString,
  MAX_TIMEOUT_MS,
} from "./arguments.js";
import { Database } from "./database.js";
import {
  awaitNative,
  checkNativeResult,
  RetryableError,
  StoppedError,
  translateError,
  UsageError,
} from "./errors.js";
import { dispatchEvents, pollStops } from "./event-loop.js";
import {
  connect,
  createInMemory,
  type NativeDatabase,
  type NativeHost,
  type NativeOpenOptions,
} from "./native.js";
import {
  type AcquireOptions,
  convertEpoch,
  convertOpenOptions,
  isCoveredBy,
  OPEN_OPTION_NAMES,
  type OpenOptions,
} from "./open-options.js";
import { Prefetch } from "./prefetch.js";
import { convertTime } from "./room-functions.js";
import { isInsideSection } from "./scheduler.js";
import { Session } from "./session.js";
import type {
  ActivityMetric,
  DatabaseActivity,
  DatabaseInfo,
  HostStatistics,
  KeyRange,
  SlowCall,
} from "./types.js";

export interface DeleteOptions {
  /** The scheduler's epoch. A delete with a lower one than the database's fails. */
  epoch?: number | bigint;
}

/** Returns false after `timeoutMs`. */
async function waitForSettlement(
  promises: Promise<unknown>[],
  timeoutMs: number,
): Promise<boolean> {
  const timer = new AbortController();
  const results = await Promise.race([
    Promise.allSettled(promises),
    sleep(timeoutMs, undefined, timer),
  ]);
  timer.abort();
  return results !== undefined;
}

function createDrainError(operation = "open"): StoppedError {
  return new StoppedError("STOPPED_CLOSED", `the host was drained during the ${operation}`);
}

const ACQUIRE_OPTION_NAMES = ["create", ...OPEN_OPTION_NAMES, "idleTimeoutMs"];

/** The bound of `#unnoticedLossNames`. */
const MAX_LOSS_NAME_COUNT = 1 << 16;

/** The addon keeps the listener, which must therefore not keep the host alive. */
function createSlowCallListener(host: WeakRef<Host>): (call: SlowCall) => void {
  return (call) => host.deref()?.emit("slowCall", call);
}

/**
 * The threads, connections, page cache and backlog that the databases of a process share. It emits
 * `slowCall` for a call that exceeds `slow_call_threshold`, at most 20 times a second.
 */
export class Host extends EventEmitter<{ slowCall: [call: SlowCall] }> {
  readonly #native: NativeHost;
  readonly #durabilityTimeoutMs: number;
  /** The generations that have not stopped, by name. */
  readonly #databases = new Map<string, Set<Database>>();
  /** The generations that `acquire` shares, each with the options of its last acquire in the addon. */
  readonly #rooms = new Map<string, { database: Database; options: NativeOpenOptions }>();
  /** The databases that lost a commit or a call with no `stop` listener and no `close()`, for `drain`. */
  readonly #unnoticedLossNames = new Set<string>();
  /** The prefetches that have not been closed, by name. */
  readonly #prefetches = new Map<string, Set<Prefetch>>();
  /** The opens and prefetches in flight. */
  readonly #revocableCalls = new Set<Promise<unknown>>();
  #startedDrainCount = 0;
  #finishedDrainCount = 0;

  /** @internal */
  protected constructor(native: NativeHost) {
    super();
    native.observeSlowCalls(createSlowCallListener(new WeakRef(this)));
    this.#native = native;
    this.#durabilityTimeoutMs = native.getDurabilityTimeoutMs();
  }

  /** Starts a host from `cluster.toml`, whose optional `[host]` table sets its limits. */
  static async connect(configPath = process.env.PAGEGATE_CLUSTER): Promise<Host> {
    checkArgumentCount("connect()", arguments.length, 1);
    if (!configPath) throw new UsageError("pass the path of cluster.toml, or set PAGEGATE_CLUSTER");
    return new Host(
      await awaitNative(() => connect(checkString("configPath", configPath), dispatchEvents)),
    );
  }

  /**
   * Starts a host with an empty store of its own in this process, for unit tests. `limits` has keys
   * of the `[host]` table: `{ statement_timeout: "1s" }`.
   */
  static createInMemory(limits: Readonly<Record<string, string | number>> = {}): InMemoryHost {
    checkArgumentCount("createInMemory()", arguments.length, 1);
    const entries = Object.entries(checkRecord("limits", limits));
    const lines = entries.map((entry) => entry.map((part) => JSON.stringify(part)).join(" = "));
    try {
      return new InMemoryHost(checkNativeResult(createInMemory(lines.join("\n"), dispatchEvents)));
    } catch (error) {
      throw translateError(error);
    }
  }

  /**
   * Starts a new generation, which fences the previous one on any host, this one included. It fails
   * if it overlaps a `drain`.
   */
  async open(name: string, options: OpenOptions = {}): Promise<Database> {
    checkArgumentCount("open()", arguments.length, 2);
    checkString("name", name);
    const nativeOptions = convertOpenOptions(options, ["create", ...OPEN_OPTION_NAMES]);
    return this.#runOpen(
      name,
      (timeoutMs) => this.#native.open(name, nativeOptions, timeoutMs),
      (native) => this.#addDatabase(name, native),
    );
  }

  /**
   * Copies a database to this host, without fencing its owner. The copy begins with every ticket
   * that resolved before the call, and then follows the durable commits between its transactions.
   * A call that writes fails with `READ_ONLY`.
   */
  async openReadOnly(name: string, options: Pick<OpenOptions, "pragmas"> = {}): Promise<Database> {
    checkArgumentCount("openReadOnly()", arguments.length, 2);
    checkString("name", name);
    const { pragmas } = convertOpenOptions(options, ["pragmas"]);
    return this.#runOpen(
      name,
      () => this.#native.openReadOnly(name, pragmas),
      (native) => this.#addDatabase(name, native, false),
    );
  }

  /**
   * Resolves with the database that an earlier `acquire` has opened, and opens it if none is running.
   * Concurrent calls share one open. The database closes by itself once it is idle and never
   * reopens, so acquire it again for each request. A higher epoch starts another generation.
   */
  async acquire(name: string, options: AcquireOptions = {}): Promise<Database> {
    checkArgumentCount("acquire()", arguments.length, 2);
    checkString("name", name);
    const nativeOptions = convertOpenOptions(options, ACQUIRE_OPTION_NAMES);
    const { idleTimeoutMs } = options;
    if (idleTimeoutMs !== undefined && idleTimeoutMs !== Infinity)
      checkInteger("idleTimeoutMs", idleTimeoutMs, 1, MAX_TIMEOUT_MS);
    const room = this.#rooms.get(name);
    let database = room && isCoveredBy(nativeOptions, room.options) ? room.database : undefined;
    while (!database?.isOpen) database = await this.#acquireRoom(name, nativeOptions);
    database.recordAcquire(idleTimeoutMs);
    return database;
  }

  /** The result may have begun to close meanwhile, or be missing for that reason. */
  #acquireRoom(name: string, options: NativeOpenOptions): Promise<Database | undefined> {
    const startAcquire = (timeoutMs?: number) => this.#native.acquire(name, options, timeoutMs);
    return this.#runOpen(name, startAcquire, (room) => {
      let database = this.#rooms.get(name)?.database;
      if (database?.generation === room.getGeneration()) {
        room.release();
      } else {
        const native = checkNativeResult(room.takeDatabase());
        if (!native) return undefined;
        database = this.#addDatabase(name, native);
        database.recordAcquire(this.#native.getIdleTimeoutMs());
      }
      this.#rooms.set(name, { database, options });
      return database;
    });
  }

  /** Passes the addon's result to `finish`, unless the open overlaps a drain. */
  async #runOpen<Native extends { release(): void }, T>(
    name: string,
    start: (timeoutMs?: number) => Promise<Native>,
    finish: (native: Native) => T,
  ): Promise<T> {
    const drainCount = this.#finishedDrainCount;
    const timeoutMs = this.#databases.has(name) ? await this.#waitForCloses(name) : undefined;
    if (this.#startedDrainCount !== drainCount) throw createDrainError();
    const native = await this.#awaitRevocable(() => start(timeoutMs));
    if (this.#startedDrainCount === drainCount) return finish(native);
    native.release();
    throw createDrainError();
  }

  #addDatabase(name: string, native: NativeDatabase, takesPrefetch = true): Database {
    let id;
    try {
      id = checkNativeResult(native.getId());
    } catch (error) {
      native.release();
      throw translateError(error);
    }
    if (takesPrefetch) this.#closePrefetches(name);
    const session = new Session(id, name, native, this.#durabilityTimeoutMs);
    const generations = this.#databases.get(name) ?? new Set();
    const database: Database = new Database(session, {
      recordUnnoticedLoss: () => {
        if (this.#unnoticedLossNames.size < MAX_LOSS_NAME_COUNT) this.#unnoticedLossNames.add(name);
      },
      handleStop: () => {
        if (this.#rooms.get(name)?.database === database) this.#rooms.delete(name);
        generations.delete(database);
        if (generations.size === 0) this.#databases.delete(name);
      },
    });
    this.#databases.set(name, generations.add(database));
    session.pollStop();
    if (database.stopError) throw database.stopError;
    return database;
  }

  async #awaitRevocable<T>(start: () => Promise<T>): Promise<T> {
    const promise = awaitNative(start);
    this.#revocableCalls.add(promise);
    try {
      return await promise;
    } finally {
      this.#revocableCalls.delete(promise);
    }
  }

  /**
   * An open or a delete would fence the calls that a closing generation has yet to finish. If there
   * is one, returns what remains of `open_timeout` after it has closed.
   */
  async #waitForCloses(name: string): Promise<number | undefined> {
    const closes = [...(this.#databases.get(name) ?? [])].flatMap(({ closing }) => closing ?? []);
    if (closes.length === 0) return undefined;
    const timeoutMs = this.#native.getOpenTimeoutMs();
    const endMs = performance.now() + timeoutMs;
    if (await waitForSettlement(closes, timeoutMs))
      return Math.max(0, Math.ceil(endMs - performance.now()));
    throw new RetryableError(
      "UNAVAILABLE",
      "the previous generation did not close within open_timeout",
    );
  }

  async openOrCreate(name: string, options: Omit<OpenOptions, "create"> = {}): Promise<Database> {
    checkArgumentCount("openOrCreate()", arguments.length, 2);
    checkOptions(options, OPEN_OPTION_NAMES);
    const { epoch, pragmas, migrations } = options;
    return this.open(name, { epoch, pragmas, migrations, create: true });
  }

  /**
   * Copies a database to this host, without fencing or delaying its owner, and resolves once its
   * pages are local. They then follow the owner's durable commits, so that after an open no call
   * waits for a page. It fails if it overlaps a `drain`.
   */
  async prefetch(name: string): Promise<Prefetch> {
    checkArgumentCount("prefetch()", arguments.length, 1);
    const drainCount = this.#finishedDrainCount;
    checkString("name", name);
    if (this.#startedDrainCount !== drainCount) throw createDrainError("prefetch");
    const native = await this.#awaitRevocable(() => this.#native.prefetch(name));
    if (this.#startedDrainCount !== drainCount) {
      native.release();
      throw createDrainError("prefetch");
    }
    const prefetches = this.#prefetches.get(name) ?? new Set();
    const prefetch = new Prefetch(name, native, () => {
      if (prefetches.delete(prefetch) && prefetches.size === 0) this.#prefetches.delete(name);
    });
    this.#prefetches.set(name, prefetches.add(prefetch));
    return prefetch;
  }

  #closePrefetches(name: string): void {
    for (const prefetch of this.#prefetches.get(name) ?? []) prefetch.close();
  }

  /** Returns the host's metrics in the OpenMetrics text format. */
  renderMetrics(): string {
    checkArgumentCount("renderMetrics()", arguments.length, 0);
    return this.#native.renderMetrics();
  }

  /** Lists the databases whose names start with `prefix`, in order and without fencing any. */
  async list(prefix?: string): Promise<DatabaseInfo[]> {
    checkArgumentCount("list()", arguments.length, 1);
    // An `undefined` that stands for a prefix must not select every database.
    const checkedPrefix = arguments.length === 0 ? "" : checkString("prefix", prefix);
    return awaitNative(() => this.#native.list(checkedPrefix));
  }

  /**
   * Lists the databases of `keyRange` whose wake time is at most `now`, the earliest first. A name is
   * listed until a commit changes its time, also while its database is open. A shard without a quorum
   * is omitted after two seconds; if the list would then be empty, it rejects with `UNAVAILABLE`.
   */
  async listDue(keyRange: KeyRange = {}, now: Date | number = Date.now()): Promise<string[]> {
    checkArgumentCount("listDue()", arguments.length, 2);
    checkOptions(keyRange, ["start", "end"]);
    const start = checkInteger("start", keyRange.start ?? 0, 0, 2 ** 32);
    const end = checkInteger("end", keyRange.end ?? 2 ** 32, start, 2 ** 32);
    const nowMs = convertTime("now", now);
    return start === end ? [] : awaitNative(() => this.#native.listDue(start, end - 1, nowMs));
  }

  /** Fences the owner and deletes the database. After `RetryableError` the outcome is unknown. */
  async delete(name: string, options: DeleteOptions = {}): Promise<void> {
    checkArgumentCount("delete()", arguments.length, 2);
    checkString("name", name);
    checkOptions(options, ["epoch"]);
    const epoch = convertEpoch(options.epoch);
    const timeoutMs = await this.#waitForCloses(name);
    await awaitNative(() => this.#native.delete(name, epoch, timeoutMs));
  }

  /**
   * Creates database `name` from an SQLite file, atomically and durably. After a `StoppedError` the
   * outcome is unknown: the database is either complete or absent.
   */
  async import(path: string, name: string): Promise<void> {
    checkArgumentCount("import()", arguments.length, 2);
    await this.#storeFile(path, name, false);
  }

  /**
   * As `import`, but an existing database is replaced atomically. Its owner is fenced, and other
   * opens wait for the new contents.
   */
  async replace(path: string, name: string): Promise<void> {
    checkArgumentCount("replace()", arguments.length, 2);
    await this.#storeFile(path, name, true);
  }

  async #storeFile(path: string, name: string, replaces: boolean): Promise<void> {
    try {
      await awaitNative(() =>
        this.#native.import(checkString("path", path), checkString("name", name), replaces),
      );
    } catch (error) {
      if (!(error instanceof StoppedError)) throw error;
      throw new StoppedError(error.code, error.message, "unknown");
    }
  }

  /** Writes database `name` to an SQLite file, atomically and without fencing its owner. */
  async export(name: string, path: string): Promise<void> {
    checkArgumentCount("export()", arguments.length, 2);
    return awaitNative(() =>
      this.#native.export(checkString("name", name), checkString("path", path)),
    );
  }

  /**
   * Closes every open database, and fails the opens in flight. Resolves with the sorted names of
   * those whose calls were not all durable within `timeoutMs`, whose flush continues in the
   * background, and of those that stopped earlier with no `stop` listener, and with a lost commit
   * or a discarded call.
   */
  async drain(timeoutMs: number): Promise<string[]> {
    checkArgumentCount("drain()", arguments.length, 1);
    checkInteger("timeoutMs", timeoutMs, 0, MAX_TIMEOUT_MS);
    if (isInsideSection()) throw new UsageError("drain() cannot be called inside a body");
    const databases = [...this.#databases.values()].flatMap((generations) => [...generations]);
    this.#startedDrainCount++;
    this.#native.revokeCalls();
    const revocations = Promise.allSettled(this.#revocableCalls);
    for (const name of this.#prefetches.keys()) this.#closePrefetches(name);
    const drains = databases.map((database) => ({ database, ...database.beginDrain() }));
    await waitForSettlement(
      drains.map(({ closing }) => closing),
      timeoutMs,
    );
    await revocations;
    // By then it is known which failed calls of this run were discarded.
    await setImmediate();
    this.#finishedDrainCount++;
    const names = new Set(this.#unnoticedLossNames);
    this.#unnoticedLossNames.clear();
    for (const { database, callCount } of drains)
      if (database.endDrain(callCount)) names.add(database.name);
    return [...names].sort();
  }

  /** Ranks the open databases by their last 10 to 20 seconds. It omits those whose `metric` is 0. */
  getBusiestDatabases(metric: ActivityMetric, count: number): DatabaseActivity[] {
    checkArgumentCount("getBusiestDatabases()", arguments.length, 2);
    checkInteger("count", count, 0, 2 ** 32 - 1);
    try {
      return this.#native.getBusiestDatabases(checkString("metric", metric), count);
    } catch (error) {
      throw translateError(error);
    }
  }

  getStatistics(): HostStatistics {
    checkArgumentCount("getStatistics()", arguments.length, 0);
    return this.#native.getStatistics();
  }
}

/** It needs no program and no port, and runs the production code above the transport. */
export class InMemoryHost extends Host {
  readonly #native: NativeHost;

  /** @internal */
  constructor(native: NativeHost) {
    super(native);
    this.#native = native;
  }

  /** Keeps later commits from becoming durable. Opens and reads still work. */
  pauseFlush(): void {
    checkArgumentCount("pauseFlush()", arguments.length, 0);
    this.#native.pauseFlush();
  }

  /** Ends the pause. The commits that it has held become durable. */
  resumeFlush(): void {
    checkArgumentCount("resumeFlush()", arguments.length, 0);
    this.#native.resumeFlush();
  }

  /**
   * Acts as a crash: every open database stops with `STOPPED_DURABILITY_TIMEOUT`, and the commits
   * since `pauseFlush()` are lost. The pause ends, and the databases can be opened again.
   */
  loseUnflushed(): void {
    checkArgumentCount("loseUnflushed()", arguments.length, 0);
    if (isInsideSection()) throw new UsageError("loseUnflushed() cannot be called inside a body");
    this.#native.loseUnflushed();
    pollStops();
  }
}
