/**
 * Seeded random programs that try to get a false ticket, message or flush. Each runs until its
 * generation ends, by a close, a failure of its own or a fence, and the next generation's rows decide
 * what was true. PAGEGATE_SEEDS times 20 is the number of seeds (default: 3).
 */

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import { setImmediate as waitForImmediate, setTimeout as sleep } from "node:timers/promises";
import {
  type Call,
  type Database,
  type OutputGate,
  StoppedError,
  type SynchronousTransaction,
  type Transaction,
} from "pagegate";
import { Cluster, PADDING_SQL, RecordingSocket, REMOTE_HOST_TABLE } from "./cluster.js";
import { Random } from "./random.js";

const cluster = await Cluster.start("1ms..6ms");
const [localHost, remoteHost, nextHost] = [
  await cluster.connectHost(),
  await cluster.connectHost(REMOTE_HOST_TABLE),
  await cluster.connectHost(),
];
after(() => cluster.stop());

const SEED_COUNT = 20 * Number(process.env.PAGEGATE_SEEDS ?? 3);
const INSERT = "INSERT INTO log VALUES (?)";
const ignoreError = () => undefined;

/** A transaction or a savepoint. It inserts row `id` first. */
interface Block {
  readonly id: number;
  readonly steps: (Block | "send" | "callback" | "wait" | "failure")[];
  readonly throws: boolean;
}

const isFailing = (block: Block) => block.throws || block.steps.includes("failure");

/** Returns the blocks whose rows remain if the call of `block` commits. */
function listKept(block: Block): Block[] {
  if (isFailing(block)) return [];
  return [
    block,
    ...block.steps.flatMap((step) => (typeof step === "string" ? [] : listKept(step))),
  ];
}

function listOutputs(block: Block): string[] {
  if (isFailing(block)) return [];
  return block.steps.flatMap((step, index) => {
    if (typeof step !== "string") return listOutputs(step);
    return step === "send" || step === "callback" ? `${step} ${block.id}.${index}` : [];
  });
}

interface CallRecord {
  readonly block: Block;
  readonly call: Call<unknown>;
  readonly runIndex: number;
  /** Whether a barrier claims that it was applied. */
  readonly isClaimed: boolean;
  readonly isRequired: boolean;
}

class Program {
  readonly socket = new RecordingSocket();
  readonly calls: CallRecord[] = [];
  /** The run of each barrier, and each call, in the order in which they were made. */
  readonly positions: (CallRecord | { text: string; runIndex: number })[] = [];
  readonly #gate: OutputGate;
  #nextId = 0;
  #runIndex = 0;

  constructor(
    readonly db: Database,
    readonly random: Random,
    readonly isLocal: boolean,
  ) {
    this.#gate = db.gate(this.socket);
    if (random.isOneIn(3)) db.beforeFlush(() => this.#makeCall(true));
  }

  #createBlock(mayFail: boolean, depth: number): Block {
    const { random } = this;
    const id = this.#nextId++;
    const steps = Array.from({ length: random.getInteger(5) }, () => {
      if (depth < 2 && random.isOneIn(4)) return this.#createBlock(true, depth + 1);
      if (mayFail && random.isOneIn(6)) return "failure";
      return random.pick(["send", "send", "callback", "wait"] as const);
    });
    return { id, steps, throws: mayFail && random.isOneIn(6) };
  }

  #addOutput(tx: Transaction | SynchronousTransaction, kind: string, text: string): void {
    if (kind === "send") tx.send(this.#gate, `send ${text}`);
    if (kind === "callback") tx.afterDurable(() => this.socket.send(`callback ${text}`));
  }

  #runSynchronously(tx: SynchronousTransaction, block: Block): void {
    tx.run(INSERT, block.id);
    for (const [index, step] of block.steps.entries()) {
      if (typeof step !== "string") tx.trySavepoint((inner) => this.#runSynchronously(inner, step));
      else if (step === "failure") assert.throws(() => tx.run(INSERT, -1));
      else this.#addOutput(tx, step, `${block.id}.${index}`);
    }
    if (block.throws) throw new Error("refused");
  }

