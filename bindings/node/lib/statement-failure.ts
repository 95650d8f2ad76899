/** Decides whether a body has handled the error of a statement or a savepoint. */

import { PagegateError } from "./errors.js";
import { getPromiseState, type PromiseGraph } from "./promise-graph.js";
import { getPromiseNode, type Scope } from "./scope.js";
import type { TrackedPromise } from "./tracked-promise.js";

const UNHANDLED_HINT =
  " (the body did not handle this error: catch it where the statement is awaited, or read its code)";

export class StatementFailure {
  #isHandled = false;
  /** Whether a receiver has caught the error and thrown another. */
  #isReplaced = false;
  #removeCodeAccessor: (() => void) | undefined;

  /** `isAbandoned` tells that the body continued with other work while the statement ran. */
  constructor(
    readonly error: unknown,
    private readonly promise: TrackedPromise,
    private readonly scope: Scope,
    private readonly isAbandoned: boolean,
  ) {
    if (error instanceof PagegateError) this.#observeCode(error as PagegateError);
  }

  /** The error of a savepoint may already have the accessor of its statement's failure. */
  #observeCode(error: PagegateError): void {
    const descriptor = Object.getOwnPropertyDescriptor(error, "code");
    if (!descriptor?.configurable) return;
    Object.defineProperty(error, "code", {
      get: (): unknown => {
        this.#isHandled = true;
        return descriptor.get ? descriptor.get.call(error) : descriptor.value;
      },
      set: (value: unknown) => Object.defineProperty(error, "code", { value, writable: true }),
    });
    this.#removeCodeAccessor = () => {
      if (Object.getOwnPropertyDescriptor(error, "code")?.get)
        Reflect.defineProperty(error, "code", descriptor);
    };
  }

  /**
   * Updates `isHandled` within one microtask. It subscribes to the settled receivers, so Node.js must
   * already have reported their unhandled rejections. A subscription to a pending one would hide its own.
   */
  checkReceivers(): void {
    for (const { promise, isCatch } of this.promise.receivers.splice(0)) {
      // A hand-written timeout passes the error to a promise that has settled, and has no consumer.
      if (this.isAbandoned && !isCatch && !getPromiseNode(promise)?.isConsumed) continue;
      if (getPromiseState(promise) === "pending") continue;
      promise.then(
        () => (this.#isHandled = true),
        (error: unknown) => (this.#isReplaced ||= error !== this.error),
      );
    }
  }

  /**
   * An error that the application threw itself may be caught in any function above. It counts as
   * handled if the body's graph, which sees only the body's own promises, has lost no rejection.
   * One that replaces a statement's error must end in a `catch` block, because a `then` handler which
   * only returns looks like that of an expired timeout, and `Promise.allSettled` may be ignored.
   */
  isHandled(graph: PromiseGraph | undefined, isGraphComplete: () => boolean): boolean {
    if (this.#isHandled || this.scope.isRolledBack) return true;
    const isOwnError = !(this.error instanceof PagegateError) && this.promise.isSubscribed;
    if (!isOwnError && (!this.#isReplaced || graph?.hasAbsorbedRejection)) return false;
    return getPromiseNode(this.promise) !== undefined && isGraphComplete();
  }

  /** Returns the error with which the call is rolled back. */
  describeUnhandled(): unknown {
    if (this.error instanceof PagegateError && this.promise.isSubscribed)
      this.error.message += UNHANDLED_HINT;
    return this.error;
  }

  /** The failures of a body must stop in reverse order. */
  stopObserving(): void {
    this.#removeCodeAccessor?.();
  }
}
