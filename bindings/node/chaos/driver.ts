/**
 * Runs the calls of a `pagegate-bench chaos` host on this package. The protocol is defined in
 * crates/bench/src/chaos/binding. With `--skip-wait` it reports every commit as durable at once, to
 * prove that the checker notices.
 */

import { createInterface } from "node:readline";
import {
  type Call,
  type Database,
  type Gated,
  type GateSocket,
  Host,
  type OutputGate,
  PagegateError,
  StoppedError,
} from "pagegate";
import { callScript, isConstraintError, type Script, type ScriptResult } from "./scripts.js";

interface BurstCall {
  script: Script;
  is_dropped: boolean;
  is_synchronous: boolean;
}

type HandleCommand = { handle: number } & (
  | { operation: "write"; script: Script; rolls_back: boolean }
  | { operation: "read"; script: Script }
  | { operation: "get_outcome"; ticket: string }
  | { operation: "burst"; is_required: boolean; calls: BurstCall[] }
  | { operation: "vacuum" | "barrier" | "confirm_ownership" | "close" | "release" }
);

type Command =
  | HandleCommand
  | { operation: "open"; handle: number; name: string; create: boolean; epoch: number | null }
  | { operation: "delete" | "prefetch"; name: string }
  | { operation: "export" | "import"; name: string; path: string }
  | { operation: "list" | "get_peak_backlog" };

const SKIPS_WAIT = process.argv.includes("--skip-wait");

class RollbackRequest extends Error {
  constructor(readonly reply: ScriptResult & { ticket: string }) {
    super("the command requested a rollback");
  }
}

function printLine(value: unknown): void {
  process.stdout.write(`${JSON.stringify(value)}\n`);
}

function convertError(error: unknown): { code: string; message: string } {
  return {
    code: error instanceof PagegateError ? String(error.code) : "OTHER",
    message: String(error),
  };
}

function describeFailedCall(error: unknown): unknown {
  if (!(error instanceof PagegateError)) throw error;
  const isUnknown = error instanceof StoppedError && error.outcome === "unknown";
  return isUnknown ? { unknown: error.ticketId } : "not_applied";
}

function reportDurability(id: number, promise: Promise<unknown>): void {
  promise.then(
    () => printLine([id, "durable"]),
    (error: unknown) => printLine([id, { ticket_error: convertError(error) }]),
  );
}

/** Returns the identifier that the ticket of a read would have now. */
function formatLatestTicketId(db: Database): string {
  return `${db.getTimeline()}@${db.generation}:${db.committed}`;
}

/** A database, and the socket of its output gate. A message is the identifier of a command. */
class Room implements GateSocket {
  readonly #gate: OutputGate;
  /** The commands whose messages the gate must release, in order, and their calls. */
  readonly #pendingCalls = new Map<number, Call<unknown>>();

  constructor(readonly db: Database) {
    this.#gate = db.gate(this, { maxMessageCount: 1 << 20 });
    // A listener suppresses the warning about unflushed commits.
    db.on("stop", () => undefined);
  }

  send(data: string | Uint8Array): void {
    const [expectedId] = this.#pendingCalls.keys();
    if (Number(data) !== expectedId) {
      console.error(`the gate released message ${String(data)} and not ${String(expectedId)}`);
      process.exit(1);
    }
    this.#pendingCalls.delete(expectedId);
    printLine([expectedId, "durable"]);
  }

