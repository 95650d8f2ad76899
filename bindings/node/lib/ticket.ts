import { type StoppedError, UsageError } from "./errors.js";
import type { Progress } from "./progress.js";

/** A promise that creates its native promise on the first `then`. */
export abstract class LazyPromise<T> implements Promise<T> {
  /** @internal */
  protected abstract getPromise(): Promise<T>;

  then<Value = T, Alternative = never>(
    onFulfilled?: ((value: T) => Value | PromiseLike<Value>) | null,
    onRejected?: ((error: unknown) => Alternative | PromiseLike<Alternative>) | null,
  ): Promise<Value | Alternative> {
    return this.getPromise().then(onFulfilled, onRejected);
  }

  catch<Alternative = never>(
    onRejected?: ((error: unknown) => Alternative | PromiseLike<Alternative>) | null,
  ): Promise<T | Alternative> {
    return this.getPromise().catch(onRejected);
  }

  finally(onSettled?: (() => void) | null): Promise<T> {
    return this.getPromise().finally(onSettled);
  }

  get [Symbol.toStringTag](): string {
    return this.constructor.name;
  }
}

/**
 * Resolves once a commit, and every commit before it, is stored on two of three nodes. Rejects with
 * `StoppedError` if the generation stops first. A ticket that nobody awaits causes no unhandled
 * rejection.
 */
export class Ticket extends LazyPromise<void> {
  readonly #progress: Progress;
  /** Undefined until every earlier call has ended. */
  #sequence: number | undefined;
  /** The first commit that its outcome describes, for a barrier or a commit to an attached file. */
  #firstSequence: number | undefined;
  /** The stop that preceded the ticket's turn. */
  #stopError: StoppedError | undefined;
  #isApplied = true;
  #promise: Promise<void> | undefined;
  /** Starts the wait of `#promise`, if that was created before the sequence was known. */
  #startWait: (() => void) | undefined;

  /** For a ticket of `Database.ticket()`, the number of unhandled calls that had been reported. */
  #reportedCallCount: number | undefined;
  /** The index of the first call that was made after the ticket. */
  readonly #endCallIndex: number;

  /** @internal A barrier also fails behind a call whose failure nothing handled. */
  constructor(progress: Progress, isBarrier = false, firstSequence?: number) {
    super();
    this.#firstSequence = firstSequence;
    this.#progress = progress;
    this.#endCallIndex = progress.unhandledCalls.nextCallIndex;
    if (isBarrier) this.#reportedCallCount = progress.unhandledCalls.reportedCount;
  }

