/**
 * The exports of the addon in `native/`. Its errors have a `code`; see `translateError`.
 * In a worker that is being terminated, a function that fails returns `undefined` instead of throwing.
 */

import { createRequire } from "node:module";
import type { StopCode } from "./errors.js";
import type { DatabaseActivity, DatabaseInfo, HostStatistics, Outcome, SlowCall } from "./types.js";

/** The operations of `submit`, and their flags. See `native/runner.rs`. */
export const ADMIT_BODY = 0;
export const BEGIN = 1;
export const RUN_STATEMENT = 2;
export const COMMIT = 3;
export const ROLL_BACK = 4;
export const RUN_BATCH = 5;
export const RUN_AUTOCOMMIT = 6;
export const POLL = 7;
export const CANCEL_BODIES = 8;
export const START_WAIT = 9;
export const IS_REQUIRED = 16;
export const IS_SYNCHRONOUS = 32;

/** See `native/response.rs`. */
export const STATUS_OK = 0;
export const STATUS_FAILED = 2;

/** See `native/notifier.rs`. */
export const EVENT_POLL = -1;
export const EVENT_STOP = -2;
export const EVENT_BATCH_END = -3;

/** See `native/statement.rs`. */
export const READS_FIRST_ROW = 1;
export const READS_ALL_ROWS = 2;
export const PREFERS_BIGINT = 4;
export const IS_SCRIPT = 8;
export const IS_OWN_SAVEPOINT = 16;
export const IS_ROOM_FUNCTION = 256;

export interface NativeStop {
  code: StopCode;
  message: string;
  flushed: number;
}

export interface NativeDatabase {
  getStop(): NativeStop | null;
  release(): void;
  isOpen(): boolean;
  stopAfterCalls(): void;
  getId(): number;
  getGeneration(): string;
  getTimeline(): string;
  getFlushed(): number;
  formatTicketId(sequence: number, isApplied: boolean): string;
  getOutcome(ticketId: string): Outcome;
  confirmOwnership(): Promise<void>;
  close(): Promise<void>;
}

export interface NativePrefetch {
  release(): void;
}

export interface NativeRoom {
  getGeneration(): string;
  takeDatabase(): NativeDatabase | null;
  release(): void;
}

export interface NativeOpenOptions {
  create: boolean;
  epoch: bigint | undefined;
  pragmas: string[][];
  migrations: string[];
}

export interface NativeHost {
  open(name: string, options: NativeOpenOptions, timeoutMs?: number): Promise<NativeDatabase>;
  acquire(name: string, options: NativeOpenOptions, timeoutMs?: number): Promise<NativeRoom>;
  openReadOnly(name: string, pragmas: string[][]): Promise<NativeDatabase>;
  prefetch(name: string): Promise<NativePrefetch>;
  revokeCalls(): void;
  list(prefix: string): Promise<DatabaseInfo[]>;
  listDue(firstKey: number, lastKey: number, nowMs: number): Promise<string[]>;
  delete(name: string, epoch: bigint | undefined, timeoutMs: number | undefined): Promise<void>;
  import(path: string, name: string, replaces: boolean): Promise<void>;
  export(name: string, path: string): Promise<void>;
  pauseFlush(): void;
  resumeFlush(): void;
  loseUnflushed(): void;
  getDurabilityTimeoutMs(): number;
  getOpenTimeoutMs(): number;
  getIdleTimeoutMs(): number;
  getBusiestDatabases(metric: string, count: number): DatabaseActivity[];
  observeSlowCalls(listener: (call: SlowCall) => void): void;
  renderMetrics(): string;
  getStatistics(): HostStatistics;
}

interface Addon {
  connect: (path: string, handleEvents: (events: ArrayBuffer) => void) => Promise<NativeHost>;
  createInMemory: (limits: string, handleEvents: (events: ArrayBuffer) => void) => NativeHost;
  /** See `native/exports.rs`. */
  submit: (
    databaseId: number,
    operation: number,
    memory: ArrayBuffer,
    wordCount: number,
  ) => boolean | ArrayBuffer | undefined;
  getPlacementKey: (name: string) => number;
  selectHost: (name: string, hostCount: number) => number;
}

function loadAddon(): Addon {
  const platform = `${process.platform}-${process.arch}`;
  try {
    return createRequire(import.meta.url)(`./pagegate.${platform}.node`) as Addon;
  } catch (cause) {
    const message = `cannot load the pagegate addon for ${platform}; run "npm pack" on that platform`;
    throw new Error(message, { cause });
  }
}

export const { connect, createInMemory, submit, getPlacementKey, selectHost } = loadAddon();
