/** Delivers the addon's events, and keeps the process alive while a database has work left. */

import { writeSync } from "node:fs";
import { UsageError } from "./errors.js";
import { EVENT_BATCH_END, EVENT_POLL, EVENT_STOP } from "./native.js";
import { Queue } from "./queue.js";
import { WordBuffer } from "./words.js";

export interface ProgressListener {
  readonly id: number;
  readonly name: string;
  /** Whether commits are unflushed or a call is waiting. */
  readonly isBusy: boolean;
  handleFlushed(flushed: number): void;
  handleBatchEnd(batchIndex: number, response: WordBuffer): void;
  pollStep(): void;
  pollStop(): void;
}

/**
 * An identifier is a slot's index in its lower bits, and the slot's use count in the others. So a
 * late event of a released database is not taken for one of the slot's next database.
 */
const SLOT_COUNT = 2 ** 20;
const SLOT_MASK = SLOT_COUNT - 1;
const ID_MASK = 2 ** 30 - 1;

const listeners: (ProgressListener | undefined)[] = [];
/** The next identifier of each free slot. */
const freeIds = new Queue<number>();
let busyCount = 0;
const keepAliveTimer = setInterval(() => undefined, 2 ** 30).unref();

export function allocateDatabaseId(): number {
  const id = freeIds.shift() ?? listeners.length;
  if (id === listeners.length && id >= SLOT_COUNT)
    throw new UsageError(`one thread cannot have more than ${SLOT_COUNT} open databases`);
  listeners[id & SLOT_MASK] = undefined;
  return id;
}

export function addListener(listener: ProgressListener): void {
  listeners[listener.id & SLOT_MASK] = listener;
}

/** Also removes the identifier's listener. */
export function releaseDatabaseId(databaseId: number): void {
  listeners[databaseId & SLOT_MASK] = undefined;
  freeIds.push((databaseId + SLOT_COUNT) & ID_MASK);
}

/** See `native/notifier.rs` for the format. */
export function dispatchEvents(memory: ArrayBuffer): void {
  const events = new WordBuffer(memory);
  const length = memory.byteLength / Float64Array.BYTES_PER_ELEMENT;
  while (events.index < length) {
    const databaseId = events.readNumber();
    const value = events.readNumber();
    const slotListener = listeners[databaseId & SLOT_MASK];
    const listener = slotListener?.id === databaseId ? slotListener : undefined;
    if (value === EVENT_BATCH_END) {
      const batchIndex = events.readNumber();
      const wordCount = events.readNumber();
      const endIndex = events.index + wordCount;
      listener?.handleBatchEnd(batchIndex, events);
      events.index = endIndex;
    } else if (value === EVENT_POLL) listener?.pollStep();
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
  const names = listeners.flatMap((listener) => (listener?.isBusy ? listener.name : []));
  if (names.length === 0) return;
  const examples = JSON.stringify(names.slice(0, 10));
  writeSync(
    2,
    `pagegate: exiting with commits that may be lost in ${names.length} database(s): ${examples}.` +
      " Await db.close() or host.drain() first.\n",
  );
});
