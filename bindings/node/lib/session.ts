/**
 * Follows the calls of one generation from their admission to their results. Not part of the API.
 *
 * The library's queue admits and orders the calls. This list only mirrors it, in three parts:
 *
 *     #firstEntry            #runningEntry
 *     ended, not durable ... running or queued ... #lastEntry
 *
 * Invariants:
 * 1. Calls end, and are then resolved, in the order of their indexes. A body begins only as
 *    `#runningEntry`, so any response other than a batch's is its own.
 * 2. After a stop, the addon's database is released only once every call that may have committed has
 *    responded, so each call learns whether it was applied.
 */

import { type BarrierOwner, Barriers } from "./barriers.js";
import type { Call, CallOwner } from "./call.js";
import type { OutboxSender } from "./delivery.js";
import { EncodedResult } from "./encoded-result.js";
import { checkNativeResult, RetryableError, type StopCode, StoppedError } from "./errors.js";
import { addListener, removeListener, setBusy } from "./event-loop.js";
import {
  ADMIT_BODY,
  CANCEL_BODIES,
  IS_REQUIRED,
  type NativeDatabase,
  POLL,
  STATUS_FAILED,
  STATUS_OK,
  submit,
} from "./native.js";
import type { Output } from "./outputs.js";
import { type Operation, readError, type ResultReader } from "./query.js";
import { addRunListener, canBeginAtOnce, enterSection, leaveSection } from "./scheduler.js";
import { sharedWords, WordBuffer } from "./words.js";

/** No method may throw. A body ends by calling `recordCommit`, `recordRollback` or `recordFailure`. */
export interface QueuedBody {
  readonly isSynchronous: boolean;
  /** Called if it cannot begin on the stack of its caller. */
  captureContext(): void;
  /** Called when every earlier call has ended. */
  schedule(): void;
  begin(): void;
  /** `response` is valid until the next request. */
  handleResponse(response: WordBuffer): void;
  handleStop(error: StoppedError): void;
}

/** A body whose function is on the stack. */
export interface InvokedBody {
  readonly isSynchronous: boolean;
  /** Only a synchronous body has it. */
  readonly synchronous?: {
    runOperation(operation: Operation, sqlArguments?: unknown[]): unknown;
    rejectStatement(error: unknown): never;
  };
}

export class CallEntry {
  /** Its position among the calls of the generation, refused ones included. */
  index = 0;
  /** It is 0 for a call without a deadline. */
  startTimeoutMs = 0;
  next: CallEntry | undefined;
  /** `rolled-back` waits, like `committed`, until `sequence` is durable. `failed` has been reported. */
  state: "queued" | "committed" | "rolled-back" | "failed" = "queued";
  sequence = 0;
  /** Until it ends, a call has either of these two. */
  body: QueuedBody | undefined;
  reader: ResultReader | undefined;
  /** The response of a batch that overtook that of an earlier call. */
  response: WordBuffer | undefined;
  error: unknown;
  outputs: readonly Output[] | undefined;

  constructor(
    readonly call: Call<unknown>,
    readonly isRequired: boolean,
  ) {}
}

export interface SessionListener {
  /** Called once, after every call has its result and every output has been released. */
  handleStop(error: StoppedError): void;
  handleDiscardedCall(call: Call<unknown>): void;
}

export class Session implements CallOwner, BarrierOwner {
  isBusy = false;
  committed: number;
  flushed: number;
  stopError: StoppedError | undefined;
  invokedBody: InvokedBody | undefined;
  callCount = 0;
  #firstEntry: CallEntry | undefined;
  #runningEntry: CallEntry | undefined;
  #lastEntry: CallEntry | undefined;
  /** The latest batch whose response came early, from which the search for the next one starts. */
  #earlyEntry: CallEntry | undefined;
  /** Created by the first output, gate or failure. */
  #barriers: Barriers | undefined;
  /** Set once `close` has begun. New calls and barriers fail with it. */
  #closeError: StoppedError | undefined;
  /** Why this package is stopping the generation. The library knows only that a call was required. */
  #stopCause: { error: StoppedError; cause: unknown } | undefined;
  /** Set after an interruption. No body can begin any more. */
  #interruptionError: StoppedError | undefined;
  #isReleased = false;
  /** Whether a call was kept from committing by the stop, or caused it. */
  hasLostCall = false;
  /** Whether it is closed because nothing has used it. */
  isIdleClose = false;
  listener: SessionListener | undefined;
  outboxSender: OutboxSender | undefined;

