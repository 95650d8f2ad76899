import { CallSubscribers, isCalledByCombinator, ObservedPromise } from "./call-subscribers.js";
import { EncodedResult } from "./encoded-result.js";
import {
  createError,
  createTerminationError,
  PagegateError,
  RetryableError,
  StoppedError,
} from "./errors.js";
import { STATUS_FAILED, STATUS_FILE_COMMITTED } from "./native.js";
import { FILE_COMMIT_SEQUENCE, type Waiter } from "./progress.js";
import type { Session } from "./session.js";
import { Gated, LazyPromise } from "./ticket.js";
import { UnhandledCalls } from "./unhandled-calls.js";
import type { WordBuffer } from "./words.js";

/** A promise and its resolving functions. That of `durable()` becomes the call's waiter. */
class Deferred<T> implements Waiter {
  sequence = 0;
  firstSequence: number | undefined;
  value: unknown;
  next: Waiter | undefined;
  readonly promise: Promise<T>;
  readonly resolve: (value: T) => void;
  readonly reject: (error: unknown) => void;

  constructor(subscribers?: CallSubscribers) {
    this.promise = subscribers
      ? new ObservedPromise<T>(captureResolvers, subscribers)
      : new Promise<T>(captureResolvers);
    this.resolve = capturedResolve as (value: T) => void;
    this.reject = capturedReject;
  }
}

let capturedResolve: (value: never) => void;
let capturedReject: (error: unknown) => void;

function captureResolvers(resolve: typeof capturedResolve, reject: typeof capturedReject): void {
  capturedResolve = resolve;
  capturedReject = reject;
}

/** Reads the rest of a response whose status is not `STATUS_OK`. */
export function readError(response: WordBuffer, namesStatement = false): Error {
  const [code, message] = [response.readValue() as string, response.readValue() as string];
  const index = response.readNumber();
  if (!namesStatement || index < 0) return createError(code, message);
  return Object.assign(createError(code, `statement ${index}: ${message}`), {
    statementIndex: index,
  });
}

/**
 * A call that has been queued or refused. Discarding it cancels nothing, and its failure is then an
 * unhandled rejection. Awaiting it waits for the local commit; `durable()` waits for the store.
 *
 * Every rejection means that the call was not applied, except for a `StoppedError` whose `outcome`
 * is `"unknown"`.
 */
export class Call<T> extends LazyPromise<Gated<T>> {
  /** @internal Whether the call has committed locally or failed. */
  hasEnded = false;
  readonly #session: Session;
  readonly #isRequired: boolean;
  readonly #index: number;
  /** Set once the call has committed locally. */
  #sequence: number | undefined;
  /** Set if it has committed to an attached file. */
  #firstSequence: number | undefined;
  #value: T | EncodedResult | undefined;
  /** Set once the application has subscribed, or has called `durable()`, before the commit. */
  #subscribers: CallSubscribers | undefined;
  #local: Deferred<Gated<T>> | undefined;
  #durable: Deferred<T> | undefined;

  static {
    // A combinator reads `then` on its own stack, and calls it in a later job.
    const { then } = LazyPromise.prototype as { then: unknown };
    const getThen = function (this: Call<unknown>): unknown {
      const mayFail = #sequence in this && this.#sequence === undefined;
      return mayFail && isCalledByCombinator(getThen) ? this.#subscribeCombinator : then;
    };
    void Object.defineProperty(this.prototype, "then", {
      configurable: true,
      get: getThen,
      set(this: object, value: unknown) {
        Object.defineProperty(this, "then", { value, configurable: true, writable: true });
      },
    });
  }

  /** @internal */
  constructor(session: Session, isRequired: boolean) {
    super();
    this.#session = session;
    this.#isRequired = isRequired;
    this.#index = session.unhandledCalls.nextCallIndex++;
  }

