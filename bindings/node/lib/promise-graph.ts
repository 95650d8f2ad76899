/**
 * The promises that the code of one asynchronous body has created, and the jobs that ran for them.
 * It tells whether a rejection ended without an effect, as that of a loser of `Promise.race` does.
 */

import { inspect } from "node:util";
import type { SqlPosition } from "./sql-savepoints.js";

/** Settled promises are forgotten once the graph has this many more than after the last pruning. */
const PRUNING_INTERVAL = 4096;

/** Only `inspect` reveals the state of a promise without counting as its handler. */
export function getPromiseState(promise: object): "pending" | "rejected" | "fulfilled" {
  const options = { depth: 0, customInspect: false, colors: false, maxStringLength: 0 };
  const match = /^[^{]*\{\s*<(pending|rejected)>/.exec(inspect(promise, options));
  return (match?.[1] as "pending" | "rejected" | undefined) ?? "fulfilled";
}

export interface PromiseNode {
  /** A strong reference would retain the result of every statement until the body ends. */
  readonly promise: WeakRef<object>;
  /** The promise whose `then` or `await` created this one, until the job for that has run. */
  parent: PromiseNode | undefined;
  /** If this is the subscription of a combinator such as `Promise.allSettled`, the promise of that. */
  readonly combinator: PromiseNode | undefined;
  /** It stays false if code outside the body resolves the promise. */
  isResolved: boolean;
  /** Whether the job of a subscription that names it as `combinator` has resolved it. */
  isCombined: boolean;
  /** Whether a job has received its result. */
  isConsumed: boolean;
  /** That of the code of the body which resolved it, or else created it. */
  sqlPosition: SqlPosition | undefined;
}

/** A job that has received the result of `source`, and has created no promise. */
interface Job {
  /** The result of its `then`. */
  readonly node: PromiseNode;
  readonly source: PromiseNode;
  /** The combinator that was still collecting results. */
  readonly combinator: PromiseNode | undefined;
  readonly resolvedNodes: PromiseNode[];
}

/** The `asyncId` of each promise of an open body that no code, in that body or not, has resolved. */
const pendingIds = new Set<number>();

export function removePendingPromise(asyncId: number): void {
  pendingIds.delete(asyncId);
}

function isRejected(node: PromiseNode): boolean {
  const promise = node.promise.deref();
  return promise !== undefined && getPromiseState(promise) === "rejected";
}

export class PromiseGraph {
  /** The number of promises so far, which grows whenever the body continues. */
  promiseCount = 0;
  /** The promise of the body's function, which the package consumes. */
  root: PromiseNode | undefined;
  /** Whether a rejection has ended in a combinator or in a `then` handler that only returned. */
  hasAbsorbedRejection = false;
  readonly #nodes = new Map<number, PromiseNode>();
  #maxNodeCount = PRUNING_INTERVAL;
  /** Undefined until `startTracing`. */
  #jobs: Job[] | undefined;
  #runningJob: Job | undefined;
  #runningCombinator: PromiseNode | undefined;
  /** Keeps alive the promises whose states the next round may read. */
  readonly #tracedPromises: (object | undefined)[] = [];
  /** The last two promises without a parent that the running job has created. */
  #lastNode: PromiseNode | undefined;
  #previousNode: PromiseNode | undefined;
  /** For each rejection that had no effect at once, the combinator that may yet report it. */
  readonly #combinators: (PromiseNode | undefined)[] = [];

  /** A combinator creates its promise, and then subscribes to each element or to a new wrapper of it. */
  addPromise(asyncId: number, parentId: number | undefined, promise: object): PromiseNode {
    const parent = parentId === undefined ? undefined : this.#nodes.get(parentId);
    if (parent && parent === this.#lastNode) this.#lastNode = this.#previousNode;
    const node: PromiseNode = {
      promise: new WeakRef(promise),
      parent,
      combinator: parentId === undefined ? undefined : this.#lastNode,
      isResolved: false,
      isCombined: false,
      isConsumed: false,
      sqlPosition: undefined,
    };
    if (parentId === undefined) {
      this.#previousNode = this.#lastNode;
      this.#lastNode = node;
    }
    this.promiseCount++;
    this.#nodes.set(asyncId, node);
    pendingIds.add(asyncId);
    if (parent) this.#retainPromise(parent);
    if (this.#runningJob) this.#jobs?.pop();
    this.#runningJob = undefined;
    return node;
  }

  #retainPromise(node: PromiseNode): void {
    if (this.#jobs) this.#tracedPromises.push(node.promise.deref());
  }

  recordResolution(asyncId: number, sqlPosition: SqlPosition | undefined): void {
    const node = this.#nodes.get(asyncId);
    if (!node) return;
    node.isResolved = true;
    node.isCombined = this.#runningCombinator === node;
    node.sqlPosition = sqlPosition;
    this.#retainPromise(node);
    this.#runningJob?.resolvedNodes.push(node);
  }

  /**
   * Returns the promise whose result the job receives. V8 also names a pending
   * async function as the parent of its wrapper for an awaited thenable.
   */
  recordJobStart(node: PromiseNode): PromiseNode | undefined {
    const source = node.parent;
    node.parent = this.#runningJob = this.#lastNode = this.#previousNode = undefined;
    const combinator = node.combinator?.isResolved ? undefined : node.combinator;
    this.#runningCombinator = combinator;
    if (!source?.isResolved) return source;
    source.isConsumed = true;
    this.#jobs?.push((this.#runningJob = { node, source, combinator, resolvedNodes: [] }));
    return source;
  }

  /** Makes `isComplete` cover the jobs from now on. */
  startTracing(): void {
    this.#jobs ??= [];
  }

  /** Called when the microtask queue is empty. */
  handleRound(): void {
    this.#runningJob = undefined;
    for (const { node: own, source, combinator, resolvedNodes } of this.#jobs?.splice(0) ?? []) {
      if (!isRejected(source)) continue;
      const consumedNodes = resolvedNodes.filter((node) => node.isConsumed || node === this.root);
      if (consumedNodes.length === 0) this.#combinators.push(combinator);
      this.hasAbsorbedRejection ||= !consumedNodes.some(
        (node) => isRejected(node) || (node !== own && !node.isCombined),
      );
    }
    this.#tracedPromises.length = 0;
    if (this.#nodes.size <= this.#maxNodeCount) return;
    for (const asyncId of this.#nodes.keys())
      if (!pendingIds.has(asyncId)) this.#nodes.delete(asyncId);
    this.#maxNodeCount = 2 * this.#nodes.size + PRUNING_INTERVAL;
  }

  /** Returns whether every rejection has had an effect, and no promise could still be carrying one. */
  isComplete(): boolean {
    for (const asyncId of this.#nodes.keys()) if (pendingIds.has(asyncId)) return false;
    return this.#combinators.every(
      (node) => node?.isCombined && (node.isConsumed || node === this.root) && !isRejected(node),
    );
  }

  close(): void {
    for (const asyncId of this.#nodes.keys()) pendingIds.delete(asyncId);
  }
}
