/**
 * Tells which body, if any, the running code belongs to.
 *
 * A scope follows its body through `await` and `then`, but not into a timer or another callback.
 * `AsyncLocalStorage` would also follow those, so a timer that a body had set would be refused its
 * own transaction whenever the body had to wait for a page. See journal/node-transactions.md.
 * Such a callback has only an origin, which decides whether its messages leave.
 *
 * Node.js 20 ends the process at a stack overflow if it has two promise hooks. So one hook of
 * `async_hooks`, which `AsyncLocalStorage` shares, follows promises and callbacks alike.
 */

import {
  AsyncResource,
  createHook,
  executionAsyncId,
  executionAsyncResource,
} from "node:async_hooks";
import {
  type Condition,
  inheritOrigin,
  type Origin,
  selectUnconfirmed,
  toIndirect,
} from "./callback-origin.js";
import { invokeBody, isInsideBody } from "./native.js";
import { type PromiseGraph, type PromiseNode, removePendingPromise } from "./promise-graph.js";
import { selectLaterPosition, type SqlPosition, type SqlSavepoints } from "./sql-savepoints.js";

export interface ScopeOwner {
  readonly session: object;
  readonly isSynchronous: boolean;
  /** Whether the body's function has not finished, or its transaction has not ended. */
  readonly isRunning: boolean;
  readonly hasCommitted: boolean;
  readonly isDurable: boolean;
  /** Whether its transaction has been committed or rolled back. */
  readonly hasEnded: boolean;
  /** The bodies of other databases that queued this one, and were running then. */
  readonly callers: readonly Condition[];
  readonly sqlSavepoints: SqlSavepoints | undefined;
  /** The highest `asyncId` when its function was called. */
  startAsyncId: number;
  /** Set while the transaction of an asynchronous body is open. */
  readonly graph?: PromiseGraph | undefined;
  /** The promises that a synchronous body has created while its transaction was open. */
  readonly promises?: object[] | undefined;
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
    private readonly isUndoneBySql?: () => boolean,
  ) {
    this.depth = parent ? parent.depth + 1 : 0;
  }

  get isRolledBack(): boolean {
    return (
      this.#isRolledBack || Boolean(this.isUndoneBySql?.()) || Boolean(this.parent?.isRolledBack)
    );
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

  /** Returns the conditions of the running code's message, which a later `ROLLBACK TO` may also undo. */
  listConditions(): Condition[] {
    const { owner } = this;
    const savepoints = owner.sqlSavepoints;
    const position = savepoints?.branchPosition;
    if (!savepoints || !position || (position.index === 0 && !position.alternative))
      return [{ scope: this, isIndirect: false }];
    return [
      { scope: new Scope(owner, this, () => savepoints.isUndone(position)), isIndirect: false },
      { scope: new Scope(owner, this, () => savepoints.mayBeUndone(position)), isIndirect: true },
    ];
  }
}

let currentScope: Scope | undefined;
/** The origin of the running callback. With a scope, that of a bound callback which the body has called. */
let currentOrigin: Origin | undefined;
/** The body whose function is on the stack, unless it was terminated. Bodies never nest there. */
let invokedOwner: ScopeOwner | undefined;
/** Whether a `vm` timeout could terminate `invokedOwner`. */
let isTerminable = false;
/** The origin of the caller of `invokedOwner`. */
let invokedOuterOrigin: Origin | undefined;
/** The scope and the origin outside each callback on the stack. A `vm` script nests microtasks too. */
const outerScopes: (Scope | undefined)[] = [];
const outerOrigins: (Origin | undefined)[] = [];
let lastAsyncId = 0;

const CONTEXT = Symbol("pagegate.context");

interface Resource {
  [CONTEXT]?: {
    scope?: Scope;
    origin: Origin | undefined;
    node?: PromiseNode | undefined;
    sqlPosition?: SqlPosition | undefined;
  };
}

function handleInit(asyncId: number, type: string, triggerId: number, resource: Resource): void {
  lastAsyncId = asyncId;
  const scope = currentScope;
  const isPromise = type === "PROMISE";
  if (isPromise && scope && !scope.owner.isSynchronous && !scope.isDurable) {
    // The trigger of a promise is its parent, or else the running callback.
    const parentId = triggerId === executionAsyncId() ? undefined : triggerId;
    const node = scope.owner.graph?.addPromise(asyncId, parentId, resource);
    const sqlPosition = scope.owner.sqlSavepoints?.branchPosition;
    if (node) node.sqlPosition = sqlPosition;
    resource[CONTEXT] = { scope, origin: currentOrigin, node, sqlPosition };
    return;
  }
  const origin = (scope ?? currentOrigin) && getUnconfirmedOrigin();
  if (!origin) return;
  resource[CONTEXT] = { origin: inheritOrigin(origin, type, resource) };
  if (!isPromise) return;
  if (scope) scope.owner.promises?.push(resource);
  else for (const { scope } of origin) scope.owner.promises?.push(resource);
}

/**
 * Returns whether the running callback was bound before the body of `scope` began, as a listener is.
 * One that was bound later is taken for a job in a queue that the body has started.
 */
