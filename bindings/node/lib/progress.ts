import { EncodedResult } from "./encoded-result.js";
import { StoppedError } from "./errors.js";
import type { NativeDatabase } from "./native.js";
import { UnhandledCalls } from "./unhandled-calls.js";

/** The first sequence of calls that have committed to an attached file, which no loss undoes. */
export const FILE_COMMIT_SEQUENCE = 0;

export interface Waiter {
  sequence: number;
  firstSequence: number | undefined;
  /** It may be an `EncodedResult`. */
  value: unknown;
  resolve: (value: never) => void;
  reject: (error: never) => void;
  next: Waiter | undefined;
}

function resolveWaiter(waiter: Waiter): void {
  waiter.resolve(EncodedResult.decode(waiter.value) as never);
}

/** The event loop's copy of one generation's counters, and the callbacks that wait for them. */
export class Progress {
  committed: number;
  flushed: number;
  stopError: StoppedError | undefined;
  /** Whether a call since the last barrier has committed to an attached file. */
  hasFileCommit = false;
  readonly unhandledCalls = new UnhandledCalls();
  /** A linked list, ordered by sequence and then by arrival. An array takes two more cache misses. */
  #firstWaiter: Waiter | undefined;
  #lastWaiter: Waiter | undefined;

  /** The latest barrier whose calls have ended. */
  #lastBarrier: { endCallIndex: number; firstSequence: number; sequence: number };

  constructor(readonly native: NativeDatabase) {
    const sequence = (this.committed = this.flushed = native.getFlushed());
    this.#lastBarrier = { endCallIndex: 0, firstSequence: sequence + 1, sequence };
  }

  /**
   * Returns the first commit of the calls since the previous barrier, which the outcome of a new one
   * describes. Barriers without a call between them describe the same calls.
   */
  recordBarrier(endCallIndex: number, sequence: number): number {
    const last = this.#lastBarrier;
    let firstSequence = endCallIndex > last.endCallIndex ? last.sequence + 1 : last.firstSequence;
    if (this.hasFileCommit) firstSequence = FILE_COMMIT_SEQUENCE;
    this.hasFileCommit = false;
    this.#lastBarrier = { endCallIndex, firstSequence, sequence };
    return firstSequence;
  }

  /** Returns the error of one call. If it was applied locally, `sequence` is that of its ticket. */
  describeStop(error: StoppedError, sequence: number, isApplied: boolean, firstSequence?: number) {
    const ticketId = this.native.formatTicketId(sequence, isApplied, firstSequence);
    const outcome =
      isApplied || (firstSequence ?? Infinity) <= sequence ? "unknown" : "not-applied";
    return new StoppedError(error.code, error.message, outcome, ticketId);
  }

  /** Calls `resolve(value)` or `reject`, at once if the result is known. Neither may throw. */
  addWaiter<T>(
    sequence: number,
    value: T,
    resolve: (value: T) => void,
    reject: (error: StoppedError) => void,
    firstSequence?: number,
  ): void {
    this.queueWaiter({ sequence, firstSequence, value, resolve, reject, next: undefined });
  }

  /** As `addWaiter`. */
  queueWaiter(waiter: Waiter): void {
    // A waiter that `advance` is resolving can add another, which must not overtake the rest.
    if (this.#firstWaiter && this.#firstWaiter.sequence <= this.flushed) this.#insertWaiter(waiter);
    else if (waiter.sequence <= this.flushed) resolveWaiter(waiter);
    else if (this.stopError) this.#rejectWaiter(waiter, this.stopError);
    else this.#insertWaiter(waiter);
  }

  #rejectWaiter(waiter: Waiter, error: StoppedError): void {
    waiter.reject(this.describeStop(error, waiter.sequence, true, waiter.firstSequence) as never);
  }

  #insertWaiter(waiter: Waiter): void {
    let previous = this.#lastWaiter;
    if (previous && previous.sequence > waiter.sequence) {
      previous = undefined;
      waiter.next = this.#firstWaiter;
      while (waiter.next && waiter.next.sequence <= waiter.sequence) {
        previous = waiter.next;
        waiter.next = previous.next;
      }
    }
    if (previous) previous.next = waiter;
    else this.#firstWaiter = waiter;
    if (!waiter.next) this.#lastWaiter = waiter;
  }

  /** Removes the first waiter, if its sequence is at most `maxSequence`. */
  #takeWaiter(maxSequence: number): Waiter | undefined {
    const waiter = this.#firstWaiter;
    if (!waiter || waiter.sequence > maxSequence) return undefined;
    this.#firstWaiter = waiter.next;
    if (!waiter.next) this.#lastWaiter = undefined;
    // A promoted waiter would otherwise keep its successors alive until a full collection.
    waiter.next = undefined;
    return waiter;
  }

  waitFor<T>(sequence: number, firstSequence: number | undefined, value: T): Promise<T> {
    return new Promise((resolve, reject) => {
      this.addWaiter(sequence, value, resolve, reject, firstSequence);
    });
  }

  advance(flushed: number): void {
    this.flushed = flushed;
    for (let waiter; (waiter = this.#takeWaiter(flushed));) resolveWaiter(waiter);
  }

  stop(error: StoppedError): void {
    this.stopError = error;
    for (let waiter; (waiter = this.#takeWaiter(Infinity));) this.#rejectWaiter(waiter, error);
  }
}
