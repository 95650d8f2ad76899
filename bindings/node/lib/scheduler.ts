/**
 * Starts asynchronous bodies one at a time, so that thousands of databases share one connection.
 *
 * It works in rounds, each of which runs once the microtask queue is empty. A statement on the
 * event loop resolves in a microtask, so by then the previous body has either finished or awaits
 * something else. Either way the next one may start. A round takes no turn of the event loop.
 */

import { Queue } from "./queue.js";
import { isBodyOnStack } from "./scope.js";

export interface RoundListener {
  /** Must not throw. */
  handleRound(): void;
}

/** Captured now, because a test's fake timers may replace them. */
const nextTick = process.nextTick.bind(process);
const resolvedPromise = Promise.resolve();

/** The bodies that have made progress since the previous round. */
const changedBodies = new Queue<RoundListener>();
/** The databases whose next call can start. */
const readySessions = new Queue<RoundListener>();
let isRoundRequested = false;
let hasStartedBody = false;

/** A tick that a microtask requests runs after all microtasks; one that a tick requests does not. */
function requestTick(): void {
  nextTick(runRound);
}

export function requestRound(): void {
  if (isRoundRequested) return;
  isRoundRequested = true;
  void resolvedPromise.then(requestTick);
}

function runRound(): void {
  isRoundRequested = hasStartedBody = false;
  isBodyOnStack();
  for (let count = changedBodies.length; count > 0; count--) changedBodies.shift()?.handleRound();
  while (readySessions.length > 0 && canStartBody(false)) readySessions.shift()?.handleRound();
}

export function canStartBody(isSynchronous: boolean): boolean {
  return !isBodyOnStack() && (isSynchronous || !hasStartedBody);
}

/** The round also notices if V8 terminates the body. */
export function recordBodyStart(isSynchronous: boolean): void {
  hasStartedBody ||= !isSynchronous;
  requestRound();
}

export function addChangedBody(body: RoundListener): void {
  changedBodies.push(body);
  requestRound();
}

export function addReadySession(session: RoundListener): void {
  readySessions.push(session);
  requestRound();
}
