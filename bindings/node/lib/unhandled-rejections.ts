/**
 * Tells a body that one of its promises was rejected with no handler, as when a statement fails in
 * an async function that the body did not await. It does not change what Node.js does about that.
 */

import { getPromiseScope } from "./scope.js";

export interface RejectionObserver {
  hasDeliveredError(error: unknown): boolean;
  handleUnhandledRejection(error: unknown): void;
}

const observers = new Set<RejectionObserver>();

function handleRejection(error: unknown, promise: unknown): void {
  const owner: unknown = promise instanceof Promise && getPromiseScope(promise)?.owner;
  for (const observer of observers)
    if (observer === owner || observer.hasDeliveredError(error))
      observer.handleUnhandledRejection(error);
}

export function addRejectionObserver(observer: RejectionObserver): void {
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
