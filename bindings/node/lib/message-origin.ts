/** The commits on which a message depends, if the running code sends it now. */

import type { Condition, Origin } from "./callback-origin.js";
import { getPositionIndex, getUnconfirmedOrigin, Scope } from "./scope.js";

/**
 * A message may describe the last statement that its code is known to follow, or the body's latest
 * one. It is skipped if `ROLLBACK TO` undoes both, and closes its gate if that undoes only one.
 */
export function addSqlConditions(condition: Condition): Condition[] {
  const { scope, isIndirect } = condition;
  const { owner } = scope;
  const savepoints = owner.sqlSavepoints;
  if (!savepoints || scope.isSqlPosition) return [condition];
  const indexes = [getPositionIndex(savepoints), savepoints.operationCount];
  const areUndone = () => owner.hasEnded && savepoints.areUndone(indexes);
  return [
    { scope: new Scope(owner, scope, () => areUndone() === true), isIndirect },
    { scope: new Scope(owner, scope, () => areUndone() !== false), isIndirect: true },
  ];
}

function listOwnConditions(): Condition[] {
  return getUnconfirmedOrigin()?.flatMap(addSqlConditions) ?? [];
}

/**
 * Has that function for each copy of the package in this thread, since each follows only its own
 * bodies. A change to what a gate reads of a `Condition` needs a new key.
 */
const CONDITION_SOURCES = Symbol.for("pagegate.conditionSources.1");
const sharedState = globalThis as { [CONDITION_SOURCES]?: (() => Condition[])[] };
const conditionSources = (sharedState[CONDITION_SOURCES] ??= []);
conditionSources.push(listOwnConditions);

export function getMessageOrigin(): Origin | undefined {
  const conditions = conditionSources.flatMap((listConditions) => listConditions());
  return conditions.length > 0 ? conditions : undefined;
}
