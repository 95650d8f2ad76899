import { checkArgumentCount, checkInteger, checkString } from "./arguments.js";
import { translateError } from "./errors.js";
import * as native from "./native.js";

/** Returns a 32-bit key. Databases with adjacent keys are stored on the same nodes. */
export function getPlacementKey(name: string): number {
  checkArgumentCount("getPlacementKey()", arguments.length, 1);
  try {
    return native.getPlacementKey(checkString("name", name));
  } catch (error) {
    throw translateError(error);
  }
}

/**
 * Divides the placement keys into `hostCount` equal ranges, and returns the index of the range that
 * contains `name`. It is a hint for a scheduler; any host can open any database.
 */
export function selectHost(name: string, hostCount: number): number {
  checkArgumentCount("selectHost()", arguments.length, 2);
  checkInteger("hostCount", hostCount, 1, 2 ** 32 - 1);
  try {
    return native.selectHost(checkString("name", name), hostCount);
  } catch (error) {
    throw translateError(error);
  }
}
