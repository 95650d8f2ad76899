/** Closes an acquired database once nothing has used it for a while. It adds no work to a call. */

import type { Session } from "./session.js";

/** A database closes after 1 to 1.25 times its timeout. */
const CHECKS_PER_TIMEOUT = 4;

export class IdleCloser {
  #timer: NodeJS.Timeout | undefined;
  #timeoutMs = Infinity;
  #idleCheckCount = 0;
  /** It is -1 after an acquire, so that the next check finds a use. */
  #lastUseCount = -1;

  constructor(
    private readonly session: Session,
    private readonly closeDatabase: () => void,
  ) {}

  /** Counts as a use. With an infinite `timeoutMs`, the database stays open. */
  restart(timeoutMs = this.#timeoutMs): void {
    this.#lastUseCount = -1;
    if (timeoutMs === this.#timeoutMs) return;
    clearInterval(this.#timer);
    this.#timeoutMs = timeoutMs;
    if (timeoutMs === Infinity) return;
    const intervalMs = Math.ceil(timeoutMs / CHECKS_PER_TIMEOUT);
    this.#timer = setInterval(() => this.#checkUse(), intervalMs).unref();
  }

  #checkUse(): void {
    const { callCount, barriers, isBusy } = this.session;
    const useCount = callCount + barriers.barrierCount;
    const isUsed = useCount !== this.#lastUseCount || isBusy || barriers.outputs.isKeptAwake;
    this.#lastUseCount = useCount;
    this.#idleCheckCount = isUsed ? 0 : this.#idleCheckCount + 1;
    if (this.#idleCheckCount === CHECKS_PER_TIMEOUT) this.closeDatabase();
  }
}