  constructor(
    readonly id: number,
    readonly name: string,
    readonly native: NativeDatabase,
    readonly durabilityTimeoutMs: number,
  ) {
    this.committed = this.flushed = native.getFlushed();
    addListener(this);
  }

  get barriers(): Barriers {
    return (this.#barriers ??= new Barriers(this));
  }

  get resolvedCount(): number {
    return this.#firstEntry?.index ?? this.callCount;
  }

  get endError(): StoppedError | undefined {
    return this.stopError ?? this.#closeError;
  }

  get hasRunningCalls(): boolean {
    return this.#runningEntry !== undefined;
  }

  get hasUnresolvedCalls(): boolean {
    return this.#firstEntry !== undefined;
  }

  formatTicketId(sequence: number): string {
    return this.native.formatTicketId(sequence, true);
  }

  /**
   * Runs `operation` with the request in `sharedWords`. Returns its response, or `undefined` if
   * that will arrive later.
   */
  submitOperation(operation: number): WordBuffer | undefined {
    const result = submit(this.id, operation, sharedWords.memory, sharedWords.index);
    sharedWords.index = 0;
    if (typeof result !== "boolean") return new WordBuffer(checkNativeResult(result));
    return result ? sharedWords : undefined;
  }

  // Admission.

  takeCallIndex(): number {
    return this.callCount++;
  }

  /** The request is in `sharedWords`. `operation` is `RUN_BATCH` or `RUN_AUTOCOMMIT`. */
  submitBatch(entry: CallEntry, operation: number, reader: ResultReader): void {
    entry.reader = reader;
    sharedWords.writeNumber(entry.startTimeoutMs);
    sharedWords.writeNumber(this.callCount);
    const depth = enterSection(this);
    this.#admitEntry(entry, operation);
    leaveSection(depth);
  }

  submitBody(entry: CallEntry, body: QueuedBody): void {
    entry.body = body;
    const beginsAtOnce = !this.#runningEntry && canBeginAtOnce(body.isSynchronous);
    if (!beginsAtOnce) body.captureContext();
    const depth = enterSection(this);
    sharedWords.clear();
    if (this.#admitEntry(entry, ADMIT_BODY) && this.#runningEntry === entry) {
      if (beginsAtOnce) body.begin();
      else body.schedule();
    }
    leaveSection(depth);
  }

  /** Returns false if the call is refused. */
  #admitEntry(entry: CallEntry, operation: number): boolean {
    entry.index = this.takeCallIndex();
    let refusal: Error | undefined = this.endError;
    if (!refusal) {
      const response = this.submitOperation(operation | (entry.isRequired ? IS_REQUIRED : 0));
      if (response) {
        response.index += 2;
        refusal = readError(response);
      }
    }
    if (refusal) {
      this.#rejectCall(entry, this.#handleFailure(entry, refusal));
      return false;
    }
    if (this.#lastEntry) this.#lastEntry.next = entry;
    else this.#firstEntry = entry;
    this.#lastEntry = entry;
    this.#runningEntry ??= entry;
    if (!this.isBusy) setBusy(this, true);
    return true;
  }

  /** Fails a call whose arguments are invalid. */
  refuseCall(entry: CallEntry, error: unknown): void {
    entry.index = this.takeCallIndex();
    this.#recordUnappliedCall(entry, error, this.endError);
    entry.call.recordError(error);
  }

  #rejectCall({ call }: CallEntry, error: Error): void {
    // A caller that retries at once would otherwise keep the event loop from emptying the queue.
    if (error instanceof RetryableError)
      addRunListener({ handleRunEnd: () => call.recordError(error) });
    else call.recordError(error);
  }

  // The end of `#runningEntry`. Each method is followed by `continueCalls`.

  recordCommit(entry: CallEntry, sequence: number, value: unknown, outputs?: Output[]): void {
    entry.outputs = outputs;
    this.#endEntry(entry, "committed", sequence);
    entry.call.recordCommit(sequence, value);
    if (outputs) for (const output of outputs) output.reserve?.();
  }

