/** Compares seeded random bodies with a model of their rows, messages and errors. */

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { EventEmitter, on } from "node:events";
import { setImmediate as waitForImmediate, setTimeout as sleep } from "node:timers/promises";
import { CLOSE_CODE_STOPPED, type Database, type Transaction } from "pagegate";
import { RecordingSocket, waitUntil } from "./cluster.js";
import { FAILING_INSERT, INSERT, readLog, runLinkedTask, testBothPaths } from "./paths.js";

const SEED_COUNT = 20 * Number(process.env.PAGEGATE_SEEDS ?? 8);

type Action = () => Promise<unknown>;
type Runner = (action: Action) => Promise<unknown>;

const ignoreError = () => undefined;

function createPicker(seed: number) {
  let state = (seed * 2654435761) % 2147483647;
  return <T>(items: readonly T[]): T => {
    state = (state * 48271) % 2147483647;
    return items[(state >> 8) % items.length] as T;
  };
}

/** Returns a function that passes a job to a loop, which began outside of any body. */
function startEventLoop(): (job: () => void) => void {
  const emitter = new EventEmitter();
  void (async () => {
    for await (const [job] of on(emitter, "job")) (job as () => void)();
  })();
  return (job) => void emitter.emit("job", job);
}

function createRunner(schedule: (job: () => void) => unknown): Runner {
  return (action) =>
    new Promise((resolve, reject) => schedule(() => void action().then(resolve, reject)));
}

/** Each runs `action` on behalf of a caller that awaits it. */
const RUNNERS: Runner[] = [
  (action) => action(),
  async (action) => await action(),
  (action) => waitForImmediate().then(action),
  createRunner(setImmediate),
  createRunner(queueMicrotask),
];

/** The messages and rows of a savepoint or a body. */
interface Block {
  readonly outer: Block | undefined;
  isUndone: boolean;
}

function isKept(block: Block | undefined): boolean {
  return !block || (!block.isUndone && isKept(block.outer));
}

