/**
 * Tells which parts of a body the SQL `ROLLBACK TO` has undone, as in a query builder's nested
 * transaction. It records the savepoint commands, and replays them once the body has ended.
 */

import { randomBytes } from "node:crypto";
import type { SavepointCommand } from "./sql-text.js";

/** No savepoint of the application has it. The scopes of `savepoint()` follow that one's messages. */
export const OWN_SAVEPOINT_PREFIX = `pagegate_${randomBytes(8).toString("hex")}_`;

/** Beyond this number of possible histories, every part of the body is in doubt. */
const MAX_HISTORY_COUNT = 64;

/** A statement or a script with savepoint commands. */
export interface SavepointOperation {
  readonly commands: readonly SavepointCommand[];
  /** That of the position after it. */
  readonly index: number;
  hasSucceeded: boolean;
}

interface OpenSavepoint {
  readonly name: string;
  readonly startIndex: number;
  readonly outer: OpenSavepoint | undefined;
}

interface UndoneInterval {
  readonly startIndex: number;
  /** Exclusive. */
  readonly endIndex: number;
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
function applyCommand(history: History, command: SavepointCommand, index: number) {
  const { innermost, lastUndone } = history;
  const { verb, name } = command;
  if (verb === "savepoint")
    return { innermost: { name, startIndex: index, outer: innermost }, lastUndone };
  let target = innermost;
  while (target && target.name !== name) target = target.outer;
  // An own savepoint is absent if it preceded the application's first command.
  if (isOwnCommand(command))
    return { innermost: verb === "release" ? target?.outer : target, lastUndone };
  if (!target) return undefined;
  if (verb === "release") return { innermost: target.outer, lastUndone };
  let previous = lastUndone;
  while (previous && previous.startIndex >= target.startIndex) previous = previous.previous;
  return {
    innermost: { ...target, startIndex: index },
    lastUndone: { startIndex: target.startIndex, endIndex: index, previous },
  };
}

function applyOperation(initial: History, operation: SavepointOperation): History[] {
  const prefixes = [initial];
  let history: History | undefined = initial;
  for (const command of operation.commands) {
    history &&= applyCommand(history, command, operation.index);
    if (history) prefixes.push(history);
  }
  return operation.hasSucceeded ? (history ? [history] : []) : prefixes;
}

export class SqlSavepoints {
  readonly #operations: SavepointOperation[] = [];
  /** For each possible history, the positions whose statements it has undone. */
  #undoneIndexes: Set<number>[] | undefined;

  get operationCount(): number {
    return this.#operations.length;
  }

  /** Called in the order of the statements, before each runs. */
  recordOperation(commands: readonly SavepointCommand[]): SavepointOperation {
    const operation = { commands, index: this.operationCount + 1, hasSucceeded: false };
    this.#operations.push(operation);
    return operation;
  }

  /**
   * Returns whether the statements at all of `indexes` were undone, or none of them, or `undefined`
   * if they differ or a failed script hides the answer. The body has ended.
   */
  areUndone(indexes: readonly number[]): boolean | undefined {
    const results = (this.#undoneIndexes ??= this.#replayOperations()).flatMap((undoneIndexes) =>
      indexes.map((index) => undoneIndexes.has(index)),
    );
    return results.every((result) => result === results[0]) ? results[0] : undefined;
  }

  #replayOperations(): Set<number>[] {
    const isRollback = (command: SavepointCommand) =>
      command.verb === "rollback" && !isOwnCommand(command);
    const lastIndex = this.#operations.findLastIndex(({ commands }) => commands.some(isRollback));
    const operations = this.#operations.slice(0, lastIndex + 1);
    let histories: History[] = [{ innermost: undefined, lastUndone: undefined }];
    for (const operation of operations) {
      histories = histories.flatMap((history) => applyOperation(history, operation));
      if (histories.length > MAX_HISTORY_COUNT) histories = [];
    }
    const indexes = operations.map(({ index }) => index).reverse();
    if (histories.length === 0) return [new Set(), new Set(indexes.slice(1))];
    return histories.map(({ lastUndone: interval }) => {
      const undoneIndexes = new Set<number>();
      for (const index of indexes) {
        while (interval && interval.startIndex > index) interval = interval.previous;
        if (interval && index < interval.endIndex) undoneIndexes.add(index);
      }
      return undoneIndexes;
    });
  }
}