  /** An error can reveal a commit that is not durable, so it waits for `sequence` like a value. */
  recordRollback(entry: CallEntry, sequence: number, error: unknown): void {
    // A body can throw the error of another call, whose outcome is not that of this one.
    const isForeign = error instanceof StoppedError && error.outcome === "unknown";
    entry.error = isForeign ? this.#describeStop(error, sequence, false, error) : error;
    this.#recordUnappliedCall(entry, error);
    this.#endEntry(entry, "rolled-back", sequence);
  }

  /** Handles a response whose status is not `STATUS_OK`. */
  recordErrorResponse(entry: CallEntry, status: number, sequence: number, error: Error): void {
    if (status === STATUS_FAILED) this.recordFailure(entry, error);
    else this.recordRollback(entry, sequence, error);
  }

  /** The call was not applied, and `error` reveals nothing that it read. */
  recordFailure(entry: CallEntry, error: Error): void {
    this.hasLostCall ||= error instanceof StoppedError;
    this.#rejectCall(entry, this.#handleFailure(entry, error));
    this.#endEntry(entry, "failed", 0);
  }

  #endEntry(entry: CallEntry, state: CallEntry["state"], sequence: number): void {
    entry.state = state;
    entry.sequence = sequence;
    entry.body = entry.reader = entry.response = undefined;
    if (sequence > this.committed) this.committed = sequence;
    if (entry === this.#earlyEntry) this.#earlyEntry = undefined;
    this.#runningEntry = entry.next;
  }

  /** Ends the next calls if they need not run, and resolves those that are durable. */
  continueCalls(): void {
    const abortError = this.stopError ?? this.#interruptionError;
    for (let entry; (entry = this.#runningEntry);) {
      if (entry.response) this.#endBatch(entry, entry.response);
      else if (abortError) entry.body?.handleStop(abortError);
      else entry.body?.schedule();
      if (entry === this.#runningEntry) break;
    }
    this.#resolveCalls();
  }

  /** A successful response is an event, whose memory is never reused. */
  #endBatch(entry: CallEntry, response: WordBuffer): void {
    const status = response.readNumber();
    const sequence = response.readNumber();
    const reader = entry.reader as ResultReader;
    if (status === STATUS_OK)
      this.recordCommit(entry, sequence, new EncodedResult(reader, response));
    else this.recordErrorResponse(entry, status, sequence, readError(response, reader.isList));
  }

  #resolveCalls(): void {
    const { flushed, stopError } = this;
    for (let entry; (entry = this.#firstEntry) && entry !== this.#runningEntry;) {
      const isDurable = entry.sequence <= flushed;
      if (!isDurable && !stopError) break;
      this.#firstEntry = entry.next;
      if (!entry.next) this.#lastEntry = undefined;
      // A promoted entry would otherwise keep its successors alive until a full collection.
      entry.next = undefined;
      if (stopError && !isDurable) {
        this.barriers.outputs.recordFailure(entry.index, stopError);
        const isApplied = entry.state === "committed";
        entry.call.recordError(this.#describeStop(stopError, entry.sequence, isApplied));
        continue;
      }
      if (entry.outputs) this.barriers.outputs.addDurableCall(entry.index, entry.outputs);
      // The outputs leave before the call's promise continues.
      this.#barriers?.requestRelease();
      if (entry.state === "committed") entry.call.recordDurable();
      else if (entry.state === "rolled-back") entry.call.recordError(entry.error);
    }
    if (stopError && !this.#firstEntry) this.#release(stopError);
    this.#updateBusy();
  }

  #updateBusy(): void {
    const isStopping = this.#stopCause !== undefined && !this.#isReleased;
    const isBusy = this.#firstEntry !== undefined || isStopping;
    if (isBusy !== this.isBusy) setBusy(this, isBusy);
  }

  // Failures.

  /** Records an error of the library that is not gated, and returns the one to reject with. */
  #handleFailure(entry: CallEntry, error: Error): Error {
    const stop = error instanceof StoppedError ? this.explainStop(error) : undefined;
    this.#recordUnappliedCall(entry, error, stop);
    return stop ? this.#describeStop(stop, this.committed, false) : error;
  }

  #recordUnappliedCall(entry: CallEntry, error: unknown, stop?: StoppedError): void {
    const { call, index, isRequired } = entry;
    this.barriers.recordFailure({ call, index, isRequired, error, stop });
  }

