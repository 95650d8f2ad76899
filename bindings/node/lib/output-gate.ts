import { isUint8Array } from "node:util/types";
import {
  checkArgumentCount,
  checkBoolean,
  checkFunction,
  checkInteger,
  checkOptions,
  checkString,
} from "./arguments.js";
import { type StoppedError, UsageError } from "./errors.js";
import type { Output } from "./outputs.js";
import type { Session } from "./session.js";

/** The close code after a stop: the outcome of an unanswered request is unknown. */
export const CLOSE_CODE_STOPPED = 4001;
/** The close code after the gate's bound was exceeded or the socket failed to send. */
export const CLOSE_CODE_OVERFLOW = 4002;

const SOCKET_CONNECTING = 0;
const SOCKET_OPEN = 1;

export type MessageData = string | Uint8Array;

/** A WebSocket of `ws` or of the WHATWG API, or any other object with `send` and `close`. */
export interface GateSocket {
  send(data: string | Uint8Array<ArrayBuffer>): void;
  /** The gate calls it instead of skipping a message, and sends nothing afterwards. */
  close(code: number, reason: string): void;
  readonly readyState?: number;
  /** The bytes that the socket has yet to send. They count towards `maxBytes`. */
  readonly bufferedAmount?: number;
  /** Without it, the database keeps the gate until `gate.closeAfterFlush()`. */
  addEventListener?(type: "close", listener: () => void): void;
  removeEventListener?(type: "close", listener: () => void): void;
}

export interface OutputGateOptions {
  /** The messages that may wait. Default: 4096. */
  maxMessageCount?: number;
  /** The bytes that may wait in the gate and in the socket's own buffer. Default: 16 MiB. */
  maxBytes?: number;
  /**
   * Lets an acquired database close while the socket stays open. The socket then needs a gate of the
   * next generation: a message through this one closes it. Default: false.
   */
  allowsSleep?: boolean;
  closeCodes?: {
    /** The generation has stopped. Default: 4001. */
    stopped?: number;
    /** The database was closed, by `close()` or `drain()`. Default: the code of `stopped`. */
    closed?: number;
    /** A bound was exceeded, or `send` threw. Default: 4002. */
    overflow?: number;
  };
}

/** Refuses a code that a WebSocket would refuse, because the socket would then stay open. */
function checkCloseCode(name: string, code: number): number {
  const isReserved = (code >= 1004 && code <= 1006) || (code >= 1015 && code < 3000);
  if (isReserved) throw new UsageError(`${name} is ${code}, which is a reserved close code`);
  return checkInteger(name, code, 1000, 4999);
}

/**
 * Sends messages in the order of its database's calls, each once it is safe to. It skips only the
 * messages of a transaction that was rolled back. If it cannot send another, it closes the socket.
 */
export class OutputGate {
  readonly #session: Session;
  readonly #socket: GateSocket;
  readonly #maxMessageCount: number;
  readonly #maxBytes: number;
  readonly #closeCodes: Required<Required<OutputGateOptions>["closeCodes"]>;
  #messageCount = 0;
  #byteCount = 0;
  /** A gate is `asleep` once its idle database has closed, and has left the socket open. */
  #state: "open" | "asleep" | "closed" = "open";
  /** @internal */
  readonly allowsSleep: boolean;
  readonly #handleSocketClose = () => this.#setState("closed");

  /** @internal */
  constructor(session: Session, socket: GateSocket, options: OutputGateOptions) {
    checkOptions(options, ["maxMessageCount", "maxBytes", "allowsSleep", "closeCodes"]);
    this.allowsSleep = checkBoolean("allowsSleep", options.allowsSleep ?? false);
    const { maxMessageCount = 4096, maxBytes = 16 << 20, closeCodes = {} } = options;
    this.#maxMessageCount = checkInteger("maxMessageCount", maxMessageCount, 1, 2 ** 31);
    this.#maxBytes = checkInteger("maxBytes", maxBytes, 1, 2 ** 40);
    checkOptions(closeCodes, ["stopped", "closed", "overflow"]);
    const { stopped = CLOSE_CODE_STOPPED, closed = stopped } = closeCodes;
    this.#closeCodes = {
      stopped: checkCloseCode("closeCodes.stopped", stopped),
      closed: checkCloseCode("closeCodes.closed", closed),
      overflow: checkCloseCode("closeCodes.overflow", closeCodes.overflow ?? CLOSE_CODE_OVERFLOW),
    };
    const methods = socket as Partial<Record<"send" | "close", unknown>> | null | undefined;
    checkFunction("socket.send", methods?.send);
    checkFunction("socket.close", methods?.close);
    const { readyState = SOCKET_OPEN } = socket;
    if (readyState === SOCKET_CONNECTING) throw new UsageError("socket is not open yet");
    this.#session = session;
    this.#socket = socket;
    const { gates, error } = session.barriers.outputs;
    if (error) {
      this.handleStop(error);
    } else if (readyState === SOCKET_OPEN) {
      gates.add(this);
      socket.addEventListener?.("close", this.#handleSocketClose);
    } else {
      this.#setState("closed");
    }
  }

