import { checkInteger, checkWellFormed, translateError } from "./errors.js";
import * as native from "./native.js";

/** Returns a 32-bit key. Databases with adjacent keys are stored on the same nodes. */
export function getPlacementKey(name: string): number {
  try {
    return native.getPlacementKey(checkWellFormed("name", name));
  } catch (error) {
    throw translateError(error);
  }
}

/**
 * Divides the placement keys into `hostCount` equal ranges, and returns the index of the range that
 * contains `name`. It is a hint for a scheduler; any host can open any database.
 */
export function selectHost(name: string, hostCount: number): number {
  checkInteger("hostCount", hostCount, 1, 2 ** 32 - 1);
  try {
    return native.selectHost(checkWellFormed("name", name), hostCount);
  } catch (error) {
    throw translateError(error);
  }
}
