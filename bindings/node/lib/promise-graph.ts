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

/** It keeps alive the promises whose states the job of a subscription will read. */
interface Source {
  readonly node: PromiseNode;
  readonly promise: object | undefined;
  readonly combinatorPromise: object | undefined;
}

export interface PromiseNode {
  /** A strong reference would retain the result of every statement until the body ends. */
  readonly promise: WeakRef<object>;
  /** The promise whose `then` or `await` created this one, until the job for that has run. */
  source: Source | undefined;
  /** If this is the subscription of a combinator such as `Promise.all`, the promise of that. */
  readonly combinator: PromiseNode | undefined;
  /** Whether a handler or an async function waits for it to have a job. */
  isSubscription: boolean;
  /** Whether the job of a subscription that names it as `combinator` has settled it. */
  isCombined: boolean;
  hasSubscriber: boolean;
  /** Whether a function that has received a rejection ends no sooner than this promise settles. */
  mayRethrow: boolean;
  /** That of the jobs which have created and settled it. */
  trace: Trace | undefined;
  /** That of the subscriptions which name it as `combinator`. It counts if one of them settles it. */
  elementTrace: Trace | undefined;
}

interface Job {
  readonly trace: Trace | undefined;
  /** The promise that it runs for, unless it is a callback. */
  readonly node?: PromiseNode;
  readonly rejection?: Rejection | undefined;
  /** The last promise that it has created, unless it has since settled another's, as `return` does. */
  awaitedNode?: PromiseNode | undefined;
}

/** A job that has received a rejection. */
interface Rejection {
  readonly trace: Trace;
  readonly source: PromiseNode;
  /** Whether it is the subscription of a race that another element had won. */
  readonly isLoser: boolean;
  readonly ownPromise: object | undefined;
  /** The promise of the combinator to which it may have contributed. */
  readonly collector: object | undefined;
  /** The other promises that it has created or settled. */
  readonly targets: (object | undefined)[];
}

/** The `asyncId` of each promise of an open body that no code, in that body or not, has resolved. */
const pendingIds = new Set<number>();

export function removePendingPromise(asyncId: number): void {
  pendingIds.delete(asyncId);
}

function isCollector(promise: object | undefined): boolean {
  return promise !== undefined && isAllSettledResult(promise);
}

/** Returns false for a handler that only returns, as that of a lock's queue or of an expired timeout does. */
function hasContinued({ ownPromise, targets }: Rejection): boolean {
  if (ownPromise && getPromiseState(ownPromise) === "rejected") return true;
  return targets.length > 0 && !targets.some(isCollector);
}

export function setSource(node: PromiseNode, source: PromiseNode): void {
  node.source = {
    node: source,
    promise: source.promise.deref(),
    combinatorPromise: node.combinator?.promise.deref(),
  };
  node.isSubscription = source.hasSubscriber = true;
}

export class PromiseGraph {
  /** The number of promises of the body itself, which grows whenever the body continues. */
  promiseCount = 0;
  /** The promise of the body's function, which the package consumes. */
  root: PromiseNode | undefined;
  readonly #nodes = new Map<number, PromiseNode>();
  #maxNodeCount = PRUNING_INTERVAL;
  /** Undefined until `startTracing`. */
  #rejections: Rejection[] | undefined;
  #lostRejections: Rejection[] | undefined;
  /** Set only while tracing. */
  #runningJob: Job | undefined;
  #runningCombinator: PromiseNode | undefined;
  /** The job which has enqueued the running one. */
  #enqueuer: Job | undefined;
  /** The last two promises without a parent that the running job has created. */
  #lastNode: PromiseNode | undefined;
  #previousNode: PromiseNode | undefined;
  #hasCollectedRejection: boolean | undefined;
  #resultTraces: Set<Trace | undefined> | undefined;
  #tracesBeforeLoss: Set<Trace | undefined> | undefined;

