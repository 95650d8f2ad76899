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
  /** How many of the first unhandled calls have failed a ticket or a close. */
  reportedCount = 0;
  #lastError: unknown;
  #deferredActionCount = 0;
  /** The calls that have failed, and are not yet known to be handled or unhandled, by index. */
  readonly #undecidedCalls = new Map<number, () => boolean>();
  /** In ascending order. */
  readonly #unhandledCallIndexes: number[] = [];

  get count(): number {
    return this.#unhandledCallIndexes.length;
  }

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
    return this.hasUnhandledCall(initialCount, endCallIndex);
  }

  /** Returns whether an unhandled call, beyond the first `initialCount`, precedes `endCallIndex`. */
  hasUnhandledCall(initialCount: number, endCallIndex: number): boolean {
    return (this.#unhandledCallIndexes[initialCount] ?? Infinity) < endCallIndex;
  }

  #countCallsBefore(endCallIndex: number): number {
    return this.#unhandledCallIndexes.findLastIndex((index) => index < endCallIndex) + 1;
  }

  /** `isSubscribed` covers `--unhandled-rejections=warn`, under which no listener is called. */
  observeRejection(
    callIndex: number,
    error: unknown,
    promises: (object | undefined)[],
    isSubscribed: () => boolean,
  ): void {
    this.recordFailure(callIndex, isSubscribed);
    let isUnhandled = false;
    const observer = {
      hasDeliveredError: (isReason: (error: unknown) => boolean) => isReason(error),
      handleUnhandledRejection: () => (isUnhandled = true),
    };
    addRejectionObserver(observer, promises);
    this.#deferAction(() => {
      removeRejectionObserver(observer);
      this.#undecidedCalls.delete(callIndex);
      if (!isUnhandled && isSubscribed()) return;
      this.#unhandledCallIndexes.splice(this.#countCallsBefore(callIndex), 0, callIndex);
      this.#lastError = error;
    });
  }

  /** Runs `action` once `count` covers every call rejected so far. Actions keep their order. */
  runWhenDecided(action: () => void): void {
    if (this.isUndecided) this.#deferAction(action);
    else action();
  }

  #deferAction(action: () => void): void {
    setImmediate(() => {
      clearCallbackOrigin();
      this.#deferredActionCount--;
      action();
    });
    this.#deferredActionCount++;
  }

  /** Returns the error of a ticket or a close that began when `reportedCount` was `initialCount`. */
  takeError(initialCount: number, endCallIndex: number): PagegateError | undefined {
    if (!this.hasUnhandledCall(initialCount, endCallIndex)) return undefined;
    this.reportedCount = Math.max(this.reportedCount, this.#countCallsBefore(endCallIndex));
    const cause = this.#lastError;
    const reason = cause instanceof Error ? `: ${cause.message}` : "";
    const message = `an earlier call was not applied, and nothing handled its error${reason}`;
    return Object.assign(new PagegateError("DISCARDED_CALL", message), { cause });
  }
}
