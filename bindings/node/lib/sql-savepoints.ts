/**
 * Tells which parts of a body the SQL `ROLLBACK TO` has undone, as in a query builder's nested
 * transaction. It records the savepoint commands, and replays them once the body has ended.
 */

import { randomBytes } from "node:crypto";
import { advanceSqlTime } from "./causes.js";
import type { SavepointCommand } from "./sql-text.js";

/** No savepoint of the application has it. The scopes of `savepoint()` follow that one's messages. */
export const OWN_SAVEPOINT_PREFIX = `pagegate_${randomBytes(8).toString("hex")}_`;

/** Beyond this number of possible histories, every part of the body is in doubt. */
const MAX_HISTORY_COUNT = 64;

/** A statement or a script with savepoint commands. */
export interface SavepointOperation {
  readonly commands: readonly SavepointCommand[];
  readonly sqlTime: number;
  hasSucceeded: boolean;
}

interface OpenSavepoint {
  readonly name: string;
  readonly startTime: number;
  readonly outer: OpenSavepoint | undefined;
}

interface UndoneInterval {
  readonly startTime: number;
  /** Exclusive. */
  readonly endTime: number;
  readonly previous: UndoneInterval | undefined;
}

/** The result of one possible sequence of commands. A failed script may have run any prefix of its own. */
interface History {
  readonly innermost: OpenSavepoint | undefined;
  readonly lastUndone: UndoneInterval | undefined;
}

export function isOwnCommand({ name }: SavepointCommand): boolean {
  return name.startsWith(OWN_SAVEPOINT_PREFIX);
}

/** Returns `undefined` if SQLite would refuse `command`. */
function applyCommand(history: History, command: SavepointCommand, sqlTime: number) {
  const { innermost, lastUndone } = history;
  const { verb, name } = command;
  if (verb === "savepoint")
    return { innermost: { name, startTime: sqlTime, outer: innermost }, lastUndone };
  let target = innermost;
  while (target && target.name !== name) target = target.outer;
  // An own savepoint is absent if it preceded the application's first command.
  if (isOwnCommand(command))
    return { innermost: verb === "release" ? target?.outer : target, lastUndone };
  if (!target) return undefined;
  if (verb === "release") return { innermost: target.outer, lastUndone };
  let previous = lastUndone;
  while (previous && previous.startTime >= target.startTime) previous = previous.previous;
  return {
    innermost: { ...target, startTime: sqlTime },
    lastUndone: { startTime: target.startTime, endTime: sqlTime, previous },
  };
}

function applyOperation(initial: History, operation: SavepointOperation): History[] {
  const prefixes = [initial];
  let history: History | undefined = initial;
  for (const command of operation.commands) {
    history &&= applyCommand(history, command, operation.sqlTime);
    if (history) prefixes.push(history);
  }
  return operation.hasSucceeded ? (history ? [history] : []) : prefixes;
}

export class SqlSavepoints {
  readonly #operations: SavepointOperation[] = [];
  /** For each possible history, the times of the operations after which it has undone the rows. */
  #undoneTimes: Set<number>[] | undefined;

  /** Called in the order of the statements, before each runs. */
  recordOperation(commands: readonly SavepointCommand[]): SavepointOperation {
    const operation = { commands, sqlTime: advanceSqlTime(), hasSucceeded: false };
    this.#operations.push(operation);
    return operation;
  }

  /**
   * Returns whether the statements at all of `sqlTimes` were undone, or none of them, or `undefined`
   * if they differ or a failed script hides the answer. The body has ended.
   */
  areUndone(sqlTimes: readonly number[]): boolean | undefined {
    const startTimes = sqlTimes.map((sqlTime) => this.#findStartTime(sqlTime));
    const results = (this.#undoneTimes ??= this.#replayOperations()).flatMap((undoneTimes) =>
      startTimes.map((startTime) => undoneTimes.has(startTime)),
    );
    return results.every((result) => result === results[0]) ? results[0] : undefined;
  }

  /** Returns the time of the last operation up to `sqlTime`, or 0. */
  #findStartTime(sqlTime: number): number {
    let [low, high] = [0, this.#operations.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if ((this.#operations[middle]?.sqlTime ?? 0) <= sqlTime) low = middle + 1;
      else high = middle;
    }
    return this.#operations[low - 1]?.sqlTime ?? 0;
  }

  #replayOperations(): Set<number>[] {
    const isRollback = (command: SavepointCommand) =>
      command.verb === "rollback" && !isOwnCommand(command);
    const endIndex = this.#operations.findLastIndex(({ commands }) => commands.some(isRollback));
    const operations = this.#operations.slice(0, endIndex + 1);
    let histories: History[] = [{ innermost: undefined, lastUndone: undefined }];
    for (const operation of operations) {
      histories = histories.flatMap((history) => applyOperation(history, operation));
      if (histories.length > MAX_HISTORY_COUNT) histories = [];
    }
    const sqlTimes = operations.map(({ sqlTime }) => sqlTime).reverse();
    if (histories.length === 0) return [new Set(), new Set(sqlTimes.slice(1))];
    return histories.map(({ lastUndone: interval }) => {
      const undoneTimes = new Set<number>();
      for (const sqlTime of sqlTimes) {
        while (interval && interval.startTime > sqlTime) interval = interval.previous;
        if (interval && sqlTime < interval.endTime) undoneTimes.add(sqlTime);
      }
      return undoneTimes;
    });
  }
}
