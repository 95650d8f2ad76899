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
  triggerAsyncId,
} from "node:async_hooks";
import { type Condition, inheritOrigin, type Origin, toIndirect } from "./callback-origin.js";
import { invokeBody, isInsideBody } from "./native.js";
import {
  type PromiseGraph,
  type PromiseNode,
  removePendingPromise,
  setSource,
  type Trace,
} from "./promise-graph.js";
import { getSettlementPosition, recordSettlement, type SqlPosition } from "./sql-positions.js";
import type { SqlSavepoints } from "./sql-savepoints.js";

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

  /** Whether it stands for one position among the SQL savepoints of `parent`. */
  get isSqlPosition(): boolean {
    return this.isUndoneBySql !== undefined;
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
/** The origin of the running callback. With a scope, that of a bound callback which the body has called. */
let currentOrigin: Origin | undefined;
let currentPosition: SqlPosition | undefined;
/** The body whose function is on the stack, unless it was terminated. Bodies never nest there. */
let invokedOwner: ScopeOwner | undefined;
/** Whether a `vm` timeout could terminate `invokedOwner`. */
let isTerminable = false;
/** The origin of the caller of `invokedOwner`. */
let invokedOuterOrigin: Origin | undefined;
/** The scope, the origin and the position outside each callback on the stack. A `vm` script nests microtasks too. */
const outerScopes: (Scope | undefined)[] = [];
const outerOrigins: (Origin | undefined)[] = [];
const outerPositions: (SqlPosition | undefined)[] = [];
/** The graph that follows the running job or callback, and the number of callbacks outside of that. */
let runningGraph: PromiseGraph | undefined;
let runningGraphDepth = 0;
let lastAsyncId = 0;

const CONTEXT = Symbol("pagegate.context");

interface Context {
  readonly scope: Scope | undefined;
  readonly origin: Origin | undefined;
  /** The body whose graph follows it: with `node` if it is a promise, and otherwise with `trace`. */
  readonly owner: ScopeOwner | undefined;
  readonly node: PromiseNode | undefined;
  readonly trace: Trace | undefined;
  /** The `asyncId` of the promise to which this one has subscribed. */
  readonly sourceId: number | undefined;
  readonly position: SqlPosition | undefined;
}

interface Resource {
  [CONTEXT]?: Context;
}

function handleInit(asyncId: number, type: string, triggerId: number, resource: Resource): void {
  lastAsyncId = asyncId;
  const scope = currentScope;
  if (!scope && !currentOrigin && !currentPosition) return;
  const isPromise = type === "PROMISE";
  // The trigger of a promise is its parent, or else the running callback.
  const sourceId = isPromise && triggerId !== executionAsyncId() ? triggerId : undefined;
  const position = currentPosition;
  if (isPromise && scope && !scope.owner.isSynchronous && !scope.isDurable) {
    const { owner } = scope;
    const node = owner.graph?.addPromise(asyncId, sourceId, resource);
    if (owner.graph) owner.graph.promiseCount++;
    resource[CONTEXT] = {
      scope,
      origin: currentOrigin,
      owner,
      node,
      trace: undefined,
      sourceId,
      position,
    };
    return;
  }
  const ownOrigin = getUnconfirmedOrigin();
  const origin = ownOrigin && inheritOrigin(ownOrigin, type, resource);
  if (!origin && !position) return;
  const owner = origin?.find((it) => !it.isIndirect && it.scope.owner.graph)?.scope.owner;
  const node = isPromise ? owner?.graph?.addPromise(asyncId, sourceId, resource) : undefined;
  const trace = owner?.graph?.runningTrace;
  resource[CONTEXT] = { scope: undefined, origin, owner, node, trace, sourceId, position };
  if (!isPromise || !origin) return;
  if (scope) scope.owner.promises?.push(resource);
  else for (const { scope } of origin) scope.owner.promises?.push(resource);
}

function isOlderThanBody(asyncId: number, { owner }: Scope): boolean {
  return asyncId <= owner.startAsyncId;
}

/**
 * A bound callback may be a listener that its caller notifies, or another's job in a queue that the
 * caller has started. It depends on the caller unless a later body has bound it, as the manual asks of jobs.
 */
function listCallerConditions(context: Context | undefined, detachedScope: Scope | undefined) {
  const conditions = [...(currentOrigin ?? [])];
  if (detachedScope) conditions.push({ scope: detachedScope, isIndirect: false });
  const isInherited = ({ scope, isIndirect }: Condition) =>
    isOlderThanBody(executionAsyncId(), scope) || !(isIndirect || context?.origin);
  return conditions.filter(isInherited).map(toIndirect);
}

/** Code keeps one position: the later one in the same body, and otherwise that in its own body. */
function mergePositions(current: SqlPosition | undefined, next: SqlPosition | undefined) {
  if (!current || !next) return current ?? next;
  if (current.savepoints === next.savepoints) return next.index > current.index ? next : current;
  const isOwn = (scope?: Scope) => scope?.owner.sqlSavepoints === current.savepoints;
  return isOwn(currentScope) || currentOrigin?.some(({ scope }) => isOwn(scope)) ? current : next;
}

function handleBefore(asyncId: number): void {
  const resource = executionAsyncResource();
  const context = (resource as Resource)[CONTEXT];
  const outerScope = currentScope && isScopeOnStack() ? currentScope : undefined;
  const isNested = outerScopes.length > 0;
  outerScopes.push(outerScope);
  outerOrigins.push(currentOrigin);
  outerPositions.push(currentPosition);
  const isDetached = outerScope?.owner.hasEnded && !isOlderThanBody(asyncId, outerScope);
  const inherited =
    (isDetached || currentOrigin) &&
    listCallerConditions(context, isDetached ? outerScope : undefined);
  // The graph's own microtasks must not belong to a body.
  currentScope = currentOrigin = undefined;
  if (!runningGraph && context?.owner?.graph) {
    [runningGraph, runningGraphDepth] = [context.owner.graph, outerScopes.length - 1];
    if (context.node) runningGraph.recordJobStart(context.node);
    else runningGraph.recordCallbackStart(context.trace);
  }
  currentScope = context?.scope ?? (isDetached ? undefined : outerScope);
  currentOrigin = inherited?.length ? [...inherited, ...(context?.origin ?? [])] : context?.origin;
  const sourceId = !context && resource instanceof Promise ? triggerAsyncId() : context?.sourceId;
  if (!isNested || context?.scope || context?.origin) currentPosition = context?.position;
  if (sourceId !== undefined)
    currentPosition = mergePositions(currentPosition, getSettlementPosition(sourceId));
}

/** Returns false if `currentScope` is only that of a body which was terminated. */
function isScopeOnStack(): boolean {
  return !invokedOwner || !isTerminable || isInsideBody();
}

function handleAfter(): void {
  currentScope = outerScopes.pop();
  currentOrigin = outerOrigins.pop();
  currentPosition = outerPositions.pop();
  if (outerScopes.length > runningGraphDepth) return;
  runningGraph?.recordJobEnd();
  runningGraph = undefined;
}

function handleResolution(asyncId: number): void {
  removePendingPromise(asyncId);
  (currentScope?.owner.graph ?? runningGraph)?.recordResolution(asyncId);
  if (currentPosition) recordSettlement(asyncId, currentPosition);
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

/** Code from an SQL savepoint that was undone still depends on its body once that is durable. */
function isUnconfirmed({ scope }: Condition): boolean {
  if (!scope.isDurable) return true;
  const savepoints = scope.owner.sqlSavepoints;
  return savepoints !== undefined && savepoints.areUndone([getPositionIndex(savepoints)]) !== false;
}

/** Returns the commits on which the running code and its callbacks depend, unless all are durable. */
export function getUnconfirmedOrigin(): Origin | undefined {
  const own = currentScope && { scope: currentScope, isIndirect: false };
  const conditions = own
    ? [own, ...own.scope.owner.callers, ...(currentOrigin ?? [])]
    : currentOrigin;
  const unconfirmed = conditions?.filter(isUnconfirmed);
  return unconfirmed?.length ? unconfirmed : undefined;
}

export function getLastAsyncId(): number {
  return lastAsyncId;
}

export function getCurrentPosition(): SqlPosition | undefined {
  return currentPosition;
}

export function getPositionIndex(savepoints: SqlSavepoints): number {
  return currentPosition?.savepoints === savepoints ? currentPosition.index : 0;
}

/** The running code has submitted a statement, and so follows every earlier one of that body. */
export function recordStatement(savepoints: SqlSavepoints): void {
  currentPosition = mergePositions(currentPosition, {
    savepoints,
    index: savepoints.operationCount,
  });
}

/** Called by a callback of this package that serves other calls than the one that scheduled it. */
export function clearCallbackOrigin(): void {
  currentOrigin = undefined;
  currentPosition = undefined;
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

/** Returns `undefined` unless an open asynchronous body or its callback has created `promise`. */
export function getPromiseNode(promise: object): PromiseNode | undefined {
  return (promise as Resource)[CONTEXT]?.node;
}

/**
 * V8 names no parent for the `then` of a subclass, so the job of `derived` would not follow `source`.
 * `sourcePosition` is that of the code which created `source`.
 */
export function recordSubscription(
  derived: object,
  source: object,
  sourceId: number,
  sourcePosition: SqlPosition | undefined,
): void {
  const { scope, origin, owner, node, position } = (derived as Resource)[CONTEXT] ?? {};
  const sourceNode = getPromiseNode(source);
  if (node && sourceNode) setSource(node, sourceNode);
  (derived as Resource)[CONTEXT] = {
    scope,
    origin,
    owner,
    node,
    trace: undefined,
    sourceId,
    position: mergePositions(position, sourcePosition),
  };
}

function callInvokedFunction(): void {
  invokedOwner?.callFunction();
}

/** Calls the function of the body that owns `scope`. No other body is on the stack. */
export function invokeOwner(scope: Scope, canBeTerminated: boolean): void {
  const [outerScope, outerPosition] = [currentScope, currentPosition];
  invokedOuterOrigin = currentOrigin;
  scope.owner.startAsyncId = lastAsyncId;
  invokedOwner = scope.owner;
  currentScope = scope;
  clearCallbackOrigin();
  isTerminable = canBeTerminated;
  if (canBeTerminated) invokeBody(callInvokedFunction);
  else scope.owner.callFunction();
  invokedOwner = undefined;
  currentScope = outerScope;
  currentOrigin = invokedOuterOrigin;
  currentPosition = outerPosition;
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
