import { isUint8Array } from "node:util/types";
import type { Condition, Origin } from "./callback-origin.js";
import { checkInteger, checkOptions, UsageError } from "./errors.js";
import { getMessageOrigin } from "./message-origin.js";
import { Queue } from "./queue.js";
import { getUnconfirmedScope } from "./scope.js";
import type { Session } from "./session.js";

/** The close code after a stop or an unhandled call: unanswered requests have unknown outcomes. */
export const CLOSE_CODE_STOPPED = 4001;
/** The close code after the gate's bound was exceeded or the socket failed to send. */
export const CLOSE_CODE_OVERFLOW = 4002;

const INDIRECT_ORIGIN_WARNING =
  "a gate was closed: its message may depend on a body or an SQL savepoint that was rolled back; " +
  "start shared sockets, queues and calls outside of a body, and use " +
  "savepoint() beside other branches";

const SOCKET_CONNECTING = 0;
const SOCKET_OPEN = 1;

/** The part of a WebSocket that the gate uses. Sockets of `ws` and of the WHATWG API have it. */
export interface GateSocket {
  readonly readyState: number;
  readonly bufferedAmount: number;
  send(data: string | Uint8Array<ArrayBuffer>): void;
  close(code?: number, reason?: string): void;
  addEventListener(type: "close", listener: () => void): void;
}

export interface OutputGateOptions {
  /** The messages that may wait for their tickets. Default: 4096. */
  maxMessageCount?: number;
  /** The bytes that may wait in the gate and in the socket's own buffer. Default: 16 MiB. */
  maxBytes?: number;
}

interface Message {
  /** Sends the data or closes the socket. */
  readonly release: () => void;
  readonly byteCount: number;
  /** It is not sent if `UnhandledCalls.hasGateClosingCall` is true for these two. */
  readonly ignoredCallCount: number;
  readonly endCallIndex: number;
  /** The bodies for whose commits it also waits. */
  readonly origin: Origin | undefined;
  /** A body whose commit was interrupted queues its messages again. */
  isReleased: boolean;
}

function hasFailed({ scope }: Condition): boolean {
  return scope.owner.hasEnded && !scope.isApplied;
}

function isWithdrawn({ origin }: Message): boolean {
  return origin?.some((condition) => !condition.isIndirect && hasFailed(condition)) ?? false;
}

/**
 * Sends messages in order, each once everything committed before it is durable. It never skips a
 * message: if a ticket fails or a bound is exceeded, it closes the socket instead.
 */
export class OutputGate {
  readonly #session: Session;
  readonly #socket: GateSocket;
  readonly #maxMessageCount: number;
  readonly #maxBytes: number;
  #messageCount = 0;
  #byteCount = 0;
  #isClosed = false;
  /** A message that waits for its `origin`, and the later ones that are otherwise ready. */
  #blockedMessages: Queue<Message> | undefined;