function isBoundBefore({ owner }: Scope): boolean {
  return executionAsyncId() <= owner.startAsyncId;
}

/** A callback that an open body calls, or that is older than the calling body, depends on it too. */
function handleBefore(): void {
  const context = (executionAsyncResource() as Resource)[CONTEXT];
  const outerScope = currentScope && isScopeOnStack() ? currentScope : undefined;
  outerScopes.push(outerScope);
  outerOrigins.push(currentOrigin);
  const isDetached = outerScope?.owner.hasEnded && !isBoundBefore(outerScope);
  currentScope = context?.scope ?? (isDetached ? undefined : outerScope);
  // It may also be an older job of a debouncer whose timer that body has restarted.
  const inherited = currentOrigin?.filter(({ scope }) => isBoundBefore(scope)).map(toIndirect);
  currentOrigin = inherited?.length ? [...inherited, ...(context?.origin ?? [])] : context?.origin;
  if (!context?.scope) return;
  const { graph, sqlSavepoints } = context.scope.owner;
  const source = context.node && graph?.recordJobStart(context.node);
  sqlSavepoints?.resumeBranch(context.sqlPosition, source);
}

/** Returns false if `currentScope` is only that of a body which was terminated. */
function isScopeOnStack(): boolean {
  return !invokedOwner || !isTerminable || isInsideBody();
}

function handleAfter(): void {
  currentScope = outerScopes.pop();
  currentOrigin = outerOrigins.pop();
}

function handleResolution(asyncId: number): void {
  removePendingPromise(asyncId);
  const owner = currentScope?.owner;
  owner?.graph?.recordResolution(asyncId, owner.sqlSavepoints?.branchPosition);
}

const hook = createHook({
  init: handleInit,
  before: handleBefore,
  after: handleAfter,
  promiseResolve: handleResolution,
});
let isHookEnabled = false;

/** Programs without a body do not pay for the hook. */
export function enableHook(): void {
  if (isHookEnabled) return;
  hook.enable();
  lastAsyncId = new AsyncResource("pagegate").asyncId();
  isHookEnabled = true;
}

/** Returns the commits on which a message of the running code depends, unless all are durable. */
export function getUnconfirmedOrigin(): Origin | undefined {
  if (!currentScope) return currentOrigin && selectUnconfirmed(currentOrigin);
  const own = currentScope.listConditions();
  return selectUnconfirmed([...own, ...currentScope.owner.callers, ...(currentOrigin ?? [])]);
}

/** Called by a callback of this package that serves other calls than the one that scheduled it. */
export function clearCallbackOrigin(): void {
  currentOrigin = undefined;
}

/** Returns whether a body's function is on the stack. It first fails one that was terminated. */
export function isBodyOnStack(): boolean {
  const owner = invokedOwner;
  if (!owner) return false;
  if (isScopeOnStack()) return true;
  invokedOwner = undefined;
  if (currentScope?.owner === owner)
    [currentScope, currentOrigin] = [undefined, invokedOuterOrigin];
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

export function getPromiseScope(promise: object): Scope | undefined {
  return (promise as Resource)[CONTEXT]?.scope;
}

/** Returns `undefined` unless an open asynchronous body has created `promise`. */
export function getPromiseNode(promise: object): PromiseNode | undefined {
  return (promise as Resource)[CONTEXT]?.node;
}

/** V8 names no parent for the `then` of a subclass, so its job would not follow `source`. */
export function inheritSqlPosition(derived: object, source: object): void {
  const [context, sourceContext] = [(derived as Resource)[CONTEXT], (source as Resource)[CONTEXT]];
  if (sourceContext?.sqlPosition && context && context.scope?.owner === sourceContext.scope?.owner)
    context.sqlPosition = selectLaterPosition(context.sqlPosition, sourceContext.sqlPosition);
}

function callInvokedFunction(): void {
  invokedOwner?.callFunction();
}

/** Calls the function of the body that owns `scope`. No other body is on the stack. */
export function invokeOwner(scope: Scope, canBeTerminated: boolean): void {
  const outerScope = currentScope;
  invokedOuterOrigin = currentOrigin;
  scope.owner.startAsyncId = lastAsyncId;
  invokedOwner = scope.owner;
  currentScope = scope;
  currentOrigin = undefined;
  isTerminable = canBeTerminated;
  if (canBeTerminated) invokeBody(callInvokedFunction);
  else scope.owner.callFunction();
  invokedOwner = undefined;
  currentScope = outerScope;
  currentOrigin = invokedOuterOrigin;
  invokedOuterOrigin = undefined;
}

/** Returns a resolved promise. It has no continuation of its own, so it needs no scope. */
export function resolveWithoutScope<T>(value: T): Promise<T> {
  const outerScope = currentScope;
  currentScope = undefined;
  const promise = Promise.resolve(value);
  currentScope = outerScope;
  return promise;
}

export function runInScope<T>(scope: Scope | undefined, action: () => T): T {
  const outerScope = currentScope;
  currentScope = scope;
  try {
    return action();
  } finally {
    currentScope = outerScope;
  }
}
