/**
 * Runs the calls of one generation in order, and follows its progress. Not part of the API.
 *
 * Invariants:
 * 1. Tasks start in the order of `enqueueTask`. A body or a barrier starts only once every earlier
 *    call has ended. A batch needs only every earlier task to have started and no body to be
 *    running, because the library's queue keeps batches in order.
 * 2. A batch is in `#batches` before the addon receives its index, and its response names that index.
 *    Responses are handled in the order of the indexes. Any other response is the active body's.
 * 3. After a stop, the addon's database is released only once every step that may have committed
 *    has responded, so each call learns whether it was applied.
 * 4. A `vm` timeout or a stack overflow can interrupt a task that starts on its caller's stack. It then
 *    remains in `#startingTask`, and no other starts until `recoverStart` has completed or failed it.
 */

import { checkNativeResult, type PagegateError, RetryableError, StoppedError } from "./errors.js";
import { addListener, removeListener, setBusy } from "./event-loop.js";
import { type NativeDatabase, type NativeStop, POLL, submit } from "./native.js";
import { Progress } from "./progress.js";
import { Queue } from "./queue.js";
import { addReadySession, canStartBody, recordStart, recordStartEnd } from "./scheduler.js";
import type { UnhandledCalls } from "./unhandled-calls.js";
import { sharedWords, WordBuffer } from "./words.js";

/** The bounds of the library's own queues: a database's, and the host's beyond the reserved calls. */
const MAX_QUEUED_CALL_COUNT = 1 << 16;
const RESERVED_CALL_COUNT = 64;
const MAX_EXCESS_CALL_COUNT = 1 << 20;

/** The counters of one host. */
export interface QueuedCalls {
  /** The sum, over its databases, of the calls beyond `RESERVED_CALL_COUNT`. */
  excessCount: number;
  refusalCount: number;
}

export interface Task {
  readonly kind: "synchronous" | "asynchronous" | "batch" | "barrier";
  /** Called if the task cannot start at once. */
  handleQueued?(): void;
  /** Must not throw. A body holds the session until it calls `endBody`. */
  start(): void;
  /** Called if `start` did not return. The task's caller has not received its call. */
  recoverStart?(): void;
}

export interface StepHandler {
  /** Must not throw. `response` is valid until the next request. */
  handleResponse(response: WordBuffer): void;
}

export interface ActiveBody extends StepHandler {
  handleStop(error: StoppedError): void;
}

export class Session extends Progress {
  isBusy = false;
  /** Why new calls are refused although the generation has not stopped yet. */
  closingError: StoppedError | undefined;
  /** Each is called once, when the generation stops, and must not throw. */
  readonly stopListeners = new Set<(error: StoppedError) => void>();
  /** Whether a call that had its turn was lost to a stop, or caused one. */
  hasInterruptedCall = false;
  /** The calls that the stop itself rejected. Only `drain` needs them, since every later ticket fails. */
  stoppedCalls: UnhandledCalls | undefined;
  /** Whether a call was refused for `closingError`. Earlier calls may still be queued. */
  #hasRefusedCall = false;
  readonly #tasks = new Queue<Task>();
  /** The batches that have not responded, by index. */
  readonly #batches = new Map<number, StepHandler>();
  #startingTask: Task | undefined;
  #endedBatchCount = 0;
  /** The responses that overtook that of an earlier batch, by the index of their batch. */
  #earlyResponses: Map<number, WordBuffer> | undefined;
  #queuedBarrierCount = 0;
  /** This database's part of `hostCalls.excessCount`. */
  #excessCount = 0;
  #activeBody: ActiveBody | undefined;
  #isReady = false;
  #isReleased = false;

  constructor(
    readonly id: number,
    readonly name: string,
    native: NativeDatabase,
    readonly durabilityTimeoutMs: number,
    private readonly hostCalls: QueuedCalls,
  ) {
    super(native);
    addListener(this);
  }

  get activeBody(): object | undefined {
    return this.#activeBody;
  }

  get hasCalls(): boolean {
    return this.#tasks.length > this.#queuedBarrierCount || !this.#isIdle;
  }