/** With `isSequential`, the body awaits each step, and no message is in doubt. */
async function checkMessages(db: Database, seed: number, isSequential: boolean): Promise<void> {
  const pick = createPicker(seed);
  const socket = new RecordingSocket();
  const gate = db.gate(socket);
  const [rows, messages]: [Block[], Block[]] = [[], []];
  const outsideJobs: (() => void)[] = [];
  const outsideTimer = setInterval(() => outsideJobs.splice(0).forEach((job) => job()), 1);
  const emitJob = startEventLoop();
  const statementRunners = [...RUNNERS, createRunner(emitJob)];
  statementRunners.push(createRunner((job) => outsideJobs.push(job)));
  const senders: ((send: () => void) => unknown)[] = [(send) => send()];
  const lateJobs: (() => void)[] = [];
  if (!isSequential)
    senders.push(
      setImmediate,
      (send) => void sleep(2).then(send),
      (send) => outsideJobs.push(AsyncResource.bind(send)),
      (send) => lateJobs.push(AsyncResource.bind(send)),
    );
  let sentCount = 0;

  const sendMessage = async (block: Block) => {
    const text = String(messages.push(block) - 1);
    await pick(senders)(() => {
      sentCount++;
      try {
        gate.send(text);
      } catch (error) {
        assert.match(String(error), /was rolled back/);
      }
    });
  };
  const runSql = (action: Action) => pick(statementRunners)(action);
  const runSqlSavepoint = async (tx: Transaction, block: Block, depth: number) => {
    const name = pick(["a", "A", "b", `pagegate_${depth}`]);
    await runSql(() => tx.exec(`SAVEPOINT ${name}`));
    await runSteps(tx, block, depth);
    const rollBack = () => runSql(() => tx.exec(`ROLLBACK TO ${name}; RELEASE ${name}`));
    if (!block.isUndone) await runSql(() => tx.run(`RELEASE ${name}`));
    else if (pick([true, false])) await rollBack();
    else await tx.run(FAILING_INSERT).catch(rollBack);
  };
  const runOwnSavepoint = async (tx: Transaction, block: Block, depth: number) => {
    const body = async (inner: Transaction) => {
      await runSteps(inner, block, depth);
      if (block.isUndone) throw new Error("refused");
    };
    await tx.savepoint(body).catch((error: unknown) => assert.match(String(error), /refused/));
  };
  const runFailingScript = async (tx: Transaction) => {
    await tx.exec(`SAVEPOINT c; ${FAILING_INSERT}; RELEASE c`).catch(ignoreError);
    await runSql(() => tx.exec("ROLLBACK TO c; RELEASE c"));
  };
  const runSteps = async (tx: Transaction, block: Block, depth: number) => {
    for (let count = pick([1, 2, 3, 4]); count > 0; count--) {
      const kind = pick(["row", "message", "message", "savepoint", "savepoint", "script"]);
      if (kind === "row") await runSql(() => tx.run(INSERT, rows.push(block) - 1));
      else if (kind === "script") await runFailingScript(tx);
      else if (kind === "message" || depth === 3) await sendMessage(block);
      else {
        const inner = { outer: block, isUndone: pick([true, false]) };
        const runSavepoint = pick([runSqlSavepoint, runOwnSavepoint]);
        await pick(RUNNERS)(() => runSavepoint(tx, inner, depth + 1));
      }
    }
  };

  const root = { outer: undefined, isUndone: pick([true, false, false]) };
  void db.execute("DELETE FROM log");
  const call = db.transaction(async (tx) => {
    await runSteps(tx, root, 0);
    if (root.isUndone) throw new Error("refused");
  });
  const outcome = await call.durable().then(() => "durable", String);
  assert.equal(outcome, root.isUndone ? "Error: refused" : "durable", `seed ${seed}`);
  for (const job of lateJobs) job();
  await waitUntil(() => sentCount === messages.length);
  clearInterval(outsideTimer);
  gate.close();
  const listKept = (blocks: Block[]) => [...blocks.keys()].filter((n) => isKept(blocks[n]));
  assert.deepEqual(await readLog(db), listKept(rows), `seed ${seed}`);
  await waitUntil(() => gate.isClosed);
  const sent = socket.messages.map(Number).sort((a, b) => a - b);
  const mayBeIncomplete = !isSequential && socket.closeCode === CLOSE_CODE_STOPPED;
  const expected = listKept(messages).filter((n) => !mayBeIncomplete || sent.includes(n));
  assert.deepEqual(sent, expected, `seed ${seed}`);
  assert(mayBeIncomplete || socket.closeCode === 1000, `seed ${seed}`);
}

testBothPaths("a sequential body sends exactly the messages that it has not undone", async (db) => {
  for (let seed = 1; seed <= SEED_COUNT; seed++) await checkMessages(db, seed, true);
});

testBothPaths("a gate sends no undone message, and closes if it omits another", async (db) => {
  for (let seed = 1; seed <= SEED_COUNT; seed++) await checkMessages(db, seed, false);
});

/** A query builder's query is such an object. */
const THENABLE = { then: (resolve: () => void) => resolve() };

/** Each passes the error of `action` on. */
const LAYERS: Runner[] = [
  // A limiter, which waits for the task and then starts the next one.
  (action) =>
    new Promise((resolve) => {
      const result = (async () => action())();
      resolve(result);
      void result.catch(ignoreError).then(ignoreError);
    }),
  ...RUNNERS,
  (action) => Promise.race([action(), new Promise(ignoreError)]),
  (action) =>
    new Promise(
      (resolve, reject) =>
        void action().then(
          (value) => setImmediate(resolve, value),
          (error: unknown) => setImmediate(reject, error),
        ),
    ),
  async (action) => action(),
  (action) => action().then(String),
  (action) => action().catch((error: unknown) => Promise.reject(error as Error)),
  (action) => action().finally(waitForImmediate),
  (action) => Promise.all([Promise.resolve(), action()]),
  (action) => new Promise((resolve, reject) => void action().then(resolve, reject)),
];

