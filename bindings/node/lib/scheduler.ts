/**
 * Starts asynchronous bodies one at a time, so that thousands of databases share one connection.
 *
 * It works in rounds, each of which runs once the microtask queue is empty. A statement on the
 * event loop resolves in a microtask, so by then the previous body has either finished or awaits
 * something else. Either way the next one may start.
 *
 * Rounds and microtasks do not return to the event loop. So after a time slice no body starts until
 * the loop has had a turn, in which it delivers the acknowledgements of other databases.
 *
 * A `vm` timeout or a stack overflow can end a function at any call. So a flag that says that a
 * callback has been requested is set after the request, and each callback tolerates a repetition.
 */

import { performance } from "node:perf_hooks";
import { setImmediate } from "node:timers";
import { Queue } from "./queue.js";
import { clearCallbackOrigin, isBodyOnStack } from "./scope.js";
import type { WordBuffer } from "./words.js";

export interface RoundListener {
  /** Must not throw. */
  handleRound(): void;
}

export interface StartListener {
  /** Called, with no other code on the stack, if a start of a task may have been interrupted. */
  recoverStart(): void;
}

const TIME_SLICE_MS = 1;
const PREFETCH_DISTANCE = 3;

/** Captured now, because a test's fake timers may replace them. */
const nextTick = process.nextTick.bind(process);
const resolvedPromise = Promise.resolve();

/** The bodies that have made progress since the previous round. */
const changedBodies = new Queue<RoundListener>();
/** The databases whose next call can start, from `readyIndex` on, and their identifiers. */
const readySessions: RoundListener[] = [];
const readyIds: number[] = [];
let readyIndex = 0;
/** The databases that are starting a task on the stack of its caller, or were interrupted there. */
const startingSessions: StartListener[] = [];
let isRoundRequested = false;
let hasStartedBody = false;
/** Whether only the scheduler, and no code of the application, is on the stack. */
let isStartingBodies = false;
/** Undefined if no time slice has begun in this turn of the event loop. */
let timeSliceEndMs: number | undefined;
/** Whether a synchronous body has started, and its caller has not yielded to microtasks since. */
let isInSynchronousSequence = false;

/** A tick that a microtask requests runs after all microtasks; one that a tick requests does not. */
function requestTick(): void {
  nextTick(runRound);
}

function requestRound(): void {
  if (isRoundRequested) return;
  void resolvedPromise.then(requestTick);
  isRoundRequested = true;
}

/** Unless `recordStartEnd` follows, the next round calls `session.recoverStart`. */
export function recordStart(session: StartListener): void {
  requestRound();
  startingSessions.push(session);
}

export function recordStartEnd(session: StartListener): void {
  if (startingSessions.at(-1) === session) startingSessions.pop();
}

/** The caller is at the bottom of the stack. */
export function recoverInterruptedStarts(): void {
  isBodyOnStack();
  for (let session; (session = startingSessions.pop());) session.recoverStart();
}

function runRound(): void {
  isRoundRequested = hasStartedBody = false;
  clearCallbackOrigin();
  recoverInterruptedStarts();
  for (let count = changedBodies.length; count > 0; count--) changedBodies.shift()?.handleRound();
  startReadySessions();
}

function startReadySessions(): void {
  isStartingBodies = true;
  while (readyIndex < readySessions.length && canStartBody(false, true))
    readySessions[readyIndex++]?.handleRound();
  isStartingBodies = false;
  if (2 * readyIndex <= readySessions.length) return;
  for (const items of [readySessions, readyIds]) {
    items.copyWithin(0, readyIndex);
    items.length -= readyIndex;
  }
  readyIndex = 0;
}

/** Appends to the request of `BEGIN` the databases of the next bodies, whose state the addon prefetches. */
export function writeNextDatabaseIds(words: WordBuffer): void {
  const endIndex = Math.min(readyIndex + PREFETCH_DISTANCE, readyIds.length);
  for (let index = readyIndex; index < endIndex; index++) words.writeNumber(readyIds[index] ?? 0);
}

/** If so, no `vm` timeout can terminate a body that starts now. */
export function isSchedulerOnStack(): boolean {
  return isStartingBodies;
}

function endTimeSlice(): void {
  timeSliceEndMs = undefined;
  if (readyIndex < readySessions.length) requestRound();
}

/** Begins a time slice if none has begun. */
export function isTimeSliceOver(): boolean {
  if (timeSliceEndMs !== undefined) return performance.now() > timeSliceEndMs;
  setImmediate(endTimeSlice);
  timeSliceEndMs = performance.now() + TIME_SLICE_MS;
  return false;
}

export function canStartBody(isSynchronous: boolean, isQueued: boolean): boolean {
  if (isBodyOnStack()) return false;
  // A caller that does not await would go on regardless, and fill its database's queue.
  if (isSynchronous) return (isInSynchronousSequence && !isQueued) || !isTimeSliceOver();
  return !hasStartedBody && !isTimeSliceOver();
}

function endSynchronousSequence(): void {
  isInSynchronousSequence = false;
}

/** The round also notices if V8 terminates the body. */
export function recordBodyStart(isSynchronous: boolean): void {
  if (!isSynchronous) {
    hasStartedBody = true;
  } else if (!isInSynchronousSequence) {
    void resolvedPromise.then(endSynchronousSequence);
    isInSynchronousSequence = true;
  }
  requestRound();
}

export function addChangedBody(body: RoundListener): void {
  requestRound();
  changedBodies.push(body);
}

export function addReadySession(session: RoundListener, databaseId: number): void {
  requestRound();
  readyIds[readySessions.length] = databaseId;
  readySessions.push(session);
}
