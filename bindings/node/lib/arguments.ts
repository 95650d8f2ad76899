/** The checks of the public functions' arguments. Each throws `UsageError`. */

import { UsageError } from "./errors.js";

/** The longest delay of `setTimeout`. */
export const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** An argument that is ignored would take its meaning with it, as a prefix or a filter does. */
export function checkArgumentCount(operation: string, count: number, maxCount: number): void {
  if (count > maxCount)
    throw new UsageError(`${operation} takes at most ${maxCount} argument(s), but got ${count}`);
}

export function checkOptions(options: unknown, knownNames: readonly string[]): void {
  for (const name in checkRecord("options", options)) {
    if (knownNames.includes(name)) continue;
    throw new UsageError(
      `unknown option ${JSON.stringify(name)}; expected one of ${knownNames.join(", ")}`,
    );
  }
}

/** Refuses an array, a `Map` and a promise, whose contents are not their properties. */
export function checkRecord(name: string, value: unknown): object {
  if (Object.prototype.toString.call(value) === "[object Object]") return value as object;
  throw new UsageError(`${name} must be an object of names and values`);
}

/** Returns `undefined` for a plain function. A bound function has the kind of its target. */
export function getFunctionKind(value: object): unknown {
  return (value as { [Symbol.toStringTag]?: unknown })[Symbol.toStringTag];
}

export function checkFunction<T>(name: string, value: T): T {
  if (typeof value !== "function")
    throw new UsageError(`${name} must be a function, not ${typeof value}`);
  const kind = getFunctionKind(value);
  if (kind !== "GeneratorFunction" && kind !== "AsyncGeneratorFunction") return value;
  throw new UsageError(`${name} must not be a generator function, because nothing iterates it`);
}

export function checkBoolean(name: string, value: unknown): boolean {
  if (typeof value === "boolean") return value;
  throw new UsageError(`${name} must be a boolean, not ${typeof value}`);
}

export function checkInteger(name: string, value: number, min: number, max: number): number {
  if (Number.isInteger(value) && value >= min && value <= max) return value;
  throw new UsageError(`${name} is ${String(value)}; it must be an integer from ${min} to ${max}`);
}

/** UTF-8 has no lone surrogate, and a conversion would replace it. */
export function checkString(name: string, text: unknown): string {
  if (typeof text !== "string")
    throw new UsageError(`${name} must be a string, not ${typeof text}`);
  if (text.isWellFormed()) return text;
  const index = text.search(/\p{Surrogate}/u);
  throw new UsageError(`${name} has a lone surrogate at index ${index}; use toWellFormed()`);
}

/** Calls `action`, and throws if it returns a promise. `advice` ends the error's message. */
export function callSynchronously<T>(name: string, action: () => T, advice: string): T {
  const value = action();
  if (typeof (value as Partial<PromiseLike<unknown>> | undefined)?.then !== "function")
    return value;
  // The rest of an async function usually fails; the error below reports the cause.
  if (value instanceof Promise) value.catch(() => undefined);
  throw new UsageError(`${name} returned a promise, but must be synchronous; ${advice}`);
}