const HANDLERS: Runner[] = [
  (action) => action().catch(ignoreError),
  (action) => action().then(String, ignoreError),
  async (action) => {
    try {
      await action();
    } catch {
      return THENABLE;
    }
    return undefined;
  },
  (action) => Promise.all([action().catch(ignoreError), sleep(2)]),
];

/** Each starts `loser`, and resolves without its result. */
const DISCARDS: ((loser: Promise<unknown>) => Promise<unknown>)[] = [
  (loser) => Promise.race([Promise.resolve(), loser]),
  (loser) => Promise.any([loser, Promise.resolve()]),
  (loser) => Promise.all([Promise.reject(new Error("first")), loser]).catch(ignoreError),
  ...[
    (forwarding: Promise<unknown>) => forwarding,
    (forwarding: Promise<unknown>) => forwarding.then(String),
    (forwarding: Promise<unknown>) => forwarding.finally(waitForImmediate),
  ].flatMap((cleanUp) =>
    [true, false].map(
      (isWrapped) => (loser: Promise<unknown>) =>
        new Promise((resolve, reject) => {
          const wrapError = (cause: unknown) => reject(new Error("failed", { cause }));
          void cleanUp(loser.then(resolve, isWrapped ? wrapError : reject));
          resolve(undefined);
        }),
    ),
  ),
];

async function checkErrors(
  db: Database,
  seed: number,
  layers: Runner[],
  loserLayers = layers,
): Promise<void> {
  const pick = createPicker(seed);
  const isDiscarded = pick([true, false]);
  const body = async (tx: Transaction) => {
    await tx.run(INSERT, seed);
    const failures: Action[] = [
      () => tx.savepoint(() => Promise.reject(new Error("refused"))),
      () =>
        tx.run(FAILING_INSERT).catch((cause: unknown) => {
          throw new Error("refused", { cause });
        }),
    ];
    const addLayers = (action: Action, choices = layers): Action => {
      const layer = pick([undefined, undefined, undefined, ...choices]);
      return layer ? addLayers(() => layer(action), choices) : action;
    };
    const handleFailure = () => {
      const [handler, failure] = [pick(HANDLERS), addLayers(pick(failures))];
      return addLayers(() => handler(failure))();
    };
    if (pick([true, false])) await handleFailure();
    if (isDiscarded) {
      let hasFailed = false;
      const failure = addLayers(pick(failures), loserLayers);
      await pick(DISCARDS)(failure().finally(() => (hasFailed = true)));
      await waitUntil(() => hasFailed);
      for (let count = 0; count < 2; count++) await waitForImmediate();
    }
    if (pick([true, false])) await handleFailure();
  };
  const outcome = await db.transaction(body).then(() => "committed", String);
  assert.match(outcome, isDiscarded ? /refused|CHECK/ : /committed/, `seed ${seed}: ${outcome}`);
  assert.equal((await readLog(db)).includes(seed), !isDiscarded, `seed ${seed}`);
}

testBothPaths("a body commits if and only if it has discarded no error", async (db) => {
  for (let seed = 1; seed <= SEED_COUNT; seed++) await checkErrors(db, seed, LAYERS);
});

testBothPaths("a runner's pending promises neither lose nor handle an error", async (db) => {
  const addRunner = (runner: Runner) => [...LAYERS, ...LAYERS.map(() => runner)];
  // A runner that awaits the savepoint itself is its handler. handled-errors.test.ts has that case.
  const runHelper: Runner = (start) => runLinkedTask(async () => await start());
  for (let seed = 1; seed <= SEED_COUNT; seed++)
    await checkErrors(db, seed, addRunner(runLinkedTask), addRunner(runHelper));
});
