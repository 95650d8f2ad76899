/** Delivers the addon's events, and keeps the process alive while a database has work left. */

import { writeSync } from "node:fs";
import { EVENT_BATCH_END, EVENT_POLL, EVENT_STOP } from "./native.js";
import { leaveSections } from "./scheduler.js";
import { WordBuffer } from "./words.js";

export interface ProgressListener {
  readonly id: number;
  readonly name: string;
  /** Whether it expects an event. */
  isBusy: boolean;
  readonly hasUnresolvedCalls: boolean;
  handleFlushed(flushed: number): void;
  handleBatchEnd(callIndex: number, response: WordBuffer): void;
  pollStep(): void;
  pollStop(): void;
}

/** The bits of an identifier that no other open database has. See `native/database.rs`. */
const SLOT_MASK = 2 ** 20 - 1;

const listeners: (ProgressListener | undefined)[] = [];
let busyCount = 0;
const keepAliveTimer = setInterval(() => undefined, 2 ** 30).unref();

export function addListener(listener: ProgressListener): void {
  listeners[listener.id & SLOT_MASK] = listener;
}

export function removeListener(listener: ProgressListener): void {
  listeners[listener.id & SLOT_MASK] = undefined;
}

/** See `native/notifier.rs` for the format. */
export function dispatchEvents(memory: ArrayBuffer): void {
  leaveSections(0);
  const events = new WordBuffer(memory);
  const length = memory.byteLength / Float64Array.BYTES_PER_ELEMENT;
  while (events.index < length) {
    const databaseId = events.readNumber();
    const value = events.readNumber();
    const slotListener = listeners[databaseId & SLOT_MASK];
    const listener = slotListener?.id === databaseId ? slotListener : undefined;
    if (value === EVENT_BATCH_END) {
      const callIndex = events.readNumber();
      const wordCount = events.readNumber();
      const endIndex = events.index + wordCount;
      listener?.handleBatchEnd(callIndex, events);
      events.index = endIndex;
    } else if (value === EVENT_POLL) listener?.pollStep();
    else if (value === EVENT_STOP) listener?.pollStop();
    else listener?.handleFlushed(value);
  }
}

/** Handles the stops that have occurred, ahead of their events. */
export function pollStops(): void {
  for (const listener of listeners) listener?.pollStop();
}

export function setBusy(listener: ProgressListener, isBusy: boolean): void {
  const count = busyCount + (isBusy ? 1 : -1);
  if (count === 0) keepAliveTimer.unref();
  else if (count === 1) keepAliveTimer.ref();
  busyCount = count;
  listener.isBusy = isBusy;
}

// Reached with busy databases only through `process.exit()` or an uncaught exception.
process.on("exit", () => {
  const names = listeners.flatMap((listener) =>
    listener?.hasUnresolvedCalls ? listener.name : [],
  );
  if (names.length === 0) return;
  const examples = JSON.stringify(names.slice(0, 10));
  writeSync(
    2,
    `pagegate: exiting with commits that may be lost in ${names.length} database(s): ${examples}.` +
      " Await db.close() or host.drain() first.\n",
  );
});
