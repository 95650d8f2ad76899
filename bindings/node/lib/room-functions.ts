/** The requests for wake times and messages, which the addon runs in the place of a statement. */

import { isDate, isUint8Array } from "node:util/types";
import { checkString } from "./arguments.js";
import { UsageError } from "./errors.js";
import { IS_ROOM_FUNCTION } from "./native.js";
import type { Operation } from "./query.js";
import type { SqlValue } from "./types.js";
import type { WordBuffer } from "./words.js";

/** See `native/room_functions.rs`. */
class RoomFunction implements Operation {
  constructor(
    private readonly functionNumber: number,
    private readonly convertResult: (values: SqlValue[]) => unknown,
  ) {}

  arrangeParameters(values: unknown[]): unknown[] {
    return values;
  }

  writeRequest(words: WordBuffer, values: unknown[] = []): void {
    words.writeNumber(IS_ROOM_FUNCTION);
    words.writeNumber(this.functionNumber);
    words.writeNumber(values.length);
    for (let index = 0; index < values.length; index++)
      words.writeParameter(values[index], index + 1);
  }

  readResult(response: WordBuffer): unknown {
    const length = response.readNumber();
    return this.convertResult(Array.from({ length }, () => response.readValue()));
  }
}

export const SET_WAKE_TIME = new RoomFunction(0, () => undefined);
export const GET_WAKE_TIME = new RoomFunction(1, ([timeMs = null]) => timeMs);
export const SEND_TO = new RoomFunction(2, () => undefined);
export const UPDATE_OUTBOX = new RoomFunction(3, (values) => values);
export const ACCEPT_DELIVERY = new RoomFunction(4, (values) => values);

/** The latest time of a `Date`. */
const MAX_TIME_MS = 8.64e15;

/** Returns whole milliseconds since 1970. */
export function convertTime(name: string, time: unknown): number {
  const timeMs = isDate(time) ? time.getTime() : time;
  if (typeof timeMs === "number" && timeMs >= 0 && timeMs <= MAX_TIME_MS) return Math.floor(timeMs);
  throw new UsageError(`${name} must be a valid Date, or a number of milliseconds since 1970`);
}

export function checkPayload(payload: unknown): string | Uint8Array {
  if (isUint8Array(payload)) return payload;
  if (typeof payload === "string") return checkString("payload", payload);
  throw new UsageError("payload must be a string or a Uint8Array");
}
