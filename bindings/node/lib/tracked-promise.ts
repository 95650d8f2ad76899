/** A promise that records whether anything has subscribed to it. */
export class TrackedPromise extends Promise<unknown> {
  isSubscribed = false;
  error: unknown;
  resolve!: (value: unknown) => void;
  #reject!: (error: unknown) => void;

  static override get [Symbol.species](): PromiseConstructor {
    return Promise;
  }

  static create(): TrackedPromise {
    let resolve!: (value: unknown) => void, reject!: (error: unknown) => void;
    const promise = new TrackedPromise((...resolvers) => ([resolve, reject] = resolvers));
    promise.resolve = resolve;
    promise.#reject = reject;
    return promise;
  }

  /** `await`, `catch`, `finally` and `Promise.all` all call this method on a subclass. */
  override then<Value = unknown, Alternative = never>(
    onFulfilled?: ((value: unknown) => Value | PromiseLike<Value>) | null,
    onRejected?: ((error: unknown) => Alternative | PromiseLike<Alternative>) | null,
  ): Promise<Value | Alternative> {
    this.isSubscribed = true;
    return super.then(onFulfilled, onRejected);
  }

  /** Causes no unhandled rejection, because the statement's call reports an ignored error. */
  rejectSilently(error: unknown): void {
    this.error = error;
    void super.then(undefined, () => undefined);
    // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- a body may throw any value
    this.#reject(error);
  }
}
