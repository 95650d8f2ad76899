/**
 * The promises that the code of one asynchronous body has created, and the jobs that ran for them.
 * It tells whether a rejection ended without an effect, as that of a loser of `Promise.race` does.
 */

import { inspect } from "node:util";

/** Settled promises are forgotten once the graph has this many more than after the last pruning. */
const PRUNING_INTERVAL = 4096;

/** Only `inspect` reveals the state of a promise without counting as its handler. */
export function getPromiseState(promise: object): "pending" | "rejected" | "fulfilled" {
  const options = { depth: 0, customInspect: false, colors: false, maxStringLength: 0 };
  const match = /^[^{]*\{\s*<(pending|rejected)>/.exec(inspect(promise, options));
  return (match?.[1] as "pending" | "rejected" | undefined) ?? "fulfilled";
}

export interface PromiseNode {
  readonly promise: object;
  /** The promise whose `then` or `await` created this one, until the job for that has run. */
  parent: PromiseNode | undefined;
  /** It stays false if code outside the body resolves the promise. */
  isResolved: boolean;
  /** Whether a job has received its result. */
  isConsumed: boolean;
}

/** A job that has received the result of `source`, and has created no promise. */
interface Job {
  readonly source: PromiseNode;
  readonly resolvedNodes: PromiseNode[];
}

export class PromiseGraph {
  /** The number of promises so far, which grows whenever the body continues. */
  promiseCount = 0;
  /** The promise of the body's function, which the package consumes. */
  root: object | undefined;
  readonly #nodes = new Map<number, PromiseNode>();
  #maxNodeCount = PRUNING_INTERVAL;
  /** Undefined until `startTracing`. */
  #jobs: Job[] | undefined;
  #runningJob: Job | undefined;
  #hasDiscardedRejection = false;

  addPromise(asyncId: number, parentId: number | undefined, promise: object): PromiseNode {
    const parent = parentId === undefined ? undefined : this.#nodes.get(parentId);
    const node = { promise, parent, isResolved: false, isConsumed: false };
    this.promiseCount++;
    this.#nodes.set(asyncId, node);
    if (this.#runningJob) this.#jobs?.pop();
    this.#runningJob = undefined;
    return node;
  }

  recordResolution(asyncId: number): void {
    const node = this.#nodes.get(asyncId);
    if (!node) return;
    node.isResolved = true;
    node.isConsumed ||= node.promise === this.root;
    this.#runningJob?.resolvedNodes.push(node);
  }

  /** V8 also names a pending async function as the parent of its wrapper for an awaited thenable. */
  recordJobStart(node: PromiseNode): void {
    const source = node.parent;
    node.parent = this.#runningJob = undefined;
    if (!source?.isResolved) return;
    source.isConsumed = true;
    this.#jobs?.push((this.#runningJob = { source, resolvedNodes: [] }));
  }

  /** Makes `isComplete` cover the jobs from now on. */
  startTracing(): void {
    this.#jobs ??= [];
  }

  /** Called when the microtask queue is empty. */
  handleRound(): void {
    this.#runningJob = undefined;
    for (const { source, resolvedNodes } of this.#jobs?.splice(0) ?? [])
      this.#hasDiscardedRejection ||=
        !resolvedNodes.some(({ isConsumed }) => isConsumed) &&
        getPromiseState(source.promise) === "rejected";
    if (this.#nodes.size <= this.#maxNodeCount) return;
    for (const [asyncId, { isResolved }] of this.#nodes)
      if (isResolved) this.#nodes.delete(asyncId);
    this.#maxNodeCount = 2 * this.#nodes.size + PRUNING_INTERVAL;
  }

  /** Returns whether every rejection has had an effect, and no promise could still be carrying one. */
  isComplete(): boolean {
    if (this.#hasDiscardedRejection) return false;
    for (const { promise, isResolved } of this.#nodes.values())
      if (!isResolved && getPromiseState(promise) === "pending") return false;
    return true;
  }
}
