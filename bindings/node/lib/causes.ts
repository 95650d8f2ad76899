/**
 * What the running code is known to follow, whichever body it belongs to. A cause passes from the
 * code that settles a promise to the jobs of that promise. It is only a lower bound, because an array
 * or a flag passes data unseen. So it can close a gate, but never decides alone that a message is skipped.
 */

import { setImmediate } from "node:timers";
import type { Scope } from "./scope.js";

export interface Cause {
  /** The number of operations with a savepoint command, in any body, that precede the code. */
  readonly sqlTime: number;
  /** The bodies that have woken the code from outside, as by an event, or whose statement it has run. */
  readonly wakers: readonly Scope[];
}

export const NO_CAUSE: Cause = { sqlTime: 0, wakers: [] };

/** The time of a settled promise is kept for at least this many further ones. */
const GENERATION_SIZE = 1 << 14;

let latestSqlTime = 0;
/** The keys are the `asyncId` of settled promises. */
let sqlTimes = new Map<number, number>();
let previousSqlTimes = new Map<number, number>();
/** It lasts for one turn of the event loop, so that a failed body does not mark a cached promise for ever. */
const wakersByPromise = new Map<number, readonly Scope[]>();

export function getLatestSqlTime(): number {
  return latestSqlTime;
}

export function advanceSqlTime(): number {
  return ++latestSqlTime;
}

export function addWakers(cause: Cause, scopes: readonly Scope[]): Cause {
  const newScopes = scopes.filter((scope) => !scope.isDurable && !cause.wakers.includes(scope));
  return newScopes.length > 0 ? { ...cause, wakers: [...cause.wakers, ...newScopes] } : cause;
}

export function removeWakers(cause: Cause): Cause {
  return cause.wakers.length > 0 ? { ...cause, wakers: [] } : cause;
}

export function recordSettlement(asyncId: number, { sqlTime, wakers }: Cause): void {
  if (sqlTime > 0) {
    if (sqlTimes.size >= GENERATION_SIZE)
      [previousSqlTimes, sqlTimes] = [sqlTimes, new Map<number, number>()];
    sqlTimes.set(asyncId, sqlTime);
  }
  if (wakers.length === 0) return;
  if (wakersByPromise.size === 0) setImmediate(() => wakersByPromise.clear());
  wakersByPromise.set(asyncId, wakers);
}

/** Returns the cause of a job that was created with `initial`, and receives the result of promise `sourceId`. */
export function getJobCause(initial: Cause, sourceId: number): Cause {
  if (latestSqlTime === 0 && wakersByPromise.size === 0) return initial;
  const sqlTime = sqlTimes.get(sourceId) ?? previousSqlTimes.get(sourceId) ?? 0;
  const cause = sqlTime > initial.sqlTime ? { ...initial, sqlTime } : initial;
  const wakers = wakersByPromise.get(sourceId);
  return wakers ? addWakers(cause, wakers) : cause;
}
