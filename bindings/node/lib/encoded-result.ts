import type { ResultReader } from "./query.js";
import type { WordBuffer } from "./words.js";

/**
 * The result of a batch, which is decoded when it is first needed. As objects, the results that wait
 * for the store would be most of what each garbage collection copies.
 */
export class EncodedResult {
  #response: WordBuffer | undefined;
  readonly #index: number;
  readonly #reader: ResultReader;
  #value: unknown;

  constructor(reader: ResultReader, response: WordBuffer) {
    this.#reader = reader;
    this.#response = response;
    this.#index = response.index;
  }

  /** Returns any other `value` unchanged. */
  static decode(value: unknown): unknown {
    if (typeof value !== "object" || value === null || !(#reader in value)) return value;
    const response = value.#response;
    if (!response) return value.#value;
    // `dispatchEvents` may be reading a later event from the same buffer.
    const outerIndex = response.index;
    response.index = value.#index;
    value.#value = value.#reader.readResult(response);
    response.index = outerIndex;
    value.#response = undefined;
    return value.#value;
  }
}
