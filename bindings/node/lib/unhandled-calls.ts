/**
 * Counts the calls of one database whose failure nothing handled, so that a ticket, a message or a
 * close behind them fails too. Node.js reports such a rejection only after the microtasks.
 */

import { setImmediate } from "node:timers";
import { clearCallbackOrigin } from "./callback-origin.js";
import { PagegateError } from "./errors.js";
import { addRejectionObserver, removeRejectionObserver } from "./unhandled-rejections.js";

export class UnhandledCalls {
  count = 0;
  /** The value of `count` when a ticket or a close last failed for it. */
  reportedCount = 0;
  #lastError: unknown;
  #deferredActionCount = 0;

  /** Whether a call has been rejected, and Node.js may yet report that as unhandled. */
  get isUndecided(): boolean {
    return this.#deferredActionCount > 0;
  }

  /** `isSubscribed` covers `--unhandled-rejections=warn`, under which no listener is called. */
  observeRejection(error: unknown, isSubscribed: () => boolean): void {
    let isUnhandled = false;
    const observer = {
      hasDeliveredError: (reason: unknown) => reason === error,
      handleUnhandledRejection: () => (isUnhandled = true),
    };
    addRejectionObserver(observer);
    this.#deferAction(() => {
      removeRejectionObserver(observer);
      if (!isUnhandled && isSubscribed()) return;
      this.count++;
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
