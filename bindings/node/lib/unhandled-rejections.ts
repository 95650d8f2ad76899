/**
 * Tells a body that one of its promises was rejected with no handler, as when a statement fails in
 * an async function that the body did not await. It does not change what Node.js does about that.
 */

import { executionAsyncResource } from "node:async_hooks";
import { inspect } from "node:util";

export interface RejectionObserver {
  hasDeliveredError(isReason: (error: unknown) => boolean): boolean;
  hasCreatedPromise?(promise: object): boolean;
  handleUnhandledRejection(error: unknown, isReason: (error: unknown) => boolean): void;
}

const observers = new Set<RejectionObserver>();
/** The observer of each promise that a call returned. Its rejection concerns no other observer. */
const promiseObservers = new WeakMap<object, RejectionObserver>();

/** The last call that failed with each error, if that seemed handled in its own turn. */
const lateObservers = new WeakMap<object, () => void>();
let isListening = false;

/** Marks the listeners of all instances of this package, which are not the application's. */
const IS_OBSERVER = Symbol.for("pagegate.isObserver");

const NODE_OPTIONS = [process.env.NODE_OPTIONS, ...process.execArgv].join(" ");
const MODE =
  [...NODE_OPTIONS.matchAll(/--unhandled[-_]rejections[=\s"]+([\w-]+)/g)].at(-1)?.[1] ?? "throw";

function isObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}

function hasStack(value: unknown): boolean {
  return isObject(value) && Object.hasOwn(value, "stack");
}

/** `source` is the promise, or the origin of an uncaught exception. */
function handleRejection(error: unknown, source: unknown): void {
  // Node.js raises an error of its own in place of a reason without a stack, such as a string.
  const isReplaced =
    source === "unhandledRejection" &&
    (error as NodeJS.ErrnoException).code === "ERR_UNHANDLED_REJECTION";
  const isReason = (value: unknown) => value === error || (isReplaced && !hasStack(value));
  // While hooks are enabled, Node.js raises the exception in the context of the promise.
  const promise = isObject(source) ? source : executionAsyncResource();
  // Several calls can fail with one reason, such as a string or that of an `AbortSignal`.
  const callObserver = promiseObservers.get(promise);
  if (callObserver && observers.has(callObserver)) {
    callObserver.handleUnhandledRejection(error, isReason);
    return;
  }
  const isRejection = source !== "uncaughtException";
  const concerned = [...observers].filter(
    (it) => it.hasDeliveredError(isReason) || (isRejection && it.hasCreatedPromise?.(promise)),
  );
  for (const observer of concerned) observer.handleUnhandledRejection(error, isReason);
  if (!isObject(error)) return;
  if (concerned.length === 0) lateObservers.get(error)?.();
  lateObservers.delete(error);
}

function hasApplicationListener(): boolean {
  return process.listeners("unhandledRejection").some((listener) => !(IS_OBSERVER in listener));
}

const rejectionListener = Object.assign(
  (error: unknown, promise: unknown) => {
    handleRejection(error, promise);
    if (MODE !== "warn-with-error-code" || hasApplicationListener()) return;
    // Node.js does this only if the event has no listener.
    process.emitWarning(inspect(error), "UnhandledPromiseRejectionWarning");
    process.exitCode = 1;
  },
  { [IS_OBSERVER]: true },
);

/** A sole listener would keep Node.js from raising the rejection as an uncaught exception. */
function updateListener(hasOtherListener: boolean): void {
  const isNeeded = hasOtherListener || (MODE !== "throw" && MODE !== "strict");
  if (!isNeeded) process.off("unhandledRejection", rejectionListener);
  else if (!process.listeners("unhandledRejection").includes(rejectionListener))
    process.on("unhandledRejection", rejectionListener);
}

function startListening(): void {
  const isRelevant = (eventName: unknown, listener: object) =>
    eventName === "unhandledRejection" && !(IS_OBSERVER in listener);
  process.on("uncaughtExceptionMonitor", handleRejection);
  (process as NodeJS.EventEmitter)
    .on("newListener", (eventName, listener: object) => {
      if (isRelevant(eventName, listener)) updateListener(true);
    })
    .on("removeListener", (eventName, listener: object) => {
      if (isRelevant(eventName, listener)) updateListener(hasApplicationListener());
    });
  isListening = true;
}

export function addRejectionObserver(
  observer: RejectionObserver,
  promises: (object | undefined)[] = [],
): void {
  for (const promise of promises) if (promise) promiseObservers.set(promise, observer);
  if (!isListening) startListening();
  if (observers.size === 0) updateListener(hasApplicationListener());
  observers.add(observer);
}

export function removeRejectionObserver(observer: RejectionObserver): void {
  observers.delete(observer);
}

/** Calls `action` if Node.js reports `error` in a later turn, as after a `finally` that awaits. */
export function observeLateRejection(error: unknown, action: () => void): void {
  if (isObject(error)) lateObservers.set(error, action);
}