  /** A flush that fails also withholds the later messages, whose commits may be durable. */
  close(_code: number, reason: string): void {
    if (!reason.startsWith("the database")) {
      console.error(`the gate closed although its database runs: ${reason}`);
      process.exit(1);
    }
    for (const [id, call] of this.#pendingCalls)
      call.then(
        (gated) => reportDurability(id, gated.durable()),
        () => undefined,
      );
    this.#pendingCalls.clear();
  }

  async runCommand(id: number, command: HandleCommand): Promise<unknown> {
    const { db } = this;
    switch (command.operation) {
      case "write":
        try {
          if (command.rolls_back) return await this.#rollBack(id, command.script);
          return await this.#runTransaction(id, command.script);
        } catch (error) {
          if (isConstraintError(error)) return { rejected: { ticket: null } };
          throw error;
        }
      case "burst":
        return { burst: await this.#runBurst(command.calls, command.is_required) };
      case "barrier":
        await db.flush();
        return "done";
      case "read":
        return this.#runTransaction(id, command.script);
      case "vacuum": {
        const head = await callScript(db, { schema: null, statements: [] }, () => undefined);
        const gated = await db.execute("VACUUM");
        reportDurability(id, gated.durable());
        return buildGatedReply(gated.map(() => head.getValueWithoutDurability()));
      }
      case "get_outcome":
        return { outcome: db.getOutcome(command.ticket) };
      case "confirm_ownership":
        await db.confirmOwnership();
        return "done";
      case "close":
        await db.close();
        return "done";
      case "release":
        rooms.delete(command.handle);
        return "done";
    }
  }

  /** Half of the commands are answered through the gate, and the others through `durable()`. */
  async #runTransaction(id: number, script: Script): Promise<unknown> {
    const usesGate = !SKIPS_WAIT && !this.#gate.isClosed && Math.random() < 0.5;
    const call = callScript(this.db, script, (tx) => {
      if (usesGate) tx.send(this.#gate, String(id));
    });
    if (usesGate) this.#pendingCalls.set(id, call);
    try {
      const gated = await call;
      if (!usesGate) reportDurability(id, SKIPS_WAIT ? Promise.resolve() : gated.durable());
      return buildGatedReply(gated);
    } catch (error) {
      this.#pendingCalls.delete(id);
      throw error;
    }
  }

  async #runBurst(calls: BurstCall[], required: boolean): Promise<unknown> {
    const results = calls.map(async ({ script, is_dropped: isDropped, is_synchronous }) => {
      const options = { required, isSynchronous: is_synchronous };
      const call = callScript(this.db, script, () => undefined, options);
      if (!isDropped) return call.durable().then(() => "durable", describeFailedCall);
      call.catch(() => undefined);
      return "dropped";
    });
    const barrier = await this.db.flush().then(() => null, convertError);
    return { results: await Promise.all(results), barrier };
  }

  /** The body's message must never leave, and its error arrives only once it is durable. */
  async #rollBack(id: number, script: Script): Promise<unknown> {
    try {
      return await callScript(this.db, script, (tx, result) => {
        tx.send(this.#gate, String(id));
        throw new RollbackRequest({ ticket: formatLatestTicketId(this.db), ...result });
      });
    } catch (error) {
      if (!(error instanceof RollbackRequest)) throw error;
      printLine([id, "durable"]);
      return { gated: error.reply };
    }
  }
}

function buildGatedReply(gated: Gated<ScriptResult>): unknown {
  return { gated: { ticket: gated.ticket.id, ...gated.getValueWithoutDurability() } };
}

async function runCommand(id: number, command: Command): Promise<unknown> {
  switch (command.operation) {
    case "open": {
      const { handle, name, create, epoch } = command;
      const db = await host.open(name, { create, epoch: epoch ?? undefined });
      rooms.set(handle, new Room(db));
      return { opened: formatLatestTicketId(db) };
    }
    case "delete":
      await host.delete(command.name);
      return "done";
    case "prefetch":
      await host.prefetch(command.name);
      return "done";
    case "export":
      await host.export(command.name, command.path);
      return "done";
    case "import":
      await host.import(command.path, command.name);
      return "done";
    case "list":
      return { names: (await host.list()).map(({ name }) => name) };
    case "get_peak_backlog":
      return { peak_backlog_bytes: host.getStatistics().peakBacklogBytes };
    default: {
      const room = rooms.get(command.handle);
      if (!room) throw new Error(`handle ${command.handle} is not open`);
      return room.runCommand(id, command);
    }
  }
}

const rooms = new Map<number, Room>();
const host = await Host.connect();
printLine({
  name: "node",
  capabilities: [
    "catalog",
    "confirm_ownership",
    "get_peak_backlog",
    "prefetch",
    "statement_modes",
    "calls",
    "synchronous_calls",
  ],
});
// The host may exit before it has read every reply.
process.stdout.on("error", () => process.exit());
for await (const line of createInterface(process.stdin)) {
  const [id, command] = JSON.parse(line) as [number, Command];
  runCommand(id, command).then(
    (reply) => printLine([id, { reply }]),
    (error: unknown) => printLine([id, { error: convertError(error) }]),
  );
}
process.exit();