  handleDiscardedCall(call: Call<unknown>): void {
    // The caller of an interrupted call has received the interruption in its place.
    if (!this.#interruptionError) this.listener?.handleDiscardedCall(call);
  }

  requestStop(code: StopCode, reason: string, cause: unknown): StoppedError {
    this.#stopCause ??= {
      error: new StoppedError(code, `the generation stopped: ${reason}`),
      cause,
    };
    this.hasLostCall = true;
    this.native.stopAfterCalls();
    this.#updateBusy();
    return this.#stopCause.error;
  }

  handleInterruption(): void {
    const reason = "a vm timeout or a stack overflow interrupted a call";
    this.#interruptionError = this.requestStop("STOPPED_INTERRUPTED", reason, undefined);
    this.barriers.outputs.recordFailure(-1, this.#interruptionError);
    this.invokedBody = undefined;
    this.#cancelBodies();
    this.continueCalls();
  }

  #cancelBodies(): void {
    sharedWords.clear();
    this.submitOperation(CANCEL_BODIES);
  }

  /** Replaces the library's reason with the one for which this package has requested the stop. */
  explainStop(error: StoppedError): StoppedError {
    return (error.code === "STOPPED_REQUIRED_CALL" && this.#stopCause?.error) || error;
  }

  /** Returns the error of one call. If it was applied locally, `sequence` is that of its ticket. */
  #describeStop(stop: StoppedError, sequence: number, isApplied: boolean, cause?: unknown) {
    const ticketId = this.native.formatTicketId(sequence, isApplied);
    const outcome = isApplied ? "unknown" : "not-applied";
    const error = new StoppedError(stop.code, stop.message, outcome, ticketId);
    return cause === undefined ? error : Object.assign(error, { cause });
  }

  /** Refuses further calls. Resolves once the earlier calls and barriers have their results. */
  finishCalls(): Promise<unknown> {
    if (!this.endError) this.barriers.runHooks();
    const promise = new Promise((resolve) => {
      this.barriers.addBarrier({ release: () => resolve(undefined), fail: resolve });
    });
    this.#closeError = new StoppedError("STOPPED_CLOSED", "the database was closed");
    return promise;
  }

  // The addon's events.

  handleFlushed(flushed: number): void {
    // A batch's acknowledgement can overtake its response.
    if (flushed > this.committed) this.committed = flushed;
    this.flushed = flushed;
    this.#resolveCalls();
  }

  handleBatchEnd(index: number, events: WordBuffer): void {
    let entry = this.#runningEntry;
    if (entry?.index === index) {
      this.#endBatch(entry, events);
      this.continueCalls();
      return;
    }
    if (this.#earlyEntry && this.#earlyEntry.index < index) entry = this.#earlyEntry;
    while (entry && entry.index !== index) entry = entry.next;
    // Only a batch whose admission was interrupted has no entry.
    if (!entry) return;
    entry.response = Object.assign(new WordBuffer(events.memory), { index: events.index });
    this.#earlyEntry = entry;
  }

  pollStep(): void {
    const body = this.#runningEntry?.body;
    sharedWords.clear();
    const response = body && this.submitOperation(POLL);
    if (response) body.handleResponse(response);
  }

  /** Returns the reason of a stop, even if its event has not arrived. */
  findStopError(): StoppedError | undefined {
    const stop = this.stopError ? undefined : this.native.getStop();
    return stop ? new StoppedError(stop.code, stop.message) : this.stopError;
  }

  pollStop(): void {
    const stop = this.stopError ? undefined : this.native.getStop();
    if (!stop) return;
    this.stopError = this.explainStop(new StoppedError(stop.code, stop.message));
    this.#cancelBodies();
    this.handleFlushed(stop.flushed);
    this.continueCalls();
    this.pollStep();
  }

  #release(error: StoppedError): void {
    if (this.#isReleased) return;
    this.#isReleased = true;
    // Like any error of a call, the cause may be revealed only once what it read is durable.
    const { error: ownError, cause } = this.#stopCause ?? {};
    if (error === ownError && cause !== undefined) error.cause = cause;
    this.native.release();
    removeListener(this);
    this.barriers.handleStop(error);
    this.listener?.handleStop(error);
  }
}
