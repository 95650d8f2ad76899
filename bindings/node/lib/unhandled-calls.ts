/**
 * Counts the calls of one database whose failure nothing handled, so that a ticket, a message or a
 * close behind them fails too. Node.js reports such a rejection only after the microtasks.
 */

import { setImmediate } from "node:timers";
import type { CallSubscribers } from "./call-subscribers.js";
import { PagegateError } from "./errors.js";
import { Queue } from "./queue.js";
import { clearCallbackOrigin } from "./scope.js";
import {
  addRejectionObserver,
  observeLateRejection,
  removeRejectionObserver,
} from "./unhandled-rejections.js";

export class UnhandledCalls {
  /** The index of the next call. */
  nextCallIndex = 0;
  /** How many of the first unhandled calls have failed a ticket or a close. */
  reportedCount = 0;
  #lastError: unknown;
  /** Each runs in a later turn of the event loop, once it is due and the earlier ones have run. */
  readonly #deferredActions = new Queue<{ action: () => void; isDue: boolean }>();
  /** The calls that have failed, and are not yet known to be handled or unhandled, by index. */
  readonly #undecidedCalls = new Map<number, () => boolean>();
  /** In ascending order. */
  readonly #unhandledCallIndexes: number[] = [];
  /** Those of them whose error no combinator has discarded. */
  readonly #gateClosingIndexes: number[] = [];

  /** Whether a call has been rejected, and Node.js may yet report that as unhandled. */
  get isUndecided(): boolean {
    return this.#deferredActions.length > 0;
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

  /**
   * As `hasUnhandledCall`, without the errors that a combinator has discarded. Its caller sees a
   * failure or a timeout, and must be able to send that.
   */
  hasGateClosingCall(initialCount: number, endCallIndex: number): boolean {
    const firstIndex = this.#unhandledCallIndexes[initialCount];
    if (firstIndex === undefined) return false;
    return (this.#gateClosingIndexes.findLast((index) => index < endCallIndex) ?? -1) >= firstIndex;
  }

  #countCallsBefore(endCallIndex: number): number {
    return this.#unhandledCallIndexes.findLastIndex((index) => index < endCallIndex) + 1;
  }

  /**
   * Calls `reject`, now or with `isDelayed` in the next turn, and observes the promises that it returns.
   * `getSubscribers` covers a rejection that Node.js reports to no listener of this package.
   */
  observeRejection(
    callIndex: number,
    error: unknown,
    reject: () => (object | undefined)[],
    getSubscribers: () => CallSubscribers | undefined,
    isDelayed: boolean,
  ): void {
    let isUnhandled = false;
    const isSubscribed = () => getSubscribers() !== undefined;
    const observer = {
      hasDeliveredError: (isReason: (error: unknown) => boolean) => isReason(error),
      handleUnhandledRejection: () => (isUnhandled = true),
    };
    const decide = () => {
      removeRejectionObserver(observer);
      this.#undecidedCalls.delete(callIndex);
      const recordUnhandled = () => this.#recordUnhandledCall(callIndex, error);
      if (isUnhandled || !isSubscribed()) recordUnhandled();
      else if (getSubscribers()?.isErrorDiscarded)
        this.#recordUnhandledCall(callIndex, error, false);
      else observeLateRejection(error, recordUnhandled);
    };
    const entry = { action: decide, isDue: false };
    const deliver = () => {
      this.#scheduleAction(entry);
      this.recordFailure(callIndex, isSubscribed);
      addRejectionObserver(observer, reject());
    };
    if (isDelayed) setImmediate(deliver);
    else deliver();
    if (isDelayed) this.recordFailure(callIndex);
    this.#deferredActions.push(entry);
  }

  /** A call that is older than one which has been reported takes the next position after that. */
  #recordUnhandledCall(callIndex: number, error: unknown, closesGates = true): void {
    const indexes = this.#unhandledCallIndexes;
    const minIndex = indexes[this.reportedCount - 1] ?? 0;
    const index = Math.max(callIndex, minIndex);
    indexes.splice(this.#countCallsBefore(index + 1), 0, index);
    const closing = this.#gateClosingIndexes;
    if (closesGates) closing.splice(closing.findLastIndex((other) => other <= index) + 1, 0, index);
    this.#lastError = error;
  }

  /** Runs `action` once every call rejected so far is known to be handled or not, in order. */
  runWhenDecided(action: () => void): void {
    if (!this.isUndecided) {
      action();
      return;
    }
    const entry = { action, isDue: false };
    this.#scheduleAction(entry);
    this.#deferredActions.push(entry);
  }

  #scheduleAction(entry: { isDue: boolean }): void {
    setImmediate(() => {
      clearCallbackOrigin();
      entry.isDue = true;
      while (this.#deferredActions.first?.isDue) this.#deferredActions.shift()?.action();
    });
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
