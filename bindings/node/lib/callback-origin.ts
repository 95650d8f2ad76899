/**
 * The commits on which the messages of a callback depend: those of the body that scheduled it,
 * directly or through other callbacks.
 */

import { AsyncResource } from "node:async_hooks";
import type { Scope } from "./scope.js";

/** A message leaves only once `scope` is durable. */
export interface Condition {
  readonly scope: Scope;
  /**
   * Whether the message only may depend on `scope`, as if that opened its socket or queued its body.
   * It may then be true although `scope` was rolled back, so the gate can neither send nor skip it.
   */
  readonly isIndirect: boolean;
}

/** It is not empty. */
export type Origin = readonly Condition[];

/** The resources that run one callback of their creator. Any other may serve later requests too. */
const CALLBACK_TYPES = /^(PROMISE|Timeout|Immediate|TickObject|Microtask|ZLIB|QUERYWRAP)$|REQ/;

/** Returns the origin of a resource that code with `origin` has created. */
export function inheritOrigin(origin: Origin, type: string, resource: object): Origin {
  // Libraries use an `AsyncResource` to give a queued callback the context of its caller.
  const isCallback = CALLBACK_TYPES.test(type) || resource instanceof AsyncResource;
  return isCallback ? origin : origin.map(toIndirect);
}

export function toIndirect({ scope }: Condition): Condition {
  return { scope, isIndirect: true };
}
