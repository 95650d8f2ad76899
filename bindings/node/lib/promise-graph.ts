/**
 * The promises that one asynchronous body and its callbacks have created. After a failure it follows their
 * jobs, and tells whether each job that received a rejection has led to the body's result. That of
 * a loser of `Promise.race`, or of a timeout that has expired, has not. An unseen path counts as absent.
 */

import { inspect } from "node:util";

/** Settled promises are forgotten once the graph has this many more than after the last pruning. */
const PRUNING_INTERVAL = 4096;

const resolvedPromise = Promise.resolve();

/** Only `inspect` reveals the state of a promise without counting as its handler. */
function inspectPromise(promise: object, depth: number): string {
  try {
    const limits = { depth, maxStringLength: 16, maxArrayLength: 1 };
    return inspect(promise, { ...limits, customInspect: false, colors: false, sorted: false });
  } catch {
    // A getter of its error has thrown.
    return "{ <rejected>";
  }
}

export function getPromiseState(promise: object): "pending" | "rejected" | "fulfilled" {
  const match = /^[^{]*\{\s*<(pending|rejected)>/.exec(inspectPromise(promise, 0));
  return (match?.[1] as "pending" | "rejected" | undefined) ?? "fulfilled";
}

function isAllSettledResult(promise: object): boolean {
  return /^[^{]*\{\s*\[\s*\{\s*status: '(fulfilled|rejected)'/.test(inspectPromise(promise, 2));
}

/** A vertex of an acyclic graph. It stands for the rejections that some code follows. */
export interface Trace {
  readonly predecessors: readonly (Trace | undefined)[];
  /** If set, the predecessors count only if this is the result of `Promise.allSettled`. */
  readonly collector?: object | undefined;
}

function mergeTraces(first: Trace | undefined, second: Trace | undefined): Trace | undefined {
  if (!first || !second || first === second) return first ?? second;
  if (first.predecessors.includes(second) && !first.collector) return first;
  if (second.predecessors.includes(first) && !second.collector) return second;
  return { predecessors: [first, second] };
}

/** Returns `lastTraces` and every trace that they follow. */
function collectTraces(lastTraces: (Trace | undefined)[]): Set<Trace | undefined> {
  const traces = new Set(lastTraces);
  for (const trace of traces)
    if (trace && (!trace.collector || isAllSettledResult(trace.collector)))
      for (const predecessor of trace.predecessors) traces.add(predecessor);
  return traces;
}

export interface PromiseNode {
  /** A strong reference would retain the result of every statement until the body ends. */
  readonly promise: WeakRef<object>;
  /** The promise whose `then` or `await` created this one, until the job for that has run. */
  source: { readonly node: PromiseNode; readonly promise: object | undefined } | undefined;
  /** If this is the subscription of a combinator such as `Promise.all`, the promise of that. */
  readonly combinator: PromiseNode | undefined;
  /** Whether a handler or an async function waits for it to have a job. */
  isSubscription: boolean;
  /** Whether the job of a subscription that names it as `combinator` has settled it. */
  isCombined: boolean;
  hasSubscriber: boolean;
  /** That of the jobs which have created and settled it. */
  trace: Trace | undefined;
  /** That of the subscriptions which name it as `combinator`. It counts if one of them settles it. */
  elementTrace: Trace | undefined;
}

interface Job {
  readonly trace: Trace | undefined;
  /** The promise that it runs for, unless it is a callback. */
  readonly node?: PromiseNode;
  readonly isRejection: boolean;
}

/** The `asyncId` of each promise of an open body that no code, in that body or not, has resolved. */
const pendingIds = new Set<number>();

export function removePendingPromise(asyncId: number): void {
  pendingIds.delete(asyncId);
}

export function setSource(node: PromiseNode, source: PromiseNode): void {
  node.source = { node: source, promise: source.promise.deref() };
  node.isSubscription = source.hasSubscriber = true;
}

export class PromiseGraph {
  /** The number of promises of the body itself, which grows whenever the body continues. */
  promiseCount = 0;
  /** The promise of the body's function, which the package consumes. */
  root: PromiseNode | undefined;
  readonly #nodes = new Map<number, PromiseNode>();
  #maxNodeCount = PRUNING_INTERVAL;
  /** That of each job which has received a rejection. Undefined until `startTracing`. */
  #rejectionTraces: Trace[] | undefined;
  /** The promises that those jobs have settled, or may have contributed to. */
  readonly #rejectionTargets: (object | undefined)[] = [];
  /** Set only while tracing. */
  #runningJob: Job | undefined;
  #runningCombinator: PromiseNode | undefined;
  /** That of the job which has enqueued the running one. */
  #enqueuerTrace: Trace | undefined;
  /** The last two promises without a parent that the running job has created. */
  #lastNode: PromiseNode | undefined;
  #previousNode: PromiseNode | undefined;
  #hasCollectedRejection: boolean | undefined;
  #resultTraces: Set<Trace | undefined> | undefined;
  #tracesBeforeLoss: Set<Trace | undefined> | undefined;

  /** A combinator creates its promise, and then subscribes to each element or to a new wrapper of it. */
  addPromise(asyncId: number, parentId: number | undefined, promise: object): PromiseNode {
    const parent = parentId === undefined ? undefined : this.#nodes.get(parentId);
    if (parent && parent === this.#lastNode) this.#lastNode = this.#previousNode;
    const node: PromiseNode = {
      promise: new WeakRef(promise),
      source: undefined,
      combinator: parentId === undefined ? undefined : this.#lastNode,
      isSubscription: parentId !== undefined,
      isCombined: false,
      hasSubscriber: false,
      trace: this.#runningJob?.trace,
      elementTrace: undefined,
    };
    if (parent) setSource(node, parent);
    if (parentId === undefined) {
      this.#previousNode = this.#lastNode;
      this.#lastNode = node;
    }
    this.#nodes.set(asyncId, node);
    pendingIds.add(asyncId);
    return node;
  }

  /** The trace that a callback which is scheduled now will follow. */
  get runningTrace(): Trace | undefined {
    return this.#runningJob?.trace;
  }

  /** Returns whether the body or one of its callbacks has created that pending promise. */
  hasPromise(asyncId: number): boolean {
    return this.#nodes.has(asyncId);
  }

  recordResolution(asyncId: number): void {
    const [node, job] = [this.#nodes.get(asyncId), this.#runningJob];
    if (!node) return;
    node.source = undefined;
    node.isCombined = this.#runningCombinator === node;
    if (!job) return;
    node.trace = node === job.node ? job.trace : mergeTraces(node.trace, job.trace);
    if (node.isCombined) node.trace = mergeTraces(node.trace, node.elementTrace);
    if (job.isRejection) this.#rejectionTargets.push(node.promise.deref());
  }

  /** The job runs a handler or the rest of an async function, or lets `node` adopt a thenable. */
  recordJobStart(node: PromiseNode): void {
    const { source, combinator } = node;
    node.source = this.#lastNode = this.#previousNode = undefined;
    this.#runningCombinator = combinator;
    if (!this.#rejectionTraces) return;
    // V8 also names a pending async function as the parent of its wrapper for an awaited thenable.
    const state = source?.promise ? getPromiseState(source.promise) : "pending";
    const isRejection = state === "rejected";
    let trace = mergeTraces(
      node.trace,
      state === "pending" ? this.#enqueuerTrace : source?.node.trace,
    );
    if (isRejection) this.#rejectionTraces.push((trace = { predecessors: [trace] }));
    const collector = isRejection ? combinator?.promise.deref() : undefined;
    if (collector) this.#rejectionTargets.push(collector);
    if (combinator && (collector ?? !isRejection)) {
      const elementTrace = collector ? { predecessors: [trace], collector } : trace;
      combinator.elementTrace = mergeTraces(combinator.elementTrace, elementTrace);
    }
    this.#runningJob = { trace, node, isRejection };
    if (trace) this.#markMicrotaskQueue(trace);
  }

  recordCallbackStart(trace: Trace | undefined): void {
    this.#lastNode = this.#previousNode = undefined;
    if (!trace) return;
    this.#runningJob = { trace, isRejection: false };
    this.#markMicrotaskQueue(trace);
  }

  recordJobEnd(): void {
    if (this.#runningJob?.trace) this.#markMicrotaskQueue(undefined);
    this.#runningJob = this.#runningCombinator = undefined;
  }

  /** V8 calls no hook when a job returns a thenable. Only the order of the queue links the two jobs. */
  #markMicrotaskQueue(trace: Trace | undefined): void {
    void resolvedPromise.then(() => void (this.#enqueuerTrace = trace));
  }

  /** Makes the graph follow the jobs from now on. */
  startTracing(): void {
    this.#rejectionTraces ??= [];
  }

  /** Called when the microtask queue is empty. */
  handleRound(): void {
    if (this.#nodes.size <= this.#maxNodeCount) return;
    for (const asyncId of this.#nodes.keys())
      if (!pendingIds.has(asyncId)) this.#nodes.delete(asyncId);
    this.#maxNodeCount = 2 * this.#nodes.size + PRUNING_INTERVAL;
  }

  /** Returns whether the body's result follows `trace`. The body's function has settled. */
  leadsToResult(trace: Trace | undefined): boolean {
    this.#resultTraces ??= collectTraces([this.root?.trace]);
    return trace !== undefined && this.#resultTraces.has(trace);
  }

  /** Returns whether a further rejection follows `trace`, and has not led to the body's result. */
  leadsToLoss(trace: Trace | undefined): boolean {
    this.#tracesBeforeLoss ??= collectTraces(
      this.#rejectionTraces?.flatMap((it) => (this.leadsToResult(it) ? [] : it.predecessors)) ?? [],
    );
    return trace !== undefined && this.#tracesBeforeLoss.has(trace);
  }

  /**
   * Returns whether every rejection has led to the body's result, and no code that follows one is
   * still waiting, as a `finally` block may be. The subscription of a race to its loser runs no code.
   */
  isComplete(): boolean {
    for (const [asyncId, { trace, isSubscription, combinator }] of this.#nodes)
      if (trace && isSubscription && !combinator?.isCombined && pendingIds.has(asyncId))
        return false;
    return this.#rejectionTraces?.every((trace) => this.leadsToResult(trace)) ?? true;
  }

  /** Returns whether a rejection has ended in `Promise.allSettled`, whose result the body may ignore. */
  hasCollectedRejection(): boolean {
    const isCollector = (promise?: object) => promise && isAllSettledResult(promise);
    return (this.#hasCollectedRejection ??= this.#rejectionTargets.some(isCollector));
  }

  close(): void {
    for (const asyncId of this.#nodes.keys()) pendingIds.delete(asyncId);
  }
}
