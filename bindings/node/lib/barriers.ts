/**
 * Ends the runs of one generation: it calls the `beforeFlush` hooks, fixes which calls the run's
 * barriers cover, and decides which failures stop the generation.
 *
 * Invariant: a barrier is released only once each failure that it covers has been *decided*: the
 * call was observed in its run, or it fails that barrier.
 */

import { callSynchronously } from "./arguments.js";
import type { Call } from "./call.js";
import type { StopCode, StoppedError } from "./errors.js";
import { type Output, OutputQueue } from "./outputs.js";
import { addRunListener, isCurrentRun, isInsideSection, resolvedPromise } from "./scheduler.js";

/** A call that was not applied. */
export interface Failure {
  readonly call: Call<unknown>;
  readonly index: number;
  readonly isRequired: boolean;
  readonly error: unknown;
  /** Set if the end of the generation alone would have kept it from being applied. */
  readonly stop: StoppedError | undefined;
}

export interface BarrierOwner {
  /** The number of calls so far, which is the index of the next. */
  readonly callCount: number;
  /** The number of calls, from the first, that are durable or have failed. */
  readonly resolvedCount: number;
  /** Why there can be no further call. */
  readonly endError: StoppedError | undefined;
  takeCallIndex(): number;
  /** Stops the generation after the admitted calls, and returns the error of that stop. */
  requestStop(code: StopCode, reason: string, cause: unknown): StoppedError;
  handleDiscardedCall(call: Call<unknown>): void;
}

/** The databases whose hooks are on the stack. */
const hookOwners: BarrierOwner[] = [];

export function isCalledByHook(): boolean {
  return hookOwners.length > 0 && !isInsideSection();
}

export class Barriers {
  readonly outputs = new OutputQueue();
  readonly hooks = new Set<() => void>();
  barrierCount = 0;
  /** The failed calls that the current run may still observe. */
  readonly #undecidedFailures: Failure[] = [];
  #isRunListener = false;
  #isReleaseRequested = false;

  constructor(private readonly owner: BarrierOwner) {}

  addBarrier(output: Output): void {
    const error = this.owner.endError;
    if (error) {
      output.fail?.(error);
      return;
    }
    this.#listenToRunEnd();
    this.barrierCount++;
    output.reserve?.();
    this.outputs.addBarrier(output, this.owner.callCount);
  }

  recordFailure(failure: Failure): void {
    const { call, isRequired, stop } = failure;
    // The barriers before a close must pass although an observed call follows it.
    if (isRequired || (stop && stop.code !== "STOPPED_CLOSED"))
      this.#failBarriers(failure, "STOPPED_REQUIRED_CALL", "a required call failed");
    if (!call.isObserved) this.#decideFailure(failure);
  }

  #decideFailure(failure: Failure): void {
    const { call } = failure;
    if (isCurrentRun(call.runIndex)) {
      this.#listenToRunEnd();
      this.#undecidedFailures.push(failure);
    } else if (!call.isObserved) {
      const reason =
        "a call failed, and nothing had asked for its result; await it or catch its error";
      this.#failBarriers(failure, "STOPPED_DISCARDED_CALL", reason);
      this.owner.handleDiscardedCall(call);
    }
  }

  /** Also stops the generation with `code`, unless it is ending already. */
  #failBarriers({ index, error, stop }: Failure, code: StopCode, reason: string): void {
    this.outputs.recordFailure(index, stop ?? this.owner.requestStop(code, reason, error));
  }

  /** Once `closing` has resolved, rejects if a call made so far would fail a barrier. */
  async checkCalls(closing: Promise<void>): Promise<void> {
    const { callCount } = this.owner;
    const runEnd = new Promise<void>((handleRunEnd) => addRunListener({ handleRunEnd }));
    await Promise.all([closing, runEnd]);
    const error = this.outputs.findFailure(callCount);
    if (error) throw error;
  }

  #listenToRunEnd(): void {
    if (this.#isRunListener) return;
    addRunListener(this);
    this.#isRunListener = true;
  }

  runHooks(): void {
    const { owner } = this;
    if (this.hooks.size === 0 || hookOwners.includes(owner)) return;
    hookOwners.push(owner);
    try {
      for (const hook of [...this.hooks])
        callSynchronously("a beforeFlush hook", hook, "make its calls without awaiting them");
    } catch (error) {
      // It counts as a required call that has failed.
      const stop = owner.requestStop("STOPPED_REQUIRED_CALL", "a beforeFlush hook threw", error);
      this.outputs.recordFailure(owner.takeCallIndex(), stop);
    }
    hookOwners.pop();
  }

  handleRunEnd(): void {
    if (this.outputs.hasOpenBarrier && !this.owner.endError) this.runHooks();
    this.outputs.sealBarriers(this.owner.callCount);
    this.#isRunListener = false;
    // A hook's calls belong to the next run, so their failures stay undecided.
    for (const failure of this.#undecidedFailures.splice(0)) this.#decideFailure(failure);
    this.requestRelease();
  }

  /**
   * No output is released on the stack of a call. Nor is one while a run ends, because a barrier of
   * its callback would join that run, and miss the calls of the callback's microtasks.
   */
  requestRelease(): void {
    if (this.#isReleaseRequested || this.outputs.isEmpty) return;
    void resolvedPromise.then(() => this.#releaseOutputs());
    this.#isReleaseRequested = true;
  }

  #releaseOutputs(): void {
    this.#isReleaseRequested = false;
    let { resolvedCount } = this.owner;
    for (const { index } of this.#undecidedFailures) resolvedCount = Math.min(resolvedCount, index);
    this.outputs.releaseOutputs(resolvedCount);
  }

  /** Releases what is durable, closes the gates and fails the other barriers. */
  handleStop(error: StoppedError): void {
    this.#releaseOutputs();
    this.outputs.closeGates(error);
    this.#releaseOutputs();
  }
}
