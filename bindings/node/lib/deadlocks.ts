/** Refuses a call that would close a cycle of bodies, each of which has called the next's database. */

import { PagegateError } from "./errors.js";
import type { ScopeOwner } from "./scope.js";
import type { Session } from "./session.js";

/** A call, a ticket or a close. Each waits for the running body of its database. */
interface QueuedCall {
  readonly hasEnded: boolean;
}

/** The calls that each body has made on other databases. */
const outgoingCalls = new WeakMap<object, { target: Session; call: QueuedCall }[]>();

function listPendingCalls(body: object | undefined) {
  return (body && outgoingCalls.get(body))?.filter(({ call }) => !call.hasEnded) ?? [];
}

export function recordOutgoingCall(body: ScopeOwner, target: Session, call: QueuedCall): void {
  const calls = listPendingCalls(body).filter((earlier) => earlier.target !== target);
  outgoingCalls.set(body, [...calls, { target, call }]);
}

/** Returns an error if the running body of `target` waits, however indirectly, for `body`. */
export function findDeadlock(body: ScopeOwner, target: Session): PagegateError | undefined {
  const reached = new Set([target]);
  for (const session of reached) {
    if (session.activeBody === (body as object)) {
      const name = JSON.stringify(target.name);
      const message = `a body of database ${name} waits for the body that made this call`;
      return new PagegateError("DEADLOCK", `${message}; the call was not applied`);
    }
    for (const call of listPendingCalls(session.activeBody)) reached.add(call.target);
  }
  return undefined;
}
