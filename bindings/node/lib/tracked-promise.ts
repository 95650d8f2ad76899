/**
 * The promise of a statement that may fail. It records which application code would receive its
 * rejection. A subscription alone proves nothing, because `Promise.race` subscribes to its losers.
 */

import { promiseHooks } from "node:v8";
import { getCurrentPosition, getLastAsyncId, recordSubscription, runInScope } from "./scope.js";

export interface Receiver {
  readonly promise: Promise<unknown>;
  /** `catch` is that of the statement's own promise, and `handler` any other rejection handler. */
  readonly kind: "await" | "catch" | "handler";
}

/** Set from the start of an `await` until that creates its first promise. */
let awaitedPromise: TrackedPromise | undefined;
let isSubscribing = false;

/**
 * If `promise` is being awaited, adds the promise of the async function to its receivers. Only
 * this hook names that promise; `scope.ts` tells why it must not stay installed.
 */
function observeNextAwait(promise: TrackedPromise): void {
  if (!awaitedPromise) {
    const removeHook = promiseHooks.onInit((_, parent: Promise<unknown> | undefined) => {
      removeHook();
      if (parent && parent !== awaitedPromise)
        awaitedPromise?.receivers.push({ promise: parent, kind: "await" });
      awaitedPromise = undefined;
    }) as () => void;
  }
  awaitedPromise = promise;
}

/** The resolving functions of promises and of combinators are native and anonymous. */
export function isApplicationFunction(value: unknown): boolean {
  if (typeof value !== "function") return false;
  return value.name !== "" || !Function.prototype.toString.call(value).includes("[native code]");
}

export class TrackedPromise extends Promise<unknown> {
  isSubscribed = false;
  isDerived = false;
  /**
   * The promise of each async function that awaits this one or one derived from it, and the result
   * of each rejection handler. If this one is rejected and a receiver is fulfilled, that has caught it.
   */
  receivers: Receiver[] = [];
  resolve!: (value: unknown) => void;
  readonly #asyncId = getLastAsyncId();
  readonly #position = getCurrentPosition();
  #reject!: (error: unknown) => void;

  static {
    // ECMAScript's `await` reads `constructor` and then creates a promise, whose parent in V8's
    // hooks is that of the async function. The promise of `Promise.resolve` has no parent.
    void Object.defineProperty(this.prototype, "constructor", {
      get(this: TrackedPromise) {
        if (!isSubscribing) observeNextAwait(this);
        isSubscribing = false;
        return TrackedPromise;
      },
    });
  }

  static create(): TrackedPromise {
    let resolve!: (value: unknown) => void, reject!: (error: unknown) => void;
    const promise = new TrackedPromise((...resolvers) => ([resolve, reject] = resolvers));
    promise.resolve = resolve;
    promise.#reject = reject;
    return promise;
  }

  /** `await`, `catch`, `finally` and `Promise.all` all call this method on a subclass. */
  override then<Value = unknown, Alternative = never>(
    onFulfilled?: ((value: unknown) => Value | PromiseLike<Value>) | null,
    onRejected?: ((error: unknown) => Alternative | PromiseLike<Alternative>) | null,
  ): Promise<Value | Alternative> {
    this.isSubscribed = isSubscribing = true;
    const derived = super.then(onFulfilled, onRejected);
    recordSubscription(derived, this, this.#asyncId, this.#position);
    if (!onRejected) void Object.assign(derived, { receivers: this.receivers, isDerived: true });
    else if (isApplicationFunction(onRejected))
      this.receivers.push({
        promise: derived,
        kind: onFulfilled || this.isDerived ? "handler" : "catch",
      });
    return derived;
  }

  /** Causes no unhandled rejection, because the statement's call reports an ignored error. */
  rejectSilently(error: unknown): void {
    isSubscribing = true;
    void runInScope(undefined, () => super.then(undefined, () => undefined));
    // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- a body may throw any value
    this.#reject(error);
  }
}
