/**
 * Counts the calls of one database whose failure nothing handled, so that a ticket, a message or a
 * close behind them fails too. Node.js reports such a rejection only after the microtasks.
 */

import { setImmediate } from "node:timers";
import { clearCallbackOrigin } from "./callback-origin.js";
import { PagegateError } from "./errors.js";
import { addRejectionObserver, removeRejectionObserver } from "./unhandled-rejections.js";

export class UnhandledCalls {
  /** The index of the next call. */
  nextCallIndex = 0;
  count = 0;
  /** The value of `count` when a ticket or a close last failed for it. */
  reportedCount = 0;
  #lastError: unknown;
  #deferredActionCount = 0;
  /** The calls that have failed, and are not yet known to be handled or unhandled, by index. */
  readonly #undecidedCalls = new Map<number, () => boolean>();
  /** Has `count` elements. */
  readonly #unhandledCallIndexes: number[] = [];

  /** Whether a call has been rejected, and Node.js may yet report that as unhandled. */
  get isUndecided(): boolean {
    return this.#deferredActionCount > 0;
  }

  /** `isDelivered` tells whether a subscriber has been given the call's own error. */
  recordFailure(callIndex: number, isDelivered = () => false): void {
    this.#undecidedCalls.set(callIndex, isDelivered);
  }

  /**
   * Returns whether a call before `endCallIndex` has failed and is not known to be handled. The
   * first `initialCount` unhandled calls are ignored, because a ticket has reported them. With
   * `acceptsDelivery`, a delivered error counts as handled until Node.js reports otherwise.
   */
  hasUnobservedFailure(
    initialCount: number,
    endCallIndex: number,
    acceptsDelivery: boolean,
  ): boolean {
    for (const [index, isDelivered] of this.#undecidedCalls)
      if (index < endCallIndex && !(acceptsDelivery && isDelivered())) return true;
    return this.#unhandledCallIndexes.slice(initialCount).some((index) => index < endCallIndex);
  }

  /** `isSubscribed` covers `--unhandled-rejections=warn`, under which no listener is called. */
  observeRejection(callIndex: number, error: unknown, isSubscribed: () => boolean): void {
    this.recordFailure(callIndex, isSubscribed);
    let isUnhandled = false;
    const observer = {
      hasDeliveredError: (reason: unknown) => reason === error,
      handleUnhandledRejection: () => (isUnhandled = true),
    };
    addRejectionObserver(observer);
    this.#deferAction(() => {
      removeRejectionObserver(observer);
      this.#undecidedCalls.delete(callIndex);
      if (!isUnhandled && isSubscribed()) return;
      this.count = this.#unhandledCallIndexes.push(callIndex);
      this.#lastError = error;
    });
  }

  /** Runs `action` once `count` covers every call rejected so far. Actions keep their order. */
  runWhenDecided(action: () => void): void {
    if (this.isUndecided) this.#deferAction(action);
    else action();
  }

  #deferAction(action: () => void): void {
    this.#deferredActionCount++;
    setImmediate(() => {
      clearCallbackOrigin();
      this.#deferredActionCount--;
      action();
    });
  }

  /** Returns the error of a ticket or a close that began when `reportedCount` was `initialCount`. */
  takeError(initialCount: number): PagegateError | undefined {
    if (this.count === initialCount) return undefined;
    this.reportedCount = this.count;
    const cause = this.#lastError;
    const reason = cause instanceof Error ? `: ${cause.message}` : "";
    const message = `an earlier call was not applied, and nothing handled its error${reason}`;
    return Object.assign(new PagegateError("DISCARDED_CALL", message), { cause });
  }
}