  get #queuedCallCount(): number {
    return this.#tasks.length - this.#queuedBarrierCount + this.#batches.size;
  }

  get #isIdle(): boolean {
    return this.#batches.size === 0 && !this.#activeBody && !this.#startingTask;
  }

  /** Returns the error that a new call would fail with. It may precede the `stop` event. */
  getStopError(): StoppedError | undefined {
    try {
      if (!this.stopError) checkNativeResult(this.native.checkRunning());
      return this.stopError;
    } catch (error) {
      const { code, message } = error as NativeStop;
      return new StoppedError(code, message);
    }
  }

  /** Returns why a new call cannot be admitted. */
  getRefusal(): PagegateError | undefined {
    const stopError = this.stopError ?? this.closingError;
    if (stopError) {
      this.#hasRefusedCall = true;
      return this.describeStop(stopError, this.committed, false);
    }
    const count = this.#queuedCallCount;
    const isHostFull = this.hostCalls.excessCount >= MAX_EXCESS_CALL_COUNT;
    if (count < (isHostFull ? RESERVED_CALL_COUNT : MAX_QUEUED_CALL_COUNT)) return undefined;
    this.hostCalls.refusalCount++;
    const [owner, limit] = isHostFull
      ? ["host", MAX_EXCESS_CALL_COUNT]
      : ["database", MAX_QUEUED_CALL_COUNT];
    const message = `the ${owner} has ${limit} queued calls, the limit; nothing was applied`;
    return new RetryableError("REFUSED", message);
  }

  /** Stops the generation after the calls made so far, because a required call was refused. */
  stopForRefusal(error: unknown): void {
    this.#hasRefusedCall = true;
    if (this.stopError ?? this.closingError) return;
    const message = `the generation stopped: a required call was refused: ${String(error)}`;
    this.closingError = new StoppedError("STOPPED_REQUIRED_CALL", message);
    this.runAfterCalls(() => {
      this.hasInterruptedCall = true;
      this.native.stopAfterCalls();
    });
  }

  enqueueTask(task: Task): void {
    const isFirst = this.#tasks.length === 0;
    recordStart(this);
    if (isFirst && this.#isTurnOf(task) && this.#isSchedulable(task, false)) {
      this.#startingTask = task;
      task.start();
      this.#startingTask = undefined;
      if (this.#tasks.length > 0) this.#requestRound();
    } else {
      task.handleQueued?.();
      this.#tasks.push(task);
      if (task.kind === "barrier") this.#queuedBarrierCount++;
      if (isFirst && this.#isTurnOf(task)) this.#requestRound();
    }
    this.#updateBusy();
    recordStartEnd(this);
  }

  recoverStart(): void {
    const task = this.#startingTask;
    this.#startingTask = undefined;
    task?.recoverStart?.();
    this.#continueTasks();
  }

  /**
   * Runs `action`, which must not throw, once every earlier call has ended. `isInterrupted` tells
   * whether the stop of the generation kept one of them from being applied.
   */
  runAfterCalls(action: (isInterrupted: boolean) => void): void {
    const followsRefusal = this.#hasRefusedCall;
    const start = () => action(followsRefusal || this.hasInterruptedCall);
    this.enqueueTask({ kind: "barrier", start });
  }

  #isTurnOf({ kind }: Task): boolean {
    return kind === "batch" ? !this.#activeBody && !this.#startingTask : this.#isIdle;
  }

  #isSchedulable({ kind }: Task, isQueued: boolean): boolean {
    if (kind === "batch" || kind === "barrier" || this.stopError) return true;
    return canStartBody(kind === "synchronous", isQueued);
  }

  #requestRound(): void {
    if (this.#isReady) return;
    addReadySession(this, this.id);
    this.#isReady = true;
  }

  handleRound(): void {
    this.#isReady = false;
    this.#startTasks(true);
  }

  /** `isScheduled` tells that the scheduler has just allowed a body to start. */
  #startTasks(isScheduled = false): void {
    for (let task; (task = this.#tasks.first) && this.#isTurnOf(task); isScheduled = false) {
      if (!isScheduled && !this.#isSchedulable(task, true)) {
        this.#requestRound();
        break;
      }
      this.#tasks.shift();
      if (task.kind === "barrier") this.#queuedBarrierCount--;
      task.start();
    }
    this.#updateBusy();
  }

  beginBody(body: ActiveBody): void {
    this.#activeBody = body;
    this.#updateBusy();
  }

  endBody(): void {
    this.#activeBody = undefined;
    if (this.#tasks.length > 0) this.#requestRound();
    this.#updateBusy();
  }

  /**
   * Runs `operation` with the request in `sharedWords`. Returns its response, or `undefined` if
   * that will arrive at the active body instead.
   */
  submitOperation(operation: number): WordBuffer | undefined {
    const result = submit(this.id, operation, sharedWords.memory, sharedWords.index);
    sharedWords.index = 0;
    if (typeof result !== "boolean") return new WordBuffer(checkNativeResult(result));
    return result ? sharedWords : undefined;
  }

  get #nextBatchIndex(): number {
    return this.#endedBatchCount + this.#batches.size;
  }

  /** As `submitOperation`, for a batch. Its response always arrives at `batch`. */
  submitBatch(operation: number, batch: StepHandler): void {
    const index = this.#nextBatchIndex;
    sharedWords.writeNumber(index);
    this.#batches.set(index, batch);
    const refusal = this.submitOperation(operation);
    if (!refusal) return;
    this.#batches.delete(index);
    batch.handleResponse(refusal);
  }

  /** Returns whether the addon has received `batch`, whose start was interrupted. If not, forgets it. */
  recoverBatch(batch: StepHandler): boolean {
    if (this.#isReleased) return false;
    const count = this.native.getBatchCount();
    this.#batches.delete(count);
    return this.#batches.get(count - 1) === batch;
  }

  recordCommitted(sequence: number): void {
    if (sequence > this.committed) this.committed = sequence;
  }

  #updateBusy(): void {
    const excessCount = Math.max(0, this.#queuedCallCount - RESERVED_CALL_COUNT);
    this.hostCalls.excessCount += excessCount - this.#excessCount;
    this.#excessCount = excessCount;
    const hasWork = this.#tasks.length > 0 || !this.#isIdle;
    const isBusy = hasWork || (this.flushed < this.committed && !this.stopError);
    if (isBusy !== this.isBusy) setBusy(this, isBusy);
  }

  handleFlushed(flushed: number): void {
    // A batch's acknowledgement can overtake its response.
    this.recordCommitted(flushed);
    this.advance(flushed);
    this.#updateBusy();
  }

  handleBatchEnd(batchIndex: number, events: WordBuffer): void {
    if (batchIndex !== this.#endedBatchCount) {
      const response = Object.assign(new WordBuffer(events.memory), { index: events.index });
      (this.#earlyResponses ??= new Map()).set(batchIndex, response);
      return;
    }
    for (let response: WordBuffer | undefined = events; response;) {
      const index = this.#endedBatchCount++;
      const batch = this.#batches.get(index);
      this.#batches.delete(index);
      this.#earlyResponses?.delete(index);
      batch?.handleResponse(response);
      response = this.#earlyResponses?.get(this.#endedBatchCount);
    }
    this.#continueTasks();
  }

  pollStep(): void {
    const response = this.#activeBody && this.submitOperation(POLL);
    if (response) this.#activeBody?.handleResponse(response);
    this.#continueTasks();
  }

  #continueTasks(): void {
    this.#startTasks();
    if (this.stopError && this.#isIdle) this.#release(this.stopError);
  }

  pollStop(): void {
    const stop = this.stopError ? null : this.native.getStop();
    if (!stop) return;
    const error = new StoppedError(stop.code, stop.message);
    this.handleFlushed(stop.flushed);
    this.stop(error);
    this.#activeBody?.handleStop(error);
    this.pollStep();
  }

  #release(error: StoppedError): void {
    if (this.#isReleased) return;
    this.#isReleased = true;
    this.native.release();
    removeListener(this);
    for (const listener of this.stopListeners) listener(error);
    this.stopListeners.clear();
  }
}
