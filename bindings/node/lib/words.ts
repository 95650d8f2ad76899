/** The encoding of requests and responses. `native/words.rs` describes it. */

import { isUint8Array } from "node:util/types";
import { checkString } from "./arguments.js";
import { UsageError } from "./errors.js";
import type { SqlValue } from "./types.js";

const TAG_NULL = 0x7ff80001;
const TAG_BIGINT = 0x7ff80002;
const TAG_TEXT = 0x7ff80003;
const TAG_BLOB = 0x7ff80004;

const WORD_BYTES = 8;
const DEFAULT_BYTES = 1 << 18;
/** A buffer that has grown beyond this is replaced before the next request. */
const RETAINED_BYTES = 1 << 20;
/** For a shorter string, the worst case of three bytes for each code unit is reserved. */
const LONG_STRING_LENGTH = 1 << 14;
/** Up to this length, a loop copies ASCII faster than a call into Node.js does. */
const SHORT_STRING_LENGTH = 24;

/** Returns whether all of `text` was ASCII. */
function copyAscii(text: string, bytes: Buffer, offset: number): boolean {
  let bits = 0;
  for (let index = 0; index < text.length; index++)
    bits |= bytes[offset + index] = text.charCodeAt(index);
  return bits < 0x80;
}

/** It is a function of its own, because V8 would otherwise format `position` for valid values too. */
function refuseParameter(value: unknown, position: number): never {
  const name = `parameter ${position}`;
  if (typeof value === "string") checkString(name, value);
  if (typeof value === "number")
    throw new UsageError(`${name} is NaN, which SQLite would store as NULL`);
  if (typeof value === "bigint") throw new UsageError(`${name} does not fit 64 signed bits`);
  const hint = value instanceof Promise ? "; it is a promise, so an await is missing" : "";
  throw new UsageError(`${name} must be a number, bigint, string, Uint8Array or null${hint}`);
}

export class WordBuffer {
  /** The index of the next word to read or write. */
  index = 0;
  memory!: ArrayBuffer;
  #numbers!: Float64Array;
  /** The lower and the upper half of each word. */
  #halves!: Int32Array;
  #bigints!: BigInt64Array;
  #bytes!: Buffer;

  constructor(memory = new ArrayBuffer(DEFAULT_BYTES)) {
    this.#setMemory(memory);
  }

  #setMemory(memory: ArrayBuffer): void {
    this.memory = memory;
    this.#numbers = new Float64Array(memory);
    this.#halves = new Int32Array(memory);
    this.#bigints = new BigInt64Array(memory);
    this.#bytes = Buffer.from(memory);
  }

  clear(): this {
    this.index = 0;
    if (this.#bytes.length > RETAINED_BYTES) this.#setMemory(new ArrayBuffer(DEFAULT_BYTES));
    return this;
  }

  /** Makes room for one word and `byteCount` more bytes. */
  #reserve(byteCount: number): void {
    const bytes = this.#bytes;
    const endOffset = (this.index + 1) * WORD_BYTES + byteCount;
    if (endOffset <= bytes.length) return;
    const wordCount = Math.ceil(Math.max(endOffset, 2 * bytes.length) / WORD_BYTES);
    this.#setMemory(new ArrayBuffer(wordCount * WORD_BYTES));
    this.#bytes.set(bytes);
  }

  /** Completes a value whose bytes have been written after the current word. */
  #writeTag(tag: number, byteCount: number): void {
    this.#halves[2 * this.index] = byteCount;
    this.#halves[2 * this.index + 1] = tag;
    this.index += 1 + ((byteCount + WORD_BYTES - 1) >>> 3);
  }

  writeNumber(number: number): void {
    this.#reserve(0);
    this.#numbers[this.index++] = number;
  }

  writeText(text: string): void {
    this.#reserve(text.length < LONG_STRING_LENGTH ? 3 * text.length : Buffer.byteLength(text));
    const bytes = this.#bytes;
    const offset = (this.index + 1) * WORD_BYTES;
    const isCopied = text.length <= SHORT_STRING_LENGTH && copyAscii(text, bytes, offset);
    this.#writeTag(TAG_TEXT, isCopied ? text.length : bytes.write(text, offset));
  }

  writeBlob(blob: Uint8Array): void {
    this.#reserve(blob.length);
    if (blob.length > 0) this.#bytes.set(blob, (this.index + 1) * WORD_BYTES);
    this.#writeTag(TAG_BLOB, blob.length);
  }

  /** `position` counts from 1, as in SQLite. */
  writeParameter(value: unknown, position: number): void {
    if (typeof value === "number" && !Number.isNaN(value)) {
      this.writeNumber(value);
    } else if (typeof value === "string" && value.isWellFormed()) {
      this.writeText(value);
    } else if (value === null) {
      this.#reserve(0);
      this.#writeTag(TAG_NULL, 0);
    } else if (typeof value === "bigint" && BigInt.asIntN(64, value) === value) {
      this.#reserve(WORD_BYTES);
      this.#bigints[this.index + 1] = value;
      this.#writeTag(TAG_BIGINT, WORD_BYTES);
    } else if (isUint8Array(value)) {
      this.writeBlob(value);
    } else {
      refuseParameter(value, position);
    }
  }

  /** Returns a copy of the words written so far, for `writeWords`. */
  copyWords(): Int32Array {
    return this.#halves.slice(0, 2 * this.index);
  }

  writeWords(halves: Int32Array): void {
    const { length } = halves;
    this.#reserve(4 * length);
    const [target, offset] = [this.#halves, 2 * this.index];
    if (length > 32) target.set(halves, offset);
    else
      for (let index = 0; index < length; index++) target[offset + index] = halves[index] as number;
    this.index += length >>> 1;
  }

  readNumber(): number {
    return this.#numbers[this.index++] ?? NaN;
  }

  readValue(): SqlValue {
    const number = this.readNumber();
    if (!Number.isNaN(number)) return number;
    const index = this.index;
    const byteCount = this.#halves[2 * index - 2] ?? 0;
    const offset = index * WORD_BYTES;
    this.index += (byteCount + WORD_BYTES - 1) >>> 3;
    switch (this.#halves[2 * index - 1]) {
      case TAG_NULL:
        return null;
      case TAG_TEXT:
        return this.#bytes.toString("utf8", offset, offset + byteCount);
      case TAG_BIGINT:
        return this.#bigints[index] ?? 0n;
      case TAG_BLOB: {
        // Like better-sqlite3's, it shares its memory with no other value.
        const blob = Buffer.allocUnsafeSlow(byteCount);
        this.#bytes.copy(blob, 0, offset, offset + byteCount);
        return blob;
      }
      default:
        throw new Error(`the addon's response is malformed at word ${index - 1}`);
    }
  }
}

/** Holds each request, and then its response. No code of the application runs in between. */
export const sharedWords = new WordBuffer();