  /** A combinator creates its promise, and then subscribes to each element or to a new wrapper of it. */
  addPromise(asyncId: number, parentId: number | undefined, promise: object): PromiseNode {
    const parent = parentId === undefined ? undefined : this.#nodes.get(parentId);
    if (parent && parent === this.#lastNode)
      [this.#lastNode, this.#previousNode] = [this.#previousNode, undefined];
    const node: PromiseNode = {
      promise: new WeakRef(promise),
      source: undefined,
      combinator: parentId === undefined ? undefined : this.#lastNode,
      isSubscription: parentId !== undefined,
      isCombined: false,
      hasSubscriber: false,
      mayRethrow: false,
      trace: this.#runningJob?.trace,
      elementTrace: undefined,
    };
    if (parent) setSource(node, parent);
    if (parentId === undefined) {
      this.#previousNode = this.#lastNode;
      this.#lastNode = node;
    }
    this.#runningJob?.rejection?.targets.push(promise);
    if (this.#runningJob) this.#runningJob.awaitedNode = node;
    this.#nodes.set(asyncId, node);
    pendingIds.add(asyncId);
    return node;
  }

  /** The trace that a callback which is scheduled now will follow. */
  get runningTrace(): Trace | undefined {
    return this.#runningJob?.trace;
  }

  recordResolution(asyncId: number): void {
    const [node, job] = [this.#nodes.get(asyncId), this.#runningJob];
    if (!node) return;
    node.source = undefined;
    node.isCombined = this.#runningCombinator === node;
    if (!job) return;
    node.trace = node === job.node ? job.trace : mergeTraces(node.trace, job.trace);
    if (node.isCombined) node.trace = mergeTraces(node.trace, node.elementTrace);
    if (node === job.node) return;
    job.rejection?.targets.push(node.promise.deref());
    job.awaitedNode = undefined;
  }

  /** The job runs a handler or the rest of an async function, or lets `node` adopt a thenable. */
  recordJobStart(node: PromiseNode): void {
    const { source, combinator } = node;
    node.source = this.#lastNode = this.#previousNode = undefined;
    this.#runningCombinator = combinator;
    if (!this.#rejections) return;
    // V8 also names a pending async function as the parent of its wrapper for an awaited thenable.
    const state = source?.promise ? getPromiseState(source.promise) : "pending";
    const isRejection = state === "rejected";
    const enqueuer = state === "pending" ? this.#enqueuer : undefined;
    let trace = mergeTraces(node.trace, state === "pending" ? enqueuer?.trace : source?.node.trace);
    node.mayRethrow ||= isRejection || Boolean(enqueuer?.node?.mayRethrow);
    const collector = isRejection ? source?.combinatorPromise : undefined;
    let rejection: Rejection | undefined;
    if (source && isRejection) {
      trace = { predecessors: [trace] };
      const isLoser = Boolean(
        combinator?.isCombined && collector && getPromiseState(collector) === "fulfilled",
      );
      const ownPromise = node.promise.deref();
      rejection = { trace, source: source.node, isLoser, ownPromise, collector, targets: [] };
      this.#rejections.push(rejection);
    }
    if (combinator && (collector ?? !isRejection)) {
      const elementTrace = collector ? { predecessors: [trace], collector } : trace;
      combinator.elementTrace = mergeTraces(combinator.elementTrace, elementTrace);
    }
    this.#runningJob = { trace, node, rejection };
    if (trace) this.#markMicrotaskQueue(this.#runningJob);
  }

  recordCallbackStart(trace: Trace | undefined): void {
    this.#lastNode = this.#previousNode = undefined;
    if (!trace) return;
    this.#runningJob = { trace };
    this.#markMicrotaskQueue(this.#runningJob);
  }

  recordJobEnd(): void {
    const job = this.#runningJob;
    if (job?.node?.mayRethrow && job.awaitedNode?.isSubscription) job.awaitedNode.mayRethrow = true;
    if (job?.trace) this.#markMicrotaskQueue(undefined);
    this.#runningJob = this.#runningCombinator = undefined;
  }

  /** V8 calls no hook when a job returns a thenable. Only the order of the queue links the two jobs. */
  #markMicrotaskQueue(job: Job | undefined): void {
    void resolvedPromise.then(() => void (this.#enqueuer = job));
  }

  /** Makes the graph follow the jobs from now on. */
  startTracing(): void {
    this.#rejections ??= [];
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

  /**
   * A lock or a limiter adds a handler of its own to a task's promise. That need not lead to the
   * body's result if another job of the same promise has carried the rejection there.
   */
  #listLostRejections(): Rejection[] {
    if (this.#lostRejections) return this.#lostRejections;
    const rejections = this.#rejections ?? [];
    const unfinished = rejections.filter(({ trace }) => !this.leadsToResult(trace));
    const sources = new Set(unfinished.map(({ source }) => source));
    const carriers = rejections.filter(
      (it) => sources.has(it.source) && this.leadsToResult(it.trace) && hasContinued(it),
    );
    for (const { source } of carriers) sources.delete(source);
    return (this.#lostRejections = unfinished.filter((it) => it.isLoser || sources.has(it.source)));
  }

  /** Returns whether a further rejection follows `trace`, and was lost. */
  leadsToLoss(trace: Trace | undefined): boolean {
    this.#tracesBeforeLoss ??= collectTraces(
      this.#listLostRejections().flatMap((it) => it.trace.predecessors),
    );
    return trace !== undefined && this.#tracesBeforeLoss.has(trace);
  }

  /**
   * Returns whether no rejection was lost, and no function that has received one is still
   * waiting, as a `finally` block may be. The subscription of a race to its loser runs no code.
   */
  isComplete(): boolean {
    for (const [asyncId, { mayRethrow, combinator }] of this.#nodes)
      if (mayRethrow && !combinator?.isCombined && pendingIds.has(asyncId)) return false;
    return this.#listLostRejections().length === 0;
  }

  /** Returns whether a rejection has ended in `Promise.allSettled`, whose result the body may ignore. */
  hasCollectedRejection(): boolean {
    const isCollected = ({ collector, targets }: Rejection) =>
      [collector, ...targets].some(isCollector);
    return (this.#hasCollectedRejection ??= this.#rejections?.some(isCollected) ?? false);
  }

  close(): void {
    for (const asyncId of this.#nodes.keys()) pendingIds.delete(asyncId);
  }
}
