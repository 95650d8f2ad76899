/**
 * Releases the messages and callbacks of one generation, in the order of its calls.
 *
 * An output of a transaction has the position of its call, and arrives here once that is durable. A
 * *barrier* follows the calls made before it. It waits until every call of its run is resolved, and
 * fails if one of those has stopped the generation.
 *
 * Invariant: a gate skips no message. Before the first barrier fails, every gate is closed.
 */

import { RetryableError, type StoppedError } from "./errors.js";
import { Queue } from "./queue.js";

/** The callbacks and flushes that may wait. Each gate has its own bounds. */
const MAX_CALLBACK_COUNT = 1 << 16;

/** No method may throw. */
export interface Output {
  /** Counts it against its bound, when its transaction commits. */
  reserve?(): void;
  release(): void;
  fail?(error: StoppedError): void;
}

export interface StopListener {
  readonly allowsSleep: boolean;
  handleStop(error: StoppedError): void;
}

/** The barriers of one run share it. */
interface Coverage {
  /** The index of the first call that is not covered. It is infinite until the run ends. */
  endIndex: number;
}

interface Barrier {
  readonly output: Output;
  /** The index of the first call that was made after it. */
  readonly position: number;
  readonly coverage: Coverage;
}

export class OutputQueue {
  readonly gates = new Set<StopListener>();
  /** Set once the gates have been closed. */
  error: StoppedError | undefined;
  readonly #barriers = new Queue<Barrier>();
  readonly #durableCalls = new Queue<{ index: number; outputs: readonly Output[] }>();
  #openCoverage: Coverage | undefined;
  /** The earliest call that stops the generation. */
  #failure: { index: number; error: StoppedError } | undefined;
  #callbackCount = 0;

  get isEmpty(): boolean {
    return this.#barriers.length === 0 && this.#durableCalls.length === 0;
  }

  /** Whether a gate keeps an acquired database from closing. */
  get isKeptAwake(): boolean {
    for (const gate of this.gates) if (!gate.allowsSleep) return true;
    return false;
  }

  get hasOpenBarrier(): boolean {
    return this.#openCoverage !== undefined;
  }

  /** Returns the output that calls `callback`, or throws if too many are waiting. */
  createCallback(callback: () => void, fail?: (error: StoppedError) => void): Output {
    if (this.#callbackCount >= MAX_CALLBACK_COUNT) {
      const message = `the database has ${MAX_CALLBACK_COUNT} waiting callbacks, the limit`;
      throw new RetryableError("REFUSED", message);
    }
    const release = () => {
      this.#callbackCount--;
      try {
        callback();
      } catch (error) {
        // As for a timer, it is an uncaught exception, and later callbacks still run.
        process.nextTick(() => {
          throw error;
        });
      }
    };
    return { reserve: () => this.#callbackCount++, release, fail };
  }

  addBarrier(output: Output, position: number): void {
    const coverage = (this.#openCoverage ??= { endIndex: Infinity });
    this.#barriers.push({ output, position, coverage });
  }

  /** Ends the coverage of the barriers of this run. */
  sealBarriers(endIndex: number): void {
    if (this.#openCoverage) this.#openCoverage.endIndex = endIndex;
    this.#openCoverage = undefined;
  }

  addDurableCall(index: number, outputs: readonly Output[]): void {
    this.#durableCalls.push({ index, outputs });
  }

  /** Makes every barrier that covers call `index` fail with `error`. */
  recordFailure(index: number, error: StoppedError): void {
    if (index < (this.#failure?.index ?? Infinity)) this.#failure = { index, error };
  }

  /** Returns the error of a barrier that covers the calls below `endIndex`, if it fails. */
  findFailure(endIndex: number): StoppedError | undefined {
    return this.#failure && this.#failure.index < endIndex ? this.#failure.error : undefined;
  }

  /** The calls below `resolvedCount` are durable or have failed, and their failures are recorded. */
  releaseOutputs(resolvedCount: number): void {
    for (;;) {
      const [barrier, call] = [this.#barriers.first, this.#durableCalls.first];
      if (call && call.index < (barrier?.position ?? Infinity)) {
        this.#durableCalls.shift();
        for (const output of call.outputs) output.release();
        continue;
      }
      if (!barrier || (!this.error && barrier.coverage.endIndex > resolvedCount)) return;
      this.#barriers.shift();
      const error = this.findFailure(barrier.coverage.endIndex);
      if (error) this.closeGates(error);
      if (this.error) barrier.output.fail?.(this.error);
      else barrier.output.release();
    }
  }

  /** From now on every barrier fails. The callbacks of durable transactions still run. */
  closeGates(error: StoppedError): void {
    if (this.error) return;
    this.error = error;
    for (const gate of this.gates) gate.handleStop(error);
  }
}