  /** Whether the gate can send no more, because its socket or its database has closed. */
  get isClosed(): boolean {
    return this.#state !== "open";
  }

  /**
   * Sends `data` once the commits of all earlier calls, and of those made before the next
   * `setImmediate`, are durable. It claims nothing about a call whose result was asked for, so reply
   * to such a call with `tx.send`.
   */
  sendAfterFlush(data: MessageData): void {
    checkArgumentCount("sendAfterFlush()", arguments.length, 1);
    const message = this.#createMessage(data);
    if (this.#state !== "closed") this.#session.barriers.addBarrier(message);
  }

  /** Closes the socket after the earlier messages, at the time of `sendAfterFlush`. */
  closeAfterFlush(code = 1000, reason = ""): void {
    checkArgumentCount("closeAfterFlush()", arguments.length, 2);
    checkCloseCode("code", code);
    checkString("reason", reason);
    const output = this.#createOutput(0, () => {
      this.#socket.close(code, reason);
      this.#setState("closed");
    });
    if (this.#state !== "closed") this.#session.barriers.addBarrier(output);
  }

  /** @internal */
  close(): never {
    throw new UsageError(
      "gate.close() has been replaced by gate.closeAfterFlush(); to close the socket only if a " +
        "transaction commits, write tx.afterDurable(() => gate.closeAfterFlush())",
    );
  }

  /** @internal */
  send(): never {
    throw new UsageError(
      "gate.send() has been replaced by tx.send(gate, data), for a message that depends on a " +
        "transaction, and by gate.sendAfterFlush(data) for any other",
    );
  }

  /** @internal Returns the output of `tx.send`, in a body of `session`. */
  static createMessage(session: Session, gate: unknown, data: MessageData): Output {
    if (gate instanceof OutputGate && gate.#session === session) return gate.#createMessage(data);
    throw new UsageError(
      "gate must be a gate of this transaction's database; for another, write " +
        "tx.afterDurable(() => gate.sendAfterFlush(data))",
    );
  }

  #createMessage(data: MessageData): Output {
    if (typeof data !== "string" && !isUint8Array(data))
      throw new UsageError("data must be a string or a Uint8Array");
    // The caller may reuse its buffer before the message leaves.
    const copy = typeof data === "string" ? data : new Uint8Array(data);
    return this.#createOutput(Buffer.byteLength(copy), () => this.#socket.send(copy));
  }

  #createOutput(byteCount: number, useSocket: () => void): Output {
    const reserve = () => {
      const totalBytes = (this.#byteCount += byteCount) + (this.#socket.bufferedAmount ?? 0);
      if (++this.#messageCount > this.#maxMessageCount || totalBytes > this.#maxBytes)
        this.#abort(this.#closeCodes.overflow, "the output gate is full");
    };
    const release = () => {
      this.#messageCount--;
      this.#byteCount -= byteCount;
      try {
        if (this.#state === "open") useSocket();
      } catch {
        this.#abort(this.#closeCodes.overflow, "the socket failed");
      }
    };
    return { reserve, release, fail: this.allowsSleep ? this.#closeSocket : undefined };
  }

  /** @internal */
  handleStop(error: StoppedError): void {
    const isClean = this.#session.isIdleClose && error.code === "STOPPED_CLOSED";
    if (this.allowsSleep && isClean && this.#messageCount === 0) this.#setState("asleep");
    else this.#closeSocket(error);
  }

  readonly #closeSocket = ({ code }: StoppedError): void => {
    if (code === "STOPPED_CLOSED") this.#abort(this.#closeCodes.closed, "the database was closed");
    else this.#abort(this.#closeCodes.stopped, "the database stopped");
  };

  #abort(code: number, reason: string): void {
    if (this.#state === "closed") return;
    this.#setState("closed");
    try {
      this.#socket.close(code, reason);
    } catch (error) {
      // Throwing here would skip the outputs of other sockets.
      process.emitWarning(`pagegate cannot close a socket: ${String(error)}`);
    }
  }

  #setState(state: "asleep" | "closed"): void {
    this.#state = state;
    this.#socket.removeEventListener?.("close", this.#handleSocketClose);
    this.#session.barriers.outputs.gates.delete(this);
  }
}
