/**
 * Tells which body, if any, the running code belongs to.
 *
 * A scope follows its body through `await` and `then`, but not into a timer or another callback.
 * `AsyncLocalStorage` would also follow those, so a timer that a body had set would be refused its
 * own transaction whenever the body had to wait for a page. See journal/node-transactions.md.
 */

import { promiseHooks } from "node:v8";
import { invokeBody, isInsideBody } from "./native.js";

export interface ScopeOwner {
  readonly session: object;
  readonly isSynchronous: boolean;
  /** Whether the body's function has not finished, or its transaction has not ended. */
  readonly isRunning: boolean;
  readonly hasCommitted: boolean;
  readonly isDurable: boolean;
  /** Whether its transaction has been committed or rolled back. */
  readonly hasEnded: boolean;
  /** The number of promises that its code has created, which grows whenever that continues. */
  promiseCount: number;
  /** Runs `apply` if the transaction commits and `scope` was not rolled back. */
  addEffect(scope: Scope, apply: () => void): void;
  /**
   * Calls `resolve` once the transaction has ended. If it has committed already, calls `resolve`
   * once that is durable, or `reject` if the generation stops first.
   */
  addProgressWaiter(resolve: () => void, reject: () => void): void;
  /** Calls the body's function. It catches every exception. */
  callFunction(): void;
  /** V8 terminated `callFunction`, as it does at a `vm` timeout. */
  handleTermination(): void;
}

/** A body, or one of its savepoints. */
export class Scope {
  #isRolledBack = false;
  readonly depth: number;

  constructor(
    readonly owner: ScopeOwner,
    readonly parent?: Scope,
  ) {
    this.depth = parent ? parent.depth + 1 : 0;
  }

  get isRolledBack(): boolean {
    return this.#isRolledBack || (this.parent?.isRolledBack ?? false);
  }

  /** Whether its statements have been committed. */
  get isApplied(): boolean {
    return this.owner.hasCommitted && !this.isRolledBack;
  }

  /** Whether its statements are durable. Code that outlives it then belongs to no body. */
  get isDurable(): boolean {
    return this.owner.isDurable && !this.isRolledBack;
  }

  markRolledBack(): void {
    this.#isRolledBack = true;
  }
}

let currentScope: Scope | undefined;
/** The body whose function is on the stack, unless it was terminated. Bodies never nest there. */
let invokedOwner: ScopeOwner | undefined;
/** Whether a `vm` timeout could terminate `invokedOwner`. */
let isTerminable = false;
let hasPromiseHooks = false;
/** Set from the start of an `await` until that creates its first promise. */
let awaitedPromise: { receivers: Promise<unknown>[] } | undefined;

/** A constructor that returns its argument lets a subclass add a private field to that object. */
const ReturnArgument = function (target: object) {
  return target;
} as unknown as new (target: object) => object;

class ScopeField extends ReturnArgument {
  readonly #scope = currentScope;

  static getScope(promise: object): Scope | undefined {
    return #scope in promise ? promise.#scope : undefined;
  }
}

/** If `promise` is being awaited, adds the promise of the async function to its receivers. */
export function observeNextAwait(promise: NonNullable<typeof awaitedPromise>): void {
  awaitedPromise = promise;
}

function recordAwait(parent: Promise<unknown> | undefined): void {
  if (parent && parent !== (awaitedPromise as unknown)) awaitedPromise?.receivers.push(parent);
  awaitedPromise = undefined;
}

/** Programs without an asynchronous body do not pay for the hooks. */
export function installPromiseHooks(): void {
  if (hasPromiseHooks) return;
  hasPromiseHooks = true;
  promiseHooks.createHook({
    init(promise, parent: Promise<unknown> | undefined) {
      if (awaitedPromise) recordAwait(parent);
      if (!currentScope || currentScope.owner.isSynchronous || currentScope.isDurable) return;
      currentScope.owner.promiseCount++;
      new ScopeField(promise);
    },
    before(promise) {
      currentScope = ScopeField.getScope(promise);
    },
    after() {
      currentScope = undefined;
    },
  });
}

/** Returns whether a body's function is on the stack. It first fails one that was terminated. */
export function isBodyOnStack(): boolean {
  const owner = invokedOwner;
  if (!owner) return false;
  if (!isTerminable || isInsideBody()) return true;
  invokedOwner = undefined;
  if (currentScope?.owner === owner) currentScope = undefined;
  owner.handleTermination();
  return false;
}

/** Returns the scope of the running code, if its body is running. */
export function getCurrentScope(): Scope | undefined {
  isBodyOnStack();
  return currentScope?.owner.isRunning ? currentScope : undefined;
}

/** Also returns the scope of a branch that has outlived its body, unless that is durable. */
export function getUnconfirmedScope(): Scope | undefined {
  isBodyOnStack();
  return currentScope?.isDurable ? undefined : currentScope;
}

/** Returns the scope of the running code in any state, and has no side effect. */
export function getRunningScope(): Scope | undefined {
  return currentScope;
}

export function getPromiseScope(promise: object): Scope | undefined {
  return ScopeField.getScope(promise);
}

function callInvokedFunction(): void {
  invokedOwner?.callFunction();
}

/** Calls the function of the body that owns `scope`. No other body is on the stack. */
export function invokeOwner(scope: Scope, canBeTerminated: boolean): void {
  const outerScope = currentScope;
  invokedOwner = scope.owner;
  currentScope = scope;
  isTerminable = canBeTerminated;
  if (canBeTerminated) invokeBody(callInvokedFunction);
  else scope.owner.callFunction();
  invokedOwner = undefined;
  currentScope = outerScope;
}

/** Returns a resolved promise. It has no continuation of its own, so it needs no scope. */
export function resolveWithoutScope<T>(value: T): Promise<T> {
  const outerScope = currentScope;
  currentScope = undefined;
  const promise = Promise.resolve(value);
  currentScope = outerScope;
  return promise;
}

/** Subscribes with handlers that belong to no body. */
export function subscribeWithoutScope(
  promise: Promise<unknown>,
  onFulfilled: (value: unknown) => void,
  onRejected: (error: unknown) => void,
): void {
  const outerScope = currentScope;
  currentScope = undefined;
  void promise.then(onFulfilled, onRejected);
  currentScope = outerScope;
}

export function runInScope<T>(scope: Scope, action: () => T): T {
  const outerScope = currentScope;
  currentScope = scope;
  try {
    return action();
  } finally {
    currentScope = outerScope;
  }
}
