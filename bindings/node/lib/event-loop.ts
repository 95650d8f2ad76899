/** Delivers the addon's events, and keeps the process alive while a database has work left. */

import { writeSync } from "node:fs";
import { EVENT_POLL, EVENT_STOP } from "./native.js";

export interface ProgressListener {
  readonly name: string;
  /** Whether commits are unflushed or a call is waiting. */
  readonly isBusy: boolean;
  handleFlushed(flushed: number): void;
  pollSteps(): void;
  pollStop(): void;
}

const listeners = new Map<number, ProgressListener>();
let lastDatabaseId = 0;
let busyCount = 0;
const keepAliveTimer = setInterval(() => undefined, 2 ** 30).unref();

export function allocateDatabaseId(): number {
  do lastDatabaseId = (lastDatabaseId + 1) >>> 0;
  while (listeners.has(lastDatabaseId));
  return lastDatabaseId;
}

export function addListener(databaseId: number, listener: ProgressListener): void {
  listeners.set(databaseId, listener);
}

export function removeListener(databaseId: number): void {
  listeners.delete(databaseId);
}

export function dispatchEvents(events: number[]): void {
  for (let index = 0; index < events.length; index += 2) {
    const listener = listeners.get(events[index] ?? 0);
    const value = events[index + 1] ?? EVENT_POLL;
    if (value === EVENT_POLL) listener?.pollSteps();
    else if (value === EVENT_STOP) listener?.pollStop();
    else listener?.handleFlushed(value);
  }
}

export function updateBusyCount(change: 1 | -1): void {
  busyCount += change;
  if (busyCount === 0) keepAliveTimer.unref();
  else if (busyCount === 1) keepAliveTimer.ref();
}

// Reached with busy databases only through `process.exit()` or an uncaught exception.
process.on("exit", () => {
  const names = [...listeners.values()].filter(({ isBusy }) => isBusy).map(({ name }) => name);
  if (names.length === 0) return;
  const examples = JSON.stringify(names.slice(0, 10));
  writeSync(
    2,
    `pagegate: exiting with commits that may be lost in ${names.length} database(s): ${examples}.` +
      " Await db.close() or host.drain() first.\n",
  );
});
