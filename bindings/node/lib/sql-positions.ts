/**
 * The last savepoint command that the running code is known to follow. It passes from the code that
 * settles a promise to the jobs of that promise. It is only a lower bound, because an array or a flag
 * passes data unseen. So it can close a gate, but never decides alone that a message is skipped.
 */

import type { SqlSavepoints } from "./sql-savepoints.js";

export interface SqlPosition {
  /** Those of one body. The position says nothing about any other. */
  readonly savepoints: SqlSavepoints;
  /** The number of that body's operations with a savepoint command before it. */
  readonly index: number;
}

/** The position of a settled promise is kept for at least this many further ones. */
const GENERATION_SIZE = 1 << 14;

/** The keys are the `asyncId` of settled promises. */
let positions = new Map<number, SqlPosition>();
let previousPositions = new Map<number, SqlPosition>();

export function recordSettlement(asyncId: number, position: SqlPosition): void {
  if (positions.size >= GENERATION_SIZE) {
    previousPositions = positions;
    positions = new Map();
  }
  positions.set(asyncId, position);
}

export function getSettlementPosition(asyncId: number): SqlPosition | undefined {
  return positions.get(asyncId) ?? previousPositions.get(asyncId);
}
