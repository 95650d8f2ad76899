/**
 * The promise of a statement that may fail. It records which application code would receive its
 * rejection. A subscription alone proves nothing, because `Promise.race` subscribes to its losers.
 */

import { observeNextAwait } from "./scope.js";

/** The resolving functions of promises and of combinators are native and anonymous. */
function isApplicationFunction(value: unknown): boolean {
  if (typeof value !== "function") return false;
  return value.name !== "" || !Function.prototype.toString.call(value).includes("[native code]");
}

export class TrackedPromise extends Promise<unknown> {
  isSubscribed = false;
  /**
   * The promise of each async function that awaits this one or one derived from it, and the result
   * of each rejection handler. If this one is rejected and a receiver is fulfilled, that has caught it.
   */
  receivers: Promise<unknown>[] = [];
  resolve!: (value: unknown) => void;
  #reject!: (error: unknown) => void;

  static {
    // ECMAScript's `await` reads `constructor` and then creates a promise, whose parent in V8's
    // hooks is that of the async function. The promise of `Promise.resolve` has no parent.
    void Object.defineProperty(this.prototype, "constructor", {
      get(this: TrackedPromise) {
        observeNextAwait(this);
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
    this.isSubscribed = true;
    const derived = super.then(onFulfilled, onRejected);
    if (!onRejected) void Object.assign(derived, { receivers: this.receivers });
    else if (isApplicationFunction(onRejected)) this.receivers.push(derived);
    return derived;
  }

  /** Causes no unhandled rejection, because the statement's call reports an ignored error. */
  rejectSilently(error: unknown): void {
    void super.then(undefined, () => undefined);
    // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- a body may throw any value
    this.#reject(error);
  }
}