  /** It catches, races or forgets some of its statements. */
  async #runAsynchronously(tx: Transaction, block: Block, random: Random): Promise<void> {
    const handle = (promise: Promise<unknown>) =>
      random.pick<() => unknown>([
        ignoreError,
        () => promise.catch(ignoreError),
        () => Promise.race([sleep(0), promise]).catch(ignoreError),
        () => Promise.allSettled([promise]),
      ])();
    await handle(tx.run(INSERT, block.id));
    for (const [index, step] of block.steps.entries()) {
      if (typeof step !== "string")
        await tx.trySavepoint((inner) => this.#runAsynchronously(inner, step, random));
      else if (step === "failure") await handle(tx.run(INSERT, random.pick([-1, NaN])));
      else if (step === "wait") await (random.isOneIn(2) ? sleep(1) : waitForImmediate());
      else this.#addOutput(tx, step, `${block.id}.${index}`);
    }
    if (block.throws) throw new Error("refused");
  }

  #makeCall(isInHook = false): void {
    const { db, random } = this;
    const [isAsked, isRequired] = [random.isOneIn(2), isInHook || random.isOneIn(8)];
    const isClaimed = isRequired || !isAsked;
    let block = this.#createBlock(!isClaimed || random.isOneIn(isRequired ? 3 : 10), 0);
    const options = { required: isRequired && !isInHook };
    const form = random.pick([
      "batch",
      "asynchronous",
      this.isLocal ? "synchronous" : "asynchronous",
    ]);
    let call;
    if (form === "batch") {
      block = { id: block.id, steps: [], throws: isFailing(block) };
      call = db.batch(
        [
          [INSERT, block.id],
          ["SELECT ?", block.throws && random.isOneIn(2) ? NaN : 1, Number(!block.throws)],
        ],
        options,
      );
    } else if (form === "synchronous") {
      call = db.synchronousTransaction((tx) => this.#runSynchronously(tx, block), options);
    } else {
      const bodyRandom = new Random(random.getInteger(2 ** 30));
      call = db.transaction((tx) => this.#runAsynchronously(tx, block, bodyRandom), options);
    }
    if (isAsked) (random.isOneIn(2) ? call : call.durable()).catch(ignoreError);
    const record = { block, call, runIndex: this.#runIndex, isClaimed, isRequired };
    this.calls.push(record);
    this.positions.push(record);
  }

  #makeBarrier(): void {
    const kind = this.random.pick(["message", "barrier", "flush"]);
    const text = `${kind} ${this.#nextId++}`;
    if (kind === "message") this.#gate.sendAfterFlush(text);
    else if (kind === "barrier") this.db.afterFlush(() => this.socket.send(text));
    else this.db.flush().then(() => this.socket.send(text), ignoreError);
    this.positions.push({ text, runIndex: this.#runIndex });
  }

  async runTurn(): Promise<void> {
    for (let count = this.random.getInteger(6); count > 0; count--) {
      if (this.random.isOneIn(3)) this.#makeBarrier();
      else this.#makeCall();
      if (this.random.isOneIn(4)) await Promise.resolve();
    }
    await waitForImmediate();
    this.#runIndex++;
    if (this.random.isOneIn(3)) await sleep(this.random.getInteger(4));
  }
}

/** Returns the code of the stop, and the kinds of results that the program got. */
async function checkSeed(seed: number, isLocal: boolean): Promise<string[]> {
  const [random, name] = [new Random(seed), `random/${String(isLocal)}/${seed}`];
  let db = await localHost.openOrCreate(name);
  await db
    .executeScript(`CREATE TABLE log (n CHECK (n >= 0)); ${isLocal ? "" : PADDING_SQL}`)
    .durable();
  if (!isLocal) db = await db.close().then(() => remoteHost.open(name));
  const stop = once(db.on("stop", ignoreError), "stop") as Promise<[StoppedError]>;
  const program = new Program(db, random, isLocal);
  const [fenceIndex, closeIndex] = [
    seed % 2 ? random.getInteger(16) : -1,
    8 + random.getInteger(8),
  ];
  let opening, mustStop;
  for (let index = 0; index < 16; index++) {
    if (index === fenceIndex) opening = nextHost.open(name);
    if (index === closeIndex) {
      db.close().catch(ignoreError);
      mustStop = program.calls.some(({ isClaimed, block }) => isClaimed && isFailing(block));
    }
    await program.runTurn();
  }
  const [{ code }] = await stop;
  if (!opening) assert.match(code, mustStop ? /REQUIRED|DISCARDED/ : /CLOSED/);
  const successor = await (opening ?? nextHost.open(name));
  const rows = await successor.execute(successor.prepare("SELECT n FROM log").pluck()).durable();
  const kinds: string[] = [code];

  const storedCalls = program.calls.filter(({ block }) => rows.includes(block.id));
  const expectedRows = storedCalls.flatMap(({ block }) => listKept(block).map(({ id }) => id));
  assert.deepEqual(
    rows,
    expectedRows,
    "a call was applied in part, out of order or after a failure",
  );
  let isBehindRequiredFailure = false;
  for (const record of program.calls) {
    const isStored = storedCalls.includes(record);
    assert(!(isStored && isBehindRequiredFailure), "a call is stored without a required one");
    isBehindRequiredFailure ||= record.isRequired && !isStored;
    const error = await record.call.durable().then(ignoreError, (error: unknown) => error);
    const isStop = error instanceof StoppedError;
    kinds.push(isStop ? String(error.outcome) : error ? "rolled-back" : "durable");
    assert.equal(isStop ? successor.getOutcome(error) === "survived" : !error, isStored);
    if (isStop && error.outcome === "not-applied") assert(!isStored);
    if (error && !isStop) assert(isFailing(record.block), error as Error);
  }

  const trueOutputs = program.positions.flatMap((position) => {
    if ("block" in position)
      return storedCalls.includes(position) ? listOutputs(position.block) : [];
    const covered = program.calls.filter((it) => it.isClaimed && it.runIndex <= position.runIndex);
    return covered.every((it) => storedCalls.includes(it))
      ? position.text
      : `false ${position.text}`;
  });
  const { messages, closeCode } = program.socket;
  for (const text of messages) assert(trueOutputs.includes(text), `${text} is false`);
  const select = (texts: string[], pattern: RegExp) => texts.filter((text) => pattern.test(text));
  const ordered = select(messages, /^(?!flush)/);
  assert.deepEqual(
    ordered,
    trueOutputs.filter((text) => ordered.includes(text)),
    "the order differs",
  );
  const [sent, expected] = [messages, trueOutputs].map((it) => select(it, /send|message/));
  assert.deepEqual(sent, expected?.slice(0, sent?.length), "the gate skipped a message");
  assert.equal(closeCode, 4001);
  for (const { block, call } of program.calls) {
    if (
      await call.durable().then(
        () => false,
        () => true,
      )
    )
      continue;
    for (const text of select(listOutputs(block), /callback/))
      assert(messages.includes(text), `${text} is missing`);
  }
  await successor.close();
  return [...kinds, ...messages.map((text) => text.split(" ")[0] ?? "")];
}

const EXPECTED_KINDS = `STOPPED_CLOSED STOPPED_FENCED STOPPED_DISCARDED_CALL STOPPED_REQUIRED_CALL
  durable rolled-back unknown not-applied send callback message barrier flush`.split(/\s+/);

for (const isLocal of [true, false]) {
  test(`no result, message or flush is false (${isLocal ? "local" : "remote"})`, async () => {
    const kinds = new Set<string>();
    for (let seed = 1; seed <= SEED_COUNT; seed++) {
      const reportSeed = (cause: unknown) => Promise.reject(new Error(`seed ${seed}`, { cause }));
      for (const kind of await checkSeed(seed, isLocal).catch(reportSeed)) kinds.add(kind);
    }
    assert.deepEqual(
      EXPECTED_KINDS.filter((kind) => !kinds.has(kind)),
      [],
    );
  });
}
