import { checkArgumentCount } from "./arguments.js";
import type { NativePrefetch } from "./native.js";

/**
 * Keeps this host's copy of a database current; see `Host.prefetch`. It lasts until `close()`, or
 * until the host opens the database or is drained, whether or not the program keeps this object.
 */
export class Prefetch implements Disposable {
  readonly #native: NativePrefetch;
  readonly #handleClose: () => void;

  /** @internal */
  constructor(
    readonly name: string,
    native: NativePrefetch,
    handleClose: () => void,
  ) {
    this.#native = native;
    this.#handleClose = handleClose;
  }

  /** Frees the copy, unless another `Prefetch` or an open of this host uses it. */
  close(): void {
    checkArgumentCount("close()", arguments.length, 0);
    this.#native.release();
    this.#handleClose();
  }

  [Symbol.dispose](): void {
    this.close();
  }
}
