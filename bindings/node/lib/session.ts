/** Runs the calls of one generation in order, and follows its progress. Not part of the API. */

import { SqliteError, StoppedError, translateError, UsageError } from "./errors.js";
import { addListener, removeListener, updateBusyCount } from "./event-loop.js";
import {
  CALL_BODY_FAILED,
  CALL_WAITING,
  type NativeDatabase,
  type NativeStop,
  resumeCall,
  startCall,
} from "./native.js";
import { Gated, Progress } from "./ticket.js";

interface Call {
  readonly session: Session;
  readonly body: () => unknown;
  readonly isAutocommit: boolean;
  /** What the last run of `body` returned or threw. */
  result: unknown;
  /** The effects of the last run, to be applied if it commits. */
  effects: (() => void)[] | undefined;
}

/** Returns false if it has to wait. It is then called again after each wake-up. */
type QueuedStep = () => boolean;

type CallResult = Gated<unknown> | Promise<never>;

/** The call whose body is running. */
export let activeCall: Call | undefined;

function runActiveBody(): boolean {
  const call = activeCall;
  if (!call) return false;
  call.effects = undefined;
  try {
    call.result = runSynchronousBody(call.body);
    return true;
  } catch (error) {
    call.result = error;
    return false;
  }
}

export function runSynchronousBody<T>(body: () => T): T {
  const value = body();
  if (typeof (value as Partial<PromiseLike<unknown>> | undefined)?.then !== "function")
    return value;
  // The rest of an async body fails at its next statement; the error below reports the cause.
  if (value instanceof Promise) value.catch(() => undefined);
  throw new UsageError("the body returned a promise; it must be synchronous, and was rolled back");
}

/** Throws unless a body of `session` is running. */
export function getActiveCall(session: Session, operation: string): Call {
  if (activeCall?.session === session) return activeCall;
  throw new UsageError(`${operation} must be called inside transaction() of its own database`);
}

export function checkNoActiveCall(operation: string): void {
  if (activeCall) throw new UsageError(`${operation} cannot be called inside a transaction's body`);
}

export class Session extends Progress {
  isBusy = false;
  /** Set when `close()` is called, before its turn in the queue. */
  closingError: Error | undefined;
  /** Each is called once, when the generation stops, and must not throw. */
  readonly stopListeners = new Set<(error: StoppedError) => void>();
  /** The first step is waiting in the addon; the others have not started. It is never empty. */
  #queue: QueuedStep[] | undefined;

  constructor(
    readonly id: number,
    readonly name: string,
    readonly native: NativeDatabase,
  ) {
    super(native.getGeneration(), native.getCommitted());
    addListener(id, this);
  }

  /** Returns the error that a new call would fail with. */
  getStopError(): Error | undefined {
    try {
      if (!this.stopError) this.native.checkRunning();
      return this.stopError;
    } catch (error) {
      return translateError(error);
    }
  }

  startCall(body: () => unknown, isAutocommit: boolean): Promise<Gated<unknown>> {
    if (this.closingError) return Promise.reject(this.closingError);
    const call: Call = { session: this, body, isAutocommit, result: undefined, effects: undefined };
    const isStarted = !this.#queue;
    const result = isStarted ? this.#pollCall(call, false) : undefined;
    return result ? Promise.resolve(result) : this.#enqueueCall(call, isStarted);
  }

  #enqueueCall(call: Call, isStarted: boolean): Promise<Gated<unknown>> {
    return new Promise((resolve) => {
      (this.#queue ??= []).push(() => {
        const result = this.#pollCall(call, isStarted);
        isStarted = true;
        if (result) resolve(result);
        return result !== undefined;
      });
      this.#updateBusy();
    });
  }

  /** Runs `action`, which must not throw, once every earlier call has ended or a stop has failed it. */
  runAfterCalls(action: (isInterrupted: boolean) => void): void {
    if (!this.#queue) {
      action(false);
      return;
    }
    this.#queue.push(() => {
      action(this.getStopError() !== undefined);
      return true;
    });
  }

  /** Returns `undefined` if the call has to wait. */
  #pollCall(call: Call, isStarted: boolean): CallResult | undefined {
    if (this.stopError) return Promise.reject(this.stopError);
    let sequence;
    activeCall = call;
    try {
      sequence = isStarted
        ? resumeCall(this.id, runActiveBody)
        : startCall(this.id, runActiveBody, call.isAutocommit);
    } catch (nativeError) {
      const error = translateError(nativeError);
      this.#updateCommitted(this.native.getCommitted());
      return error instanceof SqliteError ? this.#rejectWhenDurable(error) : Promise.reject(error);
    } finally {
      activeCall = undefined;
    }
    if (sequence === CALL_WAITING) return undefined;
    if (sequence === CALL_BODY_FAILED) {
      // A failed statement in autocommit mode can keep some changes, as with `OR FAIL`.
      this.#updateCommitted(this.native.getCommitted());
      return this.#rejectWhenDurable(call.result);
    }
    this.#updateCommitted(sequence);
    if (call.effects) for (const applyEffect of call.effects) applyEffect();
    return new Gated(this, sequence, call.result);
  }

  /** An error can reveal a commit that is not durable, so it is gated like a value. */
  async #rejectWhenDurable(error: unknown): Promise<never> {
    await this.waitFor(this.committed, undefined);
    throw error;
  }

  #updateCommitted(sequence: number): void {
    this.committed = sequence;
    this.#updateBusy();
  }

  #updateBusy(): void {
    const { committed, flushed, stopError } = this;
    const isBusy = !stopError && (flushed < committed || this.#queue !== undefined);
    if (isBusy === this.isBusy) return;
    this.isBusy = isBusy;
    updateBusyCount(isBusy ? 1 : -1);
  }

  handleFlushed(flushed: number): void {
    this.advance(flushed);
    this.#updateBusy();
  }

  poll(): void {
    if (this.stopError) return;
    const stop = this.native.takeStop();
    if (stop) this.#handleStop(stop);
    else this.#runQueue();
  }

  #runQueue(): void {
    const queue = this.#queue;
    if (queue) {
      // A step stays queued while it runs, so that a call from one of its effects keeps its turn.
      let count = 0;
      while (queue[count]?.()) count++;
      queue.splice(0, count);
      if (queue.length === 0) this.#queue = undefined;
    }
    this.#updateBusy();
  }

  #handleStop(stop: NativeStop): void {
    removeListener(this.id);
    const error = new StoppedError(stop.code, stop.message);
    this.stopError = error;
    this.advance(stop.flushed);
    this.stop(error);
    this.#runQueue();
    for (const listener of this.stopListeners) listener(error);
    this.stopListeners.clear();
  }
}
