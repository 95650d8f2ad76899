/**
 * Decides when bodies start, and when a run of the event loop has ended.
 *
 * A *round* runs once the microtask queue is empty. A statement on the event loop resolves in a
 * microtask, so by then the running body has either finished or awaits something else, and the next
 * one may start. Starting them one at a time lets thousands of databases share one connection.
 *
 * A *run* lasts from a call or a barrier until the next `setImmediate`. Rounds do not return to the
 * event loop, so once a run has used its time slice, no queued body starts until the next run.
 *
 * A *section* is code that changes a database's state on the stack of the application. A `vm`
 * timeout or a stack overflow can end it at any call, without running `finally`. A section that is
 * found open after its frame has ended stops that database. For the same reason, a flag that says
 * that a callback has been requested is set after the request.
 */

import { performance } from "node:perf_hooks";
import { setImmediate } from "node:timers";
import type { WordBuffer } from "./words.js";

/** No method of these interfaces may throw. */
export interface ReadyBody {
  begin(): void;
}

export interface RoundListener {
  handleRound(): void;
}

export interface RunListener {
  handleRunEnd(): void;
}

export interface SectionOwner {
  handleInterruption(): void;
}

const TIME_SLICE_MS = 1;
const PREFETCH_DISTANCE = 3;
/** With one body for each turn, a busy database falls behind whenever many others are ready. */
const MAX_BODIES_PER_TURN = 16;

/** Captured now, because a test's fake timers may replace them. */
const nextTick = process.nextTick.bind(process);
export const resolvedPromise = Promise.resolve();

let roundListeners: RoundListener[] = [];
let spareRoundListeners: RoundListener[] = [];
let isRoundRequested = false;
/** Whether an asynchronous body may have microtasks left. */
let isBodyRunning = false;

/** The bodies whose turn has come, from `readyIndex` on, and the identifiers of their databases. */
const readyBodies: ReadyBody[] = [];
const readyIds: number[] = [];
let readyIndex = 0;
/** The database whose turn it is, the bodies that it has begun, and the next one. */
let turnDatabaseId = -1;
let turnBodyCount = 0;
let successor: ReadyBody | undefined;

let runIndex = 0;
let isRunOpen = false;
let runListeners: RunListener[] = [];
/** Infinite until a body has asked for it in this run. */
let timeSliceEndMs = Infinity;
/** Whether a synchronous body has started, and its caller has not yielded to microtasks since. */
let isInSynchronousSequence = false;

const openSections: SectionOwner[] = [];

/** A tick that a microtask requests runs after all microtasks; one that a tick requests does not. */
function requestTick(): void {
  nextTick(runRound);
}

function requestRound(): void {
  if (isRoundRequested) return;
  void resolvedPromise.then(requestTick);
  isRoundRequested = true;
}

function runRound(): void {
  isRoundRequested = isBodyRunning = false;
  leaveSections(0);
  const listeners = roundListeners;
  roundListeners = spareRoundListeners;
  spareRoundListeners = listeners;
  for (let listener; (listener = listeners.pop());) listener.handleRound();
  beginReadyBodies();
}

function hasReadyBody(): boolean {
  return successor !== undefined || readyIndex < readyBodies.length;
}

function beginReadyBodies(): void {
  while (hasReadyBody() && !isBodyRunning && !isTimeSliceOver()) {
    let body = successor;
    successor = undefined;
    if (!body) {
      turnDatabaseId = readyIds[readyIndex] as number;
      turnBodyCount = 0;
      body = readyBodies[readyIndex++];
    }
    turnBodyCount++;
    body?.begin();
  }
  if (2 * readyIndex <= readyBodies.length) return;
  for (let index = readyIndex; index < readyBodies.length; index++) {
    readyBodies[index - readyIndex] = readyBodies[index] as ReadyBody;
    readyIds[index - readyIndex] = readyIds[index] as number;
  }
  for (; readyIndex > 0; readyIndex--) {
    readyBodies.pop();
    readyIds.pop();
  }
}

/** Calls `listener` in the next round, and starts no other asynchronous body before that. */
export function addRoundListener(listener: RoundListener): void {
  requestRound();
  roundListeners.push(listener);
  isBodyRunning = true;
}

export function addReadyBody(body: ReadyBody, databaseId: number): void {
  requestRound();
  if (databaseId === turnDatabaseId && turnBodyCount < MAX_BODIES_PER_TURN && !successor) {
    successor = body;
    return;
  }
  readyIds[readyBodies.length] = databaseId;
  readyBodies.push(body);
}

/** Writes the databases of the next bodies, whose state the addon prefetches. */
export function writeNextDatabaseIds(words: WordBuffer): void {
  const endIndex = Math.min(readyIndex + PREFETCH_DISTANCE, readyIds.length);
  for (let index = readyIndex; index < endIndex; index++) words.writeNumber(readyIds[index] ?? 0);
}

/** Returns whether a body whose turn has come may start on the stack of its caller. */
export function canBeginAtOnce(isSynchronous: boolean): boolean {
  if (isInsideSection()) return false;
  if (!isSynchronous) return !isBodyRunning && !hasReadyBody() && !isTimeSliceOver();
  // A caller that does not await would go on regardless, and fill its database's queue.
  if (isInSynchronousSequence) return true;
  if (isTimeSliceOver()) return false;
  void resolvedPromise.then(endSynchronousSequence);
  return (isInSynchronousSequence = true);
}

function endSynchronousSequence(): void {
  isInSynchronousSequence = false;
}

export function isTimeSliceOver(): boolean {
  const nowMs = performance.now();
  if (timeSliceEndMs !== Infinity) return nowMs > timeSliceEndMs;
  openRun();
  timeSliceEndMs = nowMs + TIME_SLICE_MS;
  return false;
}

/** Begins a run unless one is open, and returns its index. */
export function openRun(): number {
  if (!isRunOpen) {
    setImmediate(endRun);
    isRunOpen = true;
  }
  return runIndex;
}

export function isCurrentRun(index: number): boolean {
  return index === runIndex;
}

export function addRunListener(listener: RunListener): void {
  openRun();
  runListeners.push(listener);
}

function endRun(): void {
  leaveSections(0);
  const listeners = runListeners;
  runListeners = [];
  runIndex++;
  isRunOpen = false;
  timeSliceEndMs = Infinity;
  for (const listener of listeners) listener.handleRunEnd();
  // A turn ends with the time slice, so that long bodies delay other databases only once.
  const [body, databaseId] = [successor, turnDatabaseId];
  successor = undefined;
  turnDatabaseId = -1;
  if (body) addReadyBody(body, databaseId);
  if (hasReadyBody()) requestRound();
}

/** Returns the argument of `leaveSection`. */
export function enterSection(owner: SectionOwner): number {
  requestRound();
  return openSections.push(owner);
}

export function leaveSection(depth: number): void {
  if (openSections.length > depth) leaveSections(depth);
  openSections.pop();
}

/** The caller's frame has `depth` sections below it, so any others were interrupted. */
export function leaveSections(depth: number): void {
  while (openSections.length > depth) {
    openSections.at(-1)?.handleInterruption();
    openSections.pop();
  }
}

/** The only code of the application that runs in a section is a body's function. */
export function isInsideSection(): boolean {
  return openSections.length > 0;
}
