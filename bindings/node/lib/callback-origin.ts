/**
 * Tells which body scheduled the running callback, directly or through other callbacks. Sockets
 * and other handles that a body creates are not followed, because they serve later requests too.
 */

import { AsyncResource, createHook, executionAsyncResource } from "node:async_hooks";
import { getRunningScope, type Scope } from "./scope.js";

const ORIGIN = Symbol("pagegate.origin");
const CALLBACK_TYPES = /^(Timeout|Immediate|TickObject|Microtask|ZLIB)$|REQ/;

interface Resource {
  [ORIGIN]?: Scope | undefined;
}

const hook = createHook({
  init(_asyncId, type, _triggerAsyncId, resource: Resource) {
    const scope = getRunningScope();
    const isPromise = type === "PROMISE";
    // `scope.ts` follows the promises of an asynchronous body.
    if (isPromise && scope) {
      if (!scope.owner.isSynchronous) return;
      scope.owner.promiseCount++;
    }
    const origin = scope ?? (executionAsyncResource() as Resource)[ORIGIN];
    if (!origin || origin.isDurable) return;
    // Libraries use an `AsyncResource` to give a queued callback the context of its caller.
    if (isPromise || resource instanceof AsyncResource || CALLBACK_TYPES.test(type))
      resource[ORIGIN] = origin;
  },
});
let isEnabled = false;

/** Programs without a body do not pay for the hook. */
export function trackCallbackOrigins(): void {
  if (isEnabled) return;
  isEnabled = true;
  hook.enable();
}

/** Returns the scope that scheduled the running callback, unless that is durable. */
export function getUnconfirmedOrigin(): Scope | undefined {
  const origin = getRunningScope() ? undefined : (executionAsyncResource() as Resource)[ORIGIN];
  return origin?.isDurable ? undefined : origin;
}

/** Called by a callback of this package that serves other calls than the one that scheduled it. */
export function clearCallbackOrigin(): void {
  if (!isEnabled) return;
  const resource = executionAsyncResource() as Resource;
  resource[ORIGIN] &&= undefined;
}