  /**
   * @internal Called once. With `stopError` the ticket fails, even if `sequence` is durable.
   * `isApplied` is false if that stop kept one of the ticket's calls from being applied.
   */
  assignSequence(sequence: number, stopError?: StoppedError, isApplied = true): this {
    this.#sequence = sequence;
    if (this.#reportedCallCount !== undefined)
      this.#firstSequence = this.#progress.recordBarrier(this.#endCallIndex, sequence);
    this.#stopError = stopError;
    this.#isApplied = isApplied;
    this.#startWait?.();
    return this;
  }

  /**
   * The number of commits that the ticket covers, counted over all generations. For a ticket from
   * `Database.ticket()`, this and `id` throw `UsageError` until the earlier calls have ended.
   */
  get sequence(): number {
    if (this.#sequence !== undefined) return this.#sequence;
    throw new UsageError("the ticket follows a call that has not ended; await that call first");
  }

  /**
   * An identifier that outlives the process, for `Database.getOutcome`. For a ticket from
   * `Database.ticket()`, it throws `UsageError` in the event loop's turn in which an earlier call
   * rejects, because Node.js tells only afterwards whether that rejection was handled.
   */
  get id(): string {
    const [sequence, isApplied] = [this.sequence, this.#areCallsApplied(false)];
    if (!isApplied && this.#areCallsApplied(true))
      throw new UsageError(
        "the ticket follows a call that has just rejected; await the ticket first",
      );
    return this.#progress.native.formatTicketId(sequence, isApplied, this.#firstSequence);
  }

  /** Returns whether every call of the ticket has committed, or has had its failure observed. */
  #areCallsApplied(acceptsDelivery: boolean): boolean {
    const [{ unhandledCalls }, initialCount] = [this.#progress, this.#reportedCallCount];
    if (!this.#isApplied || initialCount === undefined) return this.#isApplied;
    return !unhandledCalls.hasUnobservedFailure(initialCount, this.#endCallIndex, acceptsDelivery);
  }

  get isDurable(): boolean {
    const [{ unhandledCalls }, initialCount] = [this.#progress, this.#reportedCallCount];
    if (initialCount !== undefined) {
      if (unhandledCalls.isUndecided) return false;
      if (unhandledCalls.hasUnhandledCall(initialCount, this.#endCallIndex)) return false;
    }
    return !this.#stopError && (this.#sequence ?? Infinity) <= this.#progress.flushed;
  }

  /** @internal */
  protected getPromise(): Promise<void> {
    return (this.#promise ??= new Promise((resolve, reject) => {
      this.#startWait = () => {
        // The errors of earlier calls wait in the same list, so they are delivered first.
        if (this.#stopError && !this.#isApplied) handleStop(this.#stopError);
        else this.#progress.addWaiter(this.sequence, undefined, handleDurable, handleStop);
      };
      const handleStop = (error: StoppedError) => {
        this.#progress.unhandledCalls.runWhenDecided(() => {
          const isApplied = this.#areCallsApplied(false);
          reject(this.#progress.describeStop(error, this.sequence, isApplied, this.#firstSequence));
        });
      };
      const handleDurable = () => {
        if (this.#stopError) handleStop(this.#stopError);
        else this.#checkEarlierCalls(resolve, reject);
      };
      if (this.#sequence !== undefined) this.#startWait();
    }));
  }

  #checkEarlierCalls(resolve: () => void, reject: (error: Error) => void): void {
    const [{ unhandledCalls }, initialCount] = [this.#progress, this.#reportedCallCount];
    if (initialCount === undefined) {
      resolve();
      return;
    }
    unhandledCalls.runWhenDecided(() => {
      const error = unhandledCalls.takeError(initialCount, this.#endCallIndex);
      if (error) reject(error);
      else resolve();
      // A ticket that has resolved stays durable.
      if (!error) this.#reportedCallCount = undefined;
    });
  }

  override toString(): string {
    return this.id;
  }
}

/** A value that may depend on commits that are not durable yet. Logging it does not reveal it. */
export class Gated<T> {
  readonly #progress: Progress;
  readonly #sequence: number;
  readonly #firstSequence: number | undefined;
  #value: T | undefined;
  /** Set until the transformation of `map` has run. */
  #computeValue: (() => T) | undefined;

  /** @internal */
  constructor(
    progress: Progress,
    sequence: number,
    firstSequence?: number,
    value?: T,
    computeValue?: () => T,
  ) {
    this.#progress = progress;
    this.#sequence = sequence;
    this.#firstSequence = firstSequence;
    this.#value = value;
    this.#computeValue = computeValue;
  }

  /** The ticket that releases the value. */
  get ticket(): Ticket {
    return new Ticket(this.#progress, false, this.#firstSequence).assignSequence(this.#sequence);
  }

  /** Resolves with the value once it is durable, or rejects with `StoppedError`. */
  durable(): Promise<T> {
    const promise = this.#progress.waitFor(this.#sequence, this.#firstSequence, this.#value as T);
    return this.#computeValue ? promise.then(() => this.getValueWithoutDurability()) : promise;
  }

  /** Returns a gated value whose `durable()` runs `transform`, once this value is durable. */
  map<U>(transform: (value: T) => U): Gated<U> {
    const computeValue = () => transform(this.getValueWithoutDurability());
    return new Gated<U>(
      this.#progress,
      this.#sequence,
      this.#firstSequence,
      undefined,
      computeValue,
    );
  }

  /** Returns the value without waiting. It may describe a commit that is later lost. */
  getValueWithoutDurability(): T {
    if (this.#computeValue) this.#value = this.#computeValue();
    this.#computeValue = undefined;
    return this.#value as T;
  }

  /** Fails, so that a gated value is not sent as `{}` by mistake. */
  toJSON(): never {
    throw new TypeError("a Gated value cannot be serialized; await its durable() first");
  }
}
