/** Decides whether a body has handled the error of a statement or a savepoint. */

import { inspect } from "node:util";
import { PagegateError } from "./errors.js";
import type { Scope } from "./scope.js";
import type { TrackedPromise } from "./tracked-promise.js";

const UNHANDLED_HINT =
  " (the body did not handle this error: catch it where the statement is awaited, or read its code)";

/** Only `inspect` reveals the state of a promise without counting as its handler. */
function isPending(promise: Promise<unknown>): boolean {
  const text = inspect(promise, { depth: 0, customInspect: false, colors: false });
  return /^[^{]*\{\s*<pending>/.test(text);
}

export class StatementFailure {
  #isHandled = false;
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
    if (this.isAbandoned) return;
    for (const receiver of this.promise.receivers.splice(0).filter((it) => !isPending(it)))
      receiver.then(
        () => (this.#isHandled = true),
        () => undefined,
      );
  }

  get isHandled(): boolean {
    if (this.#isHandled || this.scope.isRolledBack) return true;
    // The application has seen an error that it threw itself.
    return !(this.error instanceof PagegateError) && this.promise.isSubscribed;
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
