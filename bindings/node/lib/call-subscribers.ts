/**
 * Tells whether a call's error reached the application. `Promise.all` and `race` subscribe to
 * each element, so Node.js reports none as unhandled, but they pass at most one error on.
 */

import { promiseHooks } from "node:v8";
import { getPromiseState } from "./promise-graph.js";
import { isApplicationFunction } from "./tracked-promise.js";

type RejectionHandler = (error: unknown) => unknown;

const resolvedPromise = Promise.resolve();
const returnCallSites = (_: Error, callSites: NodeJS.CallSite[]) => callSites;

/** Their handlers look like those of `await` and `allSettled`, so only the stack names them. */
export function isCalledByCombinator(callee: (...values: never[]) => unknown): boolean {
  // eslint-disable-next-line @typescript-eslint/unbound-method -- it is only restored
  const { stackTraceLimit, prepareStackTrace } = Error;
  if (!Reflect.set(Error, "stackTraceLimit", 1)) return false;
  const holder: { stack?: (Partial<NodeJS.CallSite> & { isAsync?(): boolean })[] } = {};
  try {
    Error.prepareStackTrace = returnCallSites;
    Error.captureStackTrace(holder, callee);
    const caller = holder.stack?.[0];
    // An asynchronous frame names a combinator further down a chain of promises.
    if (!caller?.getFunctionName || caller.isAsync?.() || caller.getFileName?.()) return false;
    return /^(all|race)$/.test(caller.getFunctionName() ?? "");
  } finally {
    Error.stackTraceLimit = stackTraceLimit;
    Error.prepareStackTrace = prepareStackTrace;
  }
}

export class CallSubscribers {
  /** The subscribers that are not combinators, and the combinators that have passed the error on. */
  receiverCount = 0;
  #hasCombinator = false;

  get isErrorDiscarded(): boolean {
    return this.#hasCombinator && this.receiverCount === 0;
  }

  /** `rejectElement` must enqueue the job that passes an error to the combinator. */
  observeCombinator(rejectElement: RejectionHandler): RejectionHandler {
    this.#hasCombinator = true;
    return (error) => {
      const settledPromises: object[] = [];
      let removeHook: () => void;
      void resolvedPromise.then(() => {
        removeHook = promiseHooks.onSettled((it) => settledPromises.push(it)) as () => void;
      });
      rejectElement(error);
      void resolvedPromise.then(() => {
        removeHook();
        if (settledPromises.some((it) => getPromiseState(it) === "rejected")) this.receiverCount++;
      });
    };
  }
}

/** The promise of `durable()` for a call that may fail. `await` and the combinators take it for a plain one. */
export class ObservedPromise<T> extends Promise<T> {
  readonly #subscribers: CallSubscribers;

  constructor(executor: ConstructorParameters<typeof Promise<T>>[0], subscribers: CallSubscribers) {
    super(executor);
    this.#subscribers = subscribers;
  }

  static {
    // `await` reads it once, and does not call `then`.
    void Object.defineProperty(this.prototype, "constructor", {
      get(this: ObservedPromise<unknown>) {
        if (#subscribers in this) this.#subscribers.receiverCount++;
        return Promise;
      },
    });
  }

  override then<Value = T, Alternative = never>(
    onFulfilled?: ((value: T) => Value | PromiseLike<Value>) | null,
    onRejected?: ((error: unknown) => Alternative | PromiseLike<Alternative>) | null,
  ): Promise<Value | Alternative> {
    // eslint-disable-next-line @typescript-eslint/unbound-method -- it only names the stack frame
    const { then } = ObservedPromise.prototype;
    if (!onRejected || isApplicationFunction(onRejected) || !isCalledByCombinator(then))
      return super.then(onFulfilled, onRejected);
    // The combinator has read `constructor`, and `then` does so again.
    this.#subscribers.receiverCount -= 2;
    // eslint-disable-next-line @typescript-eslint/prefer-promise-reject-errors -- a body may throw any value
    const rejectElement = (error: unknown) => Promise.reject(error).catch(onRejected);
    return super.then(
      onFulfilled,
      this.#subscribers.observeCombinator(rejectElement),
    ) as Promise<Value>;
  }
}
