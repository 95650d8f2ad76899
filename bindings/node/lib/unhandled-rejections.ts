/**
 * Tells a body that one of its promises was rejected with no handler, as when a statement fails in
 * an async function that the body did not await. It does not change what Node.js does about that.
 */

import { getPromiseScope } from "./scope.js";

export interface RejectionObserver {
  hasDeliveredError(isReason: (error: unknown) => boolean): boolean;
  handleUnhandledRejection(error: unknown, isReason: (error: unknown) => boolean): void;
}

const observers = new Set<RejectionObserver>();
/** The observer of each promise that a call returned. Its rejection concerns no other observer. */
const promiseObservers = new WeakMap<object, RejectionObserver>();

function hasStack(value: unknown): boolean {
  return typeof value === "object" && value !== null && Object.hasOwn(value, "stack");
}

function handleRejection(error: unknown, promise: unknown): void {
  // Node.js raises an error of its own in place of a reason without a stack, such as a string.
  const isReplaced =
    promise === "unhandledRejection" &&
    (error as NodeJS.ErrnoException).code === "ERR_UNHANDLED_REJECTION";
  const isReason = (value: unknown) => value === error || (isReplaced && !hasStack(value));
  // Several calls can fail with one reason, such as a string or that of an `AbortSignal`.
  const callObserver = promise instanceof Promise ? promiseObservers.get(promise) : undefined;
  if (callObserver && observers.has(callObserver)) {
    callObserver.handleUnhandledRejection(error, isReason);
    return;
  }
  const owner: unknown = promise instanceof Promise && getPromiseScope(promise)?.owner;
  for (const observer of observers)
    if (observer === owner || observer.hasDeliveredError(isReason))
      observer.handleUnhandledRejection(error, isReason);
}

export function addRejectionObserver(
  observer: RejectionObserver,
  promises: (object | undefined)[] = [],
): void {
  for (const promise of promises) if (promise) promiseObservers.set(promise, observer);
  if (observers.size === 0) {
    process.on("uncaughtExceptionMonitor", handleRejection);
    // A first listener would keep Node.js from raising the rejection as an uncaught exception.
    if (process.listenerCount("unhandledRejection") > 0)
      process.on("unhandledRejection", handleRejection);
  }
  observers.add(observer);
}

export function removeRejectionObserver(observer: RejectionObserver): void {
  if (!observers.delete(observer) || observers.size > 0) return;
  process.off("uncaughtExceptionMonitor", handleRejection);
  process.off("unhandledRejection", handleRejection);
}
