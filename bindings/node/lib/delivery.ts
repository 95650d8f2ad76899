/** Moves the messages of `tx.sendTo` through an application's transport. */

import { setTimeout as sleep } from "node:timers/promises";
import { isUint8Array } from "node:util/types";
import { RetryableError, StoppedError } from "./errors.js";
import type { SqlValue } from "./types.js";

/**
 * Takes `delivery` to the host of the database `name`, which passes it to `receiveMessages`, and
 * resolves with that call's result.
 */
export type MessageTransport = (name: string, delivery: Buffer) => PromiseLike<Uint8Array>;

const RETRY_DELAY_MS = 500;
/** An attempt may have to open its receiver, and then waits for a ticket. */
const ATTEMPT_TIMEOUT_MS = 60_000;
/** A restored receiver appends its timeline to the acknowledgement, until a delivery names it. */
const TIMELINE_BYTES = 8;

function emitWarning(message: string): void {
  process.emitWarning(message, { type: "PagegateWarning" });
}

function isValidReply(reply: Uint8Array, acknowledgement: Buffer): boolean {
  const { length } = acknowledgement;
  return (
    [length, length + TIMELINE_BYTES].includes(reply.length) &&
    acknowledgement.equals(reply.subarray(0, length))
  );
}

/** It has one attempt at a time for each destination, and one call at a time on its database. */
export class OutboxSender {
  readonly #busyNames = new Set<string>();
  /** Each delivery is followed by its reply. */
  readonly #answeredDeliveries: Buffer[] = [];
  #needsUpdate = false;
  #isUpdating = false;

  /** `updateOutbox` runs `UPDATE_OUTBOX`, and resolves with its durable result. */
  constructor(
    private readonly updateOutbox: (values: unknown[]) => Promise<SqlValue[]>,
    private readonly transport: MessageTransport,
  ) {}

  requestUpdate(): void {
    this.#needsUpdate = true;
    if (!this.#isUpdating) queueMicrotask(() => void this.#runUpdates());
    this.#isUpdating = true;
  }

  async #runUpdates(): Promise<void> {
    while (this.#needsUpdate) {
      this.#needsUpdate = false;
      try {
        const values = [...this.#answeredDeliveries.splice(0), ...this.#busyNames];
        const results = await this.updateOutbox(values);
        for (let index = 0; index < results.length; index += 3)
          void this.#deliver(...(results.slice(index, index + 3) as [string, Buffer, Buffer]));
      } catch (error) {
        if (error instanceof StoppedError) return;
        if (!(error instanceof RetryableError))
          emitWarning(`cannot read the outbox: ${String(error)}`);
        this.#needsUpdate = true;
        await sleep(RETRY_DELAY_MS, undefined, { ref: false });
      }
    }
    this.#isUpdating = false;
  }

  async #deliver(name: string, delivery: Buffer, acknowledgement: Buffer): Promise<void> {
    this.#busyNames.add(name);
    let timer: NodeJS.Timeout | undefined;
    try {
      const reply = await new Promise((resolve, reject) => {
        timer = setTimeout(reject, ATTEMPT_TIMEOUT_MS).unref();
        // The transport may keep or change its copy.
        Promise.resolve(this.transport(name, Buffer.from(delivery))).then(resolve, reject);
      });
      if (!isUint8Array(reply) || !isValidReply(reply, acknowledgement)) {
        emitWarning(`the transport's reply is not the result of receiveMessages() on "${name}"`);
        throw new TypeError("invalid acknowledgement");
      }
      this.#answeredDeliveries.push(delivery, Buffer.from(reply));
    } catch {
      await sleep(RETRY_DELAY_MS, undefined, { ref: false });
    }
    clearTimeout(timer);
    this.#busyNames.delete(name);
    this.requestUpdate();
  }
}