  /** @internal */
  constructor(session: Session, socket: GateSocket, options: OutputGateOptions) {
    checkOptions(options, ["maxMessageCount", "maxBytes"]);
    const { maxMessageCount = 4096, maxBytes = 16 << 20 } = options;
    this.#maxMessageCount = checkInteger("maxMessageCount", maxMessageCount, 1, 2 ** 31);
    this.#maxBytes = checkInteger("maxBytes", maxBytes, 1, 2 ** 40);
    if (socket.readyState === SOCKET_CONNECTING) throw new UsageError("socket is not open yet");
    this.#session = session;
    this.#socket = socket;
    if (session.stopError || socket.readyState !== SOCKET_OPEN) {
      this.#handleStop();
      return;
    }
    session.stopListeners.add(this.#handleStop);
    socket.addEventListener("close", () => {
      this.#markClosed();
    });
  }

  /** Whether the socket has been closed. Later messages are discarded. */
  get isClosed(): boolean {
    return this.#isClosed;
  }

  /**
   * Queues `data` behind every transaction that was started before. Inside a body, or a callback
   * that a body scheduled, it is queued only if that transaction commits.
   */
  send(data: string | Uint8Array): void {
    if (typeof data !== "string" && !isUint8Array(data)) {
      throw new UsageError("data must be a string or a Uint8Array");
    }
    // The caller may reuse its buffer before the ticket resolves.
    const copy = typeof data === "string" ? data : new Uint8Array(data);
    this.#schedule(Buffer.byteLength(copy), () => {
      this.#socket.send(copy);
    });
  }

  /** Closes the socket after the messages that were sent before. */
  close(code = 1000, reason = ""): void {
    this.#schedule(0, () => {
      this.#socket.close(code, reason);
      this.#markClosed();
    });
  }

  #schedule(byteCount: number, release: () => void): void {
    const scope = getUnconfirmedScope();
    const isInBody = scope?.owner.session === this.#session && !scope.isApplied;
    const { reportedCount: ignoredCallCount, nextCallIndex } = this.#session.unhandledCalls;
    const endCallIndex = isInBody ? 0 : nextCallIndex;
    if (scope && scope.owner.session !== this.#session && scope.owner.isRunning)
      throw new UsageError("a body cannot use the gate of another database");
    const origin = getMessageOrigin();
    const message = {
      release,
      byteCount,
      ignoredCallCount,
      endCallIndex,
      origin,
      isReleased: false,
    };
    if (isInBody) {
      scope.owner.addEffect(scope, () => {
        if (!isWithdrawn(message) && this.#admitMessage(message)) this.#awaitCommits(message);
      });
    } else if (isWithdrawn(message)) {
      const warning =
        "a message was not sent: the body that scheduled its callback was rolled back";
      process.emitWarning(warning, "PagegateWarning");
    } else if (this.#admitMessage(message)) {
      this.#session.runAfterCalls((isInterrupted) => {
        // After an interrupted call the generation stops, which closes the socket.
        if (!isInterrupted) this.#awaitCommits(message);
      });
    }
  }

  #removeMessage({ byteCount }: Message): void {
    this.#messageCount--;
    this.#byteCount -= byteCount;
  }

  #admitMessage({ byteCount }: Message): boolean {
    if (this.#isClosed) return false;
    this.#messageCount++;
    this.#byteCount += byteCount;
    const totalBytes = this.#byteCount + this.#socket.bufferedAmount;
    if (this.#messageCount <= this.#maxMessageCount && totalBytes <= this.#maxBytes) return true;
    this.#abort(CLOSE_CODE_OVERFLOW, "the output gate is full");
    return false;
  }

  /** `committed` never falls, and waiters run in order, so messages need no queue of their own. */
  #awaitCommits(message: Message): void {
    const session = this.#session;
    session.addWaiter(session.committed, message, this.#handleDurable, this.#handleStop);
  }

  readonly #handleDurable = (message: Message): void => {
    this.#session.unhandledCalls.runWhenDecided(() => {
      if (this.#blockedMessages) {
        this.#blockedMessages.push(message);
      } else if (message.origin?.some(({ scope }) => !scope.isDurable)) {
        (this.#blockedMessages = new Queue()).push(message);
        this.#releaseBlockedMessages();
      } else {
        this.#releaseMessage(message);
      }
    });
  };

  readonly #releaseBlockedMessages = (): void => {
    for (let message; (message = this.#blockedMessages?.first); this.#blockedMessages.shift()) {
      const unconfirmed = message.origin?.filter(({ scope }) => !scope.isDurable) ?? [];
      const pending = unconfirmed.find((condition) => !hasFailed(condition));
      if (isWithdrawn(message)) {
        this.#removeMessage(message);
      } else if (pending) {
        pending.scope.owner.addProgressWaiter(this.#releaseBlockedMessages, this.#handleStop);
        return;
      } else if (unconfirmed.length === 0) {
        this.#releaseMessage(message);
      } else if (!this.#isClosed) {
        process.emitWarning(INDIRECT_ORIGIN_WARNING, "PagegateWarning");
        this.#abort(CLOSE_CODE_STOPPED, "a message may describe a call that failed");
      }
    }
    this.#blockedMessages = undefined;
  };

  #releaseMessage(message: Message): void {
    if (this.#isClosed) return;
    const { unhandledCalls } = this.#session;
    if (unhandledCalls.hasGateClosingCall(message.ignoredCallCount, message.endCallIndex)) {
      this.#abort(CLOSE_CODE_STOPPED, "an earlier call failed");
      return;
    }
    this.#removeMessage(message);
    if (message.isReleased) return;
    message.isReleased = true;
    try {
      message.release();
    } catch {
      this.#abort(CLOSE_CODE_OVERFLOW, "the socket failed");
    }
  }

  /** The messages that are already durable leave first. */
  readonly #handleStop = (): void => {
    this.#session.unhandledCalls.runWhenDecided(() => {
      this.#abort(CLOSE_CODE_STOPPED, "the database stopped");
    });
  };

  #abort(code: number, reason: string): void {
    if (this.#isClosed) return;
    this.#markClosed();
    try {
      this.#socket.close(code, reason);
    } catch (error) {
      // Throwing here would skip the waiters of other sockets.
      process.emitWarning(`pagegate cannot close a socket: ${String(error)}`);
    }
  }

  #markClosed(): void {
    this.#isClosed = true;
    this.#session.stopListeners.delete(this.#handleStop);
  }
}
