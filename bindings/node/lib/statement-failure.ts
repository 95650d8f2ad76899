/** Decides whether a body has handled the error of a statement or a savepoint. */

import { PagegateError } from "./errors.js";
import { getPromiseState, type PromiseGraph } from "./promise-graph.js";
import { getPromiseNode, type Scope } from "./scope.js";
import type { Receiver, TrackedPromise } from "./tracked-promise.js";

const UNHANDLED_HINT =
  " (the body did not handle this error: catch it where the statement is awaited, or read its code)";

export class StatementFailure {
  #isHandled = false;
  /** Whether a receiver has caught the error and thrown another. */
  #isReplaced = false;
  readonly #fulfilledReceivers: Receiver[] = [];
  #removeCodeAccessor: (() => void) | undefined;

  /** `isAbandoned` tells that the body may have continued with other work while the statement ran. */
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
    for (const receiver of this.promise.receivers.splice(0)) {
      if (getPromiseState(receiver.promise) === "pending") continue;
      receiver.promise.then(
        () => this.#fulfilledReceivers.push(receiver),
        (error: unknown) => (this.#isReplaced ||= error !== this.error),
      );
    }
  }

  /** A hand-written timeout is fulfilled too, after it has passed the error to a promise that has settled. */
  #hasCaught({ promise, kind }: Receiver, graph: PromiseGraph | undefined): boolean {
    const node = getPromiseNode(promise);
    if (kind === "catch" || graph?.leadsToResult(node?.trace)) return true;
    if (kind === "handler") return !this.isAbandoned && !graph?.leadsToLoss(node?.trace);
    return (
      !this.isAbandoned || (node !== undefined && (node.hasSubscriber || node === graph?.root))
    );
  }

  /**
   * An error that the application threw itself may be caught in any function above. It counts as
   * handled if every rejection of the body's own promises has led to the body's result. One that
   * replaces a statement's error must not end in `Promise.allSettled`, as that error itself must not.
   */
  isHandled(graph: PromiseGraph | undefined, isGraphComplete: () => boolean): boolean {
    if (this.#isHandled || this.scope.isRolledBack) return true;
    if (this.#fulfilledReceivers.some((receiver) => this.#hasCaught(receiver, graph))) return true;
    const isOwnError = !(this.error instanceof PagegateError) && this.promise.isSubscribed;
    if (!isOwnError && (!this.#isReplaced || graph?.hasCollectedRejection())) return false;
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
