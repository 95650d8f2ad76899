/** The results of a call, as the application sees them. `Session` decides when each is known. */

import { checkArgumentCount, checkFunction } from "./arguments.js";
import { EncodedResult } from "./encoded-result.js";
import { isCurrentRun, openRun } from "./scheduler.js";

/** What a result needs of its generation. */
export interface CallOwner {
  readonly flushed: number;
  formatTicketId(sequence: number): string;
}

/** The resolving functions of the promise that was last created with `captureResolvers`. */
let capturedResolve: (value: never) => void;
let capturedReject: (error: unknown) => void;

function captureResolvers(resolve: typeof capturedResolve, reject: typeof capturedReject): void {
  capturedResolve = resolve;
  capturedReject = reject;
}

const ignoreValue = () => undefined;

/** A promise that creates its native promise on the first `then`. */
abstract class LazyPromise<T> implements Promise<T> {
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
 * A call that has been queued or refused. Awaiting it waits for the local commit; `durable()` waits
 * for the store. Every rejection means that the call was not applied, except for a `StoppedError`
 * whose `outcome` is `"unknown"`.
 *
 * Discarding it cancels nothing. If it then fails, the generation stops. It is discarded unless
 * `then`, `catch`, `finally` or `durable()` is called before the next `setImmediate`.
 */
export class Call<T> extends LazyPromise<Gated<T>> {
  /** @internal Whether its result was asked for in the run that made it. */
  isObserved = false;
  /** @internal */
  readonly runIndex = openRun();
  readonly #owner: CallOwner;
  /** `lost` follows `committed` if the generation stops. Only `failed` rejects the local promise. */
  #state: "pending" | "committed" | "durable" | "lost" | "failed" = "pending";
  #sequence = 0;
  #value: T | EncodedResult | undefined;
  #error: unknown;
  #local:
    | { promise: Promise<Gated<T>>; resolve(gated: Gated<T>): void; reject(error: unknown): void }
    | undefined;
  #durablePromise: Promise<T> | undefined;
  #resolveDurable: ((value: unknown) => void) | undefined;
  #rejectDurable: ((error: unknown) => void) | undefined;

  /** @internal */
  constructor(owner: CallOwner) {
    super();
    this.#owner = owner;
  }

  /** Resolves with the call's value once its commit, and everything that it read, is durable. */
  durable(): Promise<T> {
    checkArgumentCount("durable()", arguments.length, 0);
    this.isObserved ||= isCurrentRun(this.runIndex);
    if (this.#durablePromise) return this.#durablePromise;
    const promise = new Promise<T>(captureResolvers);
    this.#resolveDurable = capturedResolve as (value: unknown) => void;
    this.#rejectDurable = capturedReject;
    if (this.#state === "durable") this.#resolveDurable(this.#decodeValue());
    else if (this.#state === "lost" || this.#state === "failed") this.#rejectDurable(this.#error);
    return (this.#durablePromise = promise);
  }

  /** @internal */
  protected getPromise(): Promise<Gated<T>> {
    this.isObserved ||= isCurrentRun(this.runIndex);
    return this.#getLocalPromise();
  }

  #getLocalPromise(): Promise<Gated<T>> {
    if (this.#local) return this.#local.promise;
    const promise = new Promise<Gated<T>>(captureResolvers);
    const resolve = capturedResolve as (gated: Gated<T>) => void;
    this.#local = { promise, resolve, reject: capturedReject };
    if (this.#state === "failed") this.#local.reject(this.#error);
    else if (this.#state !== "pending") resolve(this.#createGated());
    return promise;
  }

  #decodeValue(): T {
    return EncodedResult.decode(this.#value) as T;
  }

  #createGated(): Gated<T> {
    return new Gated(new Ticket(this.#owner, this.#sequence, this), this.#decodeValue());
  }

  /** @internal */
  recordCommit(sequence: number, value: T | EncodedResult): void {
    this.#state = "committed";
    this.#sequence = sequence;
    this.#value = value;
    this.#local?.resolve(this.#createGated());
  }

  /** @internal */
  recordDurable(): void {
    this.#state = "durable";
    this.#resolveDurable?.(this.#decodeValue());
  }

  /** @internal */
  recordError(error: unknown): void {
    this.#state = this.#state === "pending" ? "failed" : "lost";
    this.#error = error;
    this.#rejectDurable?.(error);
    if (this.#state === "failed") this.#local?.reject(error);
  }

  /** @internal Makes its error an unhandled rejection, unless the application asks for it first. */
  exposeError(): void {
    if (!this.#durablePromise) void this.#getLocalPromise();
  }
}

/**
 * Resolves once a call's commit, and every commit before it, is stored on two of three nodes. Rejects
 * with `StoppedError` if the generation stops first. A ticket that nobody awaits causes no unhandled
 * rejection.
 */
export class Ticket extends LazyPromise<void> {
  readonly #owner: CallOwner;
  readonly #call: Call<unknown>;

  /** @internal */
  constructor(
    owner: CallOwner,
    /** The number of commits that the ticket covers, counted over all generations. */
    readonly sequence: number,
    call: Call<unknown>,
  ) {
    super();
    this.#owner = owner;
    this.#call = call;
  }

  /** An identifier that outlives the process, for `Database.getOutcome`. */
  get id(): string {
    return this.#owner.formatTicketId(this.sequence);
  }

  get isDurable(): boolean {
    return this.sequence <= this.#owner.flushed;
  }

  /** @internal */
  protected getPromise(): Promise<void> {
    return this.#call.durable().then(ignoreValue);
  }

  override toString(): string {
    return this.id;
  }
}

/** A value that may depend on commits that are not durable yet. Logging it does not reveal it. */
export class Gated<T> {
  #value: T | undefined;
  /** Set until the transformation of `map` has run. */
  #computeValue: (() => T) | undefined;

  /** @internal */
  constructor(
    /** The ticket that releases the value. */
    readonly ticket: Ticket,
    value?: T,
    computeValue?: () => T,
  ) {
    this.#value = value;
    this.#computeValue = computeValue;
  }

  /** Resolves with the value once it is durable, or rejects with `StoppedError`. */
  durable(): Promise<T> {
    checkArgumentCount("durable()", arguments.length, 0);
    return this.ticket.then(() => this.getValueWithoutDurability());
  }

  /** Returns a gated value whose `durable()` runs `transform`, once this value is durable. */
  map<U>(transform: (value: T) => U): Gated<U> {
    checkArgumentCount("map()", arguments.length, 1);
    checkFunction("transform", transform);
    return new Gated<U>(this.ticket, undefined, () => transform(this.getValueWithoutDurability()));
  }

  /** Returns the value without waiting. It may describe a commit that is later lost. */
  getValueWithoutDurability(): T {
    checkArgumentCount("getValueWithoutDurability()", arguments.length, 0);
    if (this.#computeValue) this.#value = this.#computeValue();
    this.#computeValue = undefined;
    return this.#value as T;
  }

  /** Fails, so that a gated value is not sent as `{}` by mistake. */
  toJSON(): never {
    throw new TypeError("a Gated value cannot be serialized; await its durable() first");
  }
}
