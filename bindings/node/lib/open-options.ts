/** The options of an open, and their conversion for the addon. */

import { checkBoolean, checkInteger, checkOptions, checkRecord, checkString } from "./arguments.js";
import { UsageError } from "./errors.js";
import type { NativeOpenOptions } from "./native.js";

export interface OpenOptions {
  /** Whether to create an empty database if none has the name. */
  create?: boolean;
  /** The scheduler's epoch. An open with a lower one than the database's fails, and fences nobody. */
  epoch?: number | bigint;
  /** The settings of every connection that runs the database's calls: `{ foreign_keys: false }`. */
  pragmas?: Readonly<Record<string, string | number | boolean>>;
  /**
   * The SQL scripts that build the schema, oldest first. `PRAGMA user_version` counts those that the
   * database has. The open runs the others, each as one atomic commit.
   */
  migrations?: readonly string[];
}

export interface AcquireOptions extends OpenOptions {
  /**
   * How long the database stays open without an acquire, a call, a barrier or a gate that keeps it
   * awake. It may be `Infinity`. Default: an earlier acquire's, or the host's `idle_timeout`.
   */
  idleTimeoutMs?: number;
}

export const OPEN_OPTION_NAMES = ["epoch", "pragmas", "migrations"];

export function convertEpoch(epoch: number | bigint | undefined): bigint | undefined {
  if (epoch === undefined) return undefined;
  if (typeof epoch !== "bigint")
    return BigInt(checkInteger("epoch", epoch, 0, Number.MAX_SAFE_INTEGER));
  if (BigInt.asUintN(64, epoch) === epoch) return epoch;
  throw new UsageError(`epoch is ${epoch}; it must fit 64 unsigned bits`);
}

function convertPragmas(pragmas: Readonly<Record<string, unknown>>): string[][] {
  return Object.entries(checkRecord("pragmas", pragmas) as typeof pragmas).map(([name, value]) => {
    if (typeof value === "string") return [name, checkString(`pragma ${name}`, value)];
    if (typeof value === "boolean" || Number.isFinite(value)) return [name, String(Number(value))];
    throw new UsageError(`pragma ${name} must be a string, a finite number or a boolean`);
  });
}

function convertMigrations(migrations: unknown): string[] {
  if (!Array.isArray(migrations))
    throw new UsageError("migrations must be an array of SQL scripts");
  return [...(migrations as unknown[])].map((script) => checkString("each migration", script));
}

export function convertOpenOptions(
  options: OpenOptions,
  knownNames: readonly string[],
): NativeOpenOptions {
  checkOptions(options, knownNames);
  const { create = false, epoch, pragmas, migrations } = options;
  return {
    create: checkBoolean("create", create),
    epoch: convertEpoch(epoch),
    pragmas: pragmas === undefined ? [] : convertPragmas(pragmas),
    migrations: migrations === undefined ? [] : convertMigrations(migrations),
  };
}

/** Returns whether an acquire with `options` asks for nothing beyond one with `earlier`. */
export function isCoveredBy(options: NativeOpenOptions, earlier: NativeOpenOptions): boolean {
  const isEqualPragma = ([name, value]: string[], index: number) =>
    name === earlier.pragmas[index]?.[0] && value === earlier.pragmas[index]?.[1];
  return (
    (options.epoch ?? earlier.epoch) === earlier.epoch &&
    options.migrations.length <= earlier.migrations.length &&
    options.pragmas.length === earlier.pragmas.length &&
    options.pragmas.every(isEqualPragma)
  );
}