  /** Resolves with the call's value once its commit, and everything that it read, is durable. */
  durable(): Promise<T> {
    if (this.#sequence !== undefined) return this.#queueWaiter(new Deferred(), this.#sequence);
    const subscribers = (this.#subscribers ??= new CallSubscribers());
    const local = this.#local?.promise;
    if (!local) return (this.#durable ??= new Deferred(subscribers)).promise;
    return new ObservedPromise<T>((resolve, reject) => {
      local.then((gated) => resolve(gated.durable()), reject);
    }, subscribers);
  }

  /** @internal */
  protected getPromise(): Promise<Gated<T>> {
    if (this.#sequence === undefined) (this.#subscribers ??= new CallSubscribers()).receiverCount++;
    return this.#getLocalPromise();
  }

  #subscribeCombinator(resolve: (gated: Gated<T>) => void, reject: (error: unknown) => void): void {
    const subscribers = (this.#subscribers ??= new CallSubscribers());
    this.#getLocalPromise().then(resolve, subscribers.observeCombinator(reject));
  }

  #getLocalPromise(): Promise<Gated<T>> {
    if (!this.#local) {
      this.#local = new Deferred();
      if (this.#sequence !== undefined) this.#resolveLocal(this.#sequence);
    }
    return this.#local.promise;
  }

  #resolveLocal(sequence: number): void {
    this.#local?.resolve(
      new Gated(
        this.#session,
        sequence,
        this.#firstSequence,
        EncodedResult.decode(this.#value) as T,
      ),
    );
  }

  #queueWaiter(waiter: Deferred<T>, sequence: number): Promise<T> {
    waiter.sequence = sequence;
    waiter.firstSequence = this.#firstSequence;
    waiter.value = this.#value;
    this.#session.queueWaiter(waiter);
    return waiter.promise;
  }

  /** @internal The call has committed locally. */
  complete(sequence: number, value: T | EncodedResult, status: number): void {
    if (status === STATUS_FILE_COMMITTED) {
      this.#firstSequence = FILE_COMMIT_SEQUENCE;
      this.#session.hasFileCommit = true;
    }
    this.hasEnded = true;
    this.#sequence = sequence;
    this.#value = value;
    this.#resolveLocal(sequence);
    if (this.#durable) void this.#queueWaiter(this.#durable, sequence);
  }

  /** @internal Handles a response that is not a success. */
  handleFailure(status: number, sequence: number, error: Error): void {
    if (error instanceof PagegateError && error.code === "PARTLY_APPLIED")
      this.#session.hasFileCommit = true;
    if (status === STATUS_FAILED) this.fail(error);
    else this.failWhenDurable(sequence, error);
  }

  /** @internal The call had its turn and was not applied. `error` reveals nothing that it read. */
  fail(error: Error): void {
    const session = this.#session;
    const isStop = error instanceof StoppedError;
    session.hasInterruptedCall ||= isStop || this.#isRequired;
    this.reject(isStop ? session.describeStop(error, session.committed, false) : error);
  }

  /** @internal The call was interrupted inside the package, and the addon may not know of it. */
  failInterrupted(): void {
    if (this.hasEnded) return;
    const error = createTerminationError();
    if (this.#isRequired) this.#session.stopForRefusal(error);
    this.fail(error);
  }

  /** @internal An error can reveal a commit that is not durable, so it is gated like a value. */
  failWhenDurable(sequence: number, error: unknown): void {
    const session = this.#session;
    session.hasInterruptedCall ||= this.#isRequired;
    this.hasEnded = true;
    session.recordCommitted(sequence);
    session.unhandledCalls.recordFailure(this.#index);
    // A body can throw the error of another call, whose outcome is not that of this one.
    if (error instanceof StoppedError && error.outcome === "unknown")
      error = Object.assign(session.describeStop(error, sequence, false), { cause: error });
    const rejectStopped = (stop: StoppedError) => {
      this.reject(session.describeStop(stop, sequence, false));
    };
    session.addWaiter(sequence, error, (error) => this.reject(error, true), rejectStopped);
  }

  /**
   * @internal Leaves an unhandled rejection unless the caller has subscribed, in either way.
   * `isOwnError` tells that the call failed by itself, even if `error` is a `StoppedError`.
   */
  reject(error: unknown, isOwnError = false): void {
    const session = this.#session;
    this.hasEnded = true;
    const isStop = error instanceof StoppedError && (session.stopError ?? session.closingError);
    const calls =
      isStop && !isOwnError
        ? (session.stoppedCalls ??= new UnhandledCalls())
        : session.unhandledCalls;
    // A caller that retries at once would otherwise keep the event loop from emptying the queue.
    const isDelayed = !isOwnError && error instanceof RetryableError;
    const reject = () => this.#rejectPromises(error);
    calls.observeRejection(this.#index, error, reject, () => this.#subscribers, isDelayed);
  }

  #rejectPromises(error: unknown): (object | undefined)[] {
    const isReportedElsewhere = this.#durable && !this.#local;
    this.#durable?.reject(error);
    (this.#local ??= new Deferred()).reject(error);
    if (isReportedElsewhere) this.#local.promise.catch(() => undefined);
    return [this.#local.promise, this.#durable?.promise];
  }
}
