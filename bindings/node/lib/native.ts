/** The exports of the addon in `native/`. Its errors have a `code`; see `translateError`. */

import { createRequire } from "node:module";
import type { StopCode } from "./errors.js";
import type { DatabaseInfo, HostStatistics, Outcome, SqlValue } from "./types.js";

export const CALL_WAITING = -1;
export const CALL_BODY_FAILED = -2;

export const EVENT_POLL = -1;

export const READS_FIRST_ROW = 1;
export const READS_ALL_ROWS = 2;
export const PREFERS_BIGINT = 4;

export interface NativeStop {
  code: StopCode;
  message: string;
  flushed: number;
}

export interface NativeDatabase {
  takeStop(): NativeStop | null;
  checkRunning(): void;
  getGeneration(): string;
  getCommitted(): number;
  getOutcome(ticketId: string): Outcome;
  confirmOwnership(): Promise<void>;
  close(): Promise<void>;
}

export interface NativeHost {
  open(databaseId: number, name: string, create: boolean, epoch?: bigint): Promise<NativeDatabase>;
  list(): Promise<DatabaseInfo[]>;
  delete(name: string): Promise<void>;
  import(path: string, name: string): Promise<void>;
  export(name: string, path: string): Promise<void>;
  getStatistics(): HostStatistics;
}

interface Addon {
  /** Each event is two numbers: a database's identifier, and its flushed sequence or `EVENT_POLL`. */
  connect: (path: string, handleEvents: (events: number[]) => void) => Promise<NativeHost>;
  /** `runBody` returns whether to commit. The result is a sequence or a `CALL_` constant. */
  startCall: (databaseId: number, runBody: () => boolean, isAutocommit: boolean) => number;
  resumeCall: (databaseId: number, runBody: () => boolean) => number;
  compile: (slot: number, sql: string, receiveNames: (...names: string[]) => string[]) => string[];
  execute: (
    slot: number,
    flags: number,
    receiveColumnNames: (...names: string[]) => void,
    receive: (...values: SqlValue[]) => unknown,
    ...parameters: unknown[]
  ) => unknown;
  executeScript: (sql: string) => void;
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

export const {
  connect,
  startCall,
  resumeCall,
  compile,
  execute,
  executeScript,
  getPlacementKey,
  selectHost,
} = loadAddon();
