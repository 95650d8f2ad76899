import { type StoppedError, UsageError } from "./errors.js";

/** A sequence that is never flushed. */
const UNREACHABLE_SEQUENCE = Infinity;

interface Waiter {
  sequence: number;
  value: unknown;
  resolve: (value: never) => void;
  reject: (error: StoppedError) => void;
  next: Waiter | undefined;
}

/** The event loop's copy of one generation's counters, and the callbacks that wait for them. */
export class Progress {
  committed: number;
  flushed: number;
  stopError: StoppedError | undefined;
  /** A linked list, ordered by sequence and then by arrival. An array takes two more cache misses. */
  #firstWaiter: Waiter | undefined;
  #lastWaiter: Waiter | undefined;

  constructor(
    readonly generation: string,
    sequence: number,
  ) {
    this.committed = this.flushed = sequence;
  }

  /** Calls `resolve(value)` or `reject`, at once if the result is known. Neither may throw. */
  addWaiter<T>(
    sequence: number,
    value: T,
    resolve: (value: T) => void,
    reject: (error: StoppedError) => void,
  ): void {
    if (sequence <= this.flushed) {
      resolve(value);
    } else if (this.stopError) {
      reject(this.stopError);
    } else {
      this.#insertWaiter({ sequence, value, resolve, reject, next: undefined });
    }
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

  waitFor<T>(sequence: number, value: T): Promise<T> {
    return new Promise((resolve, reject) => {
      this.addWaiter(sequence, value, resolve, reject);
    });
  }

  advance(flushed: number): void {
    this.flushed = flushed;
    for (let waiter; (waiter = this.#takeWaiter(flushed));) waiter.resolve(waiter.value as never);
  }

  stop(error: StoppedError): void {
    this.stopError = error;
    for (let waiter; (waiter = this.#takeWaiter(Infinity));) waiter.reject(error);
  }
}

/**
 * Resolves once a commit, and every commit before it, is stored on two of three nodes. Rejects with
 * `StoppedError` if the generation stops first; the outcome is then unknown. It creates its promise
 * on the first `then`, so a ticket that nobody awaits causes no unhandled rejection.
 */
export class Ticket implements Promise<void> {
  readonly #progress: Progress;
  /** Undefined while an earlier call is waiting. */
  #sequence: number | undefined;
  #awaitedSequence = UNREACHABLE_SEQUENCE;
  #promise: Promise<void> | undefined;
  /** Starts the wait of `#promise`, if that was created before the sequence was known. */
  #startWait: (() => void) | undefined;

  /** @internal */
  constructor(progress: Progress) {
    this.#progress = progress;
  }

  /** @internal Called once. After a stop the ticket fails, even if `sequence` is durable. */
  assignSequence(sequence: number, isStopped: boolean): this {
    this.#sequence = sequence;
    if (!isStopped) this.#awaitedSequence = sequence;
    this.#startWait?.();
    return this;
  }

  /**
   * The number of commits that the ticket covers, counted over all generations. For a ticket from
   * `Database.ticket()`, this and `id` throw `UsageError` until the earlier calls have ended.
   */
  get sequence(): number {
    if (this.#sequence !== undefined) return this.#sequence;
    throw new UsageError("the ticket follows a call that is still waiting; await that call first");
  }

  /** An identifier that outlives the process, for `Database.getOutcome`. */
  get id(): string {
    return `${this.#progress.generation}:${this.sequence}`;
  }

  get isDurable(): boolean {
    return this.#awaitedSequence <= this.#progress.flushed;
  }

  then<T = void, E = never>(
    onDurable?: ((value: undefined) => T | PromiseLike<T>) | null,
    onStopped?: ((error: unknown) => E | PromiseLike<E>) | null,
  ): Promise<T | E> {
    this.#promise ??= new Promise((resolve, reject) => {
      this.#startWait = () => {
        this.#progress.addWaiter(this.#awaitedSequence, undefined, resolve, reject);
      };
      if (this.#sequence !== undefined) this.#startWait();
    });
    return (this.#promise as Promise<undefined>).then(onDurable, onStopped);
  }

  catch<E = never>(onStopped?: ((error: unknown) => E | PromiseLike<E>) | null) {
    return this.then<undefined, E>(undefined, onStopped);
  }

  finally(onSettled?: (() => void) | null): Promise<void> {
    return this.then().finally(onSettled);
  }

  toString(): string {
    return this.id;
  }

  get [Symbol.toStringTag](): string {
    return this.constructor.name;
  }
}

/** A value that may depend on commits that are not durable yet. Logging it does not reveal it. */
export class Gated<T> {
  readonly #progress: Progress;
  readonly #sequence: number;
  readonly #value: T;

  /** @internal */
  constructor(progress: Progress, sequence: number, value: T) {
    this.#progress = progress;
    this.#sequence = sequence;
    this.#value = value;
  }

  /** The ticket that releases the value. */
  get ticket(): Ticket {
    return new Ticket(this.#progress).assignSequence(this.#sequence, false);
  }

  /** Resolves with the value once it is durable, or rejects with `StoppedError`. */
  durable(): Promise<T> {
    return this.#progress.waitFor(this.#sequence, this.#value);
  }

  /** Transforms the value at once and keeps the gate. `transform` must not publish the value. */
  map<U>(transform: (value: T) => U): Gated<U> {
    return new Gated(this.#progress, this.#sequence, transform(this.#value));
  }

  /** Returns the value without waiting. It may describe a commit that is later lost. */
  getValueWithoutDurability(): T {
    return this.#value;
  }

  /** Fails, so that a gated value is not sent as `{}` by mistake. */
  toJSON(): never {
    throw new TypeError("a Gated value cannot be serialized; await its durable() first");
  }
}
